# A hung former bucket slowed the change of store

**Found by** an independent, model-run test of the operator's tools, on real processes.

**Symptom.** With the former bucket's server paused, a refill from another region took 106 s instead of 17, and the voters reported the healthy new bucket as not responding.

**Cause.** A former store was never probed, so each read tried it and held a thread for a minute. The probe of the new store queued behind those reads.

**Fix.** The former store is probed too, and reads skip it while its last probe has failed or the current one is 10 s old. Probes have their own threads.

**Cost.** Two threads, and one request per 2 s during a change.

**Test.** `ArchiveStoreCheckTest.refillReadsNoFormerStoreThatDoesNotRespond`. The simulator has no limit on threads, so no test covers the separate pool.
