# Two of four voters were promoted without the history

**Symptom.** Four learners had reported themselves complete, missed 150,000 entries, and returned together on real processes that were short of CPU. In one of three runs two were promoted during their backfill, although f was 1. Nothing was lost.

**Cause.** A learner that reports ready before complete gets a decision that lists it as incomplete. It proved that decision after its return, before its retraction had executed.
The ledger still counted it as complete, so it promoted a second learner.

**Change.** A learner that lacks history proves no key while the ledger counts it as complete.

**Test.** `HandoverTest.learnerIsNotPromotedBeforeItsRetractionHasExecuted`, which promotes both learners without the change. The earlier test missed two conditions: its learners were complete before they were ready,
and their retractions arrived at once. The failing run's logs were not kept, so this is the only schedule known to give the symptom.
