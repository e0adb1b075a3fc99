# A resend is paid again if 0.2.0 added its UETR after the upgrade

**Closed in 0.4.0** by [payments with two keys](../bank-migration.md). 0.2.0 can submit nothing after the migration, and the payments of every earlier release hold a resend. Test: `ReleasedFileTest.paysNoFormOfAReleasedMessage`. The rest describes 0.3.0.

**Found by** a model-run review of the [search for added UETRs](released-added-uetr-paid-twice.md).

**Symptom.** A `TxId` is paid after the bank's upgrade claim, and a machine that still runs 0.2.0 answers a resend that adds a UETR. A third form with only that UETR is paid again, as it is by 0.2.0.

**Cause.** 0.2.0 records nothing for the resend, and the search covered only payments before the claim.

**Partial fix.** `AddedUetrSearch` reads the whole feed, and omits only payments that the [claim of their run](concurrent-runs-both-settled.md) precedes. A tag that includes fractions does not lead to that claim, so such a transaction records a claim for its row.
If the released 0.2.0 pays the `TxId` and answers the resend, the third form is no longer paid.

A first form recorded the claim `upgrade/uetrs` after a feed of 10,000 entries without an earlier version's payment under a `TxId`, and then searched no more for UETRs.
It paid twice if 0.2.0 made the bank's first such payment later, so that optimization is removed. No release recorded the claim.

**Cost.** A message with new IDs reads the bank's growing feed, unless it has `--skip-history`. One run after 149,000 entries took 3.7 s with the JVM's start, on 3 cores with 4 replicas. The search holds one ID in memory for each earlier file.
Without `upgrade/uetrs`, a bank that uses only UETRs has that cost too: 7 to 10 s for a million entries on 2 cores.

**What remains.**

- This version pays the `TxId`. No fix is possible: the ledger is the same with and without the resend by 0.2.0. Without it, the third message is a new payment of a bank that has never run an earlier version, and must be paid.
- 0.2.0 finishes a message whose run this version has claimed. Its entries equal those of this version, so the same holds.

The upgrade steps require upgrading all machines that run a bank's files together.

**Tests.** In `EditedFileTest`: `sendsNoUetrThatTheSecondReleaseAddedAfterTheUpgrade`, `sendsNoUetrThatTheSecondReleaseAddedAfterALongFeedWithoutTxIds`, `sendsNoCopyOfATransactionThatTheSecondReleasePaidAMonthAfterTheUpgrade` and `paysRecurringTransactionsOfThisVersionWithEitherKindOfId`.
`sendsNoUetrThatTheSecondReleaseAddedToAPaymentOfThisVersion` is expected to fail.
