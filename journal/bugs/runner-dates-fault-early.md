# The workload runner dated a kill 2.8 s early

**Found by** a model-run check of the fault workloads, once, on 8 cores.

**Symptom.** `blackout.toml` failed P6. The runner dated the kill of a region at 6.0 s, and that region answered until 8.8 s.

**Cause.** By reading: the runner noted a fault, passed every replica its impairments, waited up to 1 s for the answers, and only then sent the signal. A learner was starting at the time. The rest of the delay was not traced, and the fix does not depend on it.
The end of a pause had the reverse fault: it was noted after the processes had resumed.

**Fix.** A kill or a pause waits for no other replica, and its event is dated after the signals. `OutageIntervals` starts an outage once every fault in progress has taken effect,
and ends it before the first step that undoes one. The margins and P6's limits are unchanged.

**Cost.** An outage by a partition counts from the last replica's acknowledgement, or from the timeout for that.

**Tests.** `OutageIntervalsTest`.
