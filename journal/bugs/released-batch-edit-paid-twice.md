# An edited batch row of an earlier release was paid again

**Found by** a model-run review of the fix for [edited rows](batch-edited-row-paid-twice.md).

**Symptom.** 0.1.0 pays 5.00 for Anna. Her row becomes 6.00, and Mei is added with 5.00. Anna was paid again. With 0.2.0, the same held for the periods 2027.1 and 2027.10.

**Cause.** An entry without details, or without trailing zeros, counted as the payment of the only row with its amount.

**Fix.** `LegacyPayments` compares such an entry with every unpaid row, whatever its accounts and amount. If one has its reference, and other details than the assigned row, nothing is sent until the user passes `--unchanged`.
Accepting paid rows at the top of the file was rejected, since Mei may be inserted above Anna.
For 0.2.0, comparing only rows that differ in trailing zeros paid twice in 2 of 1,288 seeds of the model test, where the details were edited too.

**Cost.** The ledger is the same if Mei was paid and Anna added. So adding rows to a batch of 0.1.0 needs `--unchanged` if they have other details and no `ledger_reference` of their own.
So does a batch of 0.2.0 whose details have trailing zeros, and finishing either without its partial result.

**Tests.** In `EditedFileTest`: `sendsNoEditedRowOfTheFirstReleaseWhoseOldAmountAnotherRowHas` and `sendsNoEditedRowOfTheSecondReleaseWhoseOldAmountAnotherPeriodHas`.
