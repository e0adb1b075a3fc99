# For a row that 0.2.0 paid, 2027.1 and 2027.10 compare as equal

**Closed in 0.4.0** by [payments with two keys](../bank-migration.md). Both files exit with 1, and say that the row may be another payment. Test: `MigratedBankTest.neverPassesOtherTrailingZerosThanTheSecondReleasePaid`. The rest describes 0.3.0.

**Found by** a model-run review of the fix for [trailing zeros](period-details-compare-equal.md).

**Symptom.** 0.2.0 pays a file for the period 2027.1. A file with the same IDs for 2027.10 pays nothing, and exits with 0.

**Cause.** 0.2.0 dropped the zeros before it hashed the details.

**No fix is possible.** Had 0.2.0 paid the second file, the ledger would have the same bytes, and exit code 0 would be the promised answer to its repeat.
Exiting with 1, with `pending` or any other status, would fail every unchanged repeat of a file with a fraction in its details. No money moves in either case.

**Tests.** `EditedFileTest.neverPassesOtherTrailingZerosThanTheSecondReleasePaid` is expected to fail.
