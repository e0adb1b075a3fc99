# A cancelled `region add` was reported as active once another region had its name

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Submitting the cancelled proposal again printed "Region nairobi is active" and exited with 0. The ledger was right.

**Cause.** The progress was that of the newest cluster of the name.

**Fix.** If several clusters have the name, the newest counts only if its first members and its operators are the command's. The first members of an active or retired cluster come from its verified topology entry. Identity keys alone would not do: a cancellation frees them, so a corrected addition may differ only in its operators.

**Cost.** If a name was reused and the operators were rotated later, submitting the successful addition again exits with 1, and names both possible causes.

**Test.** `RegionCommandsTest.cancelledAdditionIsNotTakenForALaterRegionOfItsName`.
