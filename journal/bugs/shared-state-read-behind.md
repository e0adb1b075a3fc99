# A process read behind a receipt of another process of its state file

Two independent, model-run tests, of the clients and of recorded histories, found it. A gateway returned the balance from before a payment that a command of its profile had settled.

**Cause.** A process loaded the state file only at its start.

**Fix.** Each round of `FreshnessCheck` first loads the stored head. Doing that only for stale answers is not enough: a current one may lack other regions' entries that the other process has returned.

**Cost.** One `load` of the store per round of reads, on a worker. Not measured.

**Test.** `SharedStateReadTest.readsNothingBehindAReceiptOfAnotherProcess`.
