# Open: wrong statuses of ISO 20022 transactions, a repeated payment, and two gaps in CSV files

**Found by** independent, model-run tests of messages, files and the fixes. Each has an expected failure, except the resend of a pacs.009.

| symptom | cause | state | test |
| --- | --- | --- | --- |
| A UETR that got `AM05` for its exact hash is `ACSC` in look-ups. | Only the file layer compares that hash. | The resolver cannot tell it from the hash of fractions, which 0.4.0 and CSV rows store in the same bits. It needs a marker, in Java and TypeScript. | `Iso20022Test.doesNotReportATransactionWithRejectedDetailsAsSettled` |
| After any change of the directory, a paid message with an `InstdAgt` that was never listed gets `ACSC`. | No hash covers that element, and the directory has no history. | `PDNG` would also hit the identical resend for a bank that was removed, which must keep its outcome. | `Iso20022Test.doesNotReportAResendToANeverListedAgentAsSettled` |
| A match gets `NOOR` for a credit from before the payee's migration, or for IDs that only resends added. | The replicas answer only with a key's first entry, and not for a credit copy. | Not tried. | `BankMigrationTest.findsACreditFromBeforeThePayeesMigration`, `Iso20022Test.matchesACreditByIdsThatOnlyResendsAdded` |
| The resend of a pacs.009 with `XpryDtTm` that 0.4.0 paid is invalid. | The message is validated before any look-up. | Not tried. | None. |
| A `--batch` that is cut inside its last detail binds its name. | A detail may end without a line end. | Not tried. | `CsvReaderTest.rejectsABatchThatIsTruncatedInsideItsLastDetail` |
| Typographic punctuation counts in CSV details. | Only ASCII punctuation is removed. | Another hash would make a batch of 0.4.0 another file. | `EditedFileTest.ignoresTypographicPunctuationInCsvDetails` |
| Under `--uetr-only`, a `TxId` of 32 hexadecimal digits that was paid after the migration is paid again if it is passed as `transfer_id`. | The digits are read as a new UUID, and that policy records no key for a `TxId`. | Rejecting such IDs also rejected the bank's UUIDs without hyphens, and was undone. | `UetrOnlyResendTest.doesNotPayAHexadecimalTxIdAgainAsTransferId` |
