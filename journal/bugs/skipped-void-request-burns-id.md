# A void request that a snapshot skipped made a new payment a duplicate of no entry

**Found by** an independent, model-run reading of the ordering code, and shown on real processes with a lying leader, and with two moves and no liar.

**Symptom.** A first payment was recorded as a duplicate, its retries were refused with `ID_UNUSABLE`, and every later audit failed.

**Cause.** The skipped IDs had the keys of every skipped request, also of those that execution drops after a bank's move.

**Fix.** They omit the requests that are void in the snapshot's state. The state before the snapshot would not do: it keeps the keys of a request that a move inside the gap voids, and a voter that is listed as incomplete would require their marks.

**Why the shortcut stays.** Without it, a returning region takes no write until it has indexed its gap. Execution drops a request only for its generation, and writes an entry for every other unmarked transfer whatever its result.
Legs and credit copies record no key. That leaves the four cases of [the argument](../../docs/durability.md#why-no-id-is-recorded-twice).

**Cost.** None.

**Test.** `VoidRequestTest.keyOfAVoidRequestThatASnapshotSkippedIsAbsent`. A first form without a liar cut the outbound links during two moves, and reached its state in only one seed of four.
