# A paid return was rejected once the ledger reached its foreign reference

**Found by** a review, and shown by an independent, model-run test of the clients.

**Symptom.** A pacs.004 had a UETR and another system's numeric `OrgnlClrSysRef`, and was paid. After a later credit of that bank had taken that position, the identical message got `RJCT` with `AM05`.

**Cause.** A reference is ignored if it names no credit, and each resend decided that by the current ledger.

**Fix.** A position after the transaction's [binding](follow-up-resend-finds-other-original.md) or execution is ignored too, since it named nothing then. The execution covers a transaction of 0.4.0.
A pacs.002 with a new `MsgId` has neither. It equals a first answer to the later reservation with the earlier one's UETR, which must not get that one's status, so no rule can just ignore the position.
An answer whose reference names no credit therefore records a marker before it takes effect, under a key without the `MsgId`. An answer of 0.5.0 has none, and its resend with a new `MsgId` still gets the conflict, by which no money moves.

**Cost.** Further reads for a refused transaction with a position. One more entry and one more round for an answer with another system's numeric reference.

**Test.** `Iso20022Test.resendKeepsItsOutcomeAfterTheLedgerReachesItsForeignReference` and `answerWithANewMsgIdKeepsItsOutcomeAfterTheLedgerReachesItsForeignReference`.
