# What the correctness fixes cost

Release 0.2.0 (`93a7e523`) is compared with `38d745d7`, `05da0581` and `bf69c5fa`, which are 68, 155 and 247 commits later and hold the fixes
made until then for 0.3.0. Between the first two of these, replicas began to [verify every live batch's certificate](bugs/unprovable-logged-batch.md),
and their maximum heap grew from 592 MiB to at most 2,496. Commits after `bf69c5fa` were not measured.

At the offered rates, the runs show no cost in throughput, CPU time or memory. At peak, the p50 of `bf69c5fa` is 20 to 50 ms (6 to 19%)
higher than that of 0.2.0, depending on the region. The median of its worst region's p99 is 1,924 ms against 1,154 ms, but the ranges
overlap, so three runs of each commit do not establish that difference.

## Method

Series A alternated 0.2.0 with `38d745d7`, B with `05da0581`, and C with `bf69c5fa`: three runs each, none discarded. Each series ran each
workload on a fresh virtual machine with 32 virtual cores (AMD EPYC) and 126 GiB of memory, which held all 38 replicas and
the clients. The workload files are identical in all four commits. In a checkout of each:

```
bin/kestrel --version && target/builds/*/bin/create-aot-cache
bin/kestrel bench workloads/peak.toml --output-directory "$(mktemp -d)/out"
bin/kestrel bench workloads/steady.toml --output-directory "$(mktemp -d)/out"
```

The tables list the runs in order, with figures from `report.json`. The p50 values are those of Frankfurt, Singapore,
São Paulo, Lagos and Sydney. A p99 is infinite if more than 1% of a region's submissions got no receipt. CPU is the replicas'
total, and RSS is the largest replica's. The physical host had other tenants; "host wait" is its measure of how long the
virtual cores waited for physical ones.

All 36 runs exited with 0, with no violation, no unknown outcome and no unanswered read.

## Peak: 40,000 transfers/s while three replicas are replaced

| pair | commit | saved/s | refused | worst region's p99, ms | p50 by region, ms | CPU, s | RSS, MB | host wait, s |
| --- | --- | ---: | ---: | ---: | --- | ---: | ---: | ---: |
| A1 | `93a7e523` | 40,000 | 0 | 1,074 | 373, 414, 427, 406, 420 | 3,541 | 522 | 377 |
| A1 | `38d745d7` | 40,000 | 0 | 3,786 | 278, 366, 356, 350, 360 | 3,310 | 499 | 32 |
| A2 | `93a7e523` | 39,348 | 71,784 | infinite | 265, 345, 343, 338, 346 | 3,434 | 563 | 27 |
| A2 | `38d745d7` | 40,000 | 0 | 1,222 | 293, 380, 368, 360, 374 | 3,353 | 495 | 39 |
| A3 | `93a7e523` | 40,000 | 0 | 861 | 255, 341, 328, 328, 337 | 3,592 | 515 | 14 |
| A3 | `38d745d7` | 40,000 | 0 | 1,204 | 264, 351, 340, 337, 348 | 3,409 | 494 | 3 |
| B1 | `93a7e523` | 40,000 | 0 | 894 | 260, 342, 331, 329, 343 | 3,617 | 507 | 20 |
| B1 | `05da0581` | 40,000 | 0 | 1,192 | 289, 379, 370, 361, 374 | 3,325 | 498 | 5 |
| B2 | `93a7e523` | 40,000 | 0 | 1,684 | 260, 346, 336, 333, 345 | 3,399 | 624 | 11 |
| B2 | `05da0581` | 40,000 | 0 | 1,194 | 292, 363, 368, 354, 362 | 3,292 | 559 | 8 |
| B3 | `93a7e523` | 40,000 | 0 | 998 | 248, 334, 326, 324, 332 | 3,392 | 498 | 2 |
| B3 | `05da0581` | 40,000 | 0 | 2,174 | 283, 373, 359, 354, 367 | 3,264 | 500 | 12 |
| C1 | `93a7e523` | 40,000 | 0 | 1,154 | 266, 356, 345, 342, 351 | 3,545 | 516 | 49 |
| C1 | `bf69c5fa` | 40,000 | 0 | 1,827 | 316, 387, 396, 380, 388 | 3,287 | 567 | 30 |
| C2 | `93a7e523` | 40,000 | 0 | 2,038 | 282, 371, 359, 353, 364 | 3,345 | 512 | 33 |
| C2 | `bf69c5fa` | 40,000 | 0 | 1,924 | 320, 375, 388, 369, 374 | 3,259 | 498 | 7 |
| C3 | `93a7e523` | 40,000 | 0 | 1,063 | 252, 340, 330, 328, 338 | 3,467 | 527 | 3 |
| C3 | `bf69c5fa` | 40,000 | 0 | 2,035 | 286, 376, 365, 356, 370 | 3,270 | 499 | 1 |

## Steady: 10,000 transfers/s without faults

Every run saved 10,011 transfers/s and refused none.

| pair | commit | worst region's p99, ms | p50 by region, ms | CPU, s | RSS, MB | host wait, s |
| --- | --- | ---: | --- | ---: | ---: | ---: |
| A1 | `93a7e523` | 442 | 221, 302, 300, 299, 305 | 2,050 | 468 | 143 |
| A1 | `38d745d7` | 389 | 219, 304, 298, 297, 305 | 1,885 | 467 | 19 |
| A2 | `93a7e523` | 340 | 213, 298, 291, 290, 298 | 2,029 | 466 | 22 |
| A2 | `38d745d7` | 381 | 218, 303, 296, 296, 303 | 1,918 | 467 | 6 |
| A3 | `93a7e523` | 336 | 211, 295, 289, 288, 295 | 1,921 | 468 | 1 |
| A3 | `38d745d7` | 377 | 218, 303, 297, 296, 303 | 1,924 | 467 | 2 |
| B1 | `93a7e523` | 404 | 237, 323, 316, 315, 323 | 1,935 | 470 | 302 |
| B1 | `05da0581` | 443 | 232, 320, 313, 312, 320 | 1,784 | 470 | 191 |
| B2 | `93a7e523` | 431 | 220, 305, 294, 297, 305 | 1,912 | 469 | 168 |
| B2 | `05da0581` | 406 | 217, 305, 298, 298, 305 | 1,867 | 469 | 26 |
| B3 | `93a7e523` | 335 | 212, 296, 289, 289, 296 | 1,938 | 469 | 9 |
| B3 | `05da0581` | 404 | 217, 302, 296, 295, 302 | 1,919 | 468 | 5 |
| C1 | `93a7e523` | 781 | 502, 517, 506, 378, 499 | 1,876 | 472 | 798 |
| C1 | `bf69c5fa` | 936 | 500, 610, 584, 560, 568 | 1,527 | 473 | 895 |
| C2 | `93a7e523` | 769 | 303, 393, 380, 376, 391 | 1,880 | 470 | 526 |
| C2 | `bf69c5fa` | 396 | 222, 308, 302, 301, 308 | 1,900 | 471 | 11 |
| C3 | `93a7e523` | 339 | 209, 294, 287, 287, 294 | 1,925 | 473 | 1 |
| C3 | `bf69c5fa` | 376 | 214, 302, 295, 295, 302 | 1,896 | 470 | 1 |

## Conclusions

- **Throughput.** Every run with the fixes saved the offered rate. The maximum rate was not measured. One run of 0.2.0
  with refusals does not show that they became rarer.
- **CPU.** At peak the range is below that of 0.2.0 in all three series; the median is 5% lower in A, 3% in B and 6% in C. At the steady rate the ranges overlap.
- **Memory.** The RSS ranges overlap, except at peak in A, where that of `38d745d7` is lower.
- **p50 at peak.** The ranges overlap in A. In B and C they are disjoint in every region, and the medians are higher with the fixes:
  by 24 to 37 ms (7 to 11%) in B, and by 20 to 50 ms (6 to 19%) in C.
- **p99 at peak.** The ranges overlap in every series; in C they are 1,063 to 2,038 ms for 0.2.0 and 1,827 to 2,035 ms for `bf69c5fa`.
  The p99 is higher with the fixes in six of nine pairs, and its median is higher in every series. That suggests a regression without establishing it.
- **Latency at the steady rate.** All ranges overlap, except Singapore's p50 in A. The first three runs of C have by far the highest
  host waits, 526 to 895 s, and the highest latencies, so they say little about either commit. Without the seven runs whose host wait
  exceeds 100 s, and across all series, the p99 is 335 to 340 ms for 0.2.0, 377 to 389 ms for `38d745d7`, 404 to 406 ms for
  `05da0581` and 376 to 396 ms for `bf69c5fa`, and each region's median p50 is 5 to 10 ms higher with the fixes. That threshold was chosen after
  series A and B and leaves two to four runs per commit, so it suggests a cost without establishing its size.

The three commits with fixes never alternated with each other, so the runs do not show whether the cost grew from one to the next.
The causes of the refusals and of the high p99 values at peak were not examined, and no difference was traced to a single fix.
