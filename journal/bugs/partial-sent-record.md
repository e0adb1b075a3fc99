# One short write hid all later sent IDs

An independent, model-run test of the clients found it. A limit on the file size ended an append inside a record. The gateway later refused an ID that it had settled.

**Cause.** Later records were appended at the unaligned end, and read at aligned offsets.

**Fix.** `IdLogWriter` pads an incomplete record, and repeats its append until one starts and ends aligned. A log in an inaccessible directory also read as empty, and gives an error instead. Records that 0.2.0 has already misaligned are not recovered.

**Cost.** None in normal operation.

**Test.** `SentIdsTest.keepsTheIdsAfterAnIncompleteRecord` and `doesNotTakeAnInaccessibleLogForAnEmptyOne`.
