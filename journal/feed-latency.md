# The payee's latency

**Measurement.** With `traffic.feed_share`, the runner opens the feeds of that share of the banks, on the connections that also submit. Latency
runs from a transfer's scheduled arrival, in any region, to its verified entry in the payee's feed. The default is 0, because with every feed
open each transfer needs up to two more proofs.

**The first run collapsed.** With all 500 feeds at 40,000 transfers/s, a quarter of the transfers were refused and the feeds were 30 s behind.
The replicas' read workers took 10 of 28 cores. Every part of the cause made a delay more expensive, so the network never left the backlog of its warm-up.

| cause | fix |
| --- | --- |
| A probe showed entries that the pushes had yet to deliver, and the SDK read that gap from another voter, for every bank. | It waits while the voter is pushing any feed. |
| A subscription a second behind moved to another voter, which left a gap again. | One whose voter still pushes gets 8 s. |
| A lagging SDK asked for balances at old checkpoints. Each undid up to 8,192 entries, with one block read each: over half of the workers' time. | At most 128 of them may be on disk. The SDK then asks at a new checkpoint. |
| An unanswered read went to another voter every 500 ms, for ever. | After three attempts the timeout doubles, up to 2 s. |
| An old entry and its proof read the same block twice, and its neighbours again. | They share the thread's last block, and a page shares proof nodes. |
| One page of about 270 entries left per turn of the event loop, and a turn is long under load. | Up to four. |

With all six, the same run saved everything and the workers took 0.9 core. They were not measured one by one. The stale balance reads need no
feed: any client that fell a second behind could cause them.

That run showed one more cost, in the runner: its client threads spent 2.1 cores in page faults, because the young generation kept growing into
untouched memory. It is now limited to 512 MB, and the heap no longer shrinks before the warm-up.

## Result

`peak.toml` without its events, 25 s of warm-up and 20 s measured, at `c784808`: 38 replicas and the banks on 28 virtual cores of an AMD EPYC, one
real disk, builds on the other 4 cores. One run each. Every transfer was saved, and every credit reached its feed.

| `feed_share` | per signature | payer's worst p50, p99 | payee's worst p50, p99 in ms |
| --- | --- | --- | --- |
| 0.1: 24% of the credits | 2.8 | 413, 893 | 403, 853 |
| 1 | 4.4 | 598, 968 | 1,592, 13,312 |

**The goal of 450 ms is missed in both runs.** With a tenth of the feeds, a payee learns of a payment no later than the payer, so the feed is not the cause: the
machine was slow, and the payers' p99 was 430 to 520 ms even in its best seconds. With all feeds, the two largest regions' feeds were still seconds behind
after a warm-up whose backlog reached 8 s. The three others were within 105 ms of their payers' p99.

On a 32-core machine that ran nothing else, with a tenth of the feeds and the first 60 s of `peak.toml`, two commits alternated. The payee's worst p99 was 433, 524 and
529 ms on `86960ba`, and 441, 814 and 615 ms on `97dddb8`. Each is within 60 ms of that run's payers. The high runs have single slow seconds, also outside any
replacement, whose cause was not established.

**Remaining limit.** Each pushed entry has its own proof of about 800 bytes, and all of a connection's feeds go through two replicas. Entries that have left
memory are proved by a worker, so a backlog drains slowly. One proof for all ranges of a frame would cut the bytes and the hashing several times. It changes the API, and was not built.

## Sharing the hashing instead

The cost of a proof was mostly hashing, and neighbouring proofs hash the same nodes. Three changes remove that without a change of the API. So the single proof per frame is still not built: it would save bytes only.

| change | gain |
| --- | --- |
| `ParentHashCache` keeps the last parent at each level, for the ranges of one frame. It serves receipts too. | Per range, creating a proof takes 0.32 instead of 1.2 µs, and verifying it 1.4 instead of 4.4 µs. That is a microbenchmark: every fifth of the last 400 of 700,000 entries. |
| `BlockNodeCache` keeps the nodes inside a stored block, which a backlog's proofs hashed again at each of 7 levels. | A feed of 1.2 million entries is read from disk at 238,000, 263,000 and 303,000 entries/s instead of 163,000, 168,000 and 227,000. The two versions ran in turn, on 8 cores. |
| The runner gives a region one more connection per 40,000 feed entries a second. One thread had verified the feeds of all its banks. | Not measured alone. |

**The collapse did not recur on a smaller network, with the old code either.** Two regions of 4 replicas on 8 cores carried 20,000 transfers/s with all 500 feeds, and the coordinator lost its quorum for 2 s.
In three alternating rounds, the payees' worst p99 was within 90 ms of the payers' in both versions. The coordinator's payees had a median of 255 to 278 ms before and 239 to 261 ms after; the new version
had the first and the third change, and other work on latency. The runner's CPU did not change, at 35 to 38 s. The run with 38 replicas at 40,000 transfers/s has not been repeated.

## 10,000 feeds

Each feed asks another voter for its newest entry once a second, to notice withheld pushes. Most answers are empty, yet each needed a fresh checkpoint, a consistency proof and a worker.
With 3,750 connections in one process, verifying them took 23% of the clients' CPU, and every voter had to certify checkpoints. An empty page proves nothing, so the voter now only acknowledges such a probe.

One run of `peak-feeds.toml` on the reference set-up switched between the two every 5 s. No transfer was refused; the promises were not checked. These are the payers' p99 in ms, over 25 s:

| | Frankfurt | Singapore | São Paulo | Lagos | Sydney |
| --- | --- | --- | --- | --- | --- |
| certified empty pages | 300 | 374 | 374 | 354 | 374 |
| acknowledgements | 282 | 372 | 366 | 348 | 362 |

The payees' p99 fell by 2 to 16 ms. It was 310 to 428 ms from the batch's timestamp, between clocks that differ by tens of milliseconds, so only the difference is reliable. **The goal of 350 ms is missed.**
A payee far from the coordinator waits for the payer's path to the coordinator and then its own region's wait for a majority, which can exceed any payer's latency.
