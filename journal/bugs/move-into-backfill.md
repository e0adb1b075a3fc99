# A move into a backfilling region stopped that bank, and all that had moved there

**Found by** an independent, model-run test of snapshots, on real processes.

**Symptom.** The moved bank and one that had moved there before the outage had no receipt until the backfill ended. `status` had said that the region accepts writes.

**Cause.** The skipped IDs lack what another home recorded, so the moved bank has to wait. Voters announced that as one flag, which blocked every bank that had ever moved.

**Fix.** A voter also reports the first position that it skipped, and a bank that moved before it goes on paying. The report has the form of an attestation, so that 0.4.0 accepts it.
`bank move` refuses a new home in which f + 1 voters lack IDs, unless it gets `--allow-backfill`.

**The first fix covered only `bank move`.** The voter that takes a move or a retirement now asks the new home's voters itself, and refuses if f + 1 report a gap and fewer report none.
A new home that is silent, or runs 0.4.0, passes after 2 s. So does a move from a region that is down, whose banks cannot pay anyway.

**What remains.** A bank that is moved all the same waits for the filters of the gap and its newest entries, as does one whose new home skips entries between the poll and the move. No rule can let it pay sooner, unless another region vouches for its IDs.

**Cost.** One more message per query, and a poll of the new home before a move.

**Test.** `SkippedKeysTest.bankThatMovedBeforeTheGapPaysAfterAnotherMove` and `refusesToGiveBanksAHomeThatLacksIds`, and `RegionStatusTest` for the refusal's condition. `SkippedKeysTest.bankThatIsMovedIntoTheGapWithAnOverridePays` is an expected failure for what remains.
