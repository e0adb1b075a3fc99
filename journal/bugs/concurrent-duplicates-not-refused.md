# Two submissions of one new ID kept each other from being refused

**Found by** an independent, model-run check of recorded histories on real processes.

**Symptom.** In an outage, both waited for their whole timeout, and one ended as unknown. Neither had been sent.

**Cause.** The fix for [a refusal beside an open submission](refused-then-saved.md) counted every other open submission as one that might be sent.

**Fix.** `RefusalCheck` refuses them together once it holds all open submissions of the ID, none is a resubmission, and the ID was never sent.
That alone still gave unknown on real processes, if the second submission arrived while the first one's refusal was being stored. Such a submission is later, so it does not count.

**Tests.** `OpenSubmissionTest.refusesConcurrentSubmissionsOfANewIdTogether` and `refusesASubmissionThatArrivesDuringTheSyncOfARefusal`.
