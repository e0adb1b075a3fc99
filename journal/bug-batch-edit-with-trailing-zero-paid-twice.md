# An edited batch row is paid again beside a row that differs in trailing zeros (open)

**Found by** an independent, model-run test of the fixes of 0.3.0.

**Symptom.** 500 is paid for the period 2027.1. The row becomes 600, and one of 500 is added for 2027.10. The 600 is paid too, with exit code 1.

**Cause.** `ContentGroup` counts a match without fractions as identified, although both fractions are known and differ.

**Fix.** Not tried yet: treat that match as unidentified if other rows would be sent.

**Tests.** `EditedFileTest.sendsNoEditedBatchRowWhoseOldAmountAnotherPeriodHas` is expected to fail.
