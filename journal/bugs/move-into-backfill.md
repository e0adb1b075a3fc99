# A move into a backfilling region stopped that bank, and all that had moved there

**Found by** an independent, model-run test of snapshots, on real processes.

**Symptom.** The moved bank and one that had moved there before the outage had no receipt until the backfill ended. `status` had said that the region accepts writes.

**Cause.** The skipped IDs lack what another home recorded, so the moved bank has to wait. Voters announced that as one flag, which blocked every bank that had ever moved.

**Fix.** A voter also reports the first position that it skipped, and a bank that moved before it goes on paying. The report has the form of an attestation, so that 0.4.0 accepts it.
`bank move` refuses a new home in which f + 1 voters lack IDs, unless it gets `--allow-backfill`.

**What remains.** The ordering region cannot know the new home's gaps. A proposal that is submitted later, a move through the SDK, and a retirement still make their banks wait.

**Cost.** One more message per query, and a poll of the new home before a move.

**Test.** `SkippedKeysTest.bankThatMovedBeforeTheGapPaysAfterAnotherMove`, and `RegionStatusTest` for the refusal's condition.
