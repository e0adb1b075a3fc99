# One repeated key hid every later finding of an audit

**Found by** the review of [a key that a returned region recorded twice](skipped-link-recorded-twice.md).

**Symptom.** Every audit of such a ledger named that entry and nothing else, so it said nothing about the entries after it.

**Cause.** An audit reported only its earliest finding, and a continued one stopped there.

**Fix.** The replay does not depend on keys. Findings on keys are therefore collected, and the audit goes on. It reports them with any other finding, or with the size up to which all else holds.

**What remains.** An audit cannot tell such an entry from the work of more than f liars, so it still fails. So do `backup verify`, and a recovery that has to audit that entry.

**Cost.** None.

**Test.** `LedgerAuditorTest.namesEachRepeatedTransferIdAndChecksTheRest`.
