# A replaced voter that was killed just after its release never reported `can_be_switched_off` again

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After the restart it had `role=RETIRING` and one entry less, and stayed so.

**Cause.** The crash lost the entry of its own `report_keys_erased`. It then asked for confirmations by ledger size, as a member does, but the voters had dropped it, and answer an unknown peer only by epoch.

**Fix.** From rules version 2 on, a removed replica always asks by epoch. Under version 1 a voter may run Kestrel 0.1.0, which lacks that request, so the hang remains there; `member replace` still gives the release.

**Cost.** None.

**Test.** `HandoverTest.voterThatCrashesJustAfterItsReleaseIsReleasedAgain`.
