# An idle operator could submit no command while the archive was down

**Found by** an independent, model-run test on real processes.

**Symptom.** With the only archive unreachable, `bank revoke-key`, `bank list` and `archive disable` failed with `CATCHING_UP` at position 2. Payments continued.

**Cause.** We first suspected that the commands read an old entry. In fact the profile's state file had last verified a ledger of 3 entries. Each read must provably extend that ledger, and the proof needs the hashes of the dropped entries around its end.
So it affects any client that was idle for longer than the retention.

| option | verdict |
| --- | --- |
| Replicas keep every leaf hash | 32 bytes per entry of the whole ledger, on a disk that should stay flat. |
| The client omits the proof by itself when replicas cannot give it | Voters that forked the ledger would say so too, and the check would be worthless. |
| The client stores the nodes that the proof needs | They cover entries after its ledger's end, which did not exist when it read. |
| Delete the state file | It also holds the sent IDs, the configurations, and the size that reads must reach. |
| **`--skip-consistency-proof`, named in the error** | One read omits the proof, and stores a recent ledger. It is still certified and at least as long. |

The TypeScript client has no such option.

**Test.** `ArchiveTest.idleClientReadsDuringAnOutageOfTheArchiveOnlyIfItSkipsOneConsistencyProof`. `idleClientReadsWithDefaultSettingsDuringAnOutageOfTheArchive` is expected to fail.
