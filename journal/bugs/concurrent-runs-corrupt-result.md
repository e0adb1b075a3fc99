# Two runs of a file corrupted its result

An independent, model-run test of the bank's commands found it: a run exited with 0, and its result lacked 30,000 rows.

Both runs truncated and wrote one `.partial` file. Each has its own, and locks it, so that a later run deletes only abandoned ones. Receipt files had the same flaw, and are renamed into place,
at the cost of one rename each.

Test: `EditedFileTest.writesWholeResultDespiteConcurrentRun`.
