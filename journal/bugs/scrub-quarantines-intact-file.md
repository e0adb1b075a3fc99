# The scrub quarantines an intact file

**Found by** an independent, model-run test of the promises, by reading. Only a unit test has shown it.

**Symptom.** A block of entries spans two files, as after a jump. The second is quarantined while its entries are still in memory. The scrub then quarantined the first too, and the replica had to fetch both.

**Cause.** The block's Merkle node is in the second file, and the scrub took a missing node for a different one.

**Fix.** The scrub compares only a node that is stored.

**Tests.** `EntryStoreTest.scrubKeepsAnIntactFileThatSharesABlockWithAQuarantinedOne`.
