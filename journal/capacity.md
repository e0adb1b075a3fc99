# Capacity

Capacity is the highest rate at which everything is saved and the worst region's p99 is at most 500 ms. Signatures, TLS and verification were on.
"One machine" is 28 virtual cores of an AMD EPYC, while builds ran on its other 4. Those runs were shortened to 20 s of warm-up and 20 s measured,
and each was made once. The same load varied by more than most changes gained.

## Large requests

**The first estimate.** Every replica executes every transfer, which took 1.2 to 1.3 µs in these profiles. For 38 replicas at 300,000/s that alone is 14 cores.
The home replicas, 9.4 on average, each add about 4 µs for the ID index and the checks: 11 cores more. Storage, transport and the fixed cost of batches
come on top, so 300,000/s did not fit 32 cores. On separate machines, 500,000/s needs 0.6 of the replica thread for execution alone.

**Bottleneck: an object per transfer.** Four replicas on 8 cores, offered 190,000/s, saved about 100,000/s. Two hash maps, of the recent IDs and of the IDs that clients
await, took 40% of the replica thread. Their entries live for a whole commit, so the collector took another 1.7 cores. Both are now a `TransferKeyTable`, whose
rows are one `long` each. Runs alternated on one virtual machine of 8 cores, with data on tmpfs:

| load | hash maps | table |
| --- | --- | --- |
| 4 replicas, 190,000/s offered: saved per second | 107,800 | 156,100 |
| the same: collector, cores | 1.87 | 0.32 |
| 4 + 4 replicas 250 ms apart, 70,000/s: p50 in ms | 378, 327 | 308, 301 |
| the same: p99 | 568, 438 | 383, 379 |
| 4 replicas, 100,000/s, so few transfers in flight: p99 | 147, 80 | 72, 100 |

The second build also had a few unrelated commits.

**A first attempt at prefetching accounts failed.** A pass over each batch loaded its accounts before execution. Relative to the hashing in the same profile, look-ups cost
0.58 and 0.58 without it, and 0.66 and 0.57 with it. [Shorter loops](#overlapping-the-cache-misses) succeeded later.

**Result on one machine.** `capacity-batched.toml --rate 120000`, tmpfs, `d68dd6b` merged with `c513934`: all saved, 34 per signature, worst p99 **462 ms**, with 24 of the 28 cores
busy. No higher rate was tried. The replica threads took 15 cores: execution 36%, other clusters' certificates 12%, local votes 10%, socket writes 8%. The ID index took 1.9 cores, bank
signatures and look-ups 1.7, and the runner 1. No limit on a batch, the pool, a frame or the window was seen to bind.

## Overlapping the cache misses

**Method.** Three clusters of 4 replicas on one virtual machine of 8 cores, with 38,400 accounts and tmpfs, sampled by async-profiler for 10 s. The pacer turns any freed
CPU into more batches, so the machine stays full and its total says nothing. The figures are each step's samples per transfer, from one or two profiles each.

**Problem.** Half of the time was spent waiting for memory. Replicas that share a cache evict each other's tables, and every look-up was the first step of a long
computation, so the processor had one miss in flight. Each table now takes many keys at once, and reads their slots in a loop so short that many misses overlap.

| ns per transfer | before | after | change |
| --- | --- | --- | --- |
| **every replica** | **1,500** | **950** | |
| account look-ups | 450 | 140 | a group of 128 transfers or more: all slots, then all rows |
| rules and encoding | 280 | 170 | reading the row's second cache line ahead; without that it rose to 320 |
| appending | 190 | 80 | one lock per group |
| Merkle hashing | 580 | 560 | none yet; see below |
| **a home replica, besides** | **3,490** | **1,840** | |
| recent IDs | 670 | 320 | slots read ahead; a batch is removed without comparing keys |
| IDs that clients await | 210 | 140 | slots read ahead |
| index: insert, look-up | 280, 400 | 80, 230 | the same, and hash bits in each slot |
| index: writing a table | 1,060 | 590 | rows copied into key order first; the filter takes all hashes at once |
| index: compaction | 870 | 480 | 10 sorted runs instead of 4 while the filter is effective; a large merge may fall outside a profile |

At 100,000/s, in alternating runs, the worst p99 was 843 and 1,127 ms before, and 627 and 591 ms after. At 70,000/s, under the profiler, it was 1,184 ms before, and 621 and 633 ms after.

**Clearing the digest** was 30% of the hashing: the JDK zeroes two arrays after each hash, and the replica's JIT options had made those loops scalar. `OptimizeFill` alone changed
nothing, although a noisy microbenchmark suggested it had: it needs `UseLoopPredicate`. With both, the fill fell from 14% of that benchmark's samples to 2%.

**Roofline.** An entry needs 4 SHA-256 blocks and its payload one, at 43 to 60 ns each on these cores: 0.25 µs per replica, or 2.9 cores for 38 replicas at 300,000/s.
With execution, storage and transport a replica needs about 2 µs, and a home replica 2 more. At 300,000/s that is 28 cores before the banks, the signatures, the compiler
and the fixed cost of batches, so **300,000/s still does not fit 32 cores**. The largest single item is no computation: writing entries and the growing log to fresh pages took
about 1 µs per transfer and replica, nearly all in the kernel's page allocation. These virtual machines return free pages to their host.

## One signature per transfer

**Roofline.** A check took about 54 µs under load. The leader and f + 1 checkers make 4.9 checks on average, so 40,000/s needs 10.6 cores, beside about 19 for everything else.

**Result on one machine.** `capacity-single.toml` at `c784808`, real disk: **23,800 of 40,000/s saved**, the rest refused. The network never left the backlog of its warm-up.
Checks took 9.8 cores, 410 µs per saved transfer instead of 265. Overload makes batches large, their attestations then miss the fixed 60 ms, and every voter checks for itself:
Frankfurt counted 308 such timeouts, and 104 view changes.

**The timeout now grows with the batch,** 60 ms plus three times the estimated check and 300 ms at most. One run raised the rate in steps from 20,000/s, so it is no direct comparison.
Frankfurt counted 38 timeouts, and the voters that do not check used 28 to 40 CPU-s against the checkers' 51 to 60; before, all had used about the same. At 32,000/s everything was saved, with a worst p99 of 540 to 670 ms in
each 2 s. In the last 10 s, at 40,000/s, 8% were refused. No step stayed under 500 ms, with 25 of the 28 cores busy already at 20,000 to 26,000/s. Its gain has not been timed in alternating runs.

**The SDK's thread** spends 40 µs per request, 14 of them signing, so one connection cannot carry Frankfurt's 37,500 requests/s of a run at 100,000/s. The runner now opens one
per 16,000 requests a second.

**The spare checker** now [checks only when another is late](bank-signature-checks.md#the-spare-checker), which makes 4.05 checks on average instead of 4.95.

**Idle workers under a backlog.** On machines of 4 cores at 100,000/s, checkers fell behind while their 3 workers used only 1.1 to 1.4 cores. They held 192 requests, or 3 ms of work,
and executing one cut takes the replica thread 10 to 20 ms. They now also hold what they checked in the last 25 ms, which stays small on a slow machine, where the order of the queue
matters. The leader's workers then reached 1.8 cores at 90,000/s. Its gain by itself was not timed.

## On separate machines

[The results](separate-machines.md#after-the-work-on-the-cpu-per-transfer) are 250,000/s in large requests and 75,000/s with one signature each. The diagnosis used clusters of 13, 4 and 4, one machine of 4 cores per replica,
and a build that logged each step of an agreement.

**Wrong guess: execution is the limit.** At 300,000/s no replica thread was more than two-thirds busy, yet the run collapsed. A third of the time an agreement took over 120 ms, so the leader was replaced
as persistently slow. Each successor inherited the backlog, and was replaced too. A second run on a later commit stayed stable, and showed that the latency follows the period of the batches: 40 ms more added about 200 ms.

**The pacer made large batches larger.** An agreement took about 14 ms plus 0.06 ms per kB: the leader sends 12 copies at 350 to 490 MB/s, and each step may wait for the execution of a cut. The pacer read that as a lack
of cores, and held the interval at its maximum of 50 ms while the leader idled for 15 ms of it. It now ignores 0.1 ms per kB above 64 KiB. Batches at 40,000/s are about that size or smaller. Runs alternated:

| worst-region p99, ms | before | after |
| --- | --- | --- |
| 38 machines, 250,000/s | 574, 527 | 459, 459 |
| 12 replicas on 8 cores, 110,000/s | 790, 670, 389 | 595, 580, 439 |
| the same on a slower, overloaded machine | 807, 1,378, 656 | 4,160, 2,796, 1,198 |

So it may cost capacity where the cores really are exhausted. That machine sped up during the series, and the new build ran first in each pair. The change stayed, since a replica normally has its own machine.
The second pair on 38 machines also differs by a few other commits.

**What limits large requests.** At 300,000/s Frankfurt's leader uses 0.79 of its replica thread, and sends 146 MB/s. In an earlier profile 43% of that thread was execution, two-thirds of it Merkle hashing, and 21% was writing to sockets.
500,000/s would need about 1.3 threads. Two redesigns would be needed, and neither was built: hashing on another thread, with checkpoints that follow it, and proposals that refer to requests which the voters already hold.

**What limits single signatures.** At 80,000/s Frankfurt's leader keeps 3.6 of its 4 cores busy: 1.9 for checks, 0.5 for the replica thread, and the rest mostly for the network's tunnel. Over 80% of a check is curve
arithmetic in the library. 100,000/s would need more than the machine, unless [the checks are spread](bank-signature-checks.md#the-spare-checker). Near the limit, the backlog of a cold start takes 20 to 35 s to drain,
with view changes and with relays that full pools drop.

**These runs are 45 to 50 s long.** The ID filter is full at 25 million IDs, which Frankfurt reaches after 4.5 minutes at 250,000/s. Look-ups and compaction then cost more. Capacity on a long history was not measured.

## On one machine, after these changes

Unmodified workloads, one run each. Those on 1d667fc had 31 cores, and still had [the slow second](jvm-options.md#compiling-in-the-same-second).

| workload | offered per s | commit | saved per s | worst-region p99, ms |
| --- | --- | --- | --- | --- |
| batched, tmpfs | 140,000 | 1d667fc | all | 604 |
| | 200,000 | 1d667fc | 199,012 | infinite |
| single | 40,000 | 1d667fc | 35,334 | infinite |
| batched, tmpfs | 140,000 | c08fa63 | all | 437 |
| | 150,000 | c08fa63 | all | 513 |
| single | 30,000 | c08fa63 | all | 402 |
| | 35,000 | c08fa63 | 34,875 | 6,840 |

Both limits are the cores. At 200,000/s, 29 were busy: 13.6 in the replica threads, 3.3 writing entries, 3.9 in the ID index and 2.7 in the compilers. At 40,000 single signatures a second, 28 were:
11.5 for the checks, 9 in the replica threads and 3 in the optimizing compiler.

## A burst

`burst.toml` with 20 s of warm-up and 5 s before the burst, on one machine with a real disk, on the same build as the batched run: all saved, worst p99 **988 ms**. The first
second is the worst, and after 5 s the p99 is under 500 ms. The optimizing compiler took 3.8 cores in the replicas and 0.9 in the runner in the 4 s around the start, since at 63 transfers/s
little had been compiled. The full workload gives the compiler 60 s instead of 25.

## Release 0.2.0: hashing, shared signatures and the collector

**The targets of 500,000/s and 150,000/s are missed.** Latency passes 500 ms near 250,000 to 300,000/s in large requests, and near 75,000 to 90,000/s with one signature each.

**Method.** Profiles are 10 s of async-profiler. Runs on the reference set-up raised the rate every 10 s, on an empty ledger, with a build that kept a histogram per stage and second. Each was made once
and checked no promise, so none establishes a capacity. Some machines lost 10 to 50% of their time to other tenants.

### The profile

Shares of a follower's replica thread before these changes, on 8 shared cores.

| | 150,000/s, 125 per signature | 15,000/s, 1.6 per signature |
| --- | --- | --- |
| Merkle hashing | 24% | 3% |
| account look-ups, rules and entry encoding | 14% | 4% |
| inserting IDs into the index | 2% | under 2% |
| verifying votes and certificates | about 4% | about 13% |
| system calls and TLS | about 12% | about 24% |

**Wrong guess: votes at peak wait for execution.** A cut at peak is about 400 entries, and the thread's time goes to messages. Only hashing was moved. Encoding is interleaved with the rules, ID inserts are too cheap to
repay a hand-off, and writes and snapshots were on other threads already. A vote's signature is on the critical path on any thread.

### Each change

| change | its own gain |
| --- | --- |
| Cuts from 512 entries are hashed on their own thread, while they execute. A checkpoint follows its cut's hashing; one that starts an epoch is computed at once. | 0.06 to 0.08 core leaves the replica thread near 300,000/s, which then uses 0.25 to 0.35. Not timed alone. |
| [Shared verification](bank-signature-checks.md#sharing-the-signatures) | Of seven voters, the busiest and the idlest spent 0.70 and 0.03 core on checks before, and 0.52 and 0.42 after, in overloaded runs. |
| Executed chain links are encoded in one array, and the survivor spaces have 36 MB and 15 ages instead of 12 MB and 1. | Promotion fell from 0.35 to 0.9 MB/s at 30,000/s, to 0.03 MB/s at 20,000/s. With the links and an earlier eviction of bundles alone it was 0.2 MB/s at 24,000/s. |
| The balance index reads its accounts ahead. | 0.6 µs per entry before, and about 0.35 after, on different machines. |
| Encodings use a buffer per thread. A batch is decoded once for its agreement, and waits for its cut as bytes. | Not measured alone. Buffer growth and copies were the largest items of the allocation profile. |

**What ended the first run was the heap's growth, not the cores.** At 280,000/s the batches in flight overflowed the survivor spaces. A young collection took 2 to 5 ms, unless the old generation grew in it: the first
touch of a page costs 4 to 5 ms per MB on these machines, so those took 10 to 80 ms. Longer pauses put more batches in flight.

### Results

The lowest and the highest p99 of the five regions, in ms.

| large requests | hashing thread, old heap settings | all changes | all, and a heap of 1,200 MB |
| --- | --- | --- | --- |
| 200,000/s | 330 to 452 | | |
| 250,000/s | | 392 to 692 | 330 to 492 |
| 280,000/s | 1,354 to over 2,000 | | |
| 300,000/s | | 378 to 672 | 370 to 608 |
| 350,000/s | refusals | 1,146 to over 2,000, then refusals | 516 to 1,028 |
| 420,000/s | | | 994 to over 2,000 |

| one signature per transfer | shared verification | and a vote without the proposal's attestations; other machines |
| --- | --- | --- |
| 50,000/s | 364 to 458 | |
| 75,000/s | | 432 to 546 |
| 90,000/s | 622 to 942 | 392 to 432; 736 in a region with a slow machine |
| 105,000/s | | 932 to over 2,000, then refusals |

Two further runs are void: in one Frankfurt's banks did not start, and the other overlapped another run. A cold start at 50,000 signatures a second had refusals in its warm-up, so the later run ramped up.

### Roofline

| a Frankfurt voter | 500,000/s in large requests | 150,000/s, one signature each |
| --- | --- | --- |
| replica thread, extrapolated | 0.5 to 0.6 core | 0.4 to 0.7 |
| signatures and look-ups | 0.2 | 56,000/s × 5/13 × 43 µs = 0.9 |
| hashing, storage, indexes and the collector | 0.7 | 0.3 |
| payload of all chains | about 30 MB/s | about 22 MB/s |
| the sender's copies to four regions, before parity | 45 MB/s, 34,000 datagrams/s | 34 MB/s |

So the replica's own work would fit in two of the four cores. The virtual network costs about a core per few hundred Mbit/s at an MTU of 1,500, and the sender needs 270 to 360.

### What still limits it

No thread is saturated at the limit. **An agreement grows with its batch, and the next batch with that agreement.** With the large heap, Frankfurt's median agreement took 17 ms at 300,000/s, 23 at 350,000 and 62 at 420,000.
Each step handles the whole payload in series with the others: building, hashing, expanding, hashing twice more, marking duplicates, and syncing. Slow leaders are then replaced, which adds to the backlog. Batches are limited
to 1 MiB, so a period above 90 ms cannot carry the target. A run at a larger MTU would show the network's part; none was made.

The next redesign is a payload hash over the hashes of its bundles, so that voters hash, mark and log each bundle on arrival and an agreement handles only digests. That changes the stored batch format, and was not built.

**Rejected: own Ed25519 verification with a table per key.** It needs about 560 field multiplications instead of 3,000. One took 30 ns in Java and 42 ns with Bouncy Castle's, against 43 µs for the whole native check.
A gain of two at best does not justify own curve arithmetic.

### Memory in long runs

Eight replicas in two regions ran for 12 minutes at 20,000/s, on shared cores. None had a full collection, and each ended with 505 to 512 MiB resident. The old generation grew by 2 MB a minute, from about 55 MB.
By extrapolation it reaches its limit, now 192 MiB, after an hour at that rate and sooner at peak. **So full collections are rarer, not gone.** What is still promoted is mostly byte buffers. No hour at peak was run.

Resident memory rose from 430 MiB in the first minute. One step of about 37 MiB fell where the ID filter grows from 4 to 32 MiB, at 3.1 million IDs of the region. The other 45 MiB were gradual, and were not traced.

### The extra CPU time on one machine

Twelve replicas in three regions on 8 cores, at 16,000/s, one profile each. Other work ran on the machine's other cores.

| cores | 0.1.0 | now |
| --- | --- | --- |
| signatures and look-ups | 0.98 | 1.46 |
| replica threads | 1.68 | 2.01 |
| datagram threads | | 0.20 |
| compilers | 0.09 | 0.16 |
| balance index | | 0.05 |
| total | 2.94 | 4.10 |

Requests had 1.6 transfers instead of 1.9, so the replicas were reporting [idle cores](idle-cores.md) at least part of the time, which would explain the first row and part of the second. The last three rows remain on a full
machine. They are 11% of the old total, near the [13%](lossy-link-runs.md#one-machine) that was measured with 38 replicas. That run was not repeated, and the cost was not removed.
