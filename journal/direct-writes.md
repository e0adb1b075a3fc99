# Direct writes

**Problem.** At 200,000 transfers/s, `pwrite` took 19% of a replica's CPU time. On these virtual machines the first touch of a page is a fault in the host, and segments and ID runs only ever need new pages.

**Method.** `fio` with 12 jobs that append blocks of 256 KiB to new files on ext4, for 14 s, on a quiet machine of 32 cores. One run each.

| writes | MB/s | cores in the kernel | sync after each 6 MiB: mean, maximum |
| --- | --- | --- | --- |
| buffered | 815 | 3.3 | 60 ms, 254 ms |
| `O_DIRECT` | 811 | 0.2 | 12 ms, 66 ms |

| file | choice |
| --- | --- |
| segments, and the rows of merged ID runs | Whole pages are written directly, and the partial pages at both ends through the page cache. No format changes. |
| the smallest ID runs | Buffered, since their merge reads them within seconds. They leave the page cache after it. |
| the log | Buffered. A recycled file keeps its pages, and a direct marker would be a second disk write per commit. |

**Result.** In profiles of 10 s on Frankfurt's voters, at 200,000/s on 12 cores and tmpfs, the thread that writes entries took 0.52 µs per transfer before and 0.19 after. That is weak evidence: tmpfs allocates pages in both modes,
the second build also writes longer steps, and the first run was overloaded. The change was not timed by itself on a disk, where [the bandwidth](disk-bandwidth.md) is the limit.

**The price.** An entry that has left the replica's memory is read from the disk, however young it is. That exposed a defect: once a write backlog had filled the memory budget, the spare blocks kept it exceeded, and only 12 MiB of recent cuts stayed in memory from then on.
`RecentEntriesTest` failed before the fix.
