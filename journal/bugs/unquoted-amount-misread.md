# An unquoted 1,250.00 EUR was paid as 1.00

An independent, model-run test of the bank's commands found it, with `1,250.-` and `1,25,000.00` too.

The check joined exactly two cells, and required a bare number. It joins any count, and allows punctuation or the currency after the number.
In a row that lacks cells any text may follow, and a split number before the amount is an error too. Doing that in full rows would reject an address such as `12 High Street` after a whole amount.

Cost: a few more ambiguous rows need quotes, decimals or their empty cells.

Test: `CsvReaderTest.rejectsRowThatMayBeDroppedOrMisread` and `rejectsUnquotedAmountWithSeveralCommas`.
