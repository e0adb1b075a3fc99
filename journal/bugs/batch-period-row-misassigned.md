# A batch row for 2027.10 took the entry of the row for 2027.1

An independent, model-run test of payment files found it: the inserted row was `already_settled`, and the paid one `settled` again.

Rows were assigned by their details hash, which ignores trailing zeros. A tag's file hash, less that of one of the name's claims, is the hash of the row's fractions, and the row that has it is preferred.
It only breaks ties, so a row whose zeros a spreadsheet dropped keeps its entry.

Cost: a subtraction for each entry and revision. Entries of 0.2.0 have no such hash.

Test: `EditedFileTest.paysInsertedBatchRowThatDiffersInTrailingZeros`.
