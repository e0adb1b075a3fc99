# The cost of cold code

**Problem.** With many replicas on few cores, most of a replica's CPU time is outside the protocol's logic, and no function stands out.

## What the profiles show

`perf` ran on real processes, 35 to 65 s after their start, on a host that other builds and tests saturated. A random read in 4 MiB took 180 ns there, so the last-level cache was of no use.

- A replica compiles about 7,800 methods with C1 and 1,300 with C2 in its first minute. The compilers take 18 to 27% of its CPU time in that window.
- Code that runs once per message is still C1's, and has left the processor's caches before its next call. Allocating Netty's buffers cost as much as the kernel's whole TCP send: 1.9% against 2.0%.

So the size of its code determines the cost of a message. The changes below shorten paths, or remove wake-ups.

| thread, with 26 replicas at 20,000 transfers/s on 11 cores | share of the replicas' CPU time |
| --- | --- |
| replica, of which gRPC about 7 points and peer TLS with its sockets 4 | 42% |
| compilers | 19% |
| bank signatures | 11% |
| datagrams | 8% |
| indexes and scrub; entries and their hashes; the log | 6%; 6%; 2% |
| collector | 2% |

That profile has the first three changes. **The goal of 500 ms on 12 cores is not reached by them:** together they save an estimated 5 to 8% of a replica's CPU time, less than the noise of a whole run on that host.

## Changes

The times per message are thread CPU times of two transports in one process on loopback, with the server's JVM options and without the AOT cache, from 9 to 12 s after its start.
The old and the new version ran at the same time on the same 3 cores, three times. They compare the versions, and are several times those of a quiet host.

### Peer TLS without the handler

After the handshake, `TlsStream` calls the same BoringSSL engine with four buffers per event loop, and writes to the socket directly while Netty has nothing queued.

| µs per message | sender, before | after | receiver, before | after |
| --- | --- | --- | --- | --- |
| 200 bytes, 500 a second | 164, 111, 134 | 101, 85, 117 | 127, 86, 108 | 99, 75, 109 |
| 1 MB, 100 a second, one run | 945 | 869 | 817 | 744 |

The kernel's write is now 1.4 of the 2.2 points of a send, and the engine 0.5, so a send is within 20% of what those two cost.

The first version assumed that `unwrap` throws for a modified record. It returns no data and `NEED_WRAP` instead, to send its alert first. `TlsStreamTest` found that.

### One parity packet on a healthy path

A lone message was followed by three parity packets at intervals of 20 ms, and by a probe at each tick until its feedback arrived. Each took a timer and a wake-up at both ends, and most caused more feedback.
Up to 0.2% of independent loss, the parity that leaves with the message now suffices. The next message's parity still covers it, and probes start after 150 ms of silence.

| one message every 100 ms, 2,000 in all, simulated | copies, before | after | highest added delay, ms, before | after |
| --- | --- | --- | --- | --- |
| 800 bytes, 0.1% loss | 4.44 | 2.22 | 0 | 0 |
| 24 kB, 0.1% loss | 1.24 | 1.13 | 20 | 1 |
| 24 kB, 1% loss | 1.35 | 1.35 | 16 | 16 |

The lower maximum is chance. By calculation, 2 messages of 24 kB in 10,000 lose two packets at 0.1%, and now wait for the next message instead of 20 ms.

On loopback, a message of 20 kB every 100 ms cost its sender 3.3, 3.5 and 3.0 ms before, and 2.3, 2.2 and 2.0 ms after. The receiver went from 2.1, 2.4 and 2.0 ms to 2.0, 1.9 and 1.9.
Two regions of real processes in network namespaces with 0.1% loss recovered 7 packets from parity, and retransmitted none.

### Lambdas in C1 code

C1 has no intrinsic for `Unsafe.allocateInstance` or `Reflection.getCallerClass`. So each capturing lambda called into the JVM, and so did gRPC's message counters, which use reflection.
The two Java methods around those calls are now compiled early by C2, and never inlined. In one profile each, the allocation fell from about 2.3% to 1.5%, and the reflection from 0.45% to 0.1%.

### Ticks

Streams took 7% of an idle replica's CPU time: one pipeline of seven stages over four voters took 100 µs per tick. The three most expensive, with 2.7 points, no longer use streams. Tasks of one period share a timer.
The throttle of known peers dropped and recreated its budgets at almost every message, for 0.3 points. Afterwards streams took 5%, but an idle replica used 48 ms/s without its compilers, against 49.5: no clear gain, in one run each that also differed by other changes.

## What gained nothing

Each JVM option had one run of four replicas at 2,000 to 8,000 transfers/s, at the same time and on the same cores as a run without it. Differences under 10% are noise there.

| option | result |
| --- | --- |
| C1 alone | The same total. Hashing costs five times as much. |
| Less inlining in C1 | C1 −25%, replica thread +8% |
| More inlining in C1 | no clear effect |
| `FreqInlineSize=150`, `InlineSmallCode=1500`, in an overloaded run | C2 takes twice as long. |
| Fewer optimizations in C2 | C2's time did not change. |
| The default loop optimizations and escape analysis | C2 +4 to 10%. The loop optimizations save a busy datagram sender 8 to 15%. |
| `Tier0ProfileDelayFactor=1`; `Tier0InvokeNotifyFreqLog=9` | +3%; +3% |
| Netty's pooled allocator; an AOT cache that is not relocated | 0; −1% |
| `SCHED_BATCH` | +3%. In one run of a shortened `peak.toml` on 12 quiet cores, p99 was 2,588 ms against 2,726. |
| Corretto's AES-GCM and P-256 under the JDK's DTLS | The first handshake takes 140 ms of CPU time instead of 210, and a packet the same. It needs a provider for the whole process. |

A collector thread seemed to use 1 s less with `UnlockDiagnosticVMOptions`. The option had no part in that: pre-touching the heap took 1.3 s or 0.07 s with the same options, presumably by whether the host had already mapped those pages.

## Not built

| idea | bound | why not |
| --- | --- | --- |
| UDP segmentation offload | 27% of a busy datagram path is `sendmmsg`. | A queueing discipline can drop a whole unsegmented group, which is a burst that one parity packet cannot repair. |
| Feedback only at the tick of 100 ms | about 1% | It passed `DatagramPathTest`, but the seeded deadline tests were not run with it. |
| `TlsStream` under gRPC | about 1.5% | The metering of clients' buffers depends on the handler's allocations. |
| Datagrams on the replica thread | about 2% | At high rates they need most of a core. |
