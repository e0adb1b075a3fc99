# An edited batch row was paid again beside a row that differs in trailing zeros

**Found by** an independent, model-run test of the fixes of 0.3.0.

**Symptom.** 500 is paid for the period 2027.1. The row becomes 600, and one of 500 is added for 2027.10. The 600 was paid too, with exit code 1.

**Cause.** `ContentGroup` used fractions only to break ties, since a spreadsheet drops their zeros. `OrderClaim` ignored them too, so concurrent runs could give one period two IDs.

**Fix.** A batch sends nothing until each payment has a row that agrees with all that it recorded. Zeros are ignored only if the whole file has none, which is how a spreadsheet leaves it.
The order claim covers the zeros that tell two rows apart; covering all of them would keep a saved copy from finishing a killed run.
Looking only for an unpaid row with the payment's details was rejected: it misses a row whose name is edited too.

**Cost.** A file that has lost the zeros of a paid row, but has others, is a conflict until they are restored. Each CSV row with details takes one more hash, and a batch more tables of IDs.

**Tests.** In `EditedFileTest`: `sendsNoEditedBatchRowWhoseOldAmountAnotherPeriodHas`, `sendsNoBatchWhosePeriodsAreExchangedDuringARun` and `resumesSortedPeriodsWithTheIdsOfTheKilledRun`.
