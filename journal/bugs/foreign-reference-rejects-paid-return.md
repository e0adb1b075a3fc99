# A paid return was rejected once the ledger reached its foreign reference

**Found by** a review, and shown by an independent, model-run test of the clients.

**Symptom.** A pacs.004 had a UETR and another system's numeric `OrgnlClrSysRef`, and was paid. After a later credit of that bank had taken that position, the identical message got `RJCT` with `AM05`.

**Cause.** A reference is ignored if it names no credit, and each resend decided that by the current ledger.

**Fix.** A position after the transaction's [binding](follow-up-resend-finds-other-original.md) is ignored too, since it named nothing when the transaction was first executed.
A transaction without that binding, such as one of 0.4.0 or a pacs.002 with a new `MsgId`, still gets the conflict. It equals a new one whose identifiers name two payments, and moves no money.

**Cost.** One more read for a refused transaction with a position.

**Test.** `Iso20022Test.resendKeepsItsOutcomeAfterTheLedgerReachesItsForeignReference`.
