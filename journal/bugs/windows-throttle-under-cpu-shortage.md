# Two windows throttled the largest distant region while CPU was short

**Symptom.** On 12 cores, Singapore had the worst tail in every run of `peak.toml`. In one, its median was 4 s while that of Lagos was 1.5 s, although both wait for the same cuts.

**Method.** A temporary build summed each transfer's time in the SDK's queue, in the pool and in each stage, and counted the transfers that a leader skipped.
Variants alternated every 7 s within one run, on 12 cores of a 32-core machine whose other cores ran other workloads.

**Cause.** Neither its replacement nor a change of role: the gap opened whenever latency rose, also without events. Singapore has the largest product of rate and delay, so it fills a window first. Both windows took a slow network for their own queue.

| window | defect | evidence | change |
| --- | --- | --- | --- |
| The SDK's, per connection | At 400 ms above its lowest latency it shrank to 256 requests, for 150 banks. Each bank waited 0.6 round trips for its turn, and a turn carries at most 1,024 transfers. | Singapore's median second had a p50 of 821 and a p99 of 1,161 ms, against 631 and 869 with the change. | Each bank may send a request every 200 ms beyond the window, and large requests at once. |
| The leader's congestion window | A bank got an eighth of it per batch. That assumes eight batches per ordering delay, and an interval of 100 ms leaves three or four. Cuts also counted as late from 80 ms, which is less than one interval. | The leader skipped 26 to 46% of Singapore's pooled transfers, 9% of Frankfurt's or less, and none on a quiet machine. | The tolerated queue, the share per batch and the chain window grow with the pacer's extra delay. |

In the simulator, one bank submits 1.5 MB/s while every replica waits up to 80 ms for a core. The other banks' highest latency is about 1,050 ms.

| design | that bank's highest latency, ms |
| --- | --- |
| before | 2,965 to 3,867, three seeds |
| half of the extra delay in the tolerated queue, and a larger chain window | 3,066 to 3,750 |
| and in the share per batch | 1,500 to 1,930 |
| all of the extra delay (chosen) | 1,293, one seed and a shorter run |

**Wrong guess.** We first blamed the chain window, whose floor of 1 MiB is about one second of Singapore's chain. It was never full in that simulation.

**Price.** While a region is short of CPU, one of its banks can queue 560 ms instead of 80 on a thin link. The extra delay is a median over the voters, so f liars cannot cause that.

**Tests.** `ManyBanksLatencyTest`: 2,271 ms, and 3,518 without the first change. `BackPressureDeadlineTest.delaysOfACpuShortageThrottleNoBank`.
