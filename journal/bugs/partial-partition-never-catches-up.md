# A region did not catch up through a third region

**Found by** a run of `workloads/faults/split-network.toml`.

**Symptom.** São Paulo returned from an outage, and 2 s later reached the coordinator only through Singapore. `kestrel bench` reported a stall of 23.7 s. In our repetition the region had no further receipt.
With 0.2.0 it had none for 12 s, and that release's runner reported no violation.

**The checkers.** `bin/check-run` passed, since it requires receipts only from a majority with direct links. We kept the runner's stricter rule: repair through a third region is part of the design, and it works for a region without a backlog.
We first suspected that the runner also counts the later throttling. It does not.

**Cause.** A relay takes a backup only for a gap of up to 64 batches. For a larger gap it expects its sender's stream, and fetches 64 batches after each stall of two timeouts.
With an unreachable sender, that gave 40 to 64 batches a second of a chain that grew by 92. In the simulator the gap grew for 12 s or more, unless a snapshot closed it.

**Fix.** Once a remote fetch has ended while the sender is silent, the relay fetches 256 batches from a third region after each stall of 120 ms. It does so only while that region's own chain is current, so the fetches yield on a full link.

**A failed attempt.** The rule first required a successful fetch. The relay then tried the unreachable peers whose claims it still held, and the region recovered 4 s later.

**Cost.** If the direct link returns during such a fetch, one answer of up to 4 MiB arrives twice. [Clock skew](clock-skew-stops-catch-up.md) needed a further fix.

**Test.** `PartialPartitionTest`. It failed 4 of 4 seeds before the fix, and passed 6 of 6 after it.

## A regression

**Symptom.** After [a fix for thin links](thin-link-recovers-late.md), four of the test's five cases failed: the returning region lacked receipts at the deadline.

**Cause.** That fix limited a later rank's fetch to 64 batches while the chain's relay reported a full link. A relay also reports that while its sender is unreachable.
The limit so applied to fetches from the third region, whose link was idle.

**Fix.** The limit, and the cancellation of a remote fetch, depend on the report for the link from the source's region, as a bypass does.

| Variant | Cases passed, of 5 |
| --- | --- |
| no cancellation | 1 |
| no limit | 5 |
| both, by the source's link (chosen, since a full link keeps its limit) | 5 |

**Wrong guesses.** We suspected the snapshot polls, the linger, the choice of sender and the shorter leader timeout. The two cases that we ran still failed with either of the last two reverted.
