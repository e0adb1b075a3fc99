# One lying voter executed a rotation that had been rejected as `new_key_unsigned`

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A rotation to {A, B, C, D} was rejected without a warning, since D had not signed. After a rotation to {A, B, D}, a voter that had kept the first had it ordered, and C was an operator again.

**Cause.** `proposal submit` and `Administrator.executeCommand` sent signatures without counting them, and the CLI took `new_key_unsigned` and `too_few_signatures` for final. Both depend on the current operators.

**Fix.** `Administrator.submitCommand` holds the rule for the CLI and the SDK. It counts the signatures against the operators that f + 1 voters report. If they do not suffice, it sends the command without them, so one that has executed still gets its receipt. Only a used sequence number, an expiry and a withdrawal are final; any other failure names the withdrawal. A proposal under rules version 1 also gets an unsigned dry run first.

**Cost.** One more read of the membership per submission. `executeCommand` drops the signature of a key that is no operator, as `proposal submit` does.

**Test.** `ProposalCommandsTest.insufficientSignaturesReachNoVoter` and `rejectionThatARotationCanUndoNamesTheWithdrawal`.
