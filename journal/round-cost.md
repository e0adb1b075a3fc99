# What a round costs in the exchange

**Problem.** A round cost a replica 5.7 ms with 5 clusters, and about 13 ms with 25. In a profile of 26 replicas at a fixed interval of 60 ms, handling the exchange's messages took 14% of the samples,
half of it for certificates. The datagram threads took 20%. Most of the rest was the cost of messages and wake-ups as such.

**Counts.** `ScaleBenchmark` now counts per replica and round, and counts simultaneous messages to one peer as one write. With 25 clusters of 4, a replica made 23.5 local writes and 16.5 wide-area writes,
and verified 75 signatures. Only 6 of the wide-area writes were batches; the others were statuses, renewals and their echoes.

## Changes

Simulated, for a replica outside the coordinator, at 200 calls a second. Each column is almost entirely the effect of one change.

| clusters × voters, interval | local writes: queues at few relays | wide-area writes: statuses | signatures: proofs by hash |
| --- | --- | --- | --- |
| 5 × 7, 10 ms | 9.8 → 8.0 | 1.3 → 0.8, before the standbys' statuses returned | 30 → 22 |
| 12 × 4, 38 ms | 13.7 → 7.1 | 5.9 → 4.2, before the rarer renewals | 38 → 27 |
| 25 × 4, 90 ms | 23.5 → 8.3 | 16.5 → 8.1 | 75 → 49 |

- **A relay queues batches until a cut commits or covers one.** A timer alone coalesces little, and with one relay per chain no relay sees the commit, since each holds acceptances that the others lack.
  So the chains share one relay per six voters, and relays send each other acceptances at once. A relay then sends about six copies of the network's bytes, whatever the cluster's size.
- **A status answers each renewal**, and leaves with the next batch. The echo and the status at every tick are gone. A large network renews half as often, and updates its routes every 400 ms.
- **Only the cut and the first majority of acceptances are verified.** The next cut's hashes prove the rest.
- **A replica collects checkpoint signatures from 2f peers** instead of 3f, and from all after a tick without a certificate. With 13 voters, shares and subscriptions fell from 4.2 to 2.0 per round.
- `AcceptanceLags` read every chain at every batch, and decoded an archived link for each. It now reads the grown chain. Not timed.

**On real processes,** `many-regions.toml` on 32 cores had medians of 1.2 to 1.5 s at ec3086a3, and of 720 to 900 ms at 542a3c7a, with a p99 of 1.6 to 3.8 s. The goal is a p99 of 700 ms.
These are single runs. The second had no events, and includes other changes to the transport and the request path. **No change above was timed by itself, and the CPU per round was not measured again.**
The first run used 49 CPU-seconds per replica for about 720 rounds, so start-up, compilation and periodic work probably exceed the rounds. No profile of 25 clusters confirms that.

A simulated region of 40 that is short of CPU now has receipts 6.4 to 6.7 s after its return, in five seeds; two thirds had missed 10 s. The batch interval doubled at the same time, which alone halves the backlog.

## Why every logged batch can be proved

A proof by hash is safe by the induction in docs/protocol.md, which does not depend on the listing batch being a cut. It had been [removed](bugs/unprovable-logged-batch.md) for liveness:
the only cut that lists a batch can vanish with a retired chain, while a surviving header still imports that batch.

Now every header lists the hashes of its imports, unless a cut that it imports lists all the new ones. A replica needs a batch only because some header imports it. It has that header and its ancestors, and needs that cut as well.
The exception does not apply across a change of network epoch, where the cut's chain may be dropped. A cluster's first header of the new network epoch therefore lists everything again.
The mutations "import hashes unchecked" and "imports beyond the cut have no hashes" guard the two halves. No simulation reaches the lost cut itself.

## Heavy chains

A relay sent each batch n − 1 times, and a leader once more per region. Above 8 MB/s, regions now subscribe to different followers, and the relay spreads through about √n rotating forwarders.
With 13 voters and 4 regions, the leader sends 3 copies per round instead of 15, and no voter 9 (`RoundCostTest`). It costs one local hop at each end. **It was not timed on separate machines.**
Stripes would cost n² messages and need every peer, or erasure codes. A withholding forwarder makes its receivers take local backups, which restores the old load.

## What failed

| attempt | result |
| --- | --- |
| One relay for all chains in the coordinator too. | Its silence cost the longest round trip instead of that of one chain: 479 ms against a limit of 457. The coordinator queues nothing, so it gained nothing. |
| No statuses to a standby between two regions that do not coordinate; a cut reveals the gap. | Two repairs in series: 472 ms, and 462 with a shorter grace. They now come every 30 ms, and more rarely in a large network. |
| Standbys renew half as often, and the answer precedes the batch. | Standbys took backups on a full link, and relays fetched the batch that was on its way: 516 to 589 ms against 500 in `BackPressureDeadlineTest`. |
| A blocked stream restarts after two measured timeouts. | The queue that had caused the gap had also inflated the estimate: 5.3 s to recover. With 750 ms, five seeds took 2.3 to 3.7 s. |
| Batches without certificates only in order, and not spread. | A backup in a third region then stalled on a reordering link, probably for that reason: 2.7 s against 1.5. They now wait for their parent, and a relay spreads as it appends. |

Three older defects appeared. A gap on a full link waited 3 s for the transport although a third region had the batches, and that region's own chain waited too; six seeds of `ComplaintTest`'s throttle now stay under 820 ms. A relay's pin expired while the network was idle. And a restarted relay took a backlog for current, because it had just fetched the own batch that the backlog imports.

A relay ended its backup for a returning chain too early: before a new sender's handshakes (814 ms against 400 in `RegionReturnTest`, seed 12), or at that sender's first batch.
In the second case the stream then stalled for a round trip, probably on a lost TCP segment (401 ms, seed 14). While the chain is returning, the backup now stays for the sender's 3 s of route setup.
Of 44 seeds (0 to 19, and the even ones to 66), four failed before; now none does, and the highest latency is 336 ms.

## Not built

| option | why not |
| --- | --- |
| The leader relays every chain. | One write fewer, on the thread that limits the capacity. |
| f + 1 voters verify the acceptances and attest to the commit. | By arithmetic, 240 instead of 410 signatures per round at 25 × 40. The attestations need epoch keys, since a lagging replica may trust former members' identity keys. This is the next step: the checks still grow with half the number of clusters. |
| All batches travel through the coordinator. | Wide-area messages would grow linearly, for a further round trip. |

## Size

`ChainSubscriptions` had 28 mutable fields. It is now a `SenderRoute`, a `BackupRoute` with a reason, and the leases. `ReturnRoute` and `LateImportDetector` became two of those reasons.
The detection of a surge stayed: without it a standby must either take a backup on a filling link, or wait 120 ms instead of 40 for a silent sender. **The package grew**, from 3,771 lines to about 4,500.
One byte budget per link was not tried.
