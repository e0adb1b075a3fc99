# Bursts on the disk

**Problem.** With 38 replicas on one machine, the p99 of `peak.toml` was 200 to 300 ms above the median even between events, and we had put
all of that down to the CPU. Cutting CPU time changed little. A probe that overwrote and synced 4 KiB every 10 ms beside the run showed the cause.

| 40,000 transfers/s, 28 cores, one run each | the probe's p50, p90 and p99, in ms |
| --- | --- |
| before | 1.1, 20.6, 64.3 |
| segments and log files paced | 0.9, 3.3, 46.2 |
| later, with the ID index's writes spread as well | 0.7, 2.3, 5.9 |

All replicas hold the same ledger, so all sealed a 10 MB segment at the same entry and synced it: 380 MB at once, every 1.6 s. They also all
filled their next 8 MB log file with zeros at the same time. A transfer waits for three syncs of the log. Separate machines have the same problem
on a smaller scale, since every voter of a quorum meets its burst at the same moment.

**Options.**

| option | verdict |
| --- | --- |
| a random delay before each large sync | Still 10 MB in the queue ahead of a vote. |
| `fdatasync` after each small write | A growing file commits the file system's journal each time: 900 commits a second. Not built. |
| `sync_file_range` after each 256 KiB | Chosen. It promises nothing, and the real sync follows as before. The JDK has no API for it, so it is a foreign call. |

The next log file is now filled in 32 steps while the current one fills.

**The page cache.** The threads that write segments spent 0.8 core in the kernel, most of it on the first touch of new pages, which is a fault
in the host of a virtual machine. Dropping all but the six newest segments from the cache lets the kernel reuse those pages: 0.4 core. Reads of
older entries now go to the disk, as they would in a ledger of 500 GB.

**Deleting free log files.** A join takes a snapshot out of turn. Two prunes then came close together, and the second deleted every free log file: up to 2.5 GB
of discards within 3 s on a shared disk, with the probe at 87 ms. The files were then created and filled again. A prune now deletes one.

## The host's writeback

On a quiet 32-core virtual machine, `peak.toml` had a p99 of 350 to 390 ms in most seconds, and 600 to 2,700 ms for 10 to 15 s at a time. We had suspected work that all replicas do at the same position: snapshots, ID runs or segments.

Samples of every thread, each second, refuted that. In a spike without a join, no kind of thread used over 0.7 cores more than usual, event loops lagged by 3 ms, and collections took 10 ms. But every replica's syncs took 100 to 500 ms.

The spikes began every 33 to 36 s. Snapshots come every 30 s, and the guest's dirty pages expire after 600 s. Linux's default is 30 s, checked every 5 s, so we infer that the host writes the virtual disk back.
The guest's disk statistics agree: the disk takes 700 to 1,050 MB/s, and then only 360 to 440 MB/s for 10 to 15 s, also with direct I/O. The 38 replicas write 320 to 420 MB/s.

**Open.** Only fewer bytes can help on such a machine. Slow syncs of the log could start the compression that a saturated disk gets; that is untried, and so is a run on tmpfs with 32 cores.
