# IDs with a French month were paid in two spellings

An independent, model-run test of the bank's commands found it, with `MARS-1` and `mars-01`. No spreadsheet program was run.

The pattern of months was incomplete. `SpreadsheetDates` adds the JDK's names in 16 languages, before a day or a year. Any number would have rejected counters such as `GEN-0001`.

Cost: a paid file with such an ID is an error when repeated. The message gives its transfer ID to check.

Test: `CsvReaderTest.rejectsIdThatSpreadsheetsRewrite`.
