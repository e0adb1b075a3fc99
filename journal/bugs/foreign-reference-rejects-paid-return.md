# A paid return was rejected once the ledger reached its foreign reference

**Found by** a review, and shown by an independent, model-run test of the clients.

**Symptom.** A pacs.004 had a UETR and another system's numeric `OrgnlClrSysRef`, and was paid. After a later credit of that bank had taken that position, the identical message got `RJCT` with `AM05`.

**Cause.** A reference is ignored if it names no credit, and each resend decided that by the current ledger.

**Fix.** A position after the transaction's [binding](follow-up-resend-finds-other-original.md) or execution is ignored too, since it named nothing then. The execution covers a transaction of 0.4.0.
A pacs.002 with a new `MsgId` has neither, and still gets the conflict. It equals a first answer to the later reservation with the earlier one's UETR, which must not get that one's status. No money moves.

**Cost.** Further reads for a refused transaction with a position.

**Test.** `Iso20022Test.resendKeepsItsOutcomeAfterTheLedgerReachesItsForeignReference`. `answerWithANewMsgIdKeepsItsOutcomeAfterTheLedgerReachesItsForeignReference` is the expected failure for what remains.
