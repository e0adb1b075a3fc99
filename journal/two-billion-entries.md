# Two billion entries

## The question

With an archive, a replacement took 14 to 16 s at 200 million entries. At two billion, a joiner needs ten times the filters and balance samples, and a retry tests 15 final runs instead of one.
Does a replacement still complete in 3 minutes, and do the oldest IDs still return their receipts? The archive takes about 180 GB, and the development machine has 69 GB free, so the bucket must span several machines.
The smallest set-up is one machine of 8 cores for the replicas, one for the S3 server, and enough single-core machines for its volumes.

## Result

One run of `LongHistoryBenchmark.replacesVotersOfAnArchivedRegion` at commit `6552f49b`, with 2,016,000,507 real entries: signed, executed, hashed and indexed. The preload took 50 minutes.
Four voters and two joiners shared a machine of 8 virtual EPYC cores and 32 GiB. The bucket was SeaweedFS 4.18 with versioning, on one machine of 4 cores and eight of one core, and took 174 GB.
The load was light: requests of 200 transfers, one after another. The network had one region.

| step | 20 million entries, all on one machine | two billion |
| --- | --- | --- |
| start of the voters | 5.1 s | 5.5 s |
| 200 retries from the first entry to the last, with verified receipts | 2.3 s | 8.7 s |
| a replacement, until the joiner votes | 2.9 and 2.5 s | 3.3 and 2.4 s |
| then until it is complete | 5.8 and 5.7 s | 5.4 and 24.1 s |
| then until it has the balance index | 0.1 and 0.0 s | 37.3 and 9.9 s |
| the joiner's disk | 803 and 754 MB | 6,953 and 6,925 MB |
| the same retries afterwards | 0.9 s | 1.0 s |

A replacement therefore took 46 and 36 s in all. The disk grows by 3.4 bytes per entry, for the filters and the balance index.
The joiners copied those 7 GB over loopback. A link of 1 Gbit/s would add about a minute (calculated). Two of the four voters were replaced, not all.
