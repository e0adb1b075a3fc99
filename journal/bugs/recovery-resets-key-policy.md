# A recovery changed a bank's key policy for good

**Found by** an independent, model-run test of backup and recovery.

**Symptom.** The choice of `--uetr-only` was among the void entries. The first resubmitted payment recorded the default policy, and the second with the same `TxId` was a conflict.

**Cause.** Only the ledger held the choice.

**Fix.** `bank migrate` also records it beside the profile's state file, with the network ID. The first command or gateway after a recovery repeats it if the ledger has no policy.
`recover adopt` and the manual tell every bank to run `bank migrate` again, which also rebuilds the indexes that are named after the network.

**Second fix.** A choice from the SDK, from 0.4.0 or from another machine has no such file. So a network that this version recovered has no default policy: the first `TxId` of a bank without one fails until `bank migrate` has recorded it.
That includes banks that are admitted later, since their first admission may be void too.

**Cost.** One read, once. A gateway with such a record needs the new network for its first start.

**Test.** `RecoveredBankTest.repeatsAVoidChoiceOfTheKeyPolicyBeforeAnyPayment` and `choosesNoKeyPolicyForABankWhoseChoiceMayBeVoid`.
