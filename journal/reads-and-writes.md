# Reads that stopped the writes

**Problem.** With `workloads/read-storm.toml`, 3,500 reads a second made a healthy region refuse most of its transfers.

**Cause.** The guess was the rate limit. Counting failures by message showed that it never fired: 998,336 of 999,260 were "the session has 1,024 waiting reads".

1. A balance cost a `GetCheckpoint` that waited for f + 1 fresh signatures, then f + 1 signatures, and f + 1 checks on the client's one thread.
2. All banks of a connection shared 16 active reads and one queue, at two preferred voters. Reads that waited for a checkpoint filled both.
3. The SDK retried each refusal from 2 ms on, at every voter, and so filled every voter's queue and its own thread.
4. Receipts waited behind that. Every sampled refusal was the SDK's own: its request window concluded that the cluster was too slow.

`peak.toml` has 500 reads a second, and the simulator gives computation no cost.

**Roofline.** 20,000 reads a second in a cluster of 13, in equal parts look-ups, balances, and statements of 16 entries with their balance. Calculated, with 25 µs to sign, 60 µs to verify and 0.15 µs a hash.

| per second | before | now |
| --- | --- | --- |
| signatures on balances | 67,000: 1.7 cores on five replica threads | at most 385 per connection: 1% of a core |
| the clients' checks of them | 4 cores | 2% of a core per connection |
| reads that wait for a checkpoint | 27,000, at two voters | at most 77 per connection |
| inclusion proofs | 113,000 of about 0.9 KB: 100 MB, from two voters | the same, 8 MB from each voter |
| the clients' hashes for them | 2.4 million: 0.4 cores | the same |

The proofs are the floor, about 25 µs of a client per read with TLS, as long as each entry of a statement is a receipt of its own. The clients measure about 80 µs.

**Changes.**

- `GetBalances` signs the balances of one freshness round together. A Merkle tree over the answers of all sessions would also help banks with a connection each, but it would not save their freshness rounds. It was not built.
- `checkpoint_size` proves entries under the checkpoint that the client holds. Any voter can then answer at once, so the SDK uses them all.
- A replica counts a read on arrival, queues it per bank, and runs it on workers that peers and new receipts do not use. Those keep the normal priority, since they take a lock that execution needs.
- The SDK has at most 512 reads open at the replicas, and banks take turns.

**What failed.** The window alone collapsed: 2,537 of 400,334 reads were answered, and a fifth of the transfers refused. A queued read kept its old checkpoint, so the workers spent 76% of their time undoing entries from disk, only to
answer `SIZE_TOO_OLD`. A read that has queued now gets a new checkpoint, and a list never goes to the disk. The same profile showed half of the replica thread reading and hashing the locked batch, once or twice for each freshness check.

**Measurements.** Replicas and clients share 8 cores of a machine with a load of 35 to 70, so the latencies are mostly waits for a core. The runs did not alternate, and the changes were not timed one by one.

| `read-storm.toml`, Singapore | refused of 50,678 | reads answered of 105,587 | failed calls |
| --- | --- | --- | --- |
| `3fda40b`, three runs | 47,751; 48,911; 1,484 | 69,781; 62,793; all | 2.4, 2.4 and 1.0 million |
| these changes, without and with the SDK's retry budget | 0; 0 | all; all | 4,730; 6,634 |

The reads' p99 was 6.5 and 15 s in those two runs, and the transfers' 470 and 1,082 ms.

One cluster of 7, with 188 banks, 15,000 transfers and 20,000 reads a second, needed more than those cores: it refused no transfer, and answered 93% of the reads. The transfers' p99 was 522 ms, and 68 ms without reads.
The reads added 3.5 cores, 1.4 of them in the clients. No replica thread passed 30%.

**A backlog that did not drain.** On the reference set-up, `peak-reads.toml` answered every read, with a p99 of 8.6 s. A read that had queued for 50 ms waited for a new freshness round *inside* the window.
The busiest bank makes about 3,400 reads a second, so its 256 slots allow 75 ms a read, and a round with its interval takes much of that. Once reads queued, each held its slot longer, which kept them queuing.
A queued read now takes the checkpoint of the latest round that any read has completed: it is at least as large as its own, and so as current. The age limit went from 50 to 150 ms.

With both changes, in one run of 40 s that replaced Frankfurt's leader, the reads' p99 was 73 to 150 ms in most seconds, and 665 ms in the worst. None failed. Frankfurt's transfers had a p99 of about 270 ms in the median second,
against about 256 ms in another run without such reads. The read workers took 10 to 13% of a core per voter. The cause comes from reading: the old code was not run again, and the build had other speed work too.

That run's banks had a machine of 8 cores. A second one, of 75 s, gave them 4, and **saturated that machine** (9% idle, collector pauses of 60 ms every 0.4 s). The busiest banks' reads then queued for over 2 s throughout,
about 6% of all reads failed, and Frankfurt's transfers had a p99 of 584 ms. So the banks' machine may also have caused the 8.6 s. The SDK's queue had no limit but the deadline.
It now refuses a principal's new reads while its oldest has queued for 500 ms. A limit on the count was rejected, since it would fail a program that starts all its reads at once. This was not run on the reference set-up.

**Open.** A bank with its own connection and few concurrent reads pays for a whole freshness round per read: one signature by every voter.
