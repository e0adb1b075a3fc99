# Six fixes had no test

**Found by** an independent, model-run reading of this journal.

Each test below failed with its fix undone.

| fix | test |
| --- | --- |
| The `fsync` before an atomic rename | `DurableNamesTest.syncsReplacementBeforeItsRename` |
| A pruned log file's name leaves the queue of free files | `LogFilesTest` |
| Expired requests leave a bank's window | `RefusalTest.throttledBankSendsNewTransfersWhileItsExpiredRequestsAwaitABackfill` |
| A step of the own clock voids the peers' reports | `FrozenChainTimeTest.leaderIgnoresClockReportsFromBeforeItsOwnStep` |
| A retired cluster's restore starts above its chain's base | `RetiredPeerTest.retiredVoterJumpsPastItsRetirement` |
| The limit on the rate of clients' handshakes | `ConnectionLimiterTest` |

Two attempts proved nothing. Timing 1,000 real connections passed without the limit, because a busy machine is slower than it. A plain restart of a retired voter passed too: only a jump reaches that code.
