# Native memory grows by 4 to 45 MiB in ten minutes under load

**Found by** the model-run [long runs](../long-histories.md), which did not find the cause.

**Measurement.** Four replicas took 4,000 transfers/s on three busy cores, with `-XX:NativeMemoryTracking=summary` and no AOT cache. The table shows one; the others were alike.

| MiB at minute | 2 | 12 | 14 | 25 | 39 | 52 |
| --- | --- | --- | --- | --- | --- | --- |
| anonymous memory outside the heap | 136 | 160 | 203 | 203 | 209 | 214 |
| of it, compiled code | 33 | 39 | 42 | 44 | 46 | 48 |
| of it, `malloc` | 55 | 70 | 106 | 106 | 106 | 107 |

**Cause.** The run shows no leak. The step of 32 MiB came in all four at about 3.1 million IDs, where the ID filter, which is outside the heap, grows to its largest size.
The 15 MiB before it match RocksDB's cache of 16 MiB. After it, `malloc` stayed flat apart from passing peaks of up to 16 MiB. Compiled code kept growing, and the JVM limits that to 240 MiB.

The ID index alone, filled to 120 million IDs, peaked at 134 to 144 MiB outside the heap in each ten million from 50 million on.

**Fix.** None was needed. Runs of days, and runs at the peak rate, were not tracked.

**Tests.** None.
