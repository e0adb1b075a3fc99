# An export ended inside a group

**Symptom.** In a model-run test, the export of a running replica had a settled group with only some of its legs.

**Cause.** `CrashTailFilter` counted a request's signed transfers, and not the entries that execution adds.

**Fix.** It counts legs and credit copies too.

**Tests.** `SettlementAuditTest.withholdsAGroupWhoseLegsAreNotStoredYet`.
