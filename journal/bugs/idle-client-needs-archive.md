# An idle operator could submit no command while the archive was down

**Found by** an independent, model-run test on real processes.

**Symptom.** With the only archive unreachable, `bank revoke-key`, `bank list` and `archive disable` failed with `CATCHING_UP` at position 2. Payments continued.

**Cause.** We first suspected that the commands read an old entry. In fact the profile's state file had last verified a ledger of 3 entries. Each read must provably extend that ledger, and the proof needs the hashes of the dropped entries around its end.
So it affects any client that was idle for longer than the retention.

| option | verdict |
| --- | --- |
| Replicas keep every leaf hash | 32 bytes per entry of the whole ledger, on a disk that should stay flat. |
| The client stores the nodes that the proof needs | They cover entries after its ledger's end, which did not exist when it read. |
| Delete the state file | It also holds the sent IDs, the configurations, and the size that reads must reach. |
| `--skip-consistency-proof`, named in the error | The first change. An outage still needed an operator at each idle client. |
| **The client omits the proof once f + 1 current voters say that it needs dropped entries that they cannot read** | One of them is correct, so a liar cannot cause it. The answer is still certified and at least as long, so it extends the earlier one while at most f voters lie. |

The proof of any size needs the leaf hashes to its right, so no smaller store on the replicas can supply it. A receipt already moves the state file's ledger without one. The TypeScript client asks for no consistency proof.

**Cost.** The proof was also a check on a cluster with more than f liars. Those can now make every read omit it, by claiming such an outage, so the client would not notice their fork.

**Test.** `ArchiveTest.idleClientReadsWithDefaultSettingsDuringAnOutageOfTheArchive` and `idleClientWithAForeignLedgerReadsOnlyIfItSkipsOneConsistencyProof`. Its other cases have f and f + 1 false claims, and the option and `verifyPrefix` during an outage.
