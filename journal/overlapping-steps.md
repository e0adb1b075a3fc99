# Overlapping heights, syncs and links

**Problem.** A transfer waits for the previous height twice, and each agreement syncs only after its prepare phase. A batch crosses a link only once it is certified.
Overlapping these was [estimated](idle-cores.md#not-built) at 15 ms. We built each overlap, measured it, and kept none.

## Where the time goes

A temporary build traced every message for 2.5 s on the reference set-up, at 40,000 transfers/s. Medians, in ms after the leader starts a batch:

| event | Frankfurt, 13 voters | Singapore, 10 | Sydney, 4 |
| --- | --- | --- | --- |
| a follower has the proposal | 2.9 | 2.6 | 1.7 |
| it prepares | 3.3 | 3.0 | 2.3 |
| it locks | 6.1 | 5.6 | 3.4 |
| its lock is durable | 7.8 | 7.3 | 4.6 |
| the leader has the certificate | 11.5 | 10.3 | 6.3 |
| one vote's hop, for comparison | 2.2 | 1.7 | 1.3 |

So an agreement is three hops and a sync, and little else. A hop is not a constant: it grows with the packets that the machines carry. A follower in Frankfurt received 3,000 messages a second,
a third of them checkpoint signatures, and the processes that carry a leader's packets took most of a core. Every overlap adds packets, and the estimates had taken those to be free.

## The overlaps

One run switched variants every 3 s, and has 10 s of each. All have [acceptance votes](acceptance-votes.md). Cells are p50 / p99 in ms; a p99 varies by about 10 ms.

| variant | Singapore | Sydney | São Paulo |
| --- | --- | --- | --- |
| none | 315 / 348 | 309 / 338 | 304 / 336 |
| A: payloads go ahead to the coordinator | 311 / 346 | 308 / 336 | 304 / 336 |
| B: A, and cuts go ahead too | 313 / 354 | 307 / 342 | 304 / 348 |
| B, and two heights at once, at most every 10 ms | 313 / 352 | 305 / 334 | 303 / 338 |
| B, and two heights at once, at most every 7 ms | 317 / 356 | 308 / 336 | 307 / 342 |
| B, and a sync during the prepare phase | 314 / 350 | 309 / 342 | 305 / 338 |

**Payloads ahead of their certificates.** The leader sent each proposal to the remote relay, which spread it. The certificate followed by itself, to the relay and also straight to the coordinator's leader.
That took a hop of 4 ms off the path, and gave each of Frankfurt's voters four more packets per cut, which slowed its agreement by 0.6 ms. On other machines A gained 2 ms in Singapore and nothing elsewhere.
It was complete and tested, at about 450 lines. We dropped it: it gained nothing at p99, added a parity packet per batch, and made replicas cache unverified data.
Letting only the leader spread the certificates saved the packets and lost 3 ms, since voters then verified them after the proposal had arrived.

We did not let a header import an uncertified batch. Every cut would then wait for the slowest region's disk.

**Two heights at once.** The prototype proposed a height once the previous one was prepared. It had the messages, signatures and syncs of a real implementation, and not its safety rules.
Frankfurt's prepare phase grew from 6.8 to 9.3 ms and a vote's hop from 2.4 to 4.3 ms, so its cuts came every 11.5 ms instead of every 11.8. Sydney's 2 ms are those of its requests' own interval, which needs no overlap.
In the simulator, where messages cost nothing, the prototype with an interval of 5 ms gained 3 ms. That bounds its gain on a network with cheaper packets.

**A sync during the prepare phase.** The lock still needs its own sync, whose duration hardly depends on its size: the median sync in Frankfurt fell from 1.6 to 1.4 ms.

## Slow disks

A log has one sync in flight. A record that just misses one waits for it and then for its own, so each of the three steps costs up to two syncs, whether or not heights overlap.
With every sync at 100 ms, that is up to 600 ms above the 280 ms of a fast disk. A p99 of 650 ms needs concurrent syncs of one log, and about ten heights at once. Neither was built.
