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

## The fixes of crashes, access and the operators' tools

A later model-run check undid the 36 fixes of those kinds from release 0.3.0. The named test failed for 35. The cause of [the other](idle-connections-exhaust-heap.md) went with the JDK's HTTP server.

`ApiFieldFuzzTest` still found its original bug, but none of its `FindSettlement` queries decoded, and its ledger had only plain payments.
It now also runs on reservations, groups and returns, requires that each read succeeds once, and checks that a bank gets only its own entries.
