# The main job with three stages

**Question.** `population-connected.toml` had never run. On the reference set-up, what is its worst region's p99 with one replica thread, and with [three](stages.md) and [admission](admission-by-rejection.md)? Where does the time go now?
One machine cannot answer: 38 replicas and 100,000 sockets saturate its 32 cores.

**Answer. These runs show no gain.** The p99 was 957 to 1,175 ms before, and 770 to 2,364 ms after, against a limit of 250. The thread that votes runs half as long, but it was not what this job waits for.
No run violated a promise or logged a stack trace. **The banks' machines were a limit in every run,** so each p99 is too high by an unknown amount.

## Method

The [reference set-up](../docs/performance.md#method): 38 voters, 3 joiners and 20 machines for the banks, each with 4 virtual AMD EPYC cores and an ext4 disk. Their traffic passes through tunnels that take about half a core.
Each ran `kestrel bench-host workloads/population-connected.toml`, with the collector's log on. A request had 1.5 to 1.7 transfers.

- **Before** is the replica and SDK of 0.5.0, with the runner of `dbbbe6e2`. **After** is `524a3365`. They alternated on the same machines.
- **Fixed** is `feb6ebab`, which [corrects admission](admission-by-rejection.md#slow-rounds-are-no-overload), and ran once, last. To fit the machines' budget, its banks connected 31 s before the warm-up instead of 63,
  its hosts waited 20 s after the traffic instead of 60, and its AOT cache came from another machine.
- From the third of these seven runs on, a run's set-up overlapped the idle end of the previous one. No traffic overlapped.

**A wrong guess.** A first run of `524a3365` gave the banks 11 machines. Those of the three large regions were 68 to 83% busy, and the SDK's threads ran 942 ms late at p99. It saved everything, with a p50 of 583 and a p99 of 4,885 ms.

`batched-steps.toml` and `instant.toml` did not run, since the budget was spent. Nor did a control with `stage_threads = 1`, so the threads and admission were not measured apart.

## The table

Three figures in a cell are those of half, 90% and the last of the replicas or their machines. Each run offers 3.2 million transfers in 80 s, and takes that long.

| | limit | before 1 | before 2 | before 3 | after 1 | after 2 | after 3 | fixed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| refused | 0 | 0 | 0 | 0 | **1,711** | 0 | 0 | 0 |
| worst region's p50, ms | 250 | 462 | 449 | 381 | 485 | 400 | 394 | 443 |
| **its p99, ms** | 250 | **957** | **1,175** | **1,114** | **2,364** | **770** | **1,603** | **1,627** |
| p99 of the median second, ms | 250 | 702 | 726 | 628 | 956 | 579 | 619 | 1,167 |
| request to certificate, mean ms | | 73 / 102 / 203 | 56 / 128 / 142 | 49 / 92 / 128 | 90 / 174 / 245 | 62 / 83 / 87 | 54 / 92 / 146 | 64 / 133 / 147 |
| – a leader's agreement | | 25 / 184 / 184 | 18 / 41 / 41 | 17 / 115 / 115 | 20 / 98 / 98 | 14 / 23 / 23 | 17 / 250 / 250 | 20 / 88 / 259 |
| – a sync of the log | | 2.0 / 5.8 / 16 | 2.0 / 5.3 / 8.4 | 1.5 / 4.5 / 10 | 1.6 / 4.2 / 9.8 | 1.3 / 3.8 / 7.8 | 1.4 / 4.1 / 9.4 | 1.6 / 5.7 / 8.8 |
| certificate to execution, mean ms | up to 250 | 291 / 370 / 473 | 371 / 387 / 454 | 320 / 348 / 528 | 376 / 412 / 461 | 314 / 339 / 401 | 305 / 337 / 446 | 325 / 371 / 1,654 |
| machine busy, % | | 40 / 55 / 65 | 40 / 58 / 67 | 42 / 56 / 67 | 39 / 52 / 71 | 41 / 57 / 69 | 41 / 54 / 68 | 40 / 53 / 65 |
| steal time, % | 0 | 4 / 23 / 49 | 4 / 19 / 39 | 2 / 13 / 37 | 4 / 17 / 35 | 3 / 14 / 29 | 3 / 26 / 43 | 4 / 26 / 44 |
| some task waits for the disk, % | | 1 / 2 / 3 | 1 / 1 / 3 | 1 / 1 / 3 | 1 / 1 / 2 | 1 / 1 / 2 | 1 / 1 / 3 | 1 / 2 / 3 |
| sent, MB/s, loopback included | | 27 / 62 / 131 | 23 / 61 / 135 | 22 / 77 / 127 | 23 / 55 / 121 | 22 / 64 / 124 | 23 / 72 / 119 | 26 / 65 / 94 |
| the thread that votes runs, % | | 40 / 47 / 52 | 37 / 49 / 61 | 41 / 53 / 60 | 21 / 28 / 36 | 23 / 31 / 39 | 23 / 29 / 35 | 23 / 27 / 34 |
| – in the kernel, mostly sending | | 6 / 8 / 9 | 6 / 7 / 8 | 6 / 8 / 9 | 4 / 6 / 7 | 4 / 6 / 7 | 4 / 6 / 7 | 4 / 6 / 6 |
| it waits for a core, % | 0 | 11 / 18 / 23 | 9 / 18 / 23 | 10 / 17 / 22 | 9 / 24 / 35 | 9 / 23 / 29 | 10 / 23 / 31 | 11 / 20 / 30 |
| a replica's cores | 0.16 | 1.07 / 1.44 / 1.75 | 1.07 / 1.50 / 1.80 | 1.07 / 1.47 / 1.80 | 1.06 / 1.54 / 2.22 | 1.07 / 1.49 / 1.82 | 1.09 / 1.47 / 2.17 | 1.05 / 1.56 / 1.80 |
| full collections in all replicas | 0 | 31 | 27 | 32 | 17 | 6 | 10 | 10 |
| unplanned view changes | 0 | 4 | 5 | 1 | 2 | 0 | 2 | 7 |
| `request_not_admitted` | 0 | | | | 23,092 | 176 | 2,838 | 1,387 |
| banks' machines: steal time, % | 0 | 2 / 19 / 31 | 2 / 8 / 25 | 2 / 5 / 29 | 3 / 7 / 12 | 2 / 12 / 33 | 2 / 12 / 33 | 2 / 16 / 61 |
| SDK threads' lag at p99, ms | 0 | 61 | 46 | 55 | 32 | 60 | 44 | 152 |

For the rest of its time, the thread that votes sleeps until a message or the next batch. The median replica's other threads now take 0.20 core for clients' sockets, 0.12 for the API and 0.06 for execution.
The limit of the latency is Sydney's round trip to a majority. That of the cores is [calculated as before](where-time-goes.md#how-the-limits-were-counted), for 25,000 requests a second, and leaves out the clients' sockets.

## Why the last were last

- **A slower machine in a busy role.** In "after 1", Frankfurt's leader from 16 to 57 s had a machine that was 71% busy, where others were 50 to 60% busy in that role. Its agreements took 55 ms, and its successor's 98, against 20.
  By inference, admission took that for overload: 414 transfers were refused there. "Fixed" had a leader at 47 ms and refused none, but one run does not prove the correction.
  **The other 1,297 refusals were Singapore's,** just after its replacement. Its agreements averaged 27 ms, but two of its checkers lost a quarter of their time. The correction may not cover that case.
- **Steal time.** Most runs' slowest certification is at a replica that lost 23 to 37% of its time, or that checks signatures on a machine that is over 60% busy.
- **The banks' own machines.** In "fixed", São Paulo has the worst p99 although it certified in 47 ms. One of its four bank machines lost 61% of its time.
- **Work in transition.** The last in execution is usually a joiner, which catches up. The agreements of over 100 ms are those of leaders that lasted a few seconds.

## The next bottlenecks

The order is a judgement of their effect on the p99. None was confirmed by removing it.

1. **The SDK's CPU time.** The banks' processes take 33 cores, 24 of them on the SDK's threads: 0.6 ms per transfer, with its feed entry and the idle connections. All replicas together take 45.
   On a machine with steal time those threads saturate. Going from 11 to 20 machines cut the p99 from 4.9 s to 0.8 to 2.4 s. It was not profiled here, and it hides the replicas' tail.
2. **Replacing the coordinating leader.** Frankfurt's worst second then has a p99 of 1.3 to 3.8 s, and in five of the seven runs it is the slowest of the run. One second is over 1% of a run, so this alone can set the p99.
   In three runs the next epoch's first leader was replaced within about 4 s, and the coordinator changed too. All 3,750 banks also connect to the joiner at that moment. The shares of these causes were not separated.
3. **Collector pauses, which depose leaders.** Young pauses take 11 ms at the median and 50 ms at p99, and 2% of the time. With 3,750 sessions about 270 MB are live, close to `HeapLimiter`'s threshold of 320 MiB,
   and a full collection takes up to 459 ms. In "after 1" and "fixed", five leaders were replaced within a second of their own full collection.
4. **The pacer reads the split as CPU pressure. This is a regression.** Pressure is the voting thread's wait for a core over its running time. The wait stayed and the running time halved.
   We sampled both each second in "before 3" and "after 3", and applied `BatchPacer`'s formula. A transfer waits for about three batches, so this offsets what the threads gain.
   `9d2868ec` has a fix: it divides the wait by the running time of all stage threads. It ran [on one machine](stages.md#peak-after-the-fixes-to-admission-and-cpu-pressure), but **not on separate machines**; the figures here predate it.

   | before, after | Frankfurt | Singapore | São Paulo |
   | --- | --- | --- | --- |
   | wait over running time at the median voter, % | 27, 49 | 23, 37 | 22, 43 |
   | the batch interval that follows, ms; its floor is 20 | 27, 41 | 24, 31 | 22, 35 |
   | measured `batch_wait`, ms | 39, 48 | 19, 24 | 18, 22 |

5. **Roles ignore a machine's speed.** The leader also checks signatures, for about 0.4 core, and sends the most. Most followers outside the checkers take under 0.1 core for that, and the median machine is half idle.
