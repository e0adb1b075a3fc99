# What an idle replica costs

**Problem.** The goal is 3% of a core and 400 MiB. A replica of the default topology used 7% and 411 MiB.

**Method.** `kestrel bench` with a rate of 0, so the clients stay connected and the links are emulated. CPU time and context switches come from each thread's
`schedstat`, as means over the 38 replicas. They include the runner's control thread in each replica, 0.1%. Every figure is one run.

**Profile.** With the 38 replicas on 8 virtual cores, the replica thread woke 180 times a second and used 4.9%: 270 µs per wake-up, since each starts with cold caches.
No function stood out. Signatures were 15% of the thread, the kernel 21%, and interface dispatch 5%. RocksDB and Netty's background loop had no measurable share, and the
interpreter 1%. The compilers used 1% of a core.

**Roofline.** A heartbeat costs a voter about 35 signature checks, one `fsync` and ten messages: under 1% of a core at two a second, with cold caches.

| wake-ups a second | before | now |
| --- | --- | --- |
| timers | about 85 | 14: one tick of 100 ms, and the transport's. The exchange's 25 ms timer runs only while a batch is missing. |
| heartbeats of each cluster | 4 | 2.2 |
| statuses from each local peer | 2 | 1 |
| statuses from each watched remote voter | 10 | 1 |
| renewals of each subscription | 2.7 | 1.25 |

The last three return to their former rate with the first ledger record. These changes were measured together.

| seconds after the start, about | 8 cores, before | 8 cores, after | 32 cores, after |
| --- | --- | --- | --- |
| 60 | 6.9% | 6.3% | 3.8% |
| 100 | 6.9% | 4.0% | 2.6 to 2.9% |
| 160 | | | 2.2% |
| 350 | 4.9% | 2.8% | |
| wake-ups of the replica thread, at the end | 171/s | 53/s | |

## A longer heartbeat

A hung leader is still suspected 750 ms after the last commit. The cost is margin: an idle cluster tolerates a delay of 250 ms before a false suspicion, not 500 ms.

With independent heartbeats of 500 ms, an empty batch would wait for the coordinator's timer and then for the acceptors': up to 1,375 ms with the links, against a complaint after 1,400 ms.
So the coordinator's period is 450 ms, and the other clusters' heartbeats are their acceptances of it. Three limits assumed 250 ms and grew: the deferral of
certificates, the step of chain time, and the stall after which a claim of a pruned log counts. Only reading found the last one.

At 2 transfers/s after five idle minutes, Frankfurt's median was 193 ms before and 198 ms after, and Singapore's 288 and 330 ms among a few transfers; 274 and 286 ms in the next 10 s.
More of the code is still uncompiled then. `OrderingSimulationTest` checks the first transfer and the deadlines of an idle network.

`peak.toml` and `burst.toml` were not compared with and without these changes.

## Memory

Of 411 MiB, 256 were the pre-touched heap. It now starts at 224 MiB, with the same young generation, and a replica is resident with 378 MiB.

## What gained nothing

| option | result |
| --- | --- |
| C1 alone | 6.0 to 6.4% in the replica thread against 4.9%, which is more than C2 costs |
| `-XX:-AOTReplayTraining` | 6.1% against 4.0% at 100 s, and the same at 350 s |
| `-XX:ArchiveRelocationMode=0`, so that processes share the cache's pages | 3.7% against 3.6%. It would also fix the archive's address. |

## 63 transfers/s

The yearly average costs far more than idling: 25% of a core on 32 cores, of which 19 points are the replica thread and 3.5 the compilers, 20 to 40 s after the traffic began. Nearly every transfer gets
its own batch, cut and five acceptances, which is what keeps the p50 near the round trip. `batch_interval_ms` trades that latency for CPU.
