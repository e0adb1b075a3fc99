# Where the time goes

**At peak, the median receipt takes 1.4 times the limit, and the slowest 1% take 3 to 4 times.** The median waits for the wide-area round trip. The tail waits for the one disk that all replicas share.

## Size and method

The main job is `workloads/peak.toml`: 38 replicas in five regions, 40,000 transfers/s for 110 s, and three replacements. That is the full number of replicas and the full rate.
**It ran on one machine, the largest size that was available, and not on a machine per replica:** 32 virtual AMD EPYC cores, 128 GiB and one virtual disk, with emulated delays. A "machine" below is a replica's process.

The command was `bin/profile-run workloads/peak.toml OUTPUT --report-only` at `0c56edde`, alternately with 0.4.0 and the same script. Signatures, TLS, `fsync` and client verification were on, with 3.7 to 3.9 transfers per signature.
[The script](../docs/workloads.md#where-the-time-goes) reads each thread's scheduler counters once a second. Waiting for the disk is sampled from the thread's state.
Sending is the kernel time of the replica thread, which also has its wake-ups. Cells list the three runs on the disk in order. No run violated a promise, and none on this table refused a transfer.

## The table

| | limit | on the disk | control: on tmpfs, one run |
| --- | --- | --- | --- |
| **The job:** 4.4 million transfers | 110 s, the offered load | all saved at that rate | the same |
| **A request,** in the worst region: typical, ms | 250 | 353, 346, 347 | 342 |
| the slowest 1%, ms | 250 | 1,014, 1,057, 783 | 474 |
| the slowest 1% of the median second, ms | 250 | 388, 383, 387 | 383 |
| the replicas' cores | 4.3 | 16.3, 16.4, 17.0 | 16.5 |
| **Phases:** mean ms at half / 90% / the last of the replicas | | | |
| request to certificate, in the region | | 51 / 85 / 97; 49 / 92 / 124; 44 / 81 / 121 | 37 / 54 / 57 |
| – of which a leader's agreement | | 14 / 34 / 34; 14 / 24 / 24; 11 / 14 / 14 | 6.7 / 11 / 11 |
| – of which one sync of the log | | 8.2 / 8.9 / 24; 7.8 / 8.4 / 28; 5.6 / 6.1 / 7.5 | 0.7 / 0.8 / 1.5 |
| certificate to global order | up to 250 | 304 / 309 / 316; 301 / 314 / 334; 296 / 298 / 308 | 285 / 291 / 295 |
| execution of a cut | | 1.5 / 1.6 / 1.9 in each | 1.5 / 1.6 / 2.0 |
| **The first 90% of the replicas:** % of the replica thread's time | | | |
| computing | | 19, 19, 19 | 19 |
| sending and receiving | | 2.8, 2.8, 2.7 | 2.8 |
| on the disk; the log thread's share | | 0; 9.2, 8.9, 6.2 | 0; 0 |
| waiting for a core | | 8.7, 8.8, 8.9 | 9.2 |
| waiting for a message, a sync's end or the next batch interval | | 70, 70, 69 | 69 |
| **The last 10%:** computing; waiting for a core | | 16, 16, 20; 8.7, 8.6, 8.8 | 22; 9.1 |
| **The four slowest seconds:** share in which a task waited for the disk | | 60 to 100%, against 10 to 20% over the run | 0 |
| their idle cores | | 13 to 20 | 5 to 17 |
| their cause, as the replicas logged it | | `sync`, in all twelve | `chain_wait`, while the host withheld up to 9 cores |

0.4.0 had a typical request of 363, 356 and 356 ms, a slowest 1% of 1,049, 813 and 904 ms, and 2,627, 2,534 and 2,585 s of replicas' CPU time, against 2,562, 2,608 and 2,666 s here. The ranges of the last two overlap.
Its run on tmpfs lost 4 cores to the host, and had 378 and 719 ms.

## How the limits were counted

- **Latency.** A receipt must survive the loss of two regions, so a batch must reach two others and their answer must return. From Sydney, the second nearest is 250 ms away.
- **Cores.** This is the least for the present design, by calculation. 10,500 requests/s need f + 1 signature checks each, 3.95 on average, at 30 µs: 1.2 cores. Each of 38 replicas hashes each transfer in 250 ns: 0.4.
  Each takes part in 50 rounds a second at an estimated least cost of 1.4 ms: 2.7. The unit costs are from an earlier model-run profile, and were not measured again.
- **Disk.** Each replica writes [180 bytes per transfer](disk-bytes.md), so the shared disk takes 274 MB/s. With a disk per replica it would be 7 MB/s.

## Why the last ones were last

- **Requests: waiting for a shared disk.** Eleven of the twelve slowest seconds fell between 81 and 97 s. They hit different regions, and at least as many cores as usual were idle. Without the disk, the tail falls from about 1,000 to 474 ms.
  Why the disk saturates late in each run was not traced.
- **Replicas: distance, and their time of service.** Those with the longest path are outside Frankfurt, which coordinates. They compute and queue like the others, so they have neither more work nor slower cores.
  The longest mean syncs are those of a replica that joined at 80 s and so met only the slow period, and once of one that left at 15 s.

## Past the peak

One run each, on tmpfs, for 30 s and without events. The second figure of a cell is 0.4.0's. No run violated a promise or left an outcome unknown.

| traffic | saved per s | worst p50, ms | worst p99, ms | idle cores | replica thread: computing, waiting for a core | the largest user of cores |
| --- | --- | --- | --- | --- | --- | --- |
| `capacity-batched.toml --rate 200000` | all; all | 396; 447 | 581; 892 | 7.0 | 26%, 14% | replica threads, 11 |
| `peak-settlement.toml` without events, `--rate 82000`: three times its own | 80,268; 79,470 | 1,769; 1,423 | refusals | 2.1 | 35%, 31% | replica threads, 14 |
| `capacity-single.toml --rate 80000` | 37,081; 35,392 | refusals | refusals | 3.4 | 17%, 22% | workers that check signatures and IDs, 12 |

The hard case is one signature per transfer. By the same count, these cores could save about 230,000 a second, six times as many. Under that overload, Frankfurt and Singapore refused over half of their transfers, while Lagos and Sydney refused none.
The replicas also logged 403 slow seconds for a change of leader and 146 for a change of coordinator, although nothing had failed.

## What stands in the way

Nothing was made faster after this measurement, because lost data and wrong answers come first. In the order of their effect:

1. The tail on one machine needs fewer bytes per transfer, or a disk per replica. On separate machines, 0.4.0's slowest 1% took [405 ms](reference-runs-0.4.0.md#the-second-question), which is within twice the limit.
2. The replicas use almost four times the least CPU time, and half of it is in the replica threads. [The rounds](round-cost.md) cost most.
3. Under an overload of signatures, healthy leaders and coordinators are replaced.

More replicas than 38, and a long history, were not measured with this script.
