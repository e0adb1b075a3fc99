# Accounting for 12 cores

**Problem.** `peak.toml` misses a p99 of 500 ms on 12 cores. [Earlier work](cpu-at-peak.md) could not resolve differences under 10%, and left open whether one large cost remained. **None does, apart from compiling.**

## Where the cores go

`perf` sampled all 12 cores during `peak.toml` without events, with frame pointers. Other work used the machine's remaining 20 cores. Each column is one run; the first is of `6552f49b` on disk, the second of `b5c32e55` on tmpfs.

| cores, of 12 | 3 to 11 s into the load | 42 to 54 s |
| --- | --- | --- |
| the replicas' compilers, C2 and C1 | 2.32 and 1.82 | 0.83 and 0.22 |
| replica threads | 3.29 | 4.90 |
| – agreement, exchange and pool | | 1.42 |
| – peer TLS, its sockets and the event loop | | 1.22 |
| – the client API, with gRPC and its TLS | | 0.81 |
| – execution | | 0.60 |
| – Ed25519 | | 0.52 |
| – periodic tasks | | 0.33 |
| banks' signatures and ID look-ups | 0.25 | 0.95 |
| entries and their hashes; the log | 0.61; 0.19 | 0.86; 0.23 |
| datagrams | 0.02 | 0.53 |
| indexes and scrub | 0.35 | 0.42 |
| reads and proofs | 0.55 | 0.22 |
| collectors; other threads | 0.21; 0.36 | 0.15; 0.13 |
| the banks' process | 1.42 | 1.10 |
| kernel threads and the profiler | 0.15 | 0.35 |
| idle | 0.45 | 1.11 |

Across those rows, the second run had these shares. The interpreter took 0.8 core in the first.

| kind of code | cores |
| --- | --- |
| compiled by C2 | 2.7 |
| compiled by C1, without and with profiling; interpreted | 1.5 and 0.2; 0.2 |
| Ed25519 | 1.2 |
| the kernel: sockets; wake-ups; files and the rest | 0.41; 0.34; 0.49 |
| the JVM's intrinsics, mostly SHA-256 | 0.7 |
| interface dispatch and subtype checks | 0.4 |
| BoringSSL | 0.1 |

- **Compiling is the only large cost.** In a run of 135 s, the 38 replicas used 1,426 s, of which 152 before the load. Their compilers took about 215 s, and slow code about as much again, by the shares above.
  A replica compiles 9,300 methods with C1, half of them before the load, and 1,300 with C2. One that had 30 s of light traffic met 3 uncommon traps. Its largest method has 32 kB of code.
- **The cores are not the limit after the warm-up.** In that run 1.5 to 2.2 of them were idle, and agreements took 7 to 21 ms. The median of 495 ms and the p99 of 600 came from the batch interval, which stayed at its cap because all replicas wake at the same cut.
  That run drained its backlog in 15 s without a refusal. A later one, of `cb67ac24`, needed 25 s and refused 36,000 transfers in its first 18.
- **`sendmmsg` would save nothing.** Of 0.76% of the samples in `sendto`, 0.68 are in the kernel's work per packet. In a C loop on loopback, at over 200,000 packets of 1,400 bytes a second,
  a send took 4.0, 4.4 and 4.1 µs singly, and 4.3, 4.1 and 4.2 in groups of 16. Receiving took 0.55 to 0.6 µs either way. No network card was tried.

## The CPU time of a round

`cb67ac24` ran 38 replicas at 1,000 transfers/s without reads, on 12 cores and tmpfs, once with each setting. The cells are means from 30 to 60 s into the load, over the replica, datagram and log threads.

| `batch_interval_ms` | cuts per second | cores | ms per second and replica |
| --- | --- | --- | --- |
| 20, stretched by the pacer | 16.2 | 4.80 | 126 |
| 100, also stretched | 5.4 | 2.97 | 78 |

So **a further round costs a replica 4.5 ms**, against 5.7 in release 0.3.0 and a goal of 2.5. The rest is 54 ms/s for requests and periodic work; with it, a round of the first row costs 7.8 ms.
The first row also has smaller requests, 1.3 transfers against 1.6, which counts against the round. The figure for 0.3.0 is from another machine and a profile, and was not repeated.
By the peak's profile, about a quarter of a replica thread's time is in C1's code at that age, and Ed25519 takes 1.2 ms per round.

## JVM options, within one run

Each run had a region of 31 voters and two of 4, at 36,000 transfers/s for 80 s on 12 cores. The large region's replicas took one of seven sets of options by turns.
Followers without a role then agree within about 2%, whatever the host does. The table compares the two cheapest of each set with those of the default set, start-up included.

| option | CPU time | where |
| --- | --- | --- |
| no transparent huge pages | +4% | replica thread +10%; a cheaper start |
| C2 for a trained method after 131,072 calls, not 16,384 | −2.5% | C2 −38%, replica thread +4%. The last 20 s cost the same. |
| the same after 4,096 calls | +1% | C2 +43%, replica thread −4% |
| after 65,536 calls, and no delay for untrained methods | +1% | |
| after 65,536 calls, with more inlining in C2 | +7% | C2 +50% |
| less inlining in C2; fewer loop optimizations | −1%; −2% | C2 −14%; −12% |
| C1 after 512 calls, not 128 | +3% | C1 −19%, replica thread +11% |
| less inlining in C1; less profiling in C1 | +1%; −1% | |
| shorter delays for untrained methods, in two variants | −1%; 0 | |
| earlier compilation of lambdas | +4% | C2 +18% |
| an AOT cache that is neither relocated nor pre-touched | −1% | The page faults move from the start to the load. |
| the serial collector with more prefetching; AVX2 instead of AVX-512 | −1%; 0 | |
| each replica pinned to one core; to two | −3%; −1% | |

Every threshold is near its optimum: what a compiler saves, the other threads pay. **No option was adopted.** The two best defer work or give up vectorized loops, which the highest rates need.

## Scheduling, within one run

All processes switched every 7 s, three times each. The cells are medians over the seconds of the worst region.

| compilers, collectors of the banks, and maintenance | p50, ms | p99, ms |
| --- | --- | --- |
| as they are | 499, 507, 474 | 616, 622, 592 |
| with a time slice of 20 ms | 514, 496, 489 | 618, 604, 595 |
| the same at nice 6 | 508, 496, 495 | 599, 591, 619 |
| `SCHED_IDLE` | 497, 493, 502 | 594, 606, 607 |
| with 20 ms, and the threads on a transfer's path with 0.5 ms | 539, 536, 757 | 650, 644, 1,004 |

We expected the threads on a transfer's path to wait behind the compilers. They wait behind each other. The last turn coincided with a burst of index maintenance in all replicas.

## The peak on 32 cores

`peak.toml` on one disk. Only the first two rows alternated. The last lacks the other regions' medians, which were not kept.

| build | p50, ms | p99, ms | replicas' CPU time, s | host |
| --- | --- | --- | --- | --- |
| release 0.3.0 | 382, 364, 353 | 676, 3,104, 1,597 | 3,474, 3,321, 3,481 | contended in the first run |
| `090c2a28` | 364, 345, 350 | 990, 1,908, 699 | 2,651, 2,634, 2,523 | the same |
| `151dec59` | 455 | 1,509 | 2,252 | contended |
| `7bc59893` | 415 | 1,604 | 2,438 | contended |
| `5e241766` | 354, 349 in Sydney | 993, 1,040 | 2,779, 2,630 | quiet |

**The goal of 2,400 s is missed.** The CPU time follows the batch interval: batches outside the coordinator waited 43 ms in the run of 2,252 s, and 25 ms in the last two. A contended host lengthens the interval, and so saves CPU time.
A `LOAD_RATIO_DIVISOR` of 2 in `CpuPressureSampler` should trade some of the median for CPU time; it was not timed.

## Changes

Neither was timed; each figure is the share of the samples that it addresses.

- HTTP/2 flushes after every read, and TLS then wrapped an empty buffer: 0.4%. `EmptyFlushFilter` drops those flushes.
- Two streams ran for most messages or each status: 0.3%.

## Not built

| idea | estimate | why not |
| --- | --- | --- |
| Several replicas in one JVM | up to 30%: one set of compiled code | They would share crashes, pauses and keys. |
| Warming up before serving | no saving, but a shorter backlog | Each start would take about 6 s more of CPU, also after a crash. |
| Lambdas as ordinary classes, by rewriting the jars | 2.5% in the first minutes | Their classes get no profile from the AOT cache, and C1 allocates them through a method handle. Production would run other bytecode than the tests. |
| Huge pages for the AOT cache's classes | 2 to 4%, from the first row of the options | The JVM maps that file privately, in pages of 4 KiB. |
| Reading peer sockets without Netty's pipeline; `TlsStream` under gRPC | 1.5% each | Each needs its own back-pressure and closing. |
