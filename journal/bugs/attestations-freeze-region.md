# A burst of attestations made every voter repeat its check of one proposal

**Found by** an independent, model-run test with a lying leader on real processes.

**Symptom.** After a proposal of 16,384 requests of an unknown bank, 100,000 attestations blocked all correct voters for about 20 s.

**Cause.** Each attestation resumed the pending check, and each resumption visited every request. The check also outlived its view.

**Fix.** Only a sender's first attestation of the pending proposal resumes the check. A resumption first tests the request that blocked the last pass, whatever the reason, and marks are verified once. A change of view cancels the check.

**Cost.** None.

**Test.** `RequestAttestationsTest`.
