# Streams, standbys and hand-over in the exchange

**Problem.** With handshakes and packet loss in the simulator, a planned stop of a leader cost two round trips, and no seed recovered from an outage on a thin link.

All figures are simulated, with three regions of 4 and 0.1% loss. "Before" is the previous exchange on the new transport, for 2 seeds; "after" has 10.

| event | rise of the highest latency before, ms | after | change |
| --- | --- | --- | --- |
| A leader is replaced. | up to 5 | up to 4 | The old route now lasts until the new one is as fast, instead of one lease. |
| A leader stops by plan. | 350 to 400 | up to 5; about 75 in its own region in 2 of 20 runs | It declares itself cold, and waits for its routes to move. |
| A sender or relay goes silent, at a round trip of 160 ms. | 340 to 400 | 180 to 205 | The standby hears of each batch, and its subscription starts at the gap. |
| A former leader stops sending at once. | 190 without the change | under 25 | The standby gets the batches for 3 s. |
| Batches overtake the end of an epoch by 25 ms. | 200 without the change | under 35 | They wait for it. |

A silent relay cannot cost less than a round trip with one copy. `redundant_copies` stays for that reason. The erasure-coded routing is removed: it sent 1.6 copies and had the highest latency.

## A link of 1.5 times the chain's rate

`ThinLinkTest` cuts one region off for 3 s. Headers and statuses leave about 0.35 of the chain's rate for catching up.

| attempt | result |
| --- | --- |
| Fetch the gap beside the live stream, with timeouts from measured round trips. | No recovery. The flows competed, the live stream lost batches, and replaced senders kept delivering their queues. |
| Fetch only the missing heights. | No recovery. |
| One ordered stream from the subscriber's height, with a window of 256 batches, and fetches above that. | No recovery. Each change of sender or mode sent a whole window again. |
| A window of about a second, no fetch while the chain grows, and no backup while the link is full. | It caught up, and then collapsed again: resumed parity made one chain late, and backups through the coordinator filled the other links. |
| Little parity after congestion, and the coordinator relays only a chain that is slightly late or falls ever further behind. | 50 of 50 seeds have normal latency after 16 to 38 s. |

With UDP blocked, 17 of 18 seeds recovered, in 6 to 36 s. One had not after two minutes. The test's first limit of 40 s was a guess, which TCP missed in 2 of 6 seeds.

A later failure showed one cause: a change of relay during the catch-up started its stream with the newest batch, and then replaced each sender as slow. With that fixed, 7 of 7 seeds recover on datagrams and 6 of 7 on TCP.
In the remaining one the ranks keep changing, probably with the leaders, and each new relay repeats what the previous one had received but not spread.

### With tunnels

Just before [tunnels](tcp-tunnels.md), 6 of 8 seeds on TCP missed 40 s. Tunnels alone did not help. A trace of each link's bytes by route showed one kind of cause:
the link has a spare third, so each second of duplicates costs three, and the delay causes the next change of route. The rows are cumulative; `RouteStabilityTest` covers most.

| duplicates | change | seeds within 40 s |
| --- | --- | --- |
| Local peers fetched a gap from a relay that lacked it too, and then from other regions. | The relay spreads in height order. | 1 of 4 |
| Each change of coordinator moved two relays, which delayed the next coordinator. | A relay on a recently full link pins its rank. | 1 of 4 |
| A tunnel did not see its own losses. | It reads TCP's retransmissions. | 3 of 4 |
| Each sender that was tried during the outage sent the backlog after it. | A silent sender stays until another answers, and one that still delivers stays longer. | 46 of 50 |
| A standby took a backup for a batch that only waited for parity. A stream was restarted while TCP repaired it. | The relay announces its gap, which buys 80 ms. The restart waits 1.5 s. | 48 of 50 |
| A fetch that timed out in the outage probably replaced the sender. | It no longer does. This row also has a region's fast return, which probably explains the halved median. | 49 of 50 |
| A later rank fetched 256 batches beside the stream. | It fetches 64 while the relay has pinned its rank. | 50 of 50, in 8 to 36 s; median 10 |

The changes were made against those same seeds, so another seed may still miss the limit.

On `d80a3cb5`, `ThinLinkTest` with `-DwideArea.seeds=50` passes 50 of 50 with UDP blocked, and **49 of 50 with datagrams**. Seed 16 had not recovered after 64 s.
It had almost caught up, when a second stream from the coordinator, probably a backup for another chain, shared that link for 7 s. Afterwards the link stayed full and the lag still grew, so batches crossed it twice.
The likely cause is that a fetch beside a stream ends with a restart of that stream. That cycle was [traced and removed later](bugs/thin-link-recovers-late.md#fetches-that-duplicate-the-backlog).

## What remains

- The package has 21 files instead of 30, but as many lines. The removed routing paid for the stream's window and the standby.
- The limits of 64 batches for a backup and of 40 ms for a full link were not varied. Only the last two rows of the first table were checked by switching the change off.
- For two minutes after a link was full, a silent relay costs a further timeout.
- A lying voter can announce gaps, and so delay each repair by 80 ms.
- A link that has not been full lately is assumed to carry two copies. The first change of coordinator can therefore still fill it.
