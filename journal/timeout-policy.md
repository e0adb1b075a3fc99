# One timeout policy

**Problem.** With one slow disk and one crash, a region of four kept replacing its leaders. On real processes, syncs of 2 s stopped receipts for 24 s, and syncs of 3 s until the disk recovered.
The engine's timeout stopped at 6 s. `LeaderMonitor` had a backoff of its own, and ended a view after 3 s whatever the engine allowed. The coordinator had a third backoff, and a fixed limit for its candidates' health.
Each had an exception for a shortage of CPU.

## Decision

Each role has one `TimeoutEstimator`, and every time limit derives from it. [Timers](../docs/timers.md) has the values.

- **The backoff counts time, not views.** A view change adds the stall time divided by f + 1. A crashed leader or an invalid proposal ends a view at once, and adds nothing.
  Four lying leaders in a row cost a region of 13 about 4 s. By arithmetic, the earlier steps of 375 ms cost 5.3 s, and doubling would cost 11 s.
- **Disks are measured.** A voter's status has its sync time. The limits allow for the slowest disk of the fastest available quorum. While the correct voters are a quorum, a liar's report cannot raise that above theirs.
  The limits for silence and omissions have no such allowance, since neither waits for a disk.
- **An outage is not a stall.** A voter responds only if it may vote, its disk completes writes, and it has reached the view of the last backoff. The last condition excludes a voter that sends and does not receive.
  A sync time counts only once two writes in a row have reached it, so a disk that hung for an hour does not leave a timeout of hours.
- **A liar cannot keep the timeout long.** Progress that is never prompt still shortens it, once in eight timeouts. With one voter down, a liar can complete a quorum that responds and never commits.
  So an absent voter's return resets a long backoff. Each voter does that once between commits, or a liar could prevent every backoff.
- **The coordinator** backs off after a term that ordered nothing within the timeout: the change of term proves that a majority responds.

This deleted three backoffs with their limits, the count of slow views, and the count of terms without CPU.

## Options

The simulator, one region of four at 30 calls/s. One follower's syncs are slow for 8 s, then the leader is killed. Each cell has the batches and the view changes of the next 120 s, over three seeds.

| sync | before | backoff alone | sync reports alone | both (chosen) |
| --- | --- | --- | --- | --- |
| 0.5 s | 200 to 203; 3 to 5 | 196 to 201; 9 to 10 | 204 to 208; 1 to 2 | 204 to 208; 1 to 2 |
| 2 s | 23 to 30; 25 to 34 | 36 to 37; 13 to 14 | 40; 1 to 2 | 40; 1 to 2 |
| 3 s | 9 to 17; 29 to 37 | 23 to 25; 14 to 15 | not run | 24 to 25; 2 to 3 |
| 10 s | 0; 45 to 46 | 4 to 5; 22 to 23 | not run | 6; 9 to 10 |

At 2 s, the longest time without a batch was 18 to 22 s before, 14 to 16 s with the backoff alone, and 8 s with the reports. The backoff alone has to fail for about as long as the timeout that it needs.
The reports alone cover no slow link and no coordinator: without the backoff, `SlowDiskTest` fails.

Three regions of four, all disks slow, and the coordinator's region is lost. A cell has the batches executed in 60 sync times, and the final term, for two seeds.

| sync | before | backoff after a term that ordered nothing | after one that ordered nothing in time (chosen) |
| --- | --- | --- | --- |
| 1 s | 42, 56; 20, 5 | 56, 62; 8, 2 | 56, 54; 4, 2 |
| 3 s | 12, 12; 7, 7 | 54, 55; 17, 20 | 60, 57; 5, 5 |

Only the middle column had client traffic. With 10 s, the first and the last executed nothing and stayed in term 0. No cluster counted as healthy long enough to be named, so no term changed, and nothing backed off.
The timeout now also backs off when it expires without any candidate while the own cluster makes batches.

The time until a correct voter leads, when the first f leaders are faulty, over three seeds. With four voters each run took the same time as before.

| fault | 4 voters | 13 voters, before | 13 voters, after |
| --- | --- | --- | --- |
| silent | 0.2 to 0.5 s | 1.2 s | 1.0 s |
| censoring | 1.1 to 1.2 s | 26 to 28 s | 4.9 to 6.7 s |
| sending 600 ms late | 2.5 to 4.8 s | 9.8 to 51 s | 9.8 to 12 s |

On real processes, syncs of 2 s and a killed leader stopped receipts for 4.6 s in one run. `workloads/faults/lost-disks.toml` on 3 cores saved 679 transfers/s without a violation, also in one run.

## Wrong guesses

- We called a disk hung when one write took over twice as long as the last. But a follower that fell behind a fast quorum syncs its backlog one log file at a time: with syncs of 10 s, a write took 53 s.
  A disk now hangs only if it completes no write at all. That backlog is the longest stall in the first table's last row, 62 s.
- We hoped that one policy would end the refusals under a shortage of CPU. It changed nothing. With 4 ms per task, four seeds refused 0 to 7 transfers of 1,500 before, and 0 to 8 after.
  With waits of up to 600 ms for a core, they saved 851 to 958 before, and 811 to 973 after. The last section has the fix.

## Limits

- If a quorum needs either a liar or a slow disk, the liar as leader gets that disk's allowance. If every quorum needs the liar, it can claim any sync time. It could delay the cluster as much by not voting.
- A region that is uniformly slow for another reason than its disks or CPU tries a shorter timeout now and then, which can cost a leader change.
- The coordinator keeps two hold-off times, which only prevent changes: a minute after a late coordinator, and the preferred cluster's recovery.

## Tests

`LeaderTimeoutTest` has the outages, slow links and liars, and `SlowDiskTest` whole replicas. `TimeoutMutations` shows that the latter can fail.
We removed six rules by hand to check the former. It missed the rule about voters that do not receive: two of four voters cannot change their view, so the test now has seven.

## Refusals in a slow quorum

An independent, model-run test put 12 replicas on 4 cores, at commit `1b473371`. One crash and one voter with syncs of 2 s stopped the coordinating region's receipts for 15 to 19 s in all three trials, and another region's for 8.7 s.
In the logged run the leader was stable after 3 s, but the voters kept refusing writes between batches. A crash alone caused no refusal.

Voters refused writes 2 s after the last batch, and clients then sent nothing. The limit now grows by the measured delay of the voters that respond, up to 7 s, and only while they are a quorum. A lost quorum is still refused within 3 s.
In the simulator, syncs of 1 and 2 s now cause no refusal in a region of four (`SlowDiskTest`), and neither do tasks of 4 ms in 20 seeds (`CpuShortageTest`). The run on real processes was not repeated.

With three regions and syncs of 2 s, the simulated region refused writes throughout. We put that down to the simulator's log files of 32 KiB, each of which needs its own sync, and kept the test to one region. Real files of 8 MiB set such a limit at a few MB/s.
