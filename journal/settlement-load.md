# Reservations and groups at peak

**Problem.** `peak-settlement.toml` refused 7% of its transfers on 32 cores and 27% on 12, where `peak.toml` refused none. We suspected the execution, which decodes every kind but payments into objects.

**The first cause was in the SDK, which refused transfers before it sent them.** In a profile of 12 replicas, the banks' process was shedding its queues with `OVERLOADED`. The runner records no refusal codes.

- A group is alone in its request, and a request took only the transfers before the next group. Each group therefore cost two requests, and the others averaged at most 26 transfers, however long the queue.
- A shortage of CPU raises the latency, which shrinks the connection's window to 256 requests. That should only make requests larger. Here it limited the throughput, most of all in the region with the most groups.

A request now takes the transfers behind a group or a return too. Groups and returns, which no wait makes larger, may use the smallest window's weight of 2,048, as each bank's periodic request already could.

## Runs

Each row is one run on tmpfs. **A test suite shared the cores throughout, so the rows are not controlled comparisons.** The small topology has 4 replicas each in Frankfurt, Singapore and Sydney,
the traffic of the two workload files, no events, and 20 s after a warm-up of 20 s. Latencies are the worst region's.

| topology, cores | traffic | SDK | refused | p50 and p99, ms |
| --- | --- | --- | --- | --- |
| small, 12 | mix | before; profiled | 30% | infinite |
| small, 12 | mix | no splitting | none | 508 and 645 |
| small, 12 | mix | both changes | none | 500 and 957 |
| small, 12 | mix | both; profiled | none | 502 and 1,221 |
| small, 12 | payments | no splitting | none | 371 and 529 |
| small, 9 | mix | no splitting | 20% | 3,825 and infinite |
| small, 9 | mix | both | none | 475 and 1,164 |
| small, 12; 30 s after 50 s | mix | both | 51% | infinite |
| the same | payments | both | none | 448 and 2,788 |
| 38 replicas, 12 | `peak-settlement.toml` | before | 48%, and two stalls of 11 s that violate P6 | infinite; Lagos has a p50 of 1,556 |
| 38 replicas, 12 | `peak-settlement.toml` | both | 36% | infinite; Lagos has a p50 of 3,057, and refuses none |
| 38 replicas, 12 | `peak.toml` | both | 0.2% | 1,559 and 6,003 |

In the run that refused 51%, the p99 was near 600 ms until the fourth second. Then the load generator itself ran up to 3 s late. We suspect the test suite, and did not repeat the run.
The window's change shows a gain only in the pair on 9 cores, which the test suite could also explain. Under lasting overload it keeps more requests open, which may be why Lagos's median doubled.

## What remains

**The aim of a p99 within 10% is still missed.** Every replica executes every entry, so on shared cores the mix raises the CPU pressure, and the batch interval follows it. On the small topology, a cut's execution took 14 ms instead of 2, in part because the cuts were larger.
The profile has no single large cost. Of the replicas' 3,091 samples of Java code:

| code | share |
| --- | --- |
| all execution | 30% |
| of which kinds other than payments | 15% |
| hash probes of `RowTable`, mostly within the rows above | 8% |
| validating such transfers by decoding them into objects | 4% |

A group's signatures are verified on workers, and a commit needs no read. Not tried: executing and validating these kinds from their bytes, prefetching the rows of holds and reservations,
reusing a verifier for each co-signer's key, and adding these kinds to the training run of the start-up cache.
