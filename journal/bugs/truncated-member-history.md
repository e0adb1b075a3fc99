# One voter could truncate the membership history

A model-run reading of the code found it. A scripted voter that returned only a list's newest entry decided the answer.

**Cause.** Of f + 1 pages with the same newest entry, the first to arrive was taken.

**Fix.** The page must be both the newest and the longest, or the poll is repeated.

**Cost.** None.

**Test.** `ReadTest.oneVoterDoesNotTruncateTheNewestEntriesOfAList`.
