# An accepted removal waited without end after a cancellation or an addition

**Found by** a model-run review, and shown on real processes by an independent, model-run test.

**Symptom.** With seven voters, a second removal was accepted behind a queued one. After the first was cancelled, the second would have lowered f without permission, so it stayed pending. A later addition or removal could do the same.

**Cause.** A removal is checked against the queue only when it is requested.

**Fix.** Voters refuse a command that puts a pending removal at that risk, with `lowers_fault_tolerance` and the removal's name. Execution is unchanged.

**Cost.** Operators cancel the dependent removal first, or wait for it.

**Tests.** The tests of cancellations, additions and removals in `CommandRefusalTest`.
