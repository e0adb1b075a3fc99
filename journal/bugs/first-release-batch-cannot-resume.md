# A batch that 0.1.0 left half paid could not be finished

An independent, model-run test of payment files found it: 0.1.0 was killed in a payroll with equal amounts, and the same command then reported all 40,000 rows as conflicts.

Entries of 0.1.0 have no details, so the ledger cannot tell an interrupted file from one with inserted rows. The evidence must come from elsewhere:
a partial result that is newer than the file, or the option `--unchanged`. With either, the file's order assigns the entries. Without, the rows are `pending`.

Cost: on another machine, or with a copy of the file, the user must pass the option.

Test: `EditedFileTest.finishesUnchangedBatchOfTheFirstRelease`, `sendsNoEditedBatchDespiteUnchangedOption` and `sendsNoBatchThatIsWrittenAfterTheFirstReleaseWasKilled`.
