# A follow-up to one bank acted on another's payment with its UETR

**Found by** an independent, model-run test of the clients.

**Symptom.** A pacs.004 or pacs.002 to bank 3 was rejected. After an unrelated change of the directory, the same message paid or debited bank 1, which had the UETR.

**Cause.** Any change of the directory let a UETR outweigh the payer's agent, in case that had moved. But a UETR is the same on every route, and the directory has one revision for all banks.

**Fix.** The UETR decides only if the payment's entry has the hash of the follow-up's agents, which shows that they named these banks. Otherwise the transaction is `PDNG`, and names the payment. A resend of an executed transaction is unaffected.

**Cost.** After a real move, a first follow-up needs the payer's current agent if it names the agents in another way than the payment did, or if 0.4.0 or a JSON call made that. The hash has 16 bits.

**Test.** `Iso20022Test.uetrOutweighsNoAgentThatHasNotMoved`, and `answerByUetrAfterTheBicMovesBindsItsAgent` for a real move.
