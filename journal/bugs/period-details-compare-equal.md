# The details 2027.1 and 2027.10 compared as equal

An independent, model-run test of the bank's commands found it: October's row reused January's ID, paid nothing, and exited with 0.

The details hash drops trailing zeros, since a spreadsheet does. Keeping them, or adding a field, would turn repeats across versions into conflicts.
A hash of the row's fractions is added to the tag's file hash instead. Other zeros then give `already_settled` with exit code 1.

A payment of 0.2.0 has the same entry for both spellings, so no later version can tell them apart. It keeps exit code 0, or no file of 0.2.0 with a decimal in its details would pass again.

Cost: exit code 1 if a spreadsheet has turned a detail of 19.50 into 19.5, and if 0.2.0 repeats a file with such a detail.

Test: `EditedFileTest.neverPassesDetailWithOtherTrailingZeros`.
