# The cost of 10,000 connected banks

**Problem.** In [the main job](main-job-with-stages.md) the SDK took 0.6 ms per transfer, a replica with 3,750 sessions had full collections of up to 459 ms, and the second after a change of epoch had a p99 of 1.3 to 3.8 s.

**Result.** The slowest second of a replacement fell by 40 to 60%, and the main source of promoted garbage is removed. **The SDK's threads gained only 0 to 10%, and are still at 2.5 times their limit.**
The main job itself was not repeated.

**Method.** Scaled copies of the main job in one region, with replicas and banks on the same 6 virtual AMD EPYC cores, which builds also used. Disks were real, and every bank had its own connection and feed.
The push interval was set to that of 3,750 sessions. The cores were 73 to 99% busy, so **the latencies compare two versions and say nothing else.** Profiles are async-profiler's. "Before" is `aa6b7a60`.

The runner's banks share threads, the heap, compiled code, one TLS context per voter and thread, and the key objects of the genesis. They share no socket, timer or result of a verification.

## The SDK

13 voters, 600 banks, 2,400 transfers a second, one profile of 15 s each. A bank has 4 transfers a second on average, as in the main job.

| µs per transfer | limit | before | after | change |
| --- | --- | --- | --- | --- |
| verifying signatures | 170 | 178 | 166 | none |
| signing | 10 | 12 | 10 | none |
| sending: gRPC, TLS, the kernel | | 73 | 54 | no empty flushes |
| receiving, and waking up | | 89 | 95 | none |
| ticks | 0 | 31 | 22 | one timer instead of four, and fewer passes over the voters |
| feed probes, without their frames | 0 | 8 | 4 | a push restarts the interval |
| all, with the submission's and the feed's own work | 190 | 520 | 466 | |

The limit is the cryptography, with 10 µs for Merkle proofs. **A small bank needs a new checkpoint for nearly every receipt and every credit,** and each has f + 1 signatures of about 40 µs.
The rest is flat and runs with cold caches: no other function has 5%.

Two versions then ran at the same time on the same cores, so that both had the same neighbors: 7 voters, 500 banks, 2,000 transfers a second. The third pair's "after" also has later work on admission and verification.

| cores, before and after | pair 1 | pair 2 | pair 3 |
| --- | --- | --- | --- |
| the SDK's threads | 0.80, 0.75 | 0.79, 0.73 | 0.67, 0.68 |
| the collector | 0.19, 0.06 | 0.20, 0.08 | 0.16, 0.08 |
| the banks' process | 1.11, 0.93 | 1.11, 0.93 | 0.97, 0.89 |
| transfers per signature | 1.9, 1.8 | 2.1, 2.0 | 2.7, 2.3 |

**Most of that gain is the runner's, not the SDK's.** Its collector marked all connections every 1.5 s, and now does every 5 s: 0.27 and 0.14 core by itself.
The cache of verified checkpoints held minutes of them, about 200 KB per small bank. It now holds 3 s, which by itself saved 0.02 core of marking.

**One large bank.** With 94,000 transfers a second and its feed, its thread was 44% busy. That extrapolates to 200,000 a second, where the main job's largest bank has 1,700. So no work moved to other threads.

### What failed, or was not built

| option | verdict |
| --- | --- |
| Deferring an idle bank's ticks to its next frame, with a timer every 400 ms | Built and deleted. 1,500 nearly idle banks took 0.69 core against 0.68. The guess was that wake-ups cost; the cost is the cache misses of the tick itself. |
| Sessions to a few voters only | A current read needs n − f voters, and an idle feed makes one every 25 s, so at most f sockets could go. A failover would begin with handshakes, for all banks at once. |
| Standby sessions without periodic states | States are a quarter of the frames that a bank receives. But it needs f + 1 fresh ones to send, and two liars among f + 2 could set its chain time back. By arithmetic, the gain is 5%. |
| Fewer signatures per checkpoint | It is the only large item left. It needs a threshold signature or batch verification, and so a new format or a library that we did not find. |

## The replica

A heap dump of one of 4 voters, with 3,750 sessions and 6,000 transfers a second, under the parallel collector:

| | MB | objects |
| --- | --- | --- |
| live | 170 | 1,940,000 |
| – gRPC, HTTP/2 and TLS | 41 | 1,030,000 |
| – our sessions, principals and the banks' cached verifiers | about 14 | about 300,000 |
| promoted and dead after 40 s | 9.1 | |
| – `RequestCache` | 6.6 | |
| – timers | 0.5 | |

**The sessions were the wrong suspect.** One takes 15 KB, and promotes almost nothing. They only make a full collection slow. The rest of the live data is accounts, recent entries and the buffers of the ID index.

The garbage came from retries. No proposal names a request whose transfers are recorded, so it stayed cached for 1,024 bundles, and held its whole bundle: up to 4 MB per sender.
After 1 s, a bundle is now trimmed to copies of its remaining requests. In the same workload its live requests fell from 3.6 MB to under 0.4.
The replicas had moved to G1 by then, whose regions of 8 MB are too coarse to show the new rate of promotion in so short a run.

A first dump showed no promotion at all. It followed a forced full collection, after which the banks avoided that voter.

A replica's API spends 60% of its time in gRPC, TLS and the kernel, and **that did not change.** Up to 8 recent feed entries are now proved without a worker, which together with the fewer probes cut its API, execution and read threads by 23% in one profile.

## A change of epoch

| what all banks did at once | now |
| --- | --- |
| dial the joiner, or a restarted voter | at a random time within 8 push intervals; at once for a current read, or if the other voters are no quorum |
| receive the proof from every voter, first with the leaving one's last state | The voter in use pushes it. The others do so only ahead of an answer, and a bank without traffic fetches it 2.3 to 4.6 s later. |
| close the session to the removed voter, for 0.36 ms each | Its calls fail at once, and the stream closes within one push interval. |
| lose their feed with the removed voter | A feed leaves a draining voter within 1 s. |

The push interval tells a client how many sessions a voter has, so no frame changed, and a region with up to 256 sessions keeps its timing. A client of 0.5.0 that gets no push fetches the proof, and still dials at once.

4 voters, one of them replaced. These are the p99 of the slowest second in ms, with that of the median second:

| | before | dials and feeds | all four |
| --- | --- | --- | --- |
| 3,750 banks, 2,000 transfers/s | 5,560 (509) | 3,204 (404); with a profiler 4,034 and 3,212 | |
| 2,000 banks, 1,000 transfers/s | 1,712 (151), 1,862 (149) | | 702 (133), 1,133 (223), 882 (197) |

The last column also has later work on admission, leaders and the collector. **A spike remains.** In the first row the joiner's start and the compilers filled all six cores, and the SDK's threads waited for them for two thirds of the time.
The earlier SDK against the new replicas saved everything, with 2,995 (234) on busier cores. So its fetch may cost it more than the push did. Another such run reached 7,162 as the joiner started, 16 s before the epoch changed, with the SDK's threads 4 s late. That was not traced.
Whether the spike remains on separate machines is not known. On virtual time, every transfer has its receipt within 380 ms whichever voter leaves (`ManySessionsTest`).

## One signature for a cut's statements

It was not built. With 1,000 banks and 2,000 reads a second, signing is 5.4% of the time of a replica's API, execution and read threads, and already runs on workers. Frames are over half.
A Merkle root would save at most that share, and add salts, hashes and a second format. A bank with its own connection would still verify one signature per statement, and one with many reads already shares them through `ConfirmProgress` and `GetBalances`.
