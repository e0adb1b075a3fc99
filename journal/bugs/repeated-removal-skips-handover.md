# Repeating `member remove` during a handover released the disk

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After a first removal had reached its `--wait-timeout`, the same command said at once that the replica could be switched off.

**Cause.** Removing a retiring member deletes it from the list, and an unlisted member counted as handed over. Its peers also stop fetching from it.

**Fix.** The release follows [one rule](pause-skips-handover.md). The command line also refuses the second removal until f + 1 voters store the history, so the replica stays a source.

**Cost.** A compromised replica's identity is served until then, so its machine must be cut off.

**Test.** `MemberCommandsTest.retiringMemberStaysListedUntilTheVotersStoreTheHistory`.
