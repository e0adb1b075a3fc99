# Accounts written as `1.0` turned off the checks of rows

**Found by** an independent, model-run test of payment files.

**Symptom.** Rows above the header or inside a stray quote were dropped, and an unquoted `1,250.00` was paid as 1.00.

**Cause.** The checks recognized a payment by their own patterns, which lacked the parser's `1.0` and `1.25050E+03`.

**Fix.** They use patterns that are built from the parser's. A total may be in scientific notation too.

**Cost.** None.

**Test.** `CsvReaderTest.rejectsRowThatMayBeDroppedOrMisread`.
