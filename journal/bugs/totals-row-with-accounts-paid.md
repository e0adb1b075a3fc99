# A row of totals with accounts was paid

**Found by** an independent, model-run test of payment files.

**Symptom.** `Total,1,3,1262.50,EUR` was paid as a payment, so the file's sum moved twice. Also, a row with only an amount between payments was dropped if it equalled the sum above it.

**Cause.** A row with an account and a currency counted as a payment before its label or sum was read.

**Fix.** A row with both readings stops the file: its ID is a label, or it has the sum above it beside a label or no text. So does a payment after a total that has no label and repeats the amount above it. A first version rejected every row that starts with a label, and so a payee named Suma, and every payment after a total.

**Cost.** Such a payment must be moved to the first row. A wrong total with accounts in a batch is still paid.

**Test.** `CsvReaderTest.rejectsRowThatMayBeDroppedOrMisread` and `rejectsTotalsWithAccountsInABatch`.
