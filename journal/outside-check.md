# Checking the promises from outside

**Problem.** The runner's checker uses the product's decoder, Merkle tree and types, and was written with it. A misreading of a promise would be in both.

**Approach.** The list in [testing.md](../docs/process-tests.md#the-independent-checker) and `checker/` were written from the requirements and the docs, without
reading that checker. The CSV files were not enough: they have no credit limits, no bytes to hash and no answers of reads. More columns would have meant
trusting the product's decoder, so the runner now writes the raw entries (91 bytes each at 102 transfers per signature), and the checker decodes them.
That also tested `formats.md`: the first decoder reproduced every root and link. One guess was wrong, that each scope's sequence starts at 0. A
learner's starts at its admission's position.

## Runs

The first runs were on real processes, with 9 to 16 replicas at a time and 1,000 to 1,500 transfers/s. The 32 cores were shared, at a load average of 20 to 130, so the
times below are upper bounds and no latency is reported.

| runs | result |
| --- | --- |
| the first 12 files of `workloads/faults/`, on tmpfs | no violation; `one-region` failed because its forger made no attempt |
| after the fixes below: `one-region`, `liars-and-crashes`, `liars-in-new-epochs` | no violation |
| 12 random schedules of 11 to 21 overlapping events | 11 without a violation; one missed P6 by 0.1 s |
| 3.1 million transfers on 4 replicas, with the leader's disk emptied | no violation; the checker took 75 s |
| repeated on e7e71f8: `blackout` (on disk), `changes-in-outages`, `crash-loop`, `full-turnover`, `liars-and-crashes`, `liars-in-new-epochs`, `lost-disks`, `one-region` | no violation |
| repeated on 743422b, on 8 cores: `liars-in-new-epochs`, and the schedule that had missed P6 | no violation |

`clock-steps`, `late-return`, `region-moves`, `rolling-disks` and `split-network` were not repeated on those commits.

### Repeats on unshared machines

Each run had a virtual machine of 8 cores and a virtual disk to itself, and was checked by the runner and by `bin/check-run`. No run was repeated on a commit.

| commit | runs | submissions | transfers per signature | result |
| --- | --- | --- | --- | --- |
| acc0461 | all 13 files of `workloads/faults/`, and 6 new schedules | 2,255,322 | 1.0 to 3.8 | no violation |
| 97dddb8 | the same 19 | 2,255,322 | 1.0 to 4.9 | no violation |
| ab3284a | the same 19 | 2,255,322 | 1.0 to 3.3 | no violation |

The new schedules were written from the docs, without reading the product's code, and are not in the repository. Each lasts 65 or 70 s, at up to 4,000 transfers/s.

| voters | settings | overlapping faults |
| --- | --- | --- |
| 7, 4, 5 | `erasure_coded` | `forge`, `withhold` and `corrupt_sync` liars, replacements, an empty disk, a partition, a throttle |
| 4, 7, 4 | `--engine pbft`, `redundant_copies` | `equivocate` and `censor`, an old disk, a lost quorum during a clock step, a one-way partition |
| five regions of 4 | `--engine pbft`, `erasure_coded` | two regions stopped at once, two liars, replacements, a split into 2 and 3 regions, a retirement |
| 10, 4 | `every_voter_checks`, 200,000 preloaded entries | two liars and an empty disk in one cluster, a slow leader, a partition, a step of 7 clocks |
| 5, 6, 4 | feeds | `stale_epoch`, `delay` and `forge` during replacements, a killed joiner, a killed region |
| 7, 4, 4 | `batch_interval_ms = 5` | a leader killed every 7 s and a region every 17 s, three-way partitions, throttles, an added region |

acc0461 and 97dddb8 also had a run with [power losses on 38 machines](separate-machines.md#repeats); ab3284a, which changes how free log files are deleted, did not.
All three had a [campaign](separate-machines.md#campaign).

### Repeat after the work on speed

On aec46db, each workload ran once at its file's own rate, on virtual machines of 8 cores with virtual disks. The runner and `bin/check-run` found no violation in
any of the 24. 169e717 differs from it only in two JIT options.

| workloads | machines each | submissions | transfers per signature |
| --- | --- | --- | --- |
| all 17 files of `workloads/faults/` | 1 | 3,044,771 | 1.0 to 44.5 |
| `byzantine.toml` | 4 | 970,572 | 1.5 |
| `quorum-loss.toml` | 4 | 1,617,258 | 1.6 |
| `peak-crash.toml` | 5 | 4,038,911 | 2.5 |
| `regions.toml` | 4 | 1,175,902 | 1.5 |
| `churn.toml` | 4 | 1,413,876 | 1.6 |
| `join.toml` | 1 | 2,825,694 | 2.2 |
| `overload.toml`, with the replicas on 4 cores | 1 | 1,309,846 | 1.0 |

Four of the 17 files are new: `wide-cluster`, `hot-accounts`, `withholding-relays` and `shrinking-network`. They were written with knowledge of the code, and they had passed once
before, on a19d626. The same commit had a [campaign](separate-machines.md#campaign) and a run with [power losses](separate-machines.md#with-the-outages-declared).

## Findings

**Liars on real processes were partly inactive. Fixed.** The agent did not pass its replica to the `Liar`, so `forge` sent no forged certified batch, and
`forge` and `equivocate` had no key once epoch 0 had ended. The simulator passes it, and the example workloads never lie after a change of epoch. The
runner's rule that a liar must make an attempt exposed it. Test: `ReplicaAgentTest`.

**The SDK kept using a proven liar. Fixed.** A client logged invalid replies from one voter every second or two, although it promises to avoid it for 60 s.
At most f are avoided, ties went by index, and a repeated fault during a penalty changed nothing. So any other penalized voter could be the
avoided one. Voters now rank by their latest fault. Test: `FailoverTest.avoidsLiarRatherThanVoterThatHasRecovered`.

**A region is slow to recover from congestion. Open.** After 6.5 s at 1 Mbit/s, below its load, a region had its receipts 7.6 s after the cap was removed.
Other regions had ordered its batches at once; it lacked theirs. The likely cause is that every fetch timed out behind the queue, so `ClaimTracker`
ignored all remote peers for up to 8 s. That back-off also keeps fetches from filling a congested link, so a change needs measuring both ways.

**A new client is slow to leave a region that hangs. Fixed.** An operator's first command took 8.6 s while the first region that it would ask was paused.
A link's first connection attempt did not count as an outage until it timed out; now it does after 2.5 s. A command still needs the region that it is sent to.

**One stall of 10.1 s.** Two of a region's four voters restarted, and a third was killed 7 s later. Other processes had priority on the cores: each restart
took 5 to 6 s instead of about 0.5 s, and the region certified 30 batches in 20 s. Every answer was right. The one repeat, on later code, passed, which does not prove the cause. [bugs-found.md](bugs-found.md#deadlines-and-clocks) has a chain of timeouts that fits.

## Two storage tests that were changed after they failed

The commit "Fix two storage tests, and cut the power before proving above a gap" was checked by restoring the old tests and injecting bugs.

| code | old tests | new tests |
| --- | --- | --- |
| unchanged | one seed throws in the test's own `nextInt`; `recordsShareOneSync` fails | pass |
| a flush does not sync the segments | 100 of 100 crash seeds fail | the same, and 3 of 3 proof seeds |
| a flush does not sync the pinned nodes | not detected | 3 of 3 proof seeds fail |
| each `sync` closes its commit group | already failing | `recordsShareOneSync` fails |

No assertion, seed or count was relaxed. The reset's interval only grew, and the group commit test only drains the start-up tasks before it counts.
The new tests are at least as strict.

## Version 0.2.0

The list of promises is that of [testing.md](../docs/process-tests.md#the-independent-checker), with the freshness of [reads](../docs/outcomes.md#a-read).
The runs used real processes on 8 cores of a shared machine, at a load average of 30 to 170, so the times are upper bounds. The runner and `bin/check-run` checked each.
"On TCP" means the file with `block_udp = true` and `loss_percent = 0.1`, and without `jitter_ms`. No run had a wrong answer, a lost transfer or an unknown outcome.

| commit | workloads | result |
| --- | --- | --- |
| fc9a3d2e | `burst-loss-and-liars` | The runner reported P6, by its own error; the independent checker found nothing. |
| fc9a3d2e | `changes-in-outages` | **P6 missed**: three stalls of 15 s |
| fc9a3d2e | `blocked-udp-and-disks`, `failovers-on-narrow-links` | not started, because the set-up was late |
| fc9a3d2e | `region-moves` | no violation |
| a9cedcc9 | `changes-in-outages`, `blocked-udp-and-disks`, `failovers-on-narrow-links`, `lost-disks`, `shrinking-network`, `liars-in-new-epochs`; `withholding-relays` and `crash-loop` on TCP | no violation |
| 11e1a5fb | `liars-in-new-epochs`, `hot-accounts`, `full-turnover` | no violation |
| 58cc8c9e | `burst-loss-and-liars`; `withholding-relays` on TCP | no violation |

Nine files were not run: `blackout`, `clock-steps`, `corrupted-memory`, `late-return`, `liars-and-crashes`, `one-region`, `rolling-disks`, `split-network` and `wide-cluster`.

Seven scripted accidents ran on fc9a3d2e and on 58cc8c9e. Six passed on both: a blocked log pipe, a DNS change, a mistyped API address, a rotated seed list, an unmounted volume and a wrong genesis.
The seventh reads from a region that lacks the client's receipt. It ends with exit code 1 and `BEHIND`, which is the documented answer.

One real record was altered in eight ways, one for each of P1 to P8. The checker rejected each, and named that promise.

### Findings

**P6 is missed without enough CPU. Open.** `changes-in-outages` shared its cores with two other networks and a build. A mean agreement took 340 to 480 ms, and leaders changed every few seconds.
With less contention, on a9cedcc9, it took 9 to 10 ms, and the connected regions stalled for 0.8 s. That fits starvation, but the commits differ, so it is no proof.

**Withholding voters cost several seconds on TCP. [Not seen again](tcp-tunnels.md#separate-machines).** `withholding-relays` has one in each of four regions. In both runs the regions went 3 to 5 s without a receipt just after the lies began,
and on a9cedcc9 a healthy region stalled for 8.1 s when the coordinator was cut off. The simulator, with the same voter counts and liars, resumed within 4.2 s of such a cut in 60 seeds, half of them
with UDP blocked. It had shorter round trips and less load. The cause was not found: cold JVMs and TCP's slow start on new routes are candidates.

**The runner killed replicas one after another. Fixed.** It waited for each exit, so a region kept its quorum for longer than the 250 ms that the check allows. It then reported three saved writes.
The kills are now concurrent, and the margin is unchanged.

**A restart added a day to the stage times. Fixed.** A batch from the log is dated one day back, so the mean of `global_order` was 4,872,051 ms. No test had read the stages after a restart. Test: `StageDurationTest`.

**A failed run on emulated packets took five minutes to end. Fixed.** The runner waited for its hosts in order. Test: `PacketRunTest`.

**The checker could not read three operations of rules version 2. Fixed.** It now decodes `activate_rules`, `withdraw_command` and `set_member_addresses`, and rejects a withdrawn command.

### Changed tests

`LyingPeerTest`, in fc9a3d2e, keeps its 500 ms for a bank that uses a correct voter, and allows one failover more if the bank may use the forger. All six cases fail if forgeries stay in the bank's quota.
The old test depended on its seed: on 0.1.0 it fails in 2 of 12 seeds. The change was accepted.

The changes to `DurabilityChecker` (8ad78ac3, 9dd50bbd) and `ReconfigurationSimulationTest` (a0139a9c) were checked by reading, and accepted.

## After acceptance votes, fast returns, shared verification, tunnels and draining

The runs used real processes on 16 cores of a shared machine, at a load average of 25 to 245. The runner and `bin/check-run` checked each. No run had a wrong answer or a lost transfer.
On f27cea43, 20 of 27 runs passed. Each failed workload was repeated with less contention, and then passed. That fits starvation, but does not prove it: no earlier commit ran under the same contention.

| commit | workloads | result |
| --- | --- | --- |
| c52611c5 | `crash-loop`, `full-turnover`, `liars-in-new-epochs`, `lost-disks`, `region-moves`, `shrinking-network`; three at a time, beside other jobs | **P6 missed** in all, from the warm-up on. `lost-disks` saved nothing; its mean agreement took up to 2.8 s. |
| f27cea43 | `late-return`, `liars-and-crashes`, `one-region`, `split-network`, `wide-cluster`, `blocked-udp-and-disks`, `crash-loop`, `full-turnover`, `liars-in-new-epochs`, `region-moves` | no violation |
| f27cea43 | new: `votes-and-term-changes`, `returns-with-retries`, `overlapping-drains`, `shared-verification` | no violation |
| f27cea43 | `clock-steps`, `corrupted-memory`, `lost-disks` | **P6 missed** at the cold start; no violation in the second run |
| f27cea43 | `blackout` | **P6 missed** twice after the restart of all replicas, with event-loop lags of up to 2.6 s in the first run; no violation in the third |
| f27cea43 | new: `returns-on-tcp` | **P6 missed** and two events failed, at a load average of 230; no violation in the second run |
| f27cea43 | `rolling-disks` | **A region lost its quorum permanently**, and 1,149 outcomes stayed unknown; no violation in the second run |

Six files were not run on f27cea43: `burst-loss-and-liars`, `changes-in-outages`, `failovers-on-narrow-links`, `hot-accounts`, `shrinking-network` and `withholding-relays`. No run has the fixes after that commit.

Votes need idle cores, so they committed cuts in only seven runs on f27cea43, and not in `votes-and-term-changes`. Repeat that one on an idle machine.
Four of the new files had passed on earlier commits. Before that, two had missed P6 on four contended cores.

The six scripted accidents passed on f27cea43, and so did the tests of the alerts. The seventh script ends with `BEHIND`; see [test-changes.md](test-changes.md#a-read-behind-a-receipt).

### Findings

**`rolling-disks` exceeds f on a slow machine.** It wipes a voter every 16 s without waiting. The third had reported new keys, but its renewal was not certified when the fourth was wiped. Two of four voters then had no key.

**A starved cluster changes its leader again and again. Open.** After a restart, clusters went through 6 to 8 views before their first batch. A new leader had about 0.3 s to announce itself, also in the later views.

**The checker rejected a key that awaits its renewal. Fixed.** In `full-turnover` a wiped voter kept its key for one more epoch, as rules version 2 specify. The checker still had the rule of version 1.
It now follows each member's registered keys, and accepts only the current key of a voter that has used or lost them all. Test: `test_epoch_keys.py`. Not checked by a second reader.

Reading the changes against the safety argument gave no counterexample to acceptance by votes or to shared verification. It found these faults:

| fault | outcome |
| --- | --- |
| A second jump dropped the skipped IDs during a look-up, so a correct voter could sign the absence of a recorded ID. | The IDs stay until they are indexed. |
| The runbook wiped a retired region once the others accepted writes, which no longer implied that they had the history. | It also waits for the backfill. |
| The limit on a returning chain's imports also applied to the coordinator's, so a voter would have refused each barrier. | Only the coordinator applies it. |
| Archived links kept their share of the payload cache after a jump. | They release it. |
| One liar could fill the memory of a prefetching leader with unverified certificates. | Prefetching was dropped, for lack of a gain. |
