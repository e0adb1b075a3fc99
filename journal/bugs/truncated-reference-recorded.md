# A truncated ledger_reference was recorded

An independent, model-run test of the bank's commands found it: a file without its last three bytes paid INV-100234 as INV-1002.

The column was missing from those whose prefix is a valid value. Cost: a file that ends in a reference needs a line end, and all the cells of its last row.

Test: `CsvReaderTest.rejectsRowThatMayBeDroppedOrMisread`.
