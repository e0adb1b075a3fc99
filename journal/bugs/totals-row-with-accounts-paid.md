# A row of totals with accounts was paid

**Found by** an independent, model-run test of payment files.

**Symptom.** `Total,1,3,1262.50,EUR` was paid as a payment, so the file's sum moved twice. Also, a row with only an amount between payments was dropped if it equalled the sum above it.

**Cause.** A row with an account and a currency counted as a payment before its label or sum was read.

**Fix.** A row with both readings stops the file: its ID is a label, or it has the sum above it beside a label or no text. So does a payment after a total that has no label and repeats the amount above it. A first version rejected every row that starts with a label, and so a payee named Suma, and every payment after a total.

**Second fix.** Other labels, such as `Gesamtbetrag`, and wrong sums were still paid, and a row of a batch with empty accounts was still dropped. `TotalsDetector` now compares a row's shape and amount with the rows above, in any language. An equal sum alone is too weak, since 10, 20 and 30 are a common file: it counts only if it is several times the amounts' common divisor.

An independent, model-run test of that fix found that it rejected the repeats of ordinary paid files, and paid `Total EUR` after one payment in that currency. The errors now spare a recorded row, and the bounds are tighter (`EditedFileTest.repeatsAPaidFileWhoseRowResemblesATotal`).

**Third fix.** A round sum was still paid, and so was a total above its payments, as an independent, model-run test of the clients showed. That test also got an error for a true total whose label was in an account's column; such a label is no account now. A row with the exact sum of all other rows, or of its currency's, now stops the file at any position and with any cells.
A subtotal of three or more rows counts however round it is. So does a last row that lacks only the first or the last amount, as after an insertion outside a formula's range, or that is within 10% of the sum of ten or more rows.

An independent, model-run test of that fix paid a `Subtotal` above each group, and a `Total` at both ends. A labelled row with the sum of the rows directly below it now counts too. For these rules the label must fill its cell, apart from the currency: a first version refused equal payments to Soma Das.
A further such test paid `Total Sales` above a group, and `Bob Total` below one. A label among other words now counts with the sum of two or more adjacent rows. That test also got an error for a cell `Soma` above a row of an equal amount, which stays.
Another such test paid `Alice Total` below each single row, and with them `Grand Total`, whose sum they had doubled. A label now also counts if it extends the cell of an adjacent row with an equal amount, if it has the sum of the unlabelled rows above, and if the labelled rows add up to the others or to twice those.
A first version of that rule missed `Total for Alice`, and stopped equal salaries that both had the memo `Salary total`, as a further such test showed.

**Cost.** A payment that resembles a total needs `--control-total`, as the third row of 5, 5 and 10 does. So do three equal salaries of which two go to Soma Das and Suma Rao, as an independent, model-run test showed.

**What remains.** Under an unknown label, in a row with the shape of the others, two totals are still paid. One is the third of three amounts in the ratio 1:2:3: a payroll of 100, 200 and 300 differs from it only in a name, and the reproducer of [a cancelled row](cancelled-batch-row-paid.md) pays exactly that file.
Two equal amounts are payments for the same reason. Several totals under unknown labels can hide each other, since a missed one spoils the sum for the next.
The other is a sum that is wrong by more than those bounds, and so has no relation to the other rows. `CsvReaderTest.rejectsATotalThatContinuesAProgression` and `rejectsAWrongTotalUnderAnUnknownLabel` are expected to fail.

**Test.** `CsvReaderTest.rejectsRowThatMayBeDroppedOrMisread` and `rejectsTotalsWithAccountsInABatch`, `rejectsAPossibleTotalWithAccountsUnderAnyLabel`, `rejectsAWrongTotalOfManyRows` and `rejectsARowWhoseEmptyAccountsMayRepeatThoseAbove`.
