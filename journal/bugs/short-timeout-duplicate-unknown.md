# A new ID with a short timeout ended as unknown beside its duplicate

**Found by** an independent checker's plan of gray failures on real processes.

**Symptom.** In an outage, an application submitted one new ID twice within 0.2 ms. The submission with a timeout of 100 ms was unknown after 1 ms, and the other was refused 11 ms later. Neither had been sent.

**Cause.** [Duplicates are refused together](concurrent-duplicates-not-refused.md) once both have left the inbox. But a submission with under 500 ms left, which is too little for a retry, did not wait.

**Fix.** A submission of an ID that was never sent waits until its deadline. The conditions for a refusal are unchanged.

**Tests.** `OpenSubmissionTest.refusesASubmissionWithAShortTimeoutWhoseDuplicateIsInTheInbox` and `endsAShortSubmissionAtItsDeadlineWhileAResubmissionWaits`.
