# One bank that holds everything

**Problem.** One bank opened 32 sessions at each replica, asked each for 24 pages of 256 KiB, and read nothing. That was within its quota, and more than the 96 MiB of all clients.
The replica then closed whichever connection received data next, which was never the silent holder. Closing a session did not help either: gRPC queues the end of a stream behind its unsent data.
The tests checked each limit alone, against a client that exceeded it. None multiplied the limits of one principal and compared the product with the replica's.

**Measuring what a connection holds.**

| option | outcome |
| --- | --- |
| Count the bytes sent since the stream was last writable. | Misses the other direction: 16 streams can each hold most of a 4 MiB frame. Not built. |
| Subtract delivered frames from the bytes read. | Needs a credit for framing and pings, which a client can collect. Not built. |
| An allocator per connection, over one shared pool (chosen). | Exact for TLS, HTTP/2 and gRPC in both directions. It overrides a hook that Netty 4.2 calls on a resize but not in the constructor; `ApiEndpointTest` fails if that changes. |

**Rules.** Sessions, connections, buffers and unsent ranges share one rule, in `HolderTable`: the principal with the most loses its oldest. The first version treated connections without a principal as an
ordinary holder. An existing test showed that 44 MB of theirs then outlived 60 MB of a bank's, so they now go first. A page is built only while its session is writable, so the same
32 sessions hold 14 MB, and need no eviction.

**Measurement.** A sandbox of 3 × 4 replicas on 8 cores of a busy machine. Two other banks pay 100 times a second in all, open loop. The figures are their p99 in ms, in three alternating rounds. Every transfer was saved.

| | 1 | 2 | 3 |
| --- | --- | --- | --- |
| undisturbed, 15 s | 50 | 48 | 44 |
| the first 5 s, while the bank opens 384 sessions | 723 | 271 | 263 |
| the next 13 s, while it holds them | 42 | 46 | 45 |

`bank revoke-key` took 2.0 s during the hold. Seven seconds later the replica that was sampled had no buffer, and the bank ended with no connection anywhere.

**The first seconds.** Two guesses were wrong, or not enough. Cutting the burst of answers from 1 s to 50 ms left the peak at several hundred milliseconds (maximum 1,265, 424 and 274 before; 748, 293 and 307 after).
Moving all handshakes off the replica thread gave a p99 of 651, 287 and 172, and was dropped. With the same sessions at two replicas only, the p99 was 64, 55 and 52, against 52, 102 and 45 undisturbed.
So the peak is probably twelve JVMs running cold code on the same 8 cores. It was not measured on separate machines.

**Repeated with `npm run check:isolation`.** Its bank also opens feeds, and sends reads at its full quota until 4 MiB are unanswered. With 12 replicas on 4 cores, the cores were saturated before it began, and its onset had a p99 of 292 to 2,069 ms.
Of two such runs one missed the limit (161 against 116 ms) and one met it (155 against 170), as the compilers were still at work. So the check now gives a region 8 cores if it can, and the bank's process a low priority.

| one region on 4 cores, p99 in ms | 1 | 2 | 3 |
| --- | --- | --- | --- |
| undisturbed | 19 | 17 | 16 |
| onset | 217 | 47 | 54 |
| hold | 19 | 16 | 16 |

In a sampled replica, an onset took about 0.1 s of the API thread, under 0.1 s of the read workers, and 0.2 to 0.4 s of the compilers. The first onset's excess fits cold code. The remaining 35 ms were not explained:
allowing 2 connections on the replica thread instead of 16, which moves the bank's handshakes off it, gave onsets of 172, 127 and 98 ms against 39 undisturbed, on a busier machine, and was dropped.

**Not bounded.** HTTP/2 frames that carry no call are limited only by Netty's own guards.
