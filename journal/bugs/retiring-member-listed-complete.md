# `member list` called a retiring member complete

**Found by** an independent, model-run test of the operators' tools.

**Symptom.** A retiring member that lacked 500,000 entries was `complete`.

**Cause.** The ledger keeps a member's last report. Only voters are asked for their current state.

**Fix.** A retiring member's history is `unknown`, and null in JSON. No release of a disk rests on that column.

**Cost.** None.

**Test.** `MemberCommandsTest.retiringMemberStaysListedUntilTheVotersStoreTheHistory`.
