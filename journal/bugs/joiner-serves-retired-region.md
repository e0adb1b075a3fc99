# A joiner serves the ledger to a retired region

**Found by** a model-written simulator test of a retired replica's handover.

**Symptom.** 105 s after its retirement, and long after the others had stopped serving it, a replica received the newest state and entries from its successor's new voters.

**Cause.** A replica without a snapshot starts with the chains of the genesis. After its jump it keeps a retired one until it first prunes its log, and the [voters of every chain are peers](retired-region-still-served.md).

**Fix.** The voters of a region that a restored snapshot shows as retired are no peers.

**Cost.** A retired replica learns of its retirement only from peers that executed it, and no longer from those that jumped over it.

**Tests.** `RetiredPeerTest.joinerDoesNotServeARegionThatWasRetiredBeforeItsSnapshot`.
