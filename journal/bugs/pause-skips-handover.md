# A short pause of the old voter made `member replace` say to wipe its disk

**Found by** an independent, model-run test of durability.

**Symptom.** The old voter was stopped for 3 s during its handover, and the command exited with 0. After the advised wipe and one lost disk, about 140,000 of 150,000 saved transfers were gone.

**Cause.** `ChangeAssessor` ended a removal as soon as one replica had not heard from the old voter for 2 s. Nobody checked who else held the history.
The simulator's campaigns missed it because they never ran that class: they destroyed a replica only when its own status allowed it.

**Fix.** Each voter says in its view of the membership whether it stores the whole history, flushed up to the last departure. A removal completes only if f + 1 current voters say so in one current read.
The rule also covers a second `member remove` of a retiring member, which used to release it at once, and a member that a full list of eight retiring members drops. Silence only selects the wording.
Asking for the current ledger size was rejected: under load, each poll would ask for more than the previous one had flushed.

**Cost.** The command for a dead voter lasts until f + 1 voters are complete. Replicas of 0.2.0 lack the field, and do not count.

**Test.** `HandoverTest.silentVoterIsReleasedOnlyOnceItsSuccessorsStoreTheHistory`, `ChangeAssessorTest`, and the campaign's `handover` scenario, which wipes a disk when `ChangeAssessor` releases it. `MutationTest` undoes the fix.
The scenario's first version missed that mutation: with gaps at different times, f + 1 voters still held each entry. It needs f voters with one gap, and then a cluster that shrinks.
