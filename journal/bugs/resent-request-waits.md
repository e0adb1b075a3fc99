# A resent request that was already recorded waited 220 ms for its receipt

**Found by** seed 10 of `FailoverDeadlineTest.anyMachineGoesSilent`, after other changes made its bank choose the replica that goes silent.

**Symptom.** A transfer took 844 ms, against a limit of 700.

**Cause.** The transfer was recorded, and the SDK resent it to another voter. That voter forwarded it unchecked, and the leader dropped it as a duplicate. The voter looked up its ID only at the first tick after 120 ms.

**Fix.** A request that expires before its bank's last certified request is checked at once. The seed's worst transfer takes 644 ms. A resend of the bank's very last request still waits, but it is also the youngest.

**Cost.** One more signature check for each request that a later one of its bank has overtaken, or whose client uses a shorter lifetime than another of the same bank.

**Test.** That seed.
