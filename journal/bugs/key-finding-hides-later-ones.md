# One repeated key hid every later finding of an audit

**Found by** the review of [a key that a returned region recorded twice](skipped-link-recorded-twice.md).

**Symptom.** Every audit of such a ledger named that entry and nothing else, so it said nothing about the entries after it.

**Cause.** An audit reported only its earliest finding, and a continued one stopped there.

**Fix.** The replay does not depend on keys. Findings on keys are therefore collected, and the audit goes on. It reports them with any other finding, or with the size up to which all else holds.

**Second fix.** `backup verify`, `backup restore` and a recovery failed too, so such a ledger could not be restored. Their question is whether the copy is what the network committed. They now name a finding on keys in a warning, if f + 1 voters have certified or vouch for that entry.
An uncertified backup still fails, and a recovery keeps no unproved entry from that one on, since a forger could replay a bank's signed request. `kestrel audit` also still fails: the ledger does break a promise.

**Third fix.** If nothing at all was proved, as on a lone disk without a checkpoint, the recovery refused its only source. It now ends before the request with the repeated key, names it, and needs `--accept-loss` and `--unproved keep`. `--unproved drop` would keep no entry there, so it stays refused.

**Cost.** Two more replays of the unproved entries in that case.

**Test.** `LedgerAuditorTest.namesEachRepeatedTransferIdAndChecksTheRest`, `RepeatedKeyBackupTest`.
