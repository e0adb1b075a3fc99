# Making 38 replicas fast on one machine

All runs had signatures, TLS and client verification on, on 32 virtual cores of an AMD EPYC. Builds and tests shared the machine and
took 2 to 12 cores, so most figures here are single runs that show a direction. [Another entry](figures-0.1.0.md) has
the current ones.

**Roofline.** Sydney's floor is 250 ms. A transfer also waits for its bank's request (7 to 10 ms), for two batches (half an interval
each, on average), for three local agreements (2 to 3 ms each with a free core) and for a checkpoint (1 to 2 ms): about 280 ms at the median
and 295 ms at p99. The rest is time spent waiting for a core.

## Bottlenecks, in the order found

| step | evidence | change | effect |
| --- | --- | --- | --- |
| JIT compilation | At 10,000 transfers/s the optimizing compiler took 11 of 32 cores for the first 25 s, and 3 after 90 s. | Less inlining; see [jvm-options.md](jvm-options.md). | 1 core after 25 s |
| Fixed cost per batch | The replica threads took 14 cores at 10,000 transfers/s and 100 batches/s, and 13.5 at 40,000 and 50 batches/s. A third was certificates and nearly half was messages. | The batch interval grows by twice the excess of the mean agreement over the fastest. | With the next step, 10.6 cores at 40,000 |
| Checkpoint signatures | Banks were spread over all replicas, so each collected everybody's signatures: 156 messages per cut in Frankfurt. | A connection uses two replicas. | 24 messages. No measurable gain in clusters of 4. |
| Bank signatures | See [bank-signature-checks.md](bank-signature-checks.md). | | |
| Old proofs under overload | A backlog pushed receipts out of the memory cache. Each proof then read one block seven times, which took 2 of 8 cores and kept the backlog alive. | One block read per proof; 32,768 recent entries in memory. | 0.1 core |
| Coordinator changes | Overload during the warm-up made chains look unordered, and the new coordinator then stayed for a minute. | No complaint while the backlog drains; the preferred cluster returns after 8 s, doubling if it fails again. | No change of term after the warm-up |
| Snapshots | Every replica sorted up to 500,000 IDs at the same cut. For a second, p99 was 600 to 1,300 ms. | Tables of 131,072 IDs, low thread priority, and a random delay of up to 2 s before the flush. | No visible peak |
| Bursts on the disk | See [disk-bursts.md](disk-bursts.md). | | |
| Collector pauses | See [jvm-options.md](jvm-options.md). | | |
| Checks on the path of a cut | Frankfurt's checkers verified the newest requests of each batch while every region waited for it as a cut. | A large cut leaves out the requests of the last 7 ms. | A follower votes after 0.6 ms instead of 2.4; agreement takes 7.5 ms instead of 10.8 (one run each). |

## Wrong guesses

- Signatures were expected to dominate. They were a quarter to a third of the replica thread. The rest of its profile is flat, and
  everything in it costs three to five times its benchmark figure, probably because 38 JVMs evict each other from the caches.
- Compiling with C1 alone starts well, but costs 16.7 cores against 14.2 in the replica threads, mostly because it has no SHA-256 intrinsic.
- The first adaptive interval was three times the mean agreement. That mistakes a slow link inside a region for a lack of cores.
- The block cache for proofs was a thread-local of each store. It kept every store of a simulator campaign alive, until the heap was full.
- Scheduling was expected to be the cheap cure, since the replica threads waited for a core as long as they ran, with a fifth of the cores
  idle. We changed the threads' attributes in the middle of a run. Idle priority for background threads and short time slices cut the wait by
  a tenth. Pinning cut it by a third, and real-time priority removed it. Both starved the signature checks, and p99 rose to over 1 s.

## Where the time goes now

Timestamps inside the replicas gave these means for batches of Singapore, whose floor is 245 ms. The first column is 28 cores at 40,000 transfers/s, before
[the shorter path of a cut](leader-to-leader.md) and [the work on execution](capacity.md#overlapping-the-cache-misses). The others are 28 cores at 34,000/s after them, which
is about as busy as 32 cores at 40,000/s. They follow the first request of a batch, which waits for a whole interval.

| step, ms | median request, before | median batch | slowest 3% of the batches |
| --- | --- | --- | --- |
| waiting for its request, and for the receipt's verification | 6 | not traced | not traced |
| waiting for its batch | 16 | 23 | 37 |
| agreement at home, of which the log's sync is 2.5 | 9 | 15 | 27 |
| waiting for the next cut | 12 | 11 | 16 |
| agreement in Frankfurt | 11 | 13 | 21 |
| waiting for the acceptance, and its agreement | 8 | 8 | 11 |
| three crossings of the exchange, beyond their round trips | 15 | 16 | 25 |
| execution and checkpoint | 3 | 3 | 5 |

In that run a fault, since fixed, could keep the leaders from sending, and the crossing to Frankfurt took 7 ms.

At 40,000/s on 31 cores the machine uses 24: 14.6 in the replica threads, 4.2 for bank signatures, 2.1 in the storage threads, 2 in the banks' process and 0.7 in the compilers.
A replica thread spends 17% on execution, 16% on signatures and about 36% on TLS, sockets and waking up. That is about 180 µs per message, ten times our estimate
for a warm core. Under a tenth of its time is in code that is not yet optimized.

A round of batches costs about 0.12 CPU-second, and the pacer turns every freed core into more rounds. An interval of 10 ms would need 7 more cores. A p99 of 320 ms leaves 70 ms for all
steps at once, which is less than their medians add up to here. In the quietest 5 s of a run the p99 is about 350 ms.

**The slow seconds** had four causes, all of them work that every replica did at the same moment: [deleting log files](disk-bursts.md), [merging the ID index](id-index.md#pacing-compaction),
[compiling](jvm-options.md#compiling-in-the-same-second), and a backfill at full speed. What remains is the first 4 s of a join, in which a new JVM takes 2.5 cores and the p99 is 400 to 460 ms.
A backfill that slowed with the lag of the joiner's timers did not help (438 against 420 ms); the one that follows [the delay of cuts](long-histories.md) replaced it.

## Stalls on a second machine

On the machine of these profiles, no recent run of `peak.toml` refused anything in its measured period. On a second one of the same size, the runs of 169e717 had a lower median, 313 to 317 ms, but a p99 of 732 ms, 570 ms and
infinite. In the last, all five regions stalled for 2.7 to 3.3 s and refused about 3.4 s of their traffic each. A run of the baseline there did the same. So the four causes above are not all.

**The cause was not found:** the logs were not kept, and the disk was not probed. A fault in one region would not make all refuse alike, and the emulated links stayed punctual, so the cores were
available. We suspect the one disk, to which 38 replicas write 350 to 550 MB/s. The next step is a run there beside a probe of `fsync`.

## Not tried

- Proposals that name requests by digest. A leader sends each request to its checkers twice; all its sending is under 1% of the machine.
- Ed25519 with precomputed tables per key would be about twice as fast in Java, by arithmetic, and signatures are 30% of the machine. No
  maintained library has it, and a second verifier could disagree with the first.
- A flag in each prepare vote in place of the attestations, which saves one local message delay per batch.
