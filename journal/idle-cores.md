# Spending idle cores on fewer message delays

Release 0.4.0 [removed this mode](pacing.md).

**Problem.** The floor of a receipt is 250 ms, and the median was 73 ms above it. Every constant of the path inside a region had been fitted to 38 JVMs
on one machine, where a core is the scarce resource. On a machine of its own a replica leaves half of its cores idle, and a message delay is what costs.

**Method.** A temporary build kept a histogram of each stage per second, and switched variants every 5 s within one run, so that the noise of the machines met all
variants alike. One virtual machine of 4 cores per replica, 40,000 transfers/s, no events, 16 s per variant. Cells are p50 / p99 in ms.

## Where the time went

Sydney's transfers, with the round trips applied to packets and no loss. The tail of this run came from TCP, so only its medians count.

| stage | median |
| --- | --- |
| the SDK's linger, two hops, the checkpoint and verification | 12 |
| to the leader, and its wait for a batch | 12 |
| Sydney's agreement | 11 |
| the wait for Frankfurt's next cut | 9 |
| Frankfurt's agreement | 13 |
| the agreement on the acceptance | 11 |
| relays, certificates, execution | 12 |

**Roofline.** A local hop takes about 1.2 ms, and a log sync 1.6 ms. The path needs 13 hops and 3 syncs (20 ms), about 8 ms of signatures and execution, and two waits of half
a round each (7 ms): 285 ms at the median.

**The pacer misread jitter.** It lengthened the interval by twice the excess of the mean agreement over the fastest, as a sign of waiting for a core. On these links that excess
is the network's, so cuts came every 16 ms instead of every 10.

## Each change

| variant, cumulative | Sydney | São Paulo | Singapore | agreement in Frankfurt, Sydney |
| --- | --- | --- | --- | --- |
| before | 332 | 330 | 332 | 12.8, 10.8 |
| a linger of 4 ms instead of 10 | 326 | 324 | 328 | 12.4, 11.3 |
| an interval of 6 ms, not stretched | 330 | 324 | 328 | 12.9, 10.6 |
| votes go to every voter | 322 | 316 | 328 | 12.2, 9.8 |
| every voter checks the requests | 320 | 314 | 324 | 10.2, 8.3 |
| a linger of 2 ms and an interval of 3 ms | 320 | 318 | 328 | 11.8, 8.8 |

A shorter interval alone gained nothing: the other clusters' agreements were as long as the period, so their acceptances queued. The last row shows that more
messages slow every hop.

Other machines, with datagrams and 0.1% loss, without [compact proposals](compact-proposals.md):

| variant | Sydney | São Paulo | Singapore |
| --- | --- | --- | --- |
| before (medians; a fault of the transport fell in its windows) | 320 | 324 | 320 |
| **chosen** | 306 / 334 | 310 / 338 | 304 / 330 |
| the same, but only the checkers check (medians) | 314 | 320 | 312 |
| the same as chosen, but requests wait 22 ms for a cut | 304 / 336 | 312 / 342 | 304 / 332 |
| the same as chosen, with an interval of 7 ms and no bundling | 304 / 332 | 314 / 344 | 304 / 330 |

## The signal

These changes triple the signature checks of a large cluster, so they must end when cores are short. Each replica decides alone, since a vote or a check more harms no peer.
Redundant checks also end above about one core's worth.

**The first signal was wrong.** It was the replica thread's wait in the run queue alone: contended above 30% of the time, and idle again below 15%. On separate machines Frankfurt's leader
waits 10 to 26% of the time although its machine is half idle, probably behind the processes that carry its packets. One second at 36%, as it took over, left it contended for the rest of a run, and
the pacer then stretched its interval to about 17 ms. That run had a p99 of 414 ms.

A replica is now contended in a second in which other processes use over half of the machine, or in which its thread waits over 45% of the time. Neither needs hysteresis: the first does not depend on
the replica's own choice, and the second was not reached on separate machines.

**Two changes ignored the signal at first:** the shorter linger, and spreading small bundles to every voter. On one machine for 38 replicas the worst p99 was then 913 to 1,500 ms. Replicas now report the signal to
their clients, and both follow it: 695 to 1,027 ms ([the runs](lossy-link-runs.md#one-machine)). They were measured together, and the limit of 8 KiB for a contended replica's bundles was not varied.

## Not built

Each gain is an estimate from the stages above. All three were built later. [Acceptance by votes](acceptance-votes.md) was kept, and [the other two](overlapping-steps.md) gained nothing.

- **Sending a batch across regions before its certificate.** The importer's prepare phase would overlap the origin's commit phase, for about 3 ms at an acceptance and 5 ms at a cut. A leader
  that has proposed an import which is never certified cannot propose again in that view, so one remote leader could force the coordinator's leaders out.
- **Two heights at once** would halve two waits, about 7 ms. It doubles the messages, and the replica threads of Frankfurt are already 50 to 70% busy.
- **An acceptance in one phase** would save 3 to 5 ms, and changes the safety argument of the merge.
