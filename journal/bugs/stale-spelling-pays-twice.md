# A liar and a lagging voter hid a UUID's other spelling

**Found by** an independent, model-run test of 0.6.0 before its release, on real processes.

**Symptom.** One machine paid a UUID. A running gateway then paid the UUID's digits again, as a `TxId` beside another UETR, both as JSON and as a pacs.008. The calls did not overlap.
One voter signed every absence, and one was cut off from its peers. The bug showed in 5 of 6 runs, and in neither of two runs without the lie.

**Cause.** Such a `TxId` [shares no key](../uuid-spellings.md) with the UUID, so only the look-up prevents its payment. That look-up covered only the ledger that the gateway had verified.
The lagging voter had that ledger, and the liar made f + 1. It is [an earlier bug](stale-absence-pays-twice.md) in a new look-up.

**Fix.** The look-up is a current read if a transfer omits the UUID that its `TxId` spells, and for a pacs.028 with such a `TxId`. Other payments keep the look-up within the region, since a shared key stops their repeat.

**Cost.** A call with a hexadecimal `TxId` beside another UETR, or in mixed case, waits for one current read.

**What remains.** A UUID's own look-up is still not current. With a liar it can miss a `TxId` that was paid without a link after the gateway's last current read: by a client of 0.5.0, or by a call whose link failed.
A look-up that the home cannot confirm is stale, and is used as it is.

**Test.** `SpellingLookupTest` checks the `min_size` of the look-ups that real replicas receive.
