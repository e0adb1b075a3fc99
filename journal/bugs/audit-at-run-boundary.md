# A continued audit reported a false duplicate ID

**Found by** an independent, model-run test of backup and recovery.

**Symptom.** After an audit that ended at a multiple of 262,144 entries, every continued audit failed with "also at position" and the entry's own position.

**Cause.** A continued audit rereads the last segment. At that size a stored run already has its keys, and the look-up found each of them.

**Fix.** Reread entries below the end of the stored runs are not looked up. They are still compared with the audited root.

**Cost.** None.

**Test.** `IncrementalAuditTest.continuesAnAuditThatEndedAtTheEndOfARun`.
