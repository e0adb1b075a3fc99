# The CPU time of the peak

**Problem.** `peak.toml` saturates 12 cores. A p99 of 500 ms there needs 35 to 40% less CPU time. **The changes below save about 12%, and the goal is missed.**

All runs had signatures, TLS, `fsync` and client verification, on virtual machines with an AMD EPYC. Unless stated, builds and tests saturated the machine's other 20 cores.

## Where the time goes

`perf` sampled 12 cores, 30 to 44 s into the load, on `83c5af03`. 26 replicas in five regions saved 20,000 transfers/s on disk, 3.0 per signature, with 9.3 cores and a p99 of 478 ms.

| part | share of the busy time |
| --- | --- |
| Netty, gRPC and the TLS engines, in replicas and banks | 19% |
| Ed25519, of which banks' signatures at the checkers 8 points | 13% |
| kernel | 13% |
| compilers | 10% |
| interface dispatch, subtype checks and the interpreter, spread over the other rows | 7% |
| execution | 5% |
| the entries' hashing and storage; the balance index | 5%; 2% |
| streams | 3% |

No method of the project has over 0.4% of its own. With 38 saturated replicas at 40,000/s, execution and storage take 30%. The replicas' compilers then take 4.1 cores in the first 15 s, 2.4 in the next, and 1.4 after a minute.
So the warm-up builds a backlog that the measured period must drain.

## Changes

The pacer turns a saving into more rounds, so two builds ran at the same time on the same 12 cores, where both see about the same pressure.
Each had three regions of four replicas on tmpfs, 250 banks, 14,000 transfers/s and 200 reads/s. The cells are cores from 45 to 60 s. **This is one run, and no change was timed alone;** each row names the changes that act on its threads.

| threads | `60cb58a8` | after | changes |
| --- | --- | --- | --- |
| verification | 0.40 | 0.30 | the coordinator's linger; loops in the ID look-up |
| replica | 1.62 | 1.52 | that linger; fewer rounds of reads; loops for streams |
| SDK | 0.45 | 0.38 | that linger; fewer rounds of reads |
| datagram | 0.23 | 0.17 | no Netty channel; later feedback; an array for received symbols |
| maintenance | 0.11 | 0.07 | one write per page of balance samples, and no read of recent ones |
| hashing | 0.07 | 0.06 | one digest update per Merkle node |
| **all** | **3.75** | **3.30** | also, load generators that sleep 2 ms instead of 0.4 |
| transfers per signature | 4.8 | 6.3 | |
| worst p99, ms | 473 | 489 | |

- **The coordinator's banks linger longer.** Its batch is the cut, so under pressure its p99 was 95 ms below Singapore's. It also has the most checkers.
  It now advertises the interval's stretch as `extra_linger_millis`, which is 0 without pressure and 80 at the cap. Its banks pay for that with their lead. With the default topology, this was not timed against the old linger.
- **Rounds of current reads start once per batch interval** while two are open. Voters answer all rounds of an interval at the same cut, with a signature for each. By arithmetic, a read waits up to half an interval longer on average.
- **The UDP socket is a handle of the event loop.** Netty's channel, buffers and tasks took 2.9 of the datagram threads' 8.3 points. This gives up `sendmmsg` and `recvmmsg`, and was not compared above 14,000 transfers/s.
- **Feedback on best-effort packets waits for the tick,** since nothing repairs them. Feedback on source symbols still leaves after 40 ms.
- **A Merkle node's input is contiguous.** In a loop, an entry took 216 and 227 ns instead of 285 and 254, against about 150 for SHA-256 alone. With 38 saturated replicas the hashing threads showed no clear gain: 0.48 cores against 0.51.
- **The load generators** made a fifth of all context switches. They belong to the benchmark, so that part, about one point, is no gain of the product. Their longer sleep counts as latency.

The test of the longer linger found that a bank stayed among the blocked ones after a history look-up, so that a later retry ended its linger early.

## The whole peak

`peak.toml` was cut to 30 + 45 s with one replacement, on 12 cores and a disk, under `perf`. These are single runs, and the last has other changes too.

| commit | load average of the machine | refused while measuring | worst p50 / p99, ms |
| --- | --- | --- | --- |
| `83c5af03` | about 70 | 16% | 3,999 / infinite |
| `83c5af03` | another machine, with a second network on its other cores | 3% | 1,771 / infinite |
| `70177abe` | about 140 | none, but some in the warm-up | 1,425 / 4,428 |

An [earlier run](pacing.md#all-changes-together-on-12-cores) of nearly the same baseline had a p99 of 984 ms. So the speed of these 12 cores varies more than the builds do, probably with the work on the other cores. [Alternating runs](../docs/performance.md#one-machine) of a later commit on a quiet machine halved the median of 0.3.0, but not its p99. Singapore was the worst region in all three; that was not traced.

At 1,000 transfers/s, 38 replicas of `70177abe` made about 12 rounds a second on those cores. The replica, datagram and log threads took 146 ms/s per replica, or **12 ms per round with all periodic work**.
The goal of 2.5 ms is for the round alone, which this run does not separate. Nothing above can have halved it.

## What gained nothing

The variants ran at the same time, with 8 or 12 replicas each. The figures are means over the first minute, from one run each.

| option | result |
| --- | --- |
| the default loop optimizations and escape analysis, with `Tier0ProfileDelayFactor=2` | −2%, mostly in the banks' compiler. The defaults are back, since they need four options fewer. |
| escape analysis, that delay factor and six times the thresholds of C2 | −3%, but +4% in the last 15 s |
| the same with more inlining, and C2 for a trained method after 65,536 calls | −3%, and +4% in the last 15 s |
| C2 for a trained method after 131,072 calls | C2 takes half as long, and the other threads lose as much. |
| less inlining in C1; more | +5%; +5% |
| no uncommon traps | 0 |
| `AOTCompileEagerly` | C1 still took 1.7 cores in 12 replicas after 45 s, and the network collapsed. |
| no AOT profiles | C2 +50%, and refusals |

- We expected deoptimizations from an unrealistic training run. A replica had 45 uncommon traps among 1,330 compilations by C2, and profiled only 690 methods itself.
- We expected a few large methods, such as P-256's, to dominate the compilers. The largest had 2%, and the next 0.8%. C1 compiles 8,400 methods.

Shenandoah costs the banks' process about 0.2 core more than the parallel collector at 14,000/s. It stays for its pauses at high rates. Its longer polling interval and the banks' inlining limits were not timed alone.

## Not built

| idea | estimate | why not |
| --- | --- | --- |
| Compiled code in the AOT cache | up to a quarter of the first minute | JDK 25 stores only profiles. This is the largest remaining item. |
| Several requests per gRPC message | 1.5% | It needs a new frame, and the limits on calls would have to follow. |
| AES-GCM with keys exported from DTLS | 1% | It would be a record protocol of our own. |
| All banks sign just before the batch | a quarter fewer requests at 100 ms | A request that misses its batch waits a whole interval. |
| A slower scrub | 1% | It would find damage later. |
