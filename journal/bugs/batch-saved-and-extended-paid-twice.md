# A saved and extended batch paid an old row again

An independent, model-run test of the bank's commands found it: a spreadsheet rewrote Zoe's date, and Anna was inserted above her with the same amount. Zoe was settled twice, and Anna rejected.

An entry that matched no row went to the first unmatched row, and the next got an unused ID. While a payment matches no single row, the file sends nothing, and records no claim,
so restoring the details is enough. Entries of 0.1.0 have no details, and match by reference if that leaves no choice.

Cost: a batch whose details were rewritten cannot be extended. The fix also [blocked half-paid batches of 0.1.0](first-release-batch-cannot-resume.md).

Test: `EditedFileTest.sendsNoBatchRowWhileAPaymentMatchesNone` and `sendsNoBatchRowThatAnEntryWithoutDetailsMayBe`.
