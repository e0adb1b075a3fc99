# One bank's large entries blocked another bank's feed

**Found by** an independent, model-run test of the replica's input checks.

**How it showed.** After 1,100 payments whose entries had 35 KB each, the payee's feed failed for good: every voter answered a scan with 35 MB, and the SDK accepts 16 MiB.

**Cause.** `ScanFeed` was bounded by positions alone. So were the SDK's `FeedBuffer`, the gateway's `SharedFeed`, and the entries that `ScanStatement` collects before it builds a page.

**Fix.** A scan's answer ends after 1 MiB. Released SDKs already read omitted entries backward. The three buffers have limits in bytes. `FeedBuffer` counts the whole range that an entry retains, and gives an entry its own proof if the rest of its range is not delivered. The TypeScript client, which reads no feed, accepts frames of 1 MiB: one of 16 MB with empty fields took it 12 s and over 2 GB.

**Cost.** A feed of 66,500 such entries takes 59 s on 3 cores that four replicas share. It took 185 s before `FeedGapReader` shortened its scans for large entries, because most were read backward, and twice. A page of the SDK's statements ends early at 4 MiB beyond 512 bytes per requested entry.

**Test.** `ApiMemoryTest.pagesOfLargeEntriesEndAtTheirByteLimits`, `FeedTest.boundsTheBytesThatBufferedAndDeliveredEntriesRetain` and `readsABacklogOfLargeEntriesForward`, `frame-decoder.test.ts`.
