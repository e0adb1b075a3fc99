# A polling consumer of a feed fell behind without bound

**Found by** an independent, model-run test of real processes: one gateway call a second with `count=2000`, while two banks paid, reserved, returned and settled groups.

**How it showed.** Most pages had a small part of the entries that were due. No entry was skipped or repeated.

**Causes.**

1. A replica pushed a batch's entries from its first transfer on. Expiries precede that position, so they were not pushed, and each run of them left a gap. Groups and returns were not involved.
2. The SDK returns entries as soon as it has closed one gap. So a consumer fell behind whenever gaps arose faster than its calls. A faulty voter could cause the same by omitting pushes, and kept the subscription as long as it pushed the newest entry.

**Fix.** `Feeds` scans from where its last scan ended. After a skipped entry, `FeedReader` records only the positions of that subscription's pushes, which leaves one gap, and the next probe moves to another voter. The TypeScript client has no feed.

**Not built.** One backward page across several gaps holds about 256 entries, so it would only raise the rate at which a consumer falls behind. Closing gaps between calls would let scans overflow the buffer.

| one run of 30 s each, 4 replicas on 4 shared cores | entries per page, last 20 pages | final lag in ledger entries |
| --- | --- | --- |
| before | 10 to 413 | 653 |
| after | 106 to 139 | 137, about one polling interval |

**Tests.** `SettlementTest.pushesEveryExpiryToBothBanksAndNoOther` and `FeedTest.pollingConsumerCatchesUpAfterAVoterSkipsEverySecondEntry`.
