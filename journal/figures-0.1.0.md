# The figures of release 0.1.0

Load is open loop. Latency runs from a transfer's scheduled arrival to its verified receipt, and the figures are those of the worst region.
Signatures, TLS, `fsync` and client verification are on, and the data is on real disks unless a row says tmpfs. The topology has 38 replicas
(13, 10, 7, 4 and 4), with the [default round trips](../docs/workloads.md) emulated. Each figure is one run, and none had a violation. Commits `169e717` and `c08fa63` differ by one refactoring.

All machines are virtual, with AMD EPYC cores. Their hosts have other tenants, and the same build's p99 varies by a factor of 2 between runs.

No design whose receipts survive the loss of two regions can answer Sydney in less than 250 ms. At 63 transfers/s the p99 is 295 ms.

## Peak

`peak.toml` is 40,000 transfers/s, about 2.6 per signature, during three replacements. **The goal of a p99 of 320 ms is not met.**

| hardware | command | commit | p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- | --- |
| 4 cores per replica, 8 for each region's banks | `kestrel bench-host` on each, then `bench-merge` | `169e717` | 323, 323, 338 ms | **358, 361, 400 ms** | 377, 378, 420 ms |
| 32 cores and one disk for everything | `kestrel bench workloads/peak.toml` | `c08fa63` | 320 ms | **373 ms** | 397 ms |
| another such machine | the same | `169e717` | 317, 313, 316 ms | **732, 570 ms, infinite** | 880, 869 ms, infinite |

**In the last of those runs, all five regions stalled for about 3 s and refused 3.1% of the transfers.** The cause is not known. The baseline had such a run on the same machine, and
[the journal](shared-machine-speed.md#stalls-on-a-second-machine) suspects its disk. Give each replica its own.

The separate machines are at least 3 ms apart even inside a region, and a transfer crosses about twenty such links. On one machine the replicas
and banks keep 22 to 25 cores busy, so threads often wait for one. [The journal](shared-machine-speed.md#where-the-time-goes-now) has the profile.

![Latency in each second of the run on the first 32-core machine](peak-0.1.0.svg)

A payee learns of a payment about when its payer does. With all 500 feeds open (`feed_share = 1`) on that machine, the worst p99 of payees and of payers was 468 ms
(`c08fa63`). The goal for payees is 450 ms.

## Against the baseline

The baseline is commit `d544529`. Runs of `kestrel bench` alternated, baseline first, on the second 32-core machine. Its host was busiest during the baseline's first run of each workload.

| workload | measure | baseline | `169e717` |
| --- | --- | --- | --- |
| `peak.toml` | p50, ms | 492, 387, 356 | 317, 313, 316 |
| | p99, ms | infinite, 1,659, 1,009 | 732, 570, infinite |
| | median resident memory, MiB | 715, 709, 710 | 407, 407, 408 |
| | a replacement, s | 4.1 to 10.8 | 2.3 to 3.0 |
| `burst.toml`: from 63 to 40,000 transfers/s at once | p99, ms; the goal is 500 | 715, 591, 533 | 407, 371, 409 |

Each commit had one run that refused over 1%, so the peak runs establish no gain at p99. On the first machine, `burst.toml` had a p99 of 486 ms (`c08fa63`).

## Capacity

Capacity is the highest rate at which everything is saved with a p99 of at most 500 ms. `--rate` sets the rate.

| workload | hardware | commit | capacity | goal | the next rate tried |
| --- | --- | --- | --- | --- | --- |
| `capacity-single.toml`: one signature per transfer | 4 cores per replica | `1d667fc` with `76c5515` | 75,000/s; one of two runs passed | 100,000 | 80,000: 0.4% refused |
| | one machine | `c08fa63` | 30,000/s | 40,000 | 35,000: 0.3% refused |
| `capacity-batched.toml`: 39 to 68 per signature | 4 cores per replica | `1d667fc` with `76c5515` | 250,000/s | 500,000 | 300,000: all saved, p99 757 ms |
| | one machine, tmpfs | `c08fa63` | 140,000/s | 300,000 | 150,000: all saved, p99 513 ms |

These runs last under a minute. Capacity on a long history is not measured.

[The journal](capacity.md) has the rooflines.

## Against BFT-SMaRt

BFT-SMaRt 2.0 ran the same topology on 28 cores of the same machine, without a disk, an ID index, receipts or replacements.
[The journal](peer-bft-smart.md) has the method and every run.

| | BFT-SMaRt | Kestrel, on 32 cores |
| --- | --- | --- |
| 40,000/s, about 2.6 per signature | commits 18,000/s | all saved, p99 373 ms |
| 40,000/s, 100 per signature | p99 722 to 735 ms | not run |
| one signature per transfer | sustains 6,000/s | 30,000/s, p99 402 ms |
| large requests | 150,000/s, p99 880 ms | 140,000/s, p99 437 ms |
| stall after a leader's crash | 5.6 s | 0.3 s |

## Faults

On one machine, with `kestrel bench`:

| fault | workload, commit | result |
| --- | --- | --- |
| A leader crashes, or hangs. | `peak-crash.toml`, `c08fa63` | The longest gap between receipts is 0.3 s, or 0.6 s. After the hang, that region's p99.9 is 1.2 s. |
| Lagos runs 15% of the time. | `uneven.toml`, `c08fa63` | The others keep their full rate. São Paulo's p99 rises most, from about 350 to 400 ms. Lagos refuses its writes. |
| A cluster loses its quorum, or two are cut off. | `quorum-loss.toml`, `86960ba` | They refuse writes within 2.7 s, and have receipts 3.1 to 8.6 s after their return. The others stall for at most 1.6 s. |
| Every cluster has f liars. | `byzantine.toml`, `86960ba` | Every outcome takes at most 2.2 s. From 20 s after the last liar starts, the p99 is at most 407 ms in each 10 s. |
| Skewed banks read 3,500 times a second, on 8 busy cores. | `read-storm.toml`, `1982eec` | Every transfer is saved and every read answered. The p99 is 1.1 s for transfers and 15 s for reads. |
| The load is three times the capacity. | `overload.toml`, three runs on 4 cores | Throughput averages 83 to 96% of its best, but is up to 62% lower in the first 2 s. Latency is normal 2 to 4 s after the load drops. |
| Operators make 15 changes in 2 minutes, at 10,000/s. | `churn.toml`, `ab3284a` | The p99 is 370 ms, and the longest stall 138 ms. |
| A region is lost and retired. | `regions.toml`, `4c150ac` | The others stall for at most 0.7 s. Its banks have receipts from the successor 2.4 s after the command. |

## Memory and idle cost

At peak a replica is resident with about 410 MiB, and at most 430 MiB, joiners included. The heap may grow to 592 MiB, and about 170 MiB lie outside it.
[The sizing runs](sizing-runs.md#idle-cost) have the cost of an idle replica, and the memory in an hour at peak rate.

## The SDK

They are from a shared 32-core AMD EPYC virtual machine, with TLS and all verification on. The table
shows the CPU of one connection's thread under `kestrel bench`, against one region of 4 replicas on tmpfs.

| load | transfers per signature | cores |
| --- | --- | --- |
| 15,000 transfers/s, 187 banks | 2.9 | 0.37 |
| 15,000 transfers/s, 187 banks | 1 | 0.63 |
| 200,000 transfers/s, 40 banks | 73 | 0.51 |

One connection therefore carries about 20,000 requests a second. Open several for more.

## The gateway

`GatewayBenchmark`, in the `cli` module's tests, sends open-loop load after a warm-up, and checks every
outcome. The network is the default sandbox: 12 replicas on a real disk, with no added delay between
regions. All shared 16 cores of an AMD EPYC, at commit `eaca305`, before release 0.1.0. The runs were not repeated.
The gateway puts concurrent transfers under one signature.

| transfers per call | settled | failed calls | p50 | p99 |
| --- | --- | --- | --- | --- |
| 1, two runs | 10,000/s | 0 | 27–29 ms | 49–50 ms |
| 100 | 10,000/s | 0 | 22 ms | 34 ms |

A call holds its connection until the outcome, so 10,000 single transfers a second at 300 ms need 3,000.

A busy bank's feed is read forward, so its first page does not wait for the backlog. In the SDK, with 345,000 entries behind and
5,000 new ones a second, the first page took under 0.1 s and catching up 6.5 to 8.3 s ([measurement](feed-catch-up.md)).

## The audit

| transfers per signature | entries | entries/s in three runs |
| --- | --- | --- |
| 100 | 5,000,001 | 1,980,000; 2,500,000; 2,350,000 |
| 1 | 500,001 | 380,000; 400,000; 460,000 |

Measured on a data directory in the page cache, with one bank and 100 accounts, on 32 shared AMD EPYC cores:

```bash
mvn -pl cli -am test -Dtest=AuditBenchmark -Dsurefire.failIfNoSpecifiedTests=false
```

The whole `kestrel audit` command, JVM start included, on 16 cores at commit `eaca305`. A live audit shared them with a sandbox of 12 replicas.

| source | entries | transfers per signature | time | entries/s |
| --- | --- | --- | --- | --- |
| live network | 3,014 | up to 1,024 | 1.4 s | |
| live network | 3,314,870 | 410 | 7.2 s | 460,000 |
| data directory in the page cache, three runs | 3,314,870 | 410 | 3.1–3.6 s | 920,000–1,080,000 |

## Storage

They are from
commit `e3a6c35` and Temurin 25, on 32 virtual CPUs of an AMD EPYC that other builds were using (load
average 14 to 68). The disk is ext4 on a virtual disk with a write-back cache. Reads come from the
page cache. Entries are 150 bytes. Ranges span three runs; the tmpfs column is one run.

| | 1 million entries, disk | 30 million entries, tmpfs |
| --- | --- | --- |
| log append and sync of 4 KiB, p50 | 0.26-0.29 ms | |
| the same, p99 | 0.50-0.76 ms | |
| append, CPU per entry with hashing and JIT compilation | 1.5-2.0 µs | 0.8 µs |
| opening the directory in a running JVM | 23-29 ms | 45 ms |
| reading, proving and verifying a random entry, p50 | 0.24-0.27 ms | 0.40 ms |
| the same, p99 | 0.9-1.1 ms | 2.5 ms |
| storing backfilled entries, one thread | 177-180 MB/s | 216 MB/s |
| stored bytes per entry | 153.2 | |

## Starting from a pin

| 175,000 epochs of 13 voters, a year's changes in one cluster | proofs fetched | from the process's start until it has proved the last |
| --- | --- | --- |
| from the genesis | 413 MB | 31.8, 29.5, 29.1 s |
| from a pin that is 480 epochs old | 1.1 MB | 1.0, 0.9, 1.0 s |

That is `EpochHistoryBenchmark` with real processes on 8 virtual EPYC cores, on a build that led to release 0.1.0 (`4599947`, patched). It was not repeated. The epochs are generated, so it ends before the
snapshot and the promotion, which take about 2 s more.
