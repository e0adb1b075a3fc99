# One unanswered poll failed a run on lossy links

**Found by** a model-run pass over `workloads/faults/`, in `failovers-on-narrow-links.toml`.

**Symptom.** The run failed with "no running voter reports a leader" for the kill of Singapore's leader. The logs show that Singapore had a leader, and that its own host killed it on time.

**Cause.** The host in Lagos follows every event, and asked for the leader once, with a timeout of 1 s. No voter answered. That link loses 30 packets in a row on average, which lasts long while a partition keeps it nearly idle. We did not trace the packets.

**Fix.** Hosts also ask 4, 8 and 16 s before the event, and use the latest answer. Asking again afterwards could name the next leader. The merge still fails a run whose hosts chose different replicas.

**Cost.** Three more polls per event. The time and the target of a fault are unchanged whenever the last poll is answered.

**Test.** `RemoteLeaderLocatorTest`.
