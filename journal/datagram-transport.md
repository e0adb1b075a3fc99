# Datagrams with parity between regions

**Problem.** On links with an MTU of 1,500, 0.1% loss and CUBIC, healthy regions refused transfers at peak. No test had seen it, because the sender emulated the delay above TCP and the simulator lost only whole messages.

## One link

24 kB every 16 ms over a round trip of 250 ms, between two network namespaces on a busy machine. The cells are the delay that the transport adds, from one run of 1,875 messages each.
The first 5 s are left out, and the first 15 s for the last row, whose session starts on TCP. With 5 s, that row had a p99 of 34 and 252 ms.

| transport | bytes | p99 at 0.1% loss, ms | at 1% in bursts of 4 |
| --- | --- | --- | --- |
| TCP with BBR | 1 | 420 | 567 |
| two copies on two such connections | 2 | 208 | 476 |
| QUIC datagrams with CUBIC, any 19 of 22 | 1.16 | 56 | median 1,287; 1.8% never complete |
| QUIC datagrams with BBR, any 19 of 22 | 1.16 | 8 | 2% never complete |
| **DTLS datagrams, adaptive parity** | see below | **5** | **8** |

For QUIC no code was computed: a message counted once 19 datagrams had arrived. Its failure under bursts is that of a fixed block code, and QUIC with BBR could carry the same adaptive parity.
It was dropped because it adds a native library, and would still need the parity, the feedback for it and the fallback.

The chosen transport on the same stream, simulated for 60 s in `DatagramPathTest`:

| loss | mean burst | copies, with IP headers | p99, ms | highest, ms |
| --- | --- | --- | --- | --- |
| 0.1% | 1 | 1.13 | 0 | 16 |
| 1% | 1 | 1.24 | 0 | 16 |
| 5% | 1 | 1.43 | 0 | 16 |
| 0.1% | 4 | 1.54 | 0 | 80 |
| 1% | 4 | 1.96 | 7 | 16 |

The first burst on a new route still costs a round trip, since the parity has yet to adapt. On a full link the stream delivers 93% of the capacity, and a simulated TCP flow beside it gets 45%.
A real CUBIC flow beside that stream on 18 Mbit/s got 3.9 Mbit/s in its first 28 s.

Three regions of four real processes at 30,000 transfers/s and 0.1% loss put 1.27 copies on the wire, all packets included. At 2,000 transfers/s and 1% in bursts they put 5, since a batch of one packet needs as much parity as a large one.
In two traced runs of `peak.toml` on separate machines, parity repaired every loss, about 2,000 each, and no window shrank.

## The transport's share at peak

One run on the reference set-up at 40,000 transfers/s, with a temporary timestamp in each message. The cells are ms since the replica thread sent a batch, less the link's lowest delay, as a range over the regions.
After 30 s each receiver also dropped 0.9% of its datagrams, in bursts of 4 on average, because those machines cannot lose packets in bursts. The last column starts 5 s later.

| step reached | p50 | p99 | p99 with bursts |
| --- | --- | --- | --- |
| the datagram thread starts on it | 0.2 to 0.7 | 1.1 to 4.2 | 1.2 to 6.5 |
| encrypted, with parity, and written | 0.3 to 0.9 | 1.1 to 5.3 | 1.6 to 8.3 |
| reassembled by the receiver | 1.4 to 1.9 | 6.2 to 7.8 | 12 to 15 |
| on the receiver's replica thread | 1.8 to 2.5 | 6.7 to 9.6 | 12 to 16 |

- Without pacing, in alternating periods of 5 s, no median moved by more than 0.2 ms.
- A message of one packet has a p99 of 6 ms too. So the tail is mostly the wait for a thread, and not the code's work. Sending on the replica thread would save about 0.7 ms, and cost it the encryption; that was not built.
- With bursts, the worst region's p99 rose from 352 to 372 ms, against a target of 350. Their first two seconds had up to 578 ms, until the parity had adapted.
- The run had no change of leader or route, and did not time the spreading inside a region.

## Choices

- **A sliding window, not one code per batch.** By the Gilbert model, a batch of 18 packets would need about 22 parity packets of its own against bursts of 4. With a window, the next batches' parity counts too.
  The Reed–Solomon library in use had block codes only, so the field arithmetic is ours.
- **The DTLS handshake travels on the TLS connection.** That needs no retransmission, and the UDP port never answers a stranger. A new route carries datagrams after six round trips, and TCP until then.
- **Our own replay window.** `DTLSInputRecord` of JDK 25 has none for application data. It also buffers records of the next epoch before it authenticates them, so only application records of epoch 1 reach it.
- **A thread of its own,** so that encryption, parity and floods cost ordering nothing.
- **Two round-trip estimates per peer.** The transport's is the path's. The exchange's includes both replica threads, and exists on TCP too. Both use `RoundTripEstimator`.

## What failed

| symptom | cause |
| --- | --- |
| The parity did not grow under bursts. | Reordered packets counted as bursts of length 1. |
| A route that became 30 ms longer delayed the stream by 2.2 s. | Any loss with a "queue" counted as congestion. It must now exceed the path's usual loss, unless the window is in full use. |
| A pause of 220 ms without a retransmission. | It ended with a window of four times the flight instead of twice. The likely cause is a burst of lost feedback. |
| On separate machines, several regions stalled two minutes after the start. | The TCP connection carried no message, so it timed out as idle, and subscribers took that for their sender's failure. No local run was that long. |
| A busy new route kept falling back to TCP. | Its handshake took over 4 s and was repeated. Each new session then started the next before its first probe returned. A renewal of the key would have done the same. |
| A link of 1.5 times a small chain's rate was offered 2.6 times that rate whenever parity resumed. | The full queue's losses raised the parity. |
