# Two returns of one payment stopped their message

**Found by** an independent, model-run test of the clients, on real processes. No release had it.

**Symptom.** A pacs.004 had two returns of each payment, and its directory became over 5 s old. 237 of 600 transactions were pending, because "another process of the state file may have refused this ID", with the advice to cancel. There was no other process.

**Cause.** The bindings of one original share an alternate ID. An outdated directory refuses a binding, which is then repeated. A run may repeat what it has refused itself, but only under the same keys, so the sibling took that refusal for another process's.

**Fix.** A run's start no longer counts for its cancellations, which bindings are: only a refusal after their own start stops them. They move no money, so no refusal promises anything that they could break. A binding without a receipt now advises to repeat the message.

**Rejected.** Letting every step ignore its run's refusals would pay one row under a key that the run has reported as refused for another.

**Test.** `OpenSubmissionTest.runRepeatsRefusedCancellationsThatShareAKey`.
