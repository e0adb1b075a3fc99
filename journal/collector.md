# The collector

**Problem.** In [the main job](main-job-with-stages.md), the parallel collector's full collections took up to 459 ms, and five of them replaced a leader. `HeapLimiter` requested them, since that collector would otherwise fill the maximum heap first.

**Decision.** G1 with a fixed young generation, on any number of cores. `HeapLimiter` is deleted; `d8254a16` is the last commit that has it.

## Method

One region of four, with 3,750 banks that have their own connections and read their feeds, and 490,000 accounts. About 200 MB are live. Each variant had its own AOT cache, on Temurin 25.0.3.
Figures are of the last 35 s (45 s for one core); CPU time is a replica's mean over the whole run. All variants but the first had compact object headers.

**Each variant ran once, in the order of its rows, and the host's noise fell meanwhile.** The two parallel rows differ by more than their option explains, so latency and CPU time rank only neighbouring rows.
No run was long enough for a full collection.

| own cores, 4,000 transfers/s: 4; 2 | median pause, ms | longest, ms | paused in all, ms | p99, ms | CPU time, s | resident MiB |
| --- | --- | --- | --- | --- | --- | --- |
| parallel, as before | 10; 16 | 28; 43 | 327; 489 | 158; 211 | 77; 70 | 625 |
| G1, 160 MiB young | 11; 15 | 20; 36 | 152; 214 | 130; 174 | 73; 67 | 818 |
| generational ZGC | 1; 1 | 6; 16 | 6; 13 | 96; 158 | 82; 75 | 906 |
| **G1, promoting after 2 collections** | 10; 12 | 14; 24 | 127; 182 | 114; 140 | 68; 63 | 818 |
| Shenandoah | 1; 1 | 5; 6 | 14; 15 | 108; 161 | 76; 71 | 1,482 |
| parallel | 9; 14 | 20; 30 | 262; 430 | 93; 168 | 68; 63 | 624 |

| four replicas and the banks saturate 4 cores, 3,000 transfers/s | median pause, ms | longest, ms | p50, ms | CPU time, s | resident MiB |
| --- | --- | --- | --- | --- | --- |
| G1 with a pause goal of 15 ms | 27 | 224 | 356 | 59 | 857 |
| generational ZGC | 4 | 27 | 1,163 | 77 | 858 |
| parallel, as before | 55 | 116 | 523 | 67 | 633 |
| Shenandoah | 3 | 18 | 1,042 | 74 | 1,346 |

Builds shared the second machine. A JVM that only prints its version starts in 0.1 to 0.2 s on one core with the other collectors, and in 0.7 s with ZGC.

## Why G1

- It takes no more CPU time than the parallel collector, pauses for half as long in all, and needs no full collection.
- ZGC removes the remaining pauses, but took 12 to 20% more CPU time than its neighbours, and had twice the latency when cores were short. It has no compressed references, so every [memory limit](../docs/memory-limits.md) would need a larger heap.
- Shenandoah passed 1 GiB although its soft limit was 640 MiB. Its generational mode [has crashed](jvm-options.md#the-banks-collector), and was not tried again.
- Compact headers saved 6 of 113 MB in the old generation. Every command that shares the replicas' AOT cache would need them too, so they stay off.

The price is 200 MiB more of resident memory in a replica that has little to do.

## What failed

- **A pause goal of 15 ms.** G1 shrank the young generation to 20 MB and paused three times as often, for no shorter. A pause copies what is in flight.
- **G1's own sizing of the heap.** When pauses passed a few percent of the time, it doubled the heap, and touched the new pages inside that pause: 645 ms. A larger heap saves nothing while the young generation is fixed.
  `GCTimeRatio=0` changed nothing, since G1 reads it as its default. The ratio is now 1, and a step one region. `ServerJvmOptionsTest` promotes 1.2 GB: the heap reached 2,496 MiB before, and at most 624 after.

The options that were kept differ from the measured row in these two, in the headers, and in 16 MiB less of young generation.
