# A command that was rejected as expired executed later

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A region certified a `bank resume` at the start of its outage. After the expiry, another region answered `command_expired`, and the operators suspended the bank. The region returned, and the resumption executed.

**Cause.** Execution compares the expiry with the timestamp of the command's batch, however late a cut orders it. The rejection used only the answering region's chain time.

**Fix.** `command_expired` needs the executed batches of every active region to be past the expiry. Until then the rejection has no result code, names the regions, and says to withdraw the command, which does void it.
That made the answer true, but the command still executed late.

No check before ordering can prevent that: the batch is valid when it is certified, and every certified batch executes. So rules version 3 drops a command whose expiry is before the *network time*:
the latest time that the batches of a majority of the regions have reached, up to the cut that executes. It never decreases, and is part of the snapshot. `command_expired` is final from then on.

| other clock | why not |
| --- | --- |
| The cut's timestamp, or the latest entry's | One region with fast clocks would void every command, its own retirement included. An idle network has no entries. |
| The majority's time, without a stored maximum | An added region starts at time 0, which could revive a command that was reported as expired. |

**Cost.** An upgraded network needs `kestrel rules activate 3`. Its snapshots then have format 3. An audit sees no batches, so it checks an expiry only against the entry's own time.

**If ordering stops in all regions.** Voters refuse writes only 2 s into an outage. A command from those seconds was certified, and executed when ordering resumed.
A voter now offers a command only once a batch that its chain lacked at the call has executed, and then checks the command again. That costs each command up to one heartbeat and one round of ordering.
The first version made every command wait. `RegionLossTest` showed that this blocks a retirement across a one-way link, so retirements do not wait. Nor do commands that are valid for over a year.

**What remains.** The outage can begin in the round trip after the offer, or a lying voter can skip the wait. No rule can close that.
A majority's acceptance commits the cut, and a replica that sees it before the expiry returns a receipt. A replica that gets the same messages after the expiry must reach the same result.
A second round of acceptances only moves the outage to that round's last message.

**An independent check of that argument** agrees. Take a run in which replica A executes the command and gives a receipt before the expiry. Delay the last message to replica B until after it.
A cannot tell the runs apart, so B executes the command late, or forks. Now delay A's last message too: B cannot tell that run from the second. So it executes although nobody did in time.
The network time in entries of rules version 4 changes nothing, because it is computed from those same messages. In the ledger's own time, the command is never late.

The check also went through what each interface says meanwhile. `command_expired` was already given only when final. Two answers were misleading:

- A voter past the expiry said "may still execute" with the code `COMMAND_REJECTED`. It now uses `NOT_ORDERED`, so the SDK waits for the receipt or the final answer.
- If a repeated `proposal submit` failed its unsigned check, it printed a plain rejection. It now adds that an earlier submission can still take effect.

**Test.** `CommandExpiryTest`, with expected failures for what remains and for rules 2. Its returning region had ordered no command after an upgrade from rules 1, because the voters rejected the withdrawal of a zero hash. The test now requires the offer.
