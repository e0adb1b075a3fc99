# Submissions that shared one of their keys held each other through an outage

**Found by** an independent, model-run check of the promises on real processes.

**Symptom.** Two new payments with the keys (A, B) and (A, C) waited for the end of an outage, and were then sent.

**Cause.** Only submissions with equal keys were refused together.

**Fix.** All waiting submissions that their keys link are refused together, if each is new and no other call has one of those keys open.

**Cost.** A group of over 64 keys still waits.

**Test.** `OpenSubmissionTest.refusesNewSubmissionsThatShareOnlySomeKeysTogether` and `refusesNoSubmissionThatIsLinkedByItsKeysToAResubmission`.
