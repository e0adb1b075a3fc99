# From 38 replicas to 1,000

[sizing-runs.md](sizing-runs.md#replicas-and-clusters) has the final figures. Each run below happened once, and steps 3 to 6 were first run together, so their
separate gains are known only where the simulator counts them.

**Roofline.** With 25 clusters the longest path is about 290 ms. A transfer also waits for up to two batch intervals and three local agreements, so a p99 of 600 ms needs an
interval under about 100 ms. At 90 ms, a replica of 25 × 40 verifies 4,500 signatures a second (0.25 core) and executes 40,000 transfers (0.1 core).

## Bottlenecks, in the order found

| step | evidence | change | effect |
| --- | --- | --- | --- |
| 1. Remote certificates | 13,000 signatures a second, by arithmetic | [deferred-certificates.md](deferred-certificates.md) | 24 to 42% fewer, simulated |
| 2. Large quorums | The interval grew with the clusters only: 14,246 signatures a second in the coordinator of 5 × 40, simulated. | It also grows with the sum of the quorums. | 8,965 |
| 3. The launcher's options | `many-regions.toml` saved 1,374 of 4,000 transfers/s. Without the optimizing compiler SHA-256 took a tenth of the replica thread, and G1's threads took 5.7 of 24 cores. | Dense machines use the same compiler and collector as any replica. | With steps 4 to 6: 3,921 saved |
| 4. Repairs feed overload | 23,564 backup subscriptions in that run. 172 replicas on machines of 2 cores stopped committing at 40,000 transfers/s; one machine received about twice the payload. | Limits on delay grow with the network and with the lag of the replica's timers. | With 3 cores and a ramp in the warm-up: everything saved outside a killed region |
| 5. Statuses and timers | 126 statuses a second at 25 × 4, each with 25 heights | Their periods grow with the interval, up to fourfold. | 36, simulated |
| 6. Relays of requests | By reading: a leader of 40 sent up to 3,900 bundles a second. | Their interval grows with the batch interval. | not measured |
| 7. The pacer | It added twice the excess agreement time to an interval of 90 ms: under 6 batches a second at about 60% CPU, and a p50 of 720 ms. | The excess is added to the configured 10 ms. | 1,000 replicas then ran at about 11 batches a second |
| 8. A standing request for a term | 1,000 replicas verified nearly every certificate. | [deferred-certificates.md](deferred-certificates.md) | simulated only |

## From a p99 of 3.2 s to 0.8 s

The first run of 1,000 replicas, four on each machine of 4 cores, had a p99 of 0.9 to 3.2 s. Singapore refused 9% of its transfers after 12 of its 40 voters restarted.

**A model at a tenth of the cost.** Singapore ran with 40 voters on 10 machines of 4 cores, beside 24 clusters of 4, at 40,000 transfers/s. An uncommitted patch made Singapore and the coordinator
verify each small certificate nine times, set the batch interval to 90 ms, and logged counters every 2 s. Both symptoms appeared in its first run, although step 8 and the limit of eight fetches per
peer were in it. Each column is one run, and each holds several changes, so the steps below have no separate timings. In run 2 one small cluster failed to start and the coordinator lacked CPU.

| Singapore | 1: before | 2: steps 9 to 12 | 3: and step 13 | 4: 5 cores, and other work on the exchange |
| --- | --- | --- | --- | --- |
| agreement without events, median in ms | 40 to 66 | 21 to 31 | 37 to 47 | 30 to 36 |
| replica thread, share of a core | 0.44 | 0.26 | 0.25 | 0.28 |
| a replacement: worst p99 of 2 s, in ms | 5,181 | 1,016 | 689 | 621 |
| 12 voters restart: the same | refusals until the end | 1,012 | 1,299 | 851 |
| changes of leader after that restart | 8 in 24 s | 0 | 1 | 0 |
| all 40 restart after 6 s | not run | no commit in 44 s | commits after about 35 s | not run |

| step | evidence | change |
| --- | --- | --- |
| 9. Falling behind raised a replica's cost | Each pushed batch arrived above a gap, so its certificate was verified. Fetches of 4 MiB timed out in full send queues, were repeated, and each started a backup. The cluster served 140 MB/s of fetches, nine in ten of them failing, and its healthy machines reached 97% CPU. | A [lagging replica](../docs/exchange.md#catching-up) is sent nothing. It pulls 2.5 s of batches at a time from several local peers, with a long timeout and no backups. |
| 10. Restarted voters were checkers | 55 attestation timeouts in 2 s, and leaders replaced as slow | Cold and lagging voters check and relay last. A large network checks batches of up to 5 ms without attestations. |
| 11. Certificates on the voting thread | Signatures were 59% of it. | Workers verify deferrable certificates of 16 signatures or more. |
| 12. The runner caused the tail of a replacement | Rounds took 482 ms before the joiner had fetched anything. Each of the region's ten runners started the SDK at that moment, and opened 40 TLS connections; the machines went from about 70% to 97% CPU. | Runners connect before the warm-up. |
| 13. A whole region returns | No replica lags behind its peers then. Relays pushed their fetched backlog to 39 peers, and all ranks fetched it again. | A verified batch far above the tip starts the same pulling, and only rank 0 asks another region. |

The second run of 1,000 replicas had these changes, and 5 cores for four replicas instead of 4. It had no refusal, no change of leader during the traffic, and no change of coordinator, also
while Lagos caught up. Runs 3 and 4 suggest that the fifth core is worth about 10 ms per agreement, and more while voters restart.

### What failed

- Step 13 slowed the recovery of a small region on a thin link, in the simulator, from 14–20 s to 18–32 s over five seeds. It now applies only where the batch interval exceeds 10 ms.
- Leaving cold voters out of the checkers altogether changed when a voter with an index gap abstains in a cluster of four, and a test failed. They come last instead.
- The first test of the workers passed with their result ignored: the forged batches were found by another path. A mutation now guards it.

### Not built

| option | why not |
| --- | --- |
| Only f + 1 voters and a few spares verify a cut's acceptances | About 0.09 core, by arithmetic, but every replica that serves a client must verify them, and with 10,000 connections that is all of them. |
| A batch interval of 70 ms | About 40 ms less for 0.1 core more, by arithmetic. `batch_interval_ms = 8` gives 72 ms; it was not run. |

## On real links, with datagrams

**1,000 replicas have not run on the datagram transport.** Only these models ran, once each, on builds between `dfbdec05` and `6abee304`.

| model | result |
| --- | --- |
| simulator, 25 × 40 | A replica sends 634 messages and verifies 4,621 signatures a second; 0.1.0 had 500 and 4,549. Health and state reports add 68 of the messages. Acceptance votes are off above 12 clusters. |
| simulator, a coordinator of 22 and 24 clusters of 4, 0.1% loss, no CPU cost | The second-worst region's highest latency is about 440 ms in each second. It is 554 ms when three voters of the coordinator are killed, and 460 ms when one is replaced. |
| 173 replicas on 24 machines of 8 cores, at 40,000 transfers/s | Below. |

So the batch interval of 90 ms leaves only 60 ms of the target of 500 ms for all computation. Halving it would about double the signature checks, to half a core.

The real run had Frankfurt and Lagos with 40 voters, on 8 and 6 machines, and 23 clusters of 4 or 5 on 10 machines. Five sites had the default round trips, 0.1% loss and an MTU of 1500.
Each site held five regions, so 50 of the 300 region pairs had no delay and no loss. The events were those of `thousand-replicas.toml`, with fewer kills in the small clusters.

**The run failed, and gives no figure for the target.** Machines with ten replicas filled their disks of 8 GiB in the last 25 s, and those replicas stopped. Before that:

- The machines of the two large clusters were 45 to 68% busy. Lagos had a p99 of 640 to 800 ms in each of the first ten seconds, and the median region 700 to 1,000 ms.
- The small clusters' machines were 69 to 88% busy. Some of those clusters kept changing their leader, and at least two refused transfers during a replacement. The datagram threads took a whole core of one such machine:
  a leader sends each batch and at least three parity packets to 24 regions, however small the batch is.
- The commit stalled in every region for about 0.9 s twice: at the end of a `leave` in an overloaded cluster, and when four voters of the coordinator were killed. The second stall changed the coordinator.
  The simulator shows no such stall after a kill or a replacement, and **the cause was not found**. We suspect a cut that covered a batch which an overloaded leader had delivered only to the coordinator.
- Lagos, restarted after 10 s, did not accept writes in the following 29 s. Its processes took 8 s to start, its machines stayed 86 to 98% busy, and it changed its leader 17 times. That build predates the fast return of a region.

## Wrong guesses

- TLS handshakes were expected to limit the start. All 1,000 replicas accepted writes 39 s after the first started, and 15 s after the last host did. Connection set-up is unchanged.
- Checkpoint signatures were expected to grow. They are 34 messages a second at 25 × 40, since only replicas with clients collect them.
- Signatures were expected to limit `many-regions.toml`. They were a tenth of the replica thread.
- Two cores were to carry four replicas. The virtual network alone took about 80 µs a packet, a third of such a machine.
- Singapore's refusals were blamed on fetches that a peer dropped, and the tail of a replacement on the change of epoch. They were steps 9 and 12.
- The serial collector was tried for dense machines. That run exhausted the machine's memory, beside a simulation of 21 GB, and gave no figure.

## Open

- **The p99 of 600 ms.** Without events, the five farthest regions have about 580 ms, so any event passes the target. Killing machines of the coordinator cost most regions 300 ms for a second.
- From second 42 to 53, the median region's p99 was 560 to 700 ms instead of 530. The killed voters restarted from second 45 on; the cause of the first three seconds was not found.
- A region that returns under full load is bound by CPU, with its code not yet compiled, and changes its leader about 20 times before it commits. A cluster of four on 3 cores, whose peers had
  pruned its missing batches after 30 s, had not recovered when the traffic ended 24 s later.
- After a restart in `many-regions.toml`, a region of four accepted writes only 15 s after its two voters had restarted. That run was not repeated for these steps.
- The coordinator still verifies every certificate, though on workers.
- A snapshot of a million accounts is the likely cause of the p99 peaks every 30 s, since all replicas take it at the same cut.

## The question for separate machines

On one machine, 142 replicas leave each a fifth of a core, so that run cannot tell whether 25 regions of 40 voters hold 500 ms with a core each, or how a region of 40 returns over links with loss.
Five regions of 40 on 54 machines come first. They show whether a region of that size works, at a fifth of the cost. The run with 1,000 replicas follows only if they do.

## 200 replicas on 0.4.0

**Question.** Do regions of 40 voters hold 500 ms, and return within 10 s, with four replicas on each machine of 4 cores and delay and loss on real packets? One machine has too few cores to show that.
`two-hundred-replicas.toml` ran at `debaf02c` on 54 virtual machines; [sizing](../docs/sizing.md#replicas-and-clusters) has the figures. **Both goals were missed, so 1,000 replicas were not run.**
A first run has no report: the banks' JVM on one host crashed in generational Shenandoah's marking. The second used Shenandoah without generations.

**Latency.** Without events, each second's p99 was about 600 to 680 ms, and 570 at a few thousand transfers a second. Half of the cores were idle, but a replica thread waited 0.74 times as long as it ran,
probably because the four replicas of a machine receive each message together. The pacer therefore chose about 70 ms, which costs a transfer that wait twice and half of it in linger. Its three agreements took 31 to 77 ms each.
The pacer cannot tell such bursts from a shortage. By arithmetic an interval of 40 ms would save about 70 ms, which is not enough; `batch_interval_ms = 10` would select it, and was not run.

**The restart of Lagos,** in seconds after its processes were launched:

| seconds | what happened |
| --- | --- |
| 4 to 13 | The replicas finished starting; the 27th at 10. Two sampled machines were fully busy, with a third of a replica's time in the compilers. |
| 10 to 18 | The region changed its leader three times before it certified a batch. Its replicas executed the missed log, hardly faster than it grew. |
| 22 to 28 | They installed two snapshots in a row. The leader was replaced again, and some followers [rejected its imports](bugs/snapshot-rejects-leaders-imports.md). |
| 28 | New transfers had receipts, at first after 4 s. |

The start alone uses the whole deadline. After it, a restarted replica looks for no snapshot while its execution advances, and the snapshot of a return needs the region's first batch.
The next step is to count a restart as a stall, so that the region installs the last periodic snapshot at once and leaves its cores to agreement. That changes when a replica may skip entries, and was not tried.
