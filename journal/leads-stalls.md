# Leads on stalls

Every run here is simulated, on commit `7f186744` or just after it. None was repeated on real processes.

## Traced

**Syncs of 10 s stalled a region for 62 s.** Most of that is the simulator's log files of 32 KiB, each of which needs its own sync.
In a region of four at 30 calls/s, one follower's syncs were slow for 8 s, and then the leader was killed. Each row is one seed, over the next 120 s.

| sync | log files | longest gap among the first 14 batches | saved | refused |
| --- | --- | --- | --- | --- |
| 3 s | 32 KiB | 7 s | 2,759 | 124 |
| 3 s | 8 MiB, as a server's | 7 s | 2,924 | 40 |
| 10 s | 32 KiB | 42 s | 64 | 2,537 |
| 10 s | 8 MiB | 22 s | 64 | 2,480 |

A voter's view and lock must be durable before its votes, so each batch takes a sync, and a change of leader two. No timer can bring that under 10 s.
Such a region refuses most writes, since it allows a slow quorum at most 7 s more. `SlowDiskTest.quorumWithSyncsOfTenSecondsRefusesNoWrite` is expected to fail.

**A slow disk [can block the replica thread](bugs/slow-disk-blocks-ordering.md).** Not changed. By reading, a replica holds no role during its replay, and is deprioritized while it lags enough for a snapshot.
In the other three cases its peers see a silent replica, whose roles move within the deadline that `FailoverDeadlineTest` asserts. The simulator cannot block a thread on its disk, so no test shows them.

**Replacing followers [cost São Paulo 14 ms](restored-tests.md).** In a repetition with each latency logged, one of 705 transfers took over 247 ms. It was in flight when the coordinator's epoch ended,
and the relay of São Paulo's chain moved to another voter. Which of the two delayed it was not separated.

## Not reproduced

| lead | attempt | result |
| --- | --- | --- |
| Two restarting voters stalled all regions for 4 s, and a region stalled for up to 11 s after an outage of 10 s. | Seven regions of four, 300 µs a task, 100 calls/s, two seeds. The real network had 25 regions. | The other regions' receipts took up to 380 ms, no term changed, and the region had a receipt within 1.9 s of its return. |
| Regions stalled without a fault, also with reservations and groups. | Regions of 4, 7 and 4 on lossy links, 300 µs a task, waits of up to 10 ms for a core, 100 calls/s with settlement traffic, 40 s, two seeds. | Receipts took up to 500 ms, and none was refused. Leaders drained and handed over, also at `7f186744`. |
| With withholding voters and no UDP, a region had no receipt for 8 to 9 s after its return. | `RegionReturnTest`'s case, at 700 µs a task, with further seeds. | Seeds 101 to 106 had receipts within 5 s. |

The real runs were short of CPU. The nearest simulated effect is that [an overload replaces healthy leaders](bugs/overload-replaces-leaders.md).

## Not tried

The deadlines under a second that real machines missed, for a silent leader and a flapping coordinator, and [the limits of back-pressure](back-pressure.md#what-still-limits-it).
