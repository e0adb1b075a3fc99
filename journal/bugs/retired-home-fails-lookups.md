# A look-up that waited at a region during its retirement failed for good

**Found by** a run of the external check of the promises, which retired a region that was cut off.

**Symptom.** A return and two look-ups failed with `WRONG_REGION`, although the client follows a retirement by itself.

**Cause.** The calls waited at voters that lagged. These then executed the retirement, and answered before the client had verified it. `WRONG_REGION` was temporary only after a bank's own move.

**Fix.** A retired cluster sets `bank_moved` too.

**Cost.** None.

**Test.** `BankMoveTest.retiredHomeReportsItsBanksAsMoved` checks the failure's class. The race itself was seen once, and has no test.
