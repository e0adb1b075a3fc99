# A return's conflict showed a duplicate entry

**Found by** an independent, model-run check of the promises on real processes.

**Symptom.** If a conflicting duplicate had recorded the ID of an original's later return, the return's conflict had that entry instead of the payment.

**Cause.** Its look-up used `findTransfer`, which gives the duplicate.

**Fix.** It uses `findOutcomes`.

**Cost.** None.

**Test.** `SettlementRoutesTest.returnsAtMostTheOriginal`.
