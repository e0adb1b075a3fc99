# What the correctness fixes cost

Release 0.2.0 (`93a7e523`, "before") is compared with `38d745d7` ("after"), which is 68 commits later and holds the fixes
made until then for 0.3.0. Later commits were not measured. At the offered rates, the fixes cost no throughput, CPU time
or memory. They may cost latency; three runs of each commit do not settle that.

## Method

Each workload ran on a fresh virtual machine with 32 virtual cores (AMD EPYC) and 126 GiB of memory, with all 38 replicas
and the clients on that one machine. The commits alternated, three runs each, and no run was discarded. The workload
files are identical in both commits. In a checkout of each:

```
bin/kestrel --version && target/builds/*/bin/create-aot-cache
bin/kestrel bench workloads/peak.toml --output-directory "$(mktemp -d)/out"
bin/kestrel bench workloads/steady.toml --output-directory "$(mktemp -d)/out"
```

The tables list the runs in order, with figures from `report.json`. The p50 values are those of Frankfurt, Singapore,
São Paulo, Lagos and Sydney. CPU is the replicas' total, and RSS is the largest replica's. The physical host had other
tenants; "host wait" is its measure of how long the virtual cores waited for physical ones.

All 12 runs exited with 0, with no violation, no unknown outcome and no unanswered read.

## Peak: 40,000 transfers/s while three replicas are replaced

| run | saved/s | refused | worst region's p99, ms | p50 by region, ms | CPU, s | RSS, MB | host wait, s |
| --- | ---: | ---: | ---: | --- | ---: | ---: | ---: |
| before 1 | 40,000 | 0 | 1,074 | 373, 414, 427, 406, 420 | 3,541 | 522 | 377 |
| after 1 | 40,000 | 0 | 3,786 | 278, 366, 356, 350, 360 | 3,310 | 499 | 32 |
| before 2 | 39,348 | 71,784 | infinite | 265, 345, 343, 338, 346 | 3,434 | 563 | 27 |
| after 2 | 40,000 | 0 | 1,222 | 293, 380, 368, 360, 374 | 3,353 | 495 | 39 |
| before 3 | 40,000 | 0 | 861 | 255, 341, 328, 328, 337 | 3,592 | 515 | 14 |
| after 3 | 40,000 | 0 | 1,204 | 264, 351, 340, 337, 348 | 3,409 | 494 | 3 |

A p99 is infinite if more than 1% of a region's submissions got no receipt.

## Steady: 10,000 transfers/s without faults

| run | saved/s | refused | worst region's p99, ms | p50 by region, ms | CPU, s | RSS, MB | host wait, s |
| --- | ---: | ---: | ---: | --- | ---: | ---: | ---: |
| before 1 | 10,011 | 0 | 442 | 221, 302, 300, 299, 305 | 2,050 | 468 | 143 |
| after 1 | 10,011 | 0 | 389 | 219, 304, 298, 297, 305 | 1,885 | 467 | 19 |
| before 2 | 10,011 | 0 | 340 | 213, 298, 291, 290, 298 | 2,029 | 466 | 22 |
| after 2 | 10,011 | 0 | 381 | 218, 303, 296, 296, 303 | 1,918 | 467 | 6 |
| before 3 | 10,011 | 0 | 336 | 211, 295, 289, 288, 295 | 1,921 | 468 | 1 |
| after 3 | 10,011 | 0 | 377 | 218, 303, 297, 296, 303 | 1,924 | 467 | 2 |

## Conclusions

- **Throughput.** Every run after the fixes saved the offered rate. The maximum rate was not measured.
- **CPU and memory.** At peak both ranges are lower after the fixes: 3,310 to 3,409 s against 3,434 to 3,592 s, and
  494 to 499 MB against 515 to 563 MB. At the steady rate the ranges overlap.
- **Latency at peak.** The ranges overlap for the p99 and for every p50. All three p99 values after the fixes exceed both
  finite ones before, so a regression is possible. One run with refusals before, and none after, does not show that
  refusals became rarer.
- **Latency at the steady rate.** The p99 is 377 to 389 ms against 336 to 442 ms. Only Singapore's p50 has disjoint ranges:
  303 to 304 ms against 295 to 302 ms. Every overlap comes from "before 1", which waited longest for the host. Against
  the other two runs, the p99 is 37 to 53 ms higher and each p50 is 5 to 10 ms higher. That suggests a cost without
  establishing its size.

The causes of the refusals and of the p99 of 3,786 ms were not examined, and no difference was traced to a single fix.
