# A moved bank's reads were stale while its former home was cut off

**Found by** an independent, model-run check of the promises on real processes.

**Symptom.** Commits and returns at a healthy new home failed with `BEHIND` for recent positions.

**Cause.** A read asked the bank's home only after the connection's region had confirmed it.

**Fix.** If that region's answer is stale and the bank's home takes writes, the home confirms the read.

**Cost.** None.

**Test.** `BankMoveTest.readsOfAMovedBankStayCurrentWhileItsFormerHomeIsCutOff`.
