# A returning region replaces a correct leader

**Symptom.** A region returned after 15 s. Two followers installed a snapshot 30 and 80 ms before their leader did. Its next proposal imported a height below that snapshot,
so they rejected it as invalid and replaced it. No answer was wrong.

**Cause.** `ImportRules.verifyImports` treats an import that this replica has pruned like one that breaks the rule.

**How it was seen.** `ActivationTest.certifiedCancellationPreventsTheActivationBeforeItExecutes` failed at commit 6bd8c8f2, which kept a returning chain's backup route for longer.
That change also applied inside the returning region, where it has no use. Limiting it to the other regions makes the test pass, but only by changing the schedule.

**Open.** Abstaining would not help: without a quorum, the leader is replaced after a timeout instead. The leader should propose nothing while its region fetches a snapshot.
