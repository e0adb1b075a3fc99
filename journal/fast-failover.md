# Failover in hundreds of milliseconds

**Problem.** At 40,000 transfers/s, one silent machine in Frankfurt delayed every region by 1.8 s, and the loss of Frankfurt by 2.6 s. Fixed timeouts ran in series: the leader's,
then the sender's, then the client's. A coordinator that was slow but alive kept its role.

## Design

[Timers](../docs/timers.md) has the values.

- **A silent leader.** [Suspicions do not bind](non-binding-suspicions.md), so a wrong one is cheap. A voter that holds work waits a quarter of the leader timeout plus three measured rounds. It also queries the leader,
  which tells a busy leader from a silent one, and it does not count time in which it waits for its own check or sync.
- **A silent coordinator** gets half of the leader timeout. That is longer than a change of its leader, so the loss of one machine does not move the role.
- **A late coordinator.** The shortest lag of a cut in a term is the distance to the coordinator, and only the excess counts. Only a cluster that is busy and fast itself judges. The preferred coordinator
  returns after 8 s of health, doubled for each time that it soon failed again.
- **When everything is slow, nothing moves.** One of f + 1 slow leaders in a row is correct, so further changes become 40 times rarer. The same holds for a second late coordinator.

Shortening the leader timeout itself was rejected: it also bounds large batches, view changes and slow disks.

## Measurements

The [reference set-up](../docs/performance.md) at 40,000 transfers/s, one run per row, at about commit `846a4264`, before [back-pressure](back-pressure.md). A figure is the healthy regions' p99 in their worst second, from the
per-second histograms of an instrumented build; the promise checker did not run. No healthy region refused a transfer.

| event | before, without loss | measured, ms | target |
| --- | --- | --- | --- |
| a silent machine: Frankfurt's leader, Singapore's leader, a follower | 1,800 | 842, 812, 635 | 700 |
| a planned restart of a leader, and a replacement | 810 | 383, about 420 | 380 |
| the coordinating region is lost | 2,600 | 1,322 | 1,300 |
| f slow disks per cluster | | 400 to 630 | 350 |
| f voters per cluster pause periodically | | 1,209 at first, then 400 to 500; São Paulo about 750 in each pause | 350 |
| f hung disks per cluster | | up to 1,333 | 350 |
| every sync takes 100 ms | about 1,200 | 1,000 to over 2,000 | 650 |
| São Paulo returns after 25 s | receipts after 14 s | receipts after 12 s | 5 s |

**São Paulo's return also stalled the other regions for about 2 s, and moved the coordinator.** The cause was not found. [Later runs](lossy-link-runs.md#failures) repeat three of the rows.

The run with a degraded coordinator is void: an earlier event had already moved the role away from the degraded region.

## What still limits it

[Draining](draining.md) has later figures, and the timeline of each row.

- A silent leader costs the usual 340 ms, about 220 ms of detection, and the view change. Followers that exchange votes can also certify a last batch that the leader never sends, which cost
  a wide-area fetch: 1.2 s instead of 0.6 s in two of seven simulated runs. The standbys now get that batch unasked. The figures above precede that change.
- With slow disks everywhere, three agreements lie in series. Each has a sync, and each waits for the previous height, whose sync is as slow. Only two heights at once would remove those waits.
- A returning region executes everything that it missed before its own transfers. Nothing was built to shorten that.

[One timeout policy](timeout-policy.md) later replaced the rule about f + 1 slow leaders.

## A paused region's last batch reaches only some regions

`FailoverDeadlineTest.degradedOrFlappingCoordinatorLosesTheRoleAndDoesNotRegainIt` failed with seed 5: 601 ms against a limit of 450. The other 19 seeds pass.
Frankfurt pauses at 19.520 s. Its batch 993 reaches Singapore, the coordinator, and Sydney, but not Lagos or São Paulo; why those two copies are missing was not traced.
The next cut imports it. Lagos has that cut at 19.731 s, subscribes to a backup at 19.777 s, and has the batch at 20.021 s. São Paulo has it at 20.080 s.

Wrong guesses: the timeout estimator (the term changes once, at 6.1 s), the end of the load (608 ms if it continues), and a commit by headers (the last command is submitted at 18.72 s).
An immediate request would save Lagos about 46 of its 543 ms. **Fix.** A live cluster answers each cut with a batch. Once a chain has skipped two cuts and 40 ms, the coordinator's senders push its last 20 ms of batches, up to 256 KiB, to the subscribers of the cuts.
The coordinator cannot know who lacks them, so every stall costs one more copy, and a link that was recently full gets none. Seed 5 passes unchanged.
`lastBatchesThatReachOnlyTheCoordinatorCostNoRoundTrip` makes the case on purpose; it had 553 ms without the fix.

## Followers that see no work

A silent leader was suspected after 180 ms in the coordinator, and after 355 ms elsewhere. There it relays the cuts, and its followers forward requests unchecked, so they held no work until their deferred checks began.
They now also expect a proposal while their chain has unexecuted records. A wrong expectation costs a status query, which a live leader answers.

The coordinator's silence is checked at ticks of 100 ms. A timer at its deadline was tried and reverted: a pause of 400 ms in the coordinating region then changed the coordinator (`HealthTest.slowSecondNamesItsCause`).
The column "after" was measured with that timer, so the last row's gain no longer applies.

| highest latency, ms; simulated, five regions of four, 12 seeds | before | after | goal on real machines |
| --- | --- | --- | --- |
| Frankfurt's leader goes silent | 449 to 476 | 449 to 458 | 500 |
| Singapore's leader goes silent | 571 to 631 | 470 to 563 | 500 |
| Frankfurt is lost | 1,123 to 1,193 | 1,102 to 1,135 | 1,100 |

**Both goals are missed,** and neither change was run on separate machines. A bank whose own voter is the silent one also needs up to 400 ms to notice.
The coordinator's 375 ms were kept, since they must exceed a change of its leader.

## A shorter silence where rounds are short

The limit was T/4 plus three mean rounds. It is now T/6 plus five: 170 instead of 214 ms with rounds of 9 ms, and about the same with the 25 ms of 12 shared cores. Slower rounds now get more time than before.
A batch that joins a term, or makes or accepts its first cut, no longer waits for the batch interval.

| highest latency, ms; simulated, the default 38 voters, 500 transfers/s | before, 12 seeds | after, the first 6 |
| --- | --- | --- |
| Frankfurt's leader goes silent | 455 to 477 | 404 to 437 |
| Singapore's leader goes silent | 469 to 485 | 411 to 444 |
| Frankfurt is lost | 1,126 to 1,206 | 1,111 to 1,181 |

**The simulator does not reproduce the 788 ms of separate machines,** at this size either, and these changes were not run there. By arithmetic they give about 740 and 1,260 ms, so both goals are still missed.
[An earlier timeline](draining.md#timelines-and-what-still-limits-each-row) from such machines has the rest: about 130 ms for the locked batch and the backlog, and the SDK's resend if the leader served it. Simulated tasks take no time.

A lost coordinator is near its floor. In one trace, the worst transfer was 148 ms old at the fault, the last cut arrived at 68 to 113 ms, and the silence took 375 more.
The request, the promise, the cut and its acceptance then crossed the world in 510 ms. Only a shorter silence, which a pause of 400 ms would exceed, or a request that is also a promise could remove more.

On 14 shared cores at 5,000 transfers/s, one silent Singapore leader delayed São Paulo and Lagos by 1.2 s. The simulator had at most 606 ms when the leader's last batches missed those regions.
We suspect that late echoes made their links count as full, which stops the urgent repair. That was not traced.
