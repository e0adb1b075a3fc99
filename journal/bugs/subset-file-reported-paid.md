# A file with references exited with 0 although another file had paid it

An independent, model-run test of the bank's commands found it: February's file reused two of January's three IDs.

A row's claim was read only if the file held its `rows/` claim, which a file with nothing to pay never made. Each referenced row is compared by the tag in its own claim.
The `rows/` claim adds nothing to that, and is not recorded, which saves a commit. Cost: if 0.2.0 repeats such a file with details, it pays nothing, but exits with 1.

Test: `EditedFileTest.neverPassesReferencedRowsThatAnotherFilePaid`.
