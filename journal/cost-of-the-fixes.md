# What the correctness fixes cost

Release 0.2.0 (`93a7e523`) is compared with `38d745d7` and `05da0581`, which are 68 and 155 commits later and hold the fixes
made until then for 0.3.0. In `05da0581`, replicas also [verify every live batch's certificate](bug-unprovable-logged-batch.md),
and their maximum heap is up to 2,496 MiB instead of 592. Later commits were not measured.

At the offered rates, the runs show no cost in throughput, CPU time or memory. At peak, the p50 of `05da0581` is 24 to 37 ms
higher than that of 0.2.0. The p99 may be higher too; three runs of each commit do not settle that.

## Method

Series A alternated 0.2.0 with `38d745d7`, and series B with `05da0581`: three runs each, none discarded. Each series ran each
workload on a fresh virtual machine with 32 virtual cores (AMD EPYC) and 126 GiB of memory, which held all 38 replicas and
the clients. The workload files are identical in all three commits. In a checkout of each:

```
bin/kestrel --version && target/builds/*/bin/create-aot-cache
bin/kestrel bench workloads/peak.toml --output-directory "$(mktemp -d)/out"
bin/kestrel bench workloads/steady.toml --output-directory "$(mktemp -d)/out"
```

The tables list the runs in order, with figures from `report.json`. The p50 values are those of Frankfurt, Singapore,
São Paulo, Lagos and Sydney. A p99 is infinite if more than 1% of a region's submissions got no receipt. CPU is the replicas'
total, and RSS is the largest replica's. The physical host had other tenants; "host wait" is its measure of how long the
virtual cores waited for physical ones.

All 24 runs exited with 0, with no violation, no unknown outcome and no unanswered read.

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

## Conclusions

- **Throughput.** Every run with the fixes saved the offered rate. The maximum rate was not measured. One run of 0.2.0
  with refusals does not show that they became rarer.
- **CPU.** At peak the range is below that of 0.2.0 in both series; the median is 5% lower in A and 3% in B. At the steady rate the ranges overlap.
- **Memory.** The RSS ranges overlap, except at peak in A, where that of `38d745d7` is lower.
- **Latency at peak.** The p50 ranges overlap in A. In B they are disjoint in every region, and the medians are 24 to 37 ms
  (7 to 11%) higher with the fixes. The p99 ranges overlap in both series, but the p99 is higher with the fixes in four of
  six pairs, so a regression is possible.
- **Latency at the steady rate.** All ranges overlap, except Singapore's p50 in A. Without the four runs whose host wait
  exceeds 100 s, and across both series, the p99 is 335 to 340 ms for 0.2.0, 377 to 389 ms for `38d745d7` and 404 to 406 ms for
  `05da0581`, and each p50 is 4 to 10 ms higher with the fixes. That selection was made afterwards and leaves two or three runs
  per commit, so it suggests a cost without establishing its size.

The causes of the refusals and of the p99 values of 3,786 and 2,174 ms were not examined, and no difference was traced to a single fix.
