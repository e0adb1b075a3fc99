# The rate of a backfill

The target is 300 MB/s at peak, for at most 5% of the p99. **The rate is missed: joiners fetch 55 to 85 MB/s on the reference set-up.**

That is the state of 0.2.0 and 0.3.0. [Compressed blocks and fetched runs](compressed-backfill.md) followed.

## Roofline

The CPU figures are from profiles of two joiners at about 55 MB/s, with entries of about 95 bytes. The links and disks were measured on two idle machines of another set.

| resource | cost or limit | at 300 MB/s |
| --- | --- | --- |
| Merkle hashing | 0.13 to 0.15 core | 0.8 core |
| writing segments | 0.09 core | 0.5 core |
| TLS and sockets | 0.04 to 0.05 core | 0.25 core |
| balance index | 0.09 to 0.14 core | 0.6 core |
| ID index, in a region with 37% of the transfers | 0.24 core | 1.3 cores |
| plain TCP from two peers | 295 and 313 MB/s | all of it |
| a sequential write and sync | 280 and 308 MB/s | all of it, before the log and the index |

So 300 MB/s would take the whole link, the whole disk and 3.5 of 4 cores of a machine that also votes. About half of that is the most that these machines allow.
In the largest region the ID index is a lower limit still: it fell behind at 80 MB/s, with pauses that look like waits for compaction, and averaged 570,000 entries a second.

## What was built

Each collection pauses the replica thread, so allocation is how a backfill's workers delay votes. By the code, a source allocated over 4 bytes per byte served, and a joiner about 8.
Entries now stay packed in one buffer, and the buffers for reading and hashing are reused. That leaves little more than the message itself. Leaders of other regions became the last choice of source,
as the own leader already came after its followers. There is no run of the earlier code on the same machines, so the gain is not measured.

| throttle | joiner in | rate | its region's p99 in a typical second, during and after |
| --- | --- | --- | --- |
| mean delay of the cuts (kept) | Frankfurt | 55 MB/s | 238 and about 245 ms |
| their lowest delay per tick | Frankfurt | 80 MB/s, with the throttle fully open | 260 and 240 ms; 270 ms before it |
| none | Lagos | 58 MB/s | 340 ms; 320 to 350 ms before it |

The wrong guess was that the throttle, or the joiner's CPU, set the rate. Without the throttle the workers used half a core. The windows allow 8 and 16 requests of 190 KB, which implies 26 to 38 ms for each.
Where that time goes was not traced. The suspects are the sources' reads, which miss the page cache, and the joiner's writes to new pages. The throttle stayed as it was, since a higher p99 costs more than this rate gains.

## What would lift the limit on changes

A region of n voters sustains a history of (n + f) × the interval of its changes × the rate. No rate removes that limit, because the history grows without end.

| option | effect | cost |
| --- | --- | --- |
| Larger windows, and reading a segment ahead | up to twice the rate | more load on the sources |
| Seed the new replica from a backup, or from a copy of a volume | The backfill covers only the time since then. This works today. | an operator's step |
| Transfer the ID index as sorted files | no compaction in the joiner | The files need a certified digest. |
| Count a voter as complete once it has its region's IDs, and fetch the entries later | 20 bytes per own transfer instead of 182 per entry: 25 to 180 times less | Copies of old entries decay if voters leave faster than they backfill. |
| Store each old segment erasure-coded, so that any f + 1 voters restore it | A joiner stores 1/(f + 1) of the history, and can copy its predecessor's part. | Old reads need peers, and the saved-data argument changes. |
| Keep sealed segments in storage that outlives the voters, verified by their Merkle nodes | A change moves no old entry. | another system to trust for durability |

Only the second and the last make the cost of a change independent of the entries' volume.
