# One region's fast clocks failed its banks' reservations

**Symptom.** A model-run test stepped one region's clocks ahead by an hour. Afterwards its banks got `deadline_passed` for deadlines ten minutes away.

**Cause.** Deadlines were checked against the later of the network time and the batch's time, as commands' expiries are. A chain's time stays ahead for hours after such a step.

**Fix.** The batch's time counts only up to 2 s past the network time. Without it, a commit could succeed just after its deadline while the other regions are idle.
If all ordering stops, the network time stops too, so a commit in the first cut afterwards can still succeed. The reservation ends once either way.

**Tests.** `ReservationTest.refusesADeadlineOutsideTheAllowedRange`.
