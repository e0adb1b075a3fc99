# Separate machines

**Problem.** On one machine, 38 replicas share the cores, the disk and the clock. Latency then measures the scheduler, and a killed
process keeps its page cache, so nothing tests `fsync`.

**Set-up.** `kestrel bench-host` on separate virtual machines: one of 4 cores and 16 GiB per replica, and one of 8 cores for each region's
banks, all AMD EPYC in the runs on acc0461. The least round trip between two of them is 3 ms, also inside a region, and the emulated delays between regions come on top. Their
traffic passes through tunnels that use the same cores, and their processors differ by up to a factor of 2. The disks are virtual, with an
`fsync` under 1 ms. Each row below is a single run.

## Peak

`workloads/peak.toml`: 40,000 transfers/s, 2.7 per signature, or 2.5 on acc0461 and 169e717. Every run in the table saved every transfer, without a violation.

| commit | a joiner runs | worst-region p50, p99, p99.9 in ms | replacements, s | replica RSS in MB: median, maximum |
| --- | --- | --- | --- | --- |
| 07a7613 | beside a voter | 327, 385, 465 | 7.5, 8.3, 9.0 | 492, 867 |
| 0682143 | beside a voter | 331, 519, 1,098 | 6.0, 11.3, 7.1 | 475, 870 |
| 7909516 | on its own 8 cores | 337, 371, 390 | 3.5, 4.3, 4.6 | 610, 639 |
| acc0461 | on its own 4 cores | 331, 372, 410 | 4.0, 4.7, 7.7 | 494, 799 |
| acc0461 | on its own 4 cores | 335, 373, 399 | 5.4, 3.9, 6.4 | 493, 807 |
| 169e717 | on its own 4 cores | 323, 358, 377 | 2.6, 3.2, 3.3 | 424, 447 |
| 169e717 | on its own 4 cores | 323, 361, 378 | 2.7, 3.1, 2.9 | 424, 448 |
| 169e717 | on its own 4 cores | 338, 400, 420 | 3.0, 3.1, 3.5 | 425, 449 |

**The goal of a p99 of 320 ms is missed.** Without any event, the median outside Frankfurt is 315-340 ms and the p99 is 340-380 ms. At
10,000 transfers/s they were still about 315 and 335 ms, so load is a small part. The longest emulated round trip is 250 ms. The rest is
batching and the hops inside regions, each of which costs at least 1.5 ms here; its parts were not measured.

**A mistake in the layout.** The second run's tail comes from two seconds after Frankfurt's change of epoch. The next leader shared its
4 cores with the joiner, which was fetching the history. The third run has no such spike, but its code differs too, so the runs do not
show which change removed it. One more launch on acc0461 measured nothing: its `--start-at` had passed, and every host refused it.

**The runs on 169e717** share one new set of AMD EPYC machines, with ext4 and the AOT cache, so their difference from acc0461 mixes code and hardware.
Frankfurt's p99 was 261, 266 and 297 ms. In the third, the p99 of a 2 s interval was 380-445 ms for 18 s after Frankfurt's replacement, and then
about 20 ms above the first run's. Its replicas verified a fifth fewer certificates, which suggests a longer batch interval; the cause was not found.

**Two more runs on 169e717 have no report, because they overlapped the run before.** Each set-up began 210 s after the previous `--start-at`, but a few hosts
took 212 s to stop. Runs with one seed and one hosts file have the same keys and network ID, so the old replicas' signatures are valid in the new run.
The set-up of this commit's second row had the same overlap; the third had its own `base_port` and none. Give each run its own `base_port`, or wait for every host to exit.

- In a run of `peak.toml`, two of Singapore's hosts never finished their set-up, so its replacement did not happen. One of their replicas ran for 14 s into the next set-up.
- In that next run, with `feed_share = 1`, the host of Frankfurt's joiner did not finish its set-up either. After Singapore's replacement, its banks rejected
  121 replies for the signature of voter 9, the joiner, which the replicas accepted. 27,161 of that region's submissions were refused. `bench-merge` could not check the run.

The likely cause, by reading only: a starting client or replica fetches configuration proofs, and got an earlier run's. The proof store keeps the first proof of an epoch, and a joiner's
epoch key differs in every run. It was not reproduced, and the run with feeds was not repeated on separate machines, so a fault of the product is not excluded. Key-dependent verification was a wrong
guess: 30,000 random keys all verified. The payee's latency with all feeds open, and `uneven.toml`, were not measured on these machines.

On one machine, without an overlap, `peak.toml` with `feed_share = 1` then saved and delivered everything (c08fa63).

The second row's logs show that messages did cross between runs. Two replicas rejected a complaint as they started. After the traffic, they rejected voter 9's signature in
the `VIEW_STATUS` of a voter whose old process had outlasted their start. That was at about the previous run's last height, until which they would have buffered its messages.

## Capacity

The limit is a worst-region p99 of 500 ms with everything saved. No run had a violation.

| workload | offered per s | commit | saved per s | per signature | worst-region p99, ms |
| --- | --- | --- | --- | --- | --- |
| `capacity-single.toml` | 45,000 | 4c150ac | all | 1 | 470 |
| | 60,000 | 4c150ac | all | 1 | 2,879 |
| | **70,000** | acc0461 | all | 1 | 455 |
| | 100,000 | acc0461 | 82,585, the rest refused | 1 | infinite |
| `capacity-batched.toml` | 120,000 | 0682143 | all | 32 | 411 |
| | 160,000 | 7909516 | all | 41 | 699 |
| | 200,000 | 4c150ac | all | 52 | 720 |
| | 300,000 | 4c150ac | 254,573, the rest refused | 233 | infinite |
| | **170,000** | acc0461 | all | 45 | 496 |
| | 250,000 | acc0461 | all | 113 | 3,423 |

At 60,000, Frankfurt was still draining the backlog of its warm-up; the last 10 s were under 500 ms. The run at 120,000 used another set of
machines than the others. A first run at 200,000 was discarded: two hosts left no record and Frankfurt's banks sent nothing. Its start
probably left too little time for the set-up; the hosts' logs were not kept.

The runs on acc0461 share one new set of machines, so their gain over the older rows mixes code and hardware. 170,000 passes by 4 ms, in one run.
At 100,000, only Frankfurt and Singapore refused. At 250,000, Frankfurt's p99 rose from 0.6 s to 5 s and fell back to 0.5 s within the run, and the
median RSS was 851 MB, against 461 MB at 170,000. [A later run](capacity.md#on-separate-machines) with such swings showed a series of view changes.

### After the work on the CPU per transfer

One new set of machines ran these in the order shown, with Lagos's and Sydney's banks on one machine. "Pacer" is the change that became 76c5515. No run had a violation, and no
replica was resident with more than 532 MiB.

| workload | offered per s | commit | saved per s | per signature | worst-region p50, p99 in ms |
| --- | --- | --- | --- | --- | --- |
| `capacity-batched.toml` | 250,000 | cc84c22, pacer | all | 68 | 385, 459 |
| | 250,000 | 6c8f0b2 | all | 68 | 443, 574 |
| `capacity-single.toml` | 80,000 | cc84c22, pacer | 79,684, the rest refused | 1 | 456, 3,637 |
| `capacity-batched.toml` | 300,000 | cc84c22, pacer | all | 84 | 496, 757 |
| `capacity-single.toml` | 75,000 | cc84c22, pacer | 74,779, the rest refused | 1 | 404, 3,543 |
| `capacity-batched.toml` | **250,000** | 1d667fc, pacer | all | 67 | 392, 459 |
| `capacity-single.toml` | 65,000 | 1d667fc, pacer | all | 1 | 357, 418 |
| `capacity-batched.toml` | 250,000 | 6c8f0b2 | all | 68 | 424, 527 |
| `capacity-single.toml` | **75,000** | 1d667fc, pacer | all | 1 | 388, 477 |

**Both goals are missed.** 75,000/s passed once and failed once, on different commits; the runs do not show whether code or chance made the difference. Both failed single-signature runs were draining
the backlog of their cold start, and their last 12 s had a p99 of about 500 ms or less. [Capacity](capacity.md#on-separate-machines) says what limits each. Another
260 large machines were starting during the third and fourth runs. One more run is left out: its set-up ended late, and Frankfurt's banks sent nothing.

## Faults

One run on 4c150ac: 200 s at 10,000 transfers/s, with retries, conflicts, overdrafts and reads. A power loss drops the writes that were not
synced. A restart starts the host's JVM and then the replica's.

| fault | effect |
| --- | --- |
| power loss of one machine in Frankfurt, then of one in Singapore | a p99 of 1.1 s for 2 s; none |
| power loss of São Paulo's 7 machines for 8 s | it accepts writes 10 s after the restart; elsewhere the p99 stays under 0.6 s |
| Sydney and its banks cut off for 12 s | it accepts writes 3 s after the end |
| Frankfurt, the coordinator, split into 6 and 7 for 8 s | the others are delayed by up to 2.1 s; it has receipts 1 s after the end |
| a full disk in Lagos | the replica logs `storage_failed` and exits; it catches up after a restart with free space |
| 4 of Singapore's 10 clocks stepped, two by +30 s and two by -1 h, for 16 s | 309 refusals when the clocks returned |
| power loss of all 38 machines within 2.5 s | every region accepts writes 7 s after the restart |

Of 2.2 million submissions none ended as unknown, and no refused transfer is in the ledger. `bench-merge` found no violation. `bin/check-run`
reported five P6 stalls, one per region. Each lies in an injected outage, of which the checker is not told. 98% of the refusals came within
2 s. The others took 12-17 s, as long as the outages: a request that was already sent has no outcome until its cluster returns.

The 309 refusals are safe, but a healthy region made them. The likely cause, by reading only: without 7 agreeing clocks, chain time runs
slowly. It then jumps forward, past the expiry of the requests in flight. The simulator confirmed both, and [both are fixed](bugs-found.md#deadlines-and-clocks).

### Repeats

The same faults and a one-way partition, for 200 s each. A time is from the restart command, or the partition's end, to the first receipt of a later submission.

| | acc0461 | 97dddb8 |
| --- | --- | --- |
| cores per replica, and per region's banks | 4, 8 | 2, 4 |
| transfers/s, and per signature | 10,000, 1.6 | 5,000, 1.4 |
| power loss of one machine, twice: highest p99 of a second | 1.3 s, 0.7 s | under 0.6 s, 0.8 s |
| power loss of São Paulo for 8 s | 8.3 s | 8.7 s |
| Sydney and its banks cut off for 12 s | 2.5 s | 2.9 s |
| Frankfurt split into 6 and 7 for 8 s; the others' highest p99 | 0.8 s; 2.1 s | 1.9 s; 2.1 s |
| a full disk in Lagos | `storage_failed`, then caught up after a restart | the same |
| 4 of Singapore's clocks stepped: refusals | 0 | 0 |
| power loss of all 38 machines for 5 s: slowest region | 7.0 s | 8.1 s |
| what Singapore sends to other regions' replicas is lost for 8 s | 2.2 s | 2.0 s |
| submissions; refused; unknown | 2,228,031; 214,029; 0 | 1,112,674; 113,090; 0 |
| `bench-merge` | no violation | no violation |
| `bin/check-run`: P6 stalls | São Paulo 15.0 s, Sydney 12.3 s, Singapore 10.3 s | São Paulo 16.0 s, Sydney 12.6 s, Lagos 10.1 s |

`bin/check-run` exits with 1 on both records, for those stalls alone. They span São Paulo's power loss, Sydney's partition and the power loss of all
machines, of which it is not told. Every refusal falls in an outage of its own region or in the recovery from it.

### With the outages declared

`bin/check-run --external-events` now reads the injected faults, and judges them like a workload's own. One run on aec46db: Singapore 7 (the coordinator), São Paulo 4
and Lagos 4, with a machine of 2 cores for each replica and for each region's banks. It ran for 200 s at 6,000 transfers/s, 2.6 per signature, with retries, conflicts, overdrafts and reads.

| fault | first receipt after its end | highest latency elsewhere |
| --- | --- | --- |
| power loss of one machine in Singapore for 5 s | | 0.33 s, in Singapore too |
| in São Paulo, a pause of 20 s and, within it, another machine's power loss | 2.2 s | 0.62 s |
| Lagos and its banks cut off for 14 s | 2.7 s | 0.60 s |
| Singapore split into 3 and 4 for 12 s | 0.8 s | 2.0 s |
| all of Singapore paused for 13 s | 2.4 s | 2.2 s |
| power loss of all 15 machines for 9 s | 7.7 to 8.5 s | |

Of 1,433,679 submissions none ended as unknown, and `bench-merge` found no violation. `bin/check-run` exits with 0 given the faults, and with 1, for
three P6 stalls, without them. A similar run on a19d626 had the same result.

## Campaign

| commit | seeds | machines of 8 cores | failed |
| --- | --- | --- | --- |
| acc0461 | 1 to 30,000 | 7 | 0 |
| 97dddb8 | 1 to 100,000 | 14 | 0 |
| ab3284a | 1 to 100,000 | 24 | 0 |
| aec46db | 1 to 100,000 | 20 | 0 |

The seeds on 97dddb8 reached 92 kinds of event. The rarest were `session_closed` (31 seeds), `sync_response_invalid` (1,344) and `invalid_complaint` (1,818).

Before that, `kestrel simulate` on d544529, seeds 1 to 100,000, split over 424 cores: **no failure**, in under 3 minutes. The seeds reached 87 kinds of
event. The rarest were `session_closed` (33 seeds), `sync_response_invalid` (1,542), `invalid_complaint` (2,037) and `attestation_timeout` (4,351).

An earlier campaign on 07a7613 did not end: its JVMs had grown to 17 GB. That commit predates the fix for the proof cursor that retained every store.
