# What filled the old generation

In `ten-minutes.toml`, a replica had eight full collections of 86 to 168 ms, one of which replaced the leader. Its resident memory rose from 520 to over 830 MB.
The old generation grows until `HeapLimiter` collects it at 320 MiB, so both have one cause: objects that outlive 15 young collections, and then die.

**Method.** Four replicas and the banks on 4 shared cores, with the collector's log. One run of each build.

## Copied pages

The old generation grew in steps of up to 30 MB, one per snapshot. A histogram had 267,000 `long[]`, of which 148,000 were live. The difference, 78 MB, is what 120,000 pages of 16 accounts take.
While a snapshot is encoded, execution copies each page that it changes. The copy then stayed for good. It was moved by 15 young collections and promoted, and its original became garbage.

| option | verdict |
| --- | --- |
| give the image the copy, and write in place | A worker reads the image meanwhile. |
| keep replaced pages for the next snapshot's copies | It holds up to a second table for ever. |
| **at the release, move the copies' content back to the originals** | The copies die young. It costs execution one more copy of those pages, which was not timed. |

A `RegistryView` shares pages without a release, so those are never reused. Nor are the pages of a restored snapshot. Each costs one round of garbage.

## Segment indexes

Growth then fell to a tenth, but rose again after 420 s. A heap dump, cut to the addresses that had been promoted since 130 s, showed arrays of 53 KB: the cache of 256 segment indexes, which is full after 420 s at this rate.
From then on each new segment, and each retry that missed the cache, evicted an old index. The cache now copies a new index into the buffers of the evicted one.

Memory outside the heap was not examined.

## Result

| build | old generation's growth, MB/s | full collections | young pause at p90, ms | peak resident MiB |
| --- | --- | --- | --- | --- |
| before, 300 s | 0.4 to 0.9 | 2, of 167 and 205 ms, in the 3 replicas that were not inspected | 16 to 24 | 722 to 775 |
| pages moved back, 600 s | 0.05 to 0.09 until 420 s; then 0.3 to 0.6 | 0 | 12 to 13 | 683 to 793 |
| indexes reused too, the first 495 s | 0.03 to 0.08 between the steps, also after 420 s | 0 | not computed | 714 to 732 |

**Full collections are rarer, and not gone.** The last run shared its cores with builds and tests, and had two or three steps of 10 to 50 MB per replica. One of 25 MB came at about 480 s in all four.
Their cause was not traced: a snapshot that stays unreleased for 15 young collections would give such a step. The steady remainder includes buffers of 0.4 to 0.9 MB and arrays of 6 to 13 KB, whose owners were not found.
By extrapolation it alone reaches the limit after 30 to 90 minutes. No hour was run.
