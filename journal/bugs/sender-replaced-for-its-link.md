# A correct sender was replaced after an outage, or as its link filled

**Found by** `RouteStabilityTest`, after other fixes had changed the timing of its seed.

**Symptom.** Routes moved, so batches crossed a link twice. With seeds 1 to 30, two of its tests failed in 7 of 60 runs, and in 14 at commit `5986233c`. The one seed that
CI runs had passed by chance.

**Cause.** After an outage, another route could resume first, and the sender was scored on that period. On a link that had just filled, the sender was scored before the
second late echo, which the queue itself delays.

**Fix.** A sender is not scored for one period after a stall in which it was silent, nor for 3 s after its first late echo. All 60 runs then passed.

**Cost.** A faulty sender can postpone its replacement by that time, and again after each prompt echo, as it could by feigning a queue. Backups and fetches do not wait for it.

**Tests.** `RouteStabilityTest.outageOfALinkChangesNoSender` and `changeOfCoordinatorMovesNoRelayOfALinkThatWasFull`, both unchanged.
