# An event failed while its region was restarting

**Found by** a run of `workloads/faults/hot-accounts.toml` on a busy machine.

**Symptom.** An event was to kill the leader of Lagos 3 s after all four voters had restarted. It failed with "no running voter reports a leader".

**Cause.** The runner asked only the running processes, and waited 1 s for them. In our repetition, which passed, one of those JVMs took 4 s to start. The runner's own check allows 5 s, so the replicas missed no deadline.

**Fix.** If no running voter names a leader, the runner takes the leader from the voters' last reports. `kestrel bench-host` already uses an earlier poll. Waiting for a leader would have delayed this event and the later ones.

**Test.** `LeaderLocatorTest`.
