# `ledger follow` lost entries after a failed sync

**Found by** an independent, model-run test of disk faults.

**Symptom.** One append met a full thin pool. Later runs exited with 0, and the file had NUL bytes in place of 297 transfers.

**Cause.** Linux keeps the pages of a failed sync readable. The next run took their last line as its stored position.

**Fix.** A failed append removes its lines. A start reads the file from the disk, and drops the lines from the first NUL byte of its last 32 MiB.

**Second fix.** NUL bytes in the first line made the file look foreign, so it was refused for good. The follower now starts it again if every line that it begins has the follower's prefix. Any other file with NUL bytes is still left as it is.

**Cost.** A start reads up to 32 MiB.

**Test.** `EntryLineFileTest.resumesBeforeAPageThatNeverReachedTheDisk`, `startsAgainIfTheFirstLineNeverReachedTheDisk` and `keepsAForeignFileWithNulBytes`. The failed sync itself was tested only on a real volume.
