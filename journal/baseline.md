# Baseline

The baseline is commit `d544529`, the first on which the whole test suite was run and passed. It already has attestations, the adaptive batch
interval and the JVM options.

One run each, on one machine with 32 virtual cores of an AMD EPYC and a real disk. Signatures, TLS, `fsync` and client verification were on. No run had a
violation, and every transfer was saved.

| workload | transfers per signature | worst-region p99 | longest stall | most resident |
| --- | --- | --- | --- | --- |
| `steady.toml` | 1.7 | 342 ms | 80 ms | 698 MB |
| `peak.toml` | 2.8 | 657 ms | 414 ms | 833 MB |
| `churn.toml` | 1.7 | 352 ms | 103 ms | 815 MB |

## Earlier commits

| commit | workload | worst-region p99 |
| --- | --- | --- |
| `4c150ac`, with a 256 MB heap | `steady.toml` | 326 ms, with at most 434 MB resident |
| the same | `churn.toml` | 550 ms |
| the same | `byzantine.toml`, from 20 s after the last liar | 763 ms in Singapore, whose leader withholds; 345 ms on the baseline |
| `7f129e7`, without a pre-touched heap | `peak.toml` cut to 35 s, three runs | 492, 623 and 2,137 ms |
| the same with a pre-touched 256 MB heap, run alternately | the same | 506, 582 and 790 ms: no gain shown |
| `dff6ae4`, whose remark pause grew the heap | `peak.toml`, three runs | 1,154, 1,429 and 1,542 ms |
| the same with a linger of 12 ms and a steeper batch interval, run alternately | the same | 585 and 2,119 ms, and 3,048 ms on a contended host: inconclusive, not adopted |

## Later commits against it

[Another entry](figures-0.1.0.md#against-the-baseline) has the alternating runs. One more set, of `peak.toml` cut to 60 s on `d68dd6b`, had p99s of 654, 524 and
464 ms against 1,548, 706 and 5,192 ms. A single full run on `5b4a099` had 566 ms, on an otherwise idle machine whose host was busy.

We had tuned on runs of 30 s, whose p99 had fallen to about 410 ms. The full runs then had slow seconds that only come after several snapshots;
see [disk-bursts.md](disk-bursts.md). The link to those seconds on the other machine is likely, and was not shown.
