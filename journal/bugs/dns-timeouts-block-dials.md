# A lost region's DNS timeouts delayed the dials between healthy regions

**Found by** an independent, model-run test that replayed the bug reports of other ledgers.

**Symptom.** With 13 names timing out, another region needed up to 17.5 s for a receipt after its network returned.

**Cause.** All look-ups shared four threads and one queue.

**Fix.** `HostResolver` gives each host its own thread, and joins concurrent look-ups of one host.

**Cost.** Up to one idle thread per peer host for a minute.

**Tests.** `HostResolverTest.blockedLookupsDelayNoOtherHost`.
