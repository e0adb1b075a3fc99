# Runs on lossy links, and what they cost on one machine

This entry is about `b75bb298`; [its figures](#figures) are at the end. Its runs used three sets of machines at the same time, which may share hosts.

## Peak

Release 0.1.0 had a p99 of 2.3 to 2.9 s on the reference set-up, and refused transfers. Builds on the way had 386, 386, 414 and 360 ms. Without replacements, on a fast set of machines, one had 330 to 338 ms.

The median is now the miss: it is 80 to 90 ms above the floor, and the p99 only 45 to 57 ms above the median. Three agreements of 8 to 14 ms lie in series, and each first waits for the previous height.
[Two heights at once, an acceptance in one phase, and sending before the certificate](idle-cores.md#not-built) were estimated at 20 ms together, so they would not reach 320 ms alone.

With UDP blocked, no second had a p99 under 480 ms. Each lost packet holds up its stream for a round trip or more, and there is one copy by default.

The run of `peak-reads.toml` lost its ledger while the records were collected. Its latencies were computed by a merge with another run's ledger, whose checks are therefore void. All 38 members reported one root.

`bin/check-run` checked the second run of `peak.toml`, 5.6 million entries, and found no violation.

Ten minutes at peak without events had no change of coordinator or leader, by the log of one replica in each region.

Not run: `peak-history.toml`, 1% loss in bursts, links without loss, and BFT-SMaRt.

## Failures

When São Paulo returned, the other regions' p99 rose for 4 s, to 1.3 s in Sydney. The coordinator did not change this time. The rise ends long before São Paulo accepts writes,
so the suspects are the first fetches of the missed batches. That was not traced.

## Capacity

**It did not rise, and may have fallen.** Release 0.1.0 passed 75,000 single signatures a second in one of two runs, and 250,000 transfers in large requests, both without loss and with larger packets.
It was not run on the reference set-up, so the cost of the links cannot be told from that of the code. At 75,000/s, Frankfurt refused and Singapore had a p99 of 3 s.

A build before back-pressure had a p99 of 504 ms at 200,000/s in large requests, and up to 1,758 ms at 250,000/s. [Proposals by digest](compact-proposals.md) were built. Hashing off the replica thread, and
spreading the signature checks over all voters, were not.

## One machine

`peak.toml` cut to 60 s, on 32 cores, in alternating runs. Nothing was refused.

| build | worst p50, ms | worst p99, ms | median CPU time, s |
| --- | --- | --- | --- |
| 0.1.0 | 315, 366, 323 | 378, 1,367, 612 | 2,440 |
| a linger of 4 ms, and small bundles spread | 383, 437, 365 | 1,500, 913, 1,213 | 2,793 |
| 0.1.0, on another machine | 311, 348, 321 | 446, 593, 638 | 2,398 |
| `b75bb298`: both only with idle cores | 437, 383, 455 | 1,027, 695, 761 | 2,708 |

**This is a regression, and it remains.** We blamed the smaller requests, but restoring their size left the extra CPU time at 13% instead of 14%. It was not profiled.

Three more rounds each ran the baseline, 0.1.0 and `f27cea43`, at 2.5 to 3.0 transfers per signature. The extra CPU time is now 18%, and still not profiled. The p99s overlap, and the medians do not.

| build | worst p50, ms | worst p99, ms | CPU time of replicas and clients, s |
| --- | --- | --- | --- |
| baseline | 383, 3,044, 354 | 510, refusals, 1,049 | 2,641, 1,718, 2,417 |
| 0.1.0 | 302, 308, 301 | 1,159, 348, 365 | 2,252, 2,180, 2,271 |
| `f27cea43` | 332, 340, 381 | 733, 430, 1,402 | 2,666, 2,620, 2,725 |

During the second runs of the baseline and 0.1.0, the virtual cores waited 1,215 s for the host, against 2 to 59 s in the others. The baseline then refused 1.4% of its transfers, at 19 per signature.

## Campaign

On `58cc8c9e`, 99,198 seeds passed and 2 failed, for [lack of a bootstrap address](bugs-found.md) in the simulator. The last 800 had not finished when the run was ended.
On `fa4ae6b6`, seeds 1 to 100,000 passed.

## Figures

### Peak

`peak.toml` is 40,000 transfers/s, about 2 per signature, for 110 s during three replacements. No transfer was refused in these runs. **None meets its goal for latency.**

| run | p50, ms | p99, ms | p99.9, ms | goal for p99 |
| --- | --- | --- | --- | --- |
| `peak.toml`, on three sets of machines | 331, 340, 333 | **376, 397, 385** | 416, 430, 459 | 320 |
| with 1% loss | 339 | 388 | 416 | 350 |
| with UDP blocked between regions | 420 | 1,607 | 2,104 | 650 |
| `peak-reads.toml`: 20,000 reads/s in Frankfurt, on the first set | 334 | 393 | 419 | 320 |
| 600 s at that rate, without events or reads | 322 | 374 | 476 | 320 |

Every read of `peak-reads.toml` was answered, with a p99 of 8.6 s. Its replicas ended with equal roots, but its ledger was not kept for the other checks.

`burst.toml` jumps from 63 to 40,000 transfers/s. Its worst second has a p99 of 375 ms, which meets the goal of 400 ms.

### Stages

The replicas time each stage, and the report and the [metrics](../docs/monitoring.md) show the means. These are of the first run above, in ms. The stages overlap:
`certification` and `global_order` add up to most of the latency.

| stage | interval | Frankfurt | Singapore | Sydney |
| --- | --- | --- | --- | --- |
| `certification` | from a client's request to its batch's certificate | 37.8 | 31.2 | 20.0 |
| `batch_wait` | from a request's arrival at the leader to its proposal | 13.1 | 9.6 | 7.8 |
| `import_wait` | from a remote batch's arrival to the proposal that imports it | 7.0 | 4.5 | 1.6 |
| `validation` | from a proposal's arrival to the prepare vote | 0.4 | 0.2 | 0.3 |
| `log_sync` | from writing a vote state until it is durable | 2.5 | 2.2 | 1.9 |
| `agreement` | from a proposal to its certificate | 11.9 | 11.6 | 8.5 |
| `global_order` | from a batch's certificate to its execution | 189.1 | 287.7 | 296.5 |
| `execution` | the execution of one cut | 1.0 | 1.0 | 0.8 |

[The journal](idle-cores.md) has the roofline.

### Capacity

Capacity is the highest rate at which everything is saved with a p99 of at most 500 ms. `--rate` sets the rate. These runs last 30 s on an empty ledger, so they do not establish a sustained capacity.

| workload | offered | result | goal |
| --- | --- | --- | --- |
| `capacity-single.toml`: one signature per transfer | 60,000/s | all saved, p99 666 ms | 150,000/s |
| | 75,000/s | 2.2% refused | |
| `capacity-batched.toml`: 23 per signature | 200,000/s | all saved, p99 445 ms | 500,000/s |

### Failures

At 40,000 transfers/s, with the files of `workloads/failures/`. A latency is the healthy regions' p99 in their worst second. They refused no transfer.

| event | workload | result | goal |
| --- | --- | --- | --- |
| The coordinating leader, another leader, or a follower goes silent. | `silent-machine.toml` | 953, 922 and 591 ms | 700 ms |
| Every disk of the coordinating region takes 200 ms to sync. | `coordinator-degraded.toml` | 1.5 s; at most 440 ms from 3 s on | 450 ms from 5 s on |
| A region returns after 25 s. | `region-returns.toml` | It has receipts 5 to 6 s later. The others stay under 430 ms. ([A later build](region-return.md).) | 5 s |

[The journal](fast-failover.md) has earlier builds' figures for other failures.
