# A member's identity key was accepted for a bank or an auditor

**Found by** an independent, model-run test of the gateway and the verifiers.

**How it showed.** `bank admit`, `bank add-key` and `auditor add` recorded a voter's identity key, although the manual promises `key_in_use`.

**Cause.** The rules compare clients' keys with each other, and members' keys with each other.

**Fix.** `SubmitCommand` refuses a key that would have both roles, in either order. Execution is unchanged, because recorded commands must keep their results in an audit. So a lying replica can still have such a command ordered, if the operators have signed it.

**Cost.** None.

**Test.** `ApiAuthorizationTest.refusesAMembersKeyForABankOrAnAuditor`.
