# BFT-SMaRt on the same machines

**Question.** What does a well-known flat BFT library, also in Java, achieve on Kestrel's topology and rates?

**Version.** BFT-SMaRt 2.0 (`bft-smart/library`, commit `681cec8cf83e`), source unmodified, with the dependency versions of its build, on Temurin 25.
Neither it nor the driver is in this repository.

## On the reference set-up

The replicas, the application and the settings are those of [the runs on one machine](#method-on-one-machine), with a new driver and these differences:

- Each replica has a machine of 4 cores, and each region's four clients have one of 4 or 8. IP packets between regions meet the round trips, 0.1% loss and an MTU of 1500.
- The log is synced to disk before a reply. The checkpoint period is the default, so no run reached a checkpoint. The batch limit is 65,536 requests or 64 MB, and no batch reached it.
  Instances do not overlap, so we expect a lower limit only to reduce the rate; none was tried.
- The library flushes every request and reply on each of 38 connections, and a packet is costly on these machines. The driver adds a Netty handler that flushes requests every 5 ms and replies every 1 ms.
- The BBR run also has `tcp_slow_start_after_idle = 0` and socket buffers of up to 32 MB. It used a second set of machines.
- Each congestion control is one cluster, with the levels in the order below and 3 to 8 s of warm-up before each. The clients drop arrivals beyond the *window* of outstanding transfers, or when they are 3 s late.

p50 / p99 in ms. The committed rate is counted at the leader. No reply differed, and no leader changed.

| TCP | offered per s | per signature | window | measured, s | committed per s | instance, ms | Frankfurt | worst region | CPU: leader, a follower, Frankfurt's clients |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| CUBIC | 1,000 | 2 | 20,000 | 15 | 990 | 262 | 429 / 573 | 607 / 908 | 35, 17, 28% |
| CUBIC | 2,000 | 2 | 20,000 | 15 | 1,980 | 315 | 511 / 1,365 | 690 / 1,574 | 32, 15, 20% |
| CUBIC | 40,000 | 2 | 15,000 | 15 | **3,700** | 2,025 | | 91% dropped | 16, 9, 12% |
| CUBIC | 40,000 | 1 | 10,000 | 12 | 2,100 | 2,370 | | 96% dropped | 13, 8, 14% |
| CUBIC | 40,000 | 23 | 25,000 | 14 | 6,200 | 2,022 | | 82% dropped | 13, 6, 11% |
| BBR | 2,000 | 2 | 20,000 | 12 | 1,990 | 324 | 525 / 819 | 715 / 1,102 | 37, 18, 50% |
| BBR | 10,000 | 2 | 40,000 | 12 | 10,000 | 549 | 927 / 1,528 | 1,097 / 1,674 | 69, 33, 77% |
| BBR | 40,000 | 2 | 50,000 | 15 | **17,500** | 1,162 | | 54% dropped | 63, 36, 92% |
| BBR | 40,000 | 1 | 25,000 | 10 | 11,400 | 604 | | 70% dropped | 54, 40, 92% |
| BBR | 40,000 | 23 | 100,000 | 12 | 41,300 | 620 | | 5.7% dropped | 41, 21, 76% |
| BBR | 150,000 | 23 | 120,000 | 10 | 45,700 | 1,307 | | 69% dropped | 52, 17, 55% |

**What limits it.** The leader sends each batch to each replica on one TCP connection. With CUBIC, all three overloads commit about 0.4 MB/s of requests on nearly idle machines.
That is what a loss-based TCP carries over 160 ms at 0.1% loss: 1.22 × 1,448 bytes / (0.16 s × √0.001) = 0.35 MB/s. With BBR and large requests, the leader sends about 600 Mbit/s to its 25 remote replicas, by arithmetic,
which is probably near the limit of one machine's virtual network at this MTU. With BBR and small requests the clients' machines are nearly saturated, since each request goes to 38 replicas and gets 38 replies, so those rates are lower bounds.
The level of 40,000/s at 23 per signature followed an overload, which may have caused its drops.

**Discarded.** The first run started its clients 22 s after the replicas, which need 50 s to connect to each other one by one; it stalled after 16 instances. Its flush handler also limited each client to 200 requests a second,
because the library waits for one request's writes before it sends the next. The handler now completes a write at once.

## Method on one machine

- 38 replicas, f = 12, placed 13/10/7/4/4, with the leader in Frankfurt. Each has its own JVM, as in `kestrel bench`.
- 28 virtual cores of an AMD EPYC, on loopback. Other work ran on the machine's remaining 4 cores and shared its memory and disk.
- A TCP proxy adds the default round trips, within 1 ms and without jitter, to the links of replicas and of clients.
- 20 open-loop Poisson clients, four per region, use the default shares and the library's transport. Latency runs from a request's scheduled time to f + 1 matching
  replies. A client with 3 s of load outstanding (15 s in run 6) drops further arrivals, and those count as infinite.
- A transfer is 60 bytes, Kestrel's mean size. The application updates two balances and returns the position. No reply differed between replicas.
- A run is a fresh cluster. Its first load level has 20 s of warm-up, and each later one 3 to 5 s.

| setting | library default | here | why |
| --- | --- | --- | --- |
| client signatures | off | one per request | Kestrel checks them |
| signature provider | Bouncy Castle | ECDSA P-256 in the native Corretto provider | Kestrel uses that provider |
| batch limit | 1,024 requests or 1 MB | 16,384 or 64 MB, fair batching | an instance takes about 260 ms |
| flow control, reply threads | on, 16 | off, none | open-loop load; 38 replicas share the cores |
| request timeout | 2 s | 60 s; 2 s with a crash | overload must not change the leader |
| checkpoint period | 1,024 instances | 8 | bounds the log in memory |

**Differences in its favor.** It writes nothing to disk, except where a row says so. It has no index of transfer IDs, no funds check, no Merkle tree and no
signed receipt. There were no reads and no membership changes. The time that a client would need to fill a request is not counted. Bandwidth is unlimited.

**Differences against it.** Every replica checks every client signature and answers every client, which 38 separate machines would do in parallel. The proxy took 1 to 3 cores,
and the clients up to 3. Its capacity here is therefore a limit of the shared machine: the leader used at most 0.8 core at any rate that was sustained.

## Runs on one machine

Every load level that was run. p50 / p99 in ms; the worst region is São Paulo or Sydney unless overloaded.

| run | offered per s | per signature | measured, s | committed per s | Frankfurt | worst region | replicas' cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 40,000 | 100 | 30 | 39,800 | 399 / 534 | **600 / 727** | 9.9 |
| 5 | 40,000 | 100 | 30 | 40,300 | 400 / 526 | **595 / 722** | 8.5 |
| 7 | 40,000 | 100 | 20 | 40,300 | 411 / 543 | **602 / 735** | 12.4 |
| 8, with a synced log on disk | 40,000 | 100 | 30 | 40,400 | 434 / 638 | 620 / 800 | 12.9 |
| 5 | 40,000 | 30 | 15 | 40,000 | 434 / 614 | 624 / 801 | 16.7 |
| 7 | 40,000 | 10 | 15 | 42,400, still draining its warm-up | 1,651 / infinite | 3% dropped | 23.6 |
| 4 | 40,000 | **2.7, as Kestrel's SDK batches** | 20 | **18,000** | overloaded | 56% dropped | 22.8 |
| 2 | 2,000 | 1 | 15 | 2,000 | 421 / 581 | 610 / 775 | 17.1 |
| 2 | 4,000 | 1 | 20 | 4,000 | 464 / 637 | 646 / 821 | 19.8 |
| 4 | 4,000 | 1 | 15 | 4,100 | 519 / 1,000 | 706 / 1,000 | 22.2 |
| 2 | 6,000 | 1 | 20 | **6,000** | 600 / 831 | 792 / 1,033 | 22.1 |
| 4 | 8,000 | 1 | 20 | 7,400 | overloaded | 11% dropped | 23.0 |
| 5 | 150,000 | 100 | 15 | **148,500**, none dropped | 516 / 717 | 683 / 880 | 18.1 |
| 7 | 200,000 | 100 | 15 | 107,900 | overloaded | 43% dropped | 21.7 |
| 7 | 300,000 | 100 | 12 | 163,500 | overloaded | 48% dropped | 17.4 |

It meets Kestrel's capacity limit, a worst-region p99 of 500 ms, at no rate that was tried. Instances do not overlap, so a request travels to the leader, waits for the running
instance, and then takes its own.

**Leader crash** (run 6: 40,000/s, 100 per signature, SIGKILL). No request completed for **5.6 s**. Then all were answered, and the rate was normal 2 s later.
Most of the stall is two request timeouts of 2 s, a setting that could be lowered. The proxy kept the clients' connections to the dead leader open, because the
client's reconnect waits inside its event loop.

## Discarded on one machine

- The first driver dropped all of a client's remaining arrivals once it had reached its limit. That looked like a stall of the library at 8,000/s and at 2.7 per signature in
  run 2, and like a partial recovery after a crash in run 3 (stall 5.5 s). Levels that dropped nothing were not affected. Runs 4 and 6 repeat the others.
- At 300,000/s in run 5 the leader ran out of the 800 MB of heap that it had been given. Run 7 gave it 6 GB and the others 1.3 GB.
