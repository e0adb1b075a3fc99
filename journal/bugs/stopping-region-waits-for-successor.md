# Replicas waited 4 s for a successor while their whole region stopped

**Found by** a [restart of all replicas](../coordinated-upgrade.md) with `SIGTERM`, after which one region had no receipt for 10.4 s.

**Symptom.** Replicas without a role exited at once, so the region lost its quorum. The others ran for the full 4 s, which delayed their restart.

**Cause.** A stopping replica waited until it held no role, whether or not any voter could take it.

**Fix.** It waits only while another voter of its region responds and is not deprioritized. Stopping voters already announce that they are deprioritized, in 0.4.0 too. The run on real processes was not repeated.

**Cost.** If every other voter drains for an impairment, a stopping replica exits at once. Its peers then react as to a crash.

**Test.** `ShutdownTest`.
