# A replacement that had taken effect was reported as cancelled

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A proposal was submitted again after its new member had itself been replaced. The command said that the admission was cancelled.

**Cause.** It inferred a cancellation from the current members alone.

**Fix.** Before it reports one, it reads the verified configurations since the command's position. That also covers reversed removals and changes of addresses. A region that was added and then retired is reported as such.

Two of that test's leads were fixed with it. `proposal submit` omits the signatures of keys that are not operators, which made the ledger reject a proposal that had its threshold.
`evidence export` does not overwrite another proof, such as that of another region's member of the same name.

**Cost.** One more read for a cancelled change.

**Test.** `MemberCommandsTest.changeThatALaterOneHasUndoneIsNotCalledCancelled`, `ProposalCommandsTest.signatureOfAKeyThatIsNoOperatorDoesNotVoidAProposal`, and the export test in `RegionCommandsTest`.
