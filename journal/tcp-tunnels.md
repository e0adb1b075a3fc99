# Parity over many TCP connections when UDP is blocked

**Problem.** With UDP blocked, `peak.toml` had a p99 of 1,607 ms against a target of 650. The largest chain loses about one packet a second, and each loss blocks its only connection for over a round trip.

**Choice.** Spread over 16 connections, the same losses block 0.4 of them on average. That is an erasure channel of about 3%, so the datagram protocol runs on it with few changes.

## One link

Real sockets between two network namespaces on a busy machine: 24 kB every 16 ms, a round trip of 250 ms, and an MTU of 1,500. Each row is one run of 30 or 35 s, without its first 5 s.
The times are the delay that the transport adds, from replica thread to replica thread.

| transport | loss | copies | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| UDP | 0.1% | 1.13 | 1.2 | 2.8 |
| one connection with BBR, on overloaded cores | 0.1% | 1.04 | 7 | 444 |
| two copies on two connections, [measured earlier](datagram-transport.md) | 0.1% | 2 | | 208 |
| tunnel with the parity of UDP and 12.5% more | 0.1% | 1.48 | 1.9 | 4.5 |
| **tunnel** | 0.1% | 1.35 | 2.3 | 21 |
| tunnel with CUBIC | 0.1% | 1.40 | 1.8 | 51 |
| tunnel | 1% | 2.16 | 4.2 | 157 |

The first tunnel was faster, but its whole parity packets after each batch filled a thin link. The chosen one may wait for the next batch's parity.

## Separate machines

One run on the reference set-up with UDP blocked: `peak.toml` cut to 45 s, with its three replacements. The figures come from temporary histograms, and the ledger was not checked.
The worst region had a p50 of 362 ms, a p99 of 500 and a p99.9 of 580. Nothing was refused.

One voter in each region then began to withhold, two of them leaders. The worst second had a p99 of 1,035 ms, and latency was normal after 4 s.
So the [stalls of 3 to 5 s](outside-check.md) did not recur. Their cause is not proved. The simulator gives at most 1.4 s with and without tunnels, and with UDP.
A repeat of the old build on 4 cores stalled before the lies had begun, which points to a lack of CPU.

## What failed

| symptom | cause |
| --- | --- |
| A simulated stream of 50 Mbit/s fell 7 s behind. | Packets were queued on connections whose window was full, and the receiver's budget of equations was that of UDP. Both were changed at once. |
| A tunnel that started on a full link offered twice its capacity for ever. | Its base round trip included the queue, and late packets cannot serve as a signal of heavy loss. It now reads TCP's count of retransmissions. |
| Subscribers replaced senders on a full link. | Late echoes were dropped, and they are the exchange's only sign of a queue. |
| A replica whose UDP port was taken would get no tunnel. | It ignored DTLS handshakes, and a completed one is the evidence that only UDP fails. |

## What remains

- On a simulated full link a TCP flow beside a tunnel gets about 42%. A real CUBIC flow beside the stream on 18 Mbit/s got 1.8 Mbit/s in its first 28 s; it was not measured alone.
- Loss in bursts blocks several connections at once. At 1% in bursts of 4, the simulated p99 is a round trip.
- A new route uses one connection for its first eight round trips and one timeout.
- 16 connections were not compared with other counts on idle cores.
