# `audit` passed a segment with a wrong Merkle node, or without its trailer

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** `audit` and `backup verify` exited with 0 for both files.

**Cause.** The scan skipped the nodes, the index and the trailer once their checksums held.

**Fix.** For an audit, `DerivedDataVerifier` computes them from the entries and compares.

**Cost.** An audit of a directory hashes each entry twice.

**Tests.** `AuditCommandTest.findsAWrongNodeOrAMissingTrailerAlthoughEveryChecksumHolds`.
