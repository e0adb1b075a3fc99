# An entry that changed between its hash and its checksum stayed on disk

**Found by** the design of the [divergence checks](../divergence.md), which listed it as a limit.

**Symptom.** Only an audit found it. The replica served proofs that no client accepted.

**Cause.** The scrub verified checksums, which such a block has.

**Fix.** The scrub also hashes each whole block, and compares it with its stored Merkle node.

**Cost.** SHA-256 of 1 MiB every 4 s.

**Tests.** `EntryStoreTest.scrubFindsAnEntryThatChangedBetweenItsHashAndItsChecksum`.
