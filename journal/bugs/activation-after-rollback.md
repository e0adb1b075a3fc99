# A proposed activation of rules stopped a region that had been rolled back

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Two of four voters returned to 0.2.0 while `rules activate 3` was pending. `proposal submit` succeeded, both stopped, and the region had no quorum.

**Cause.** The voters' reports are collected at `--propose`, and have no age.

**Fix.** `proposal submit` collects new reports, and makes a dry run with them first. A program that submits its own activation gets no such check, because voters do not know each other's versions.

**Cost.** One poll of every region.

**Test.** `WithdrawalAfterUpgradeTest.proposedActivationIsRefusedAfterARollback`.
