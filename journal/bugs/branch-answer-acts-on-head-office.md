# A resent pacs.002 for a branch's bank acted on its head office's reservation

**Found by** an independent, model-run test of the clients.

**Symptom.** A head office and its separately listed branch were two banks, and reserved under equal `TxId`s. After the branch's BIC had moved to the head office, an answer for the branch, resent with a new `MsgId`, committed the head office's reservation or reported it as `ACSC`.

**Cause.** An [earlier fix](follow-up-resend-finds-other-original.md) gave both BICs one agent's key, which kept only its first binding. A binding to any other bank was taken as proof that the agent had never named this one.

**Fix.** The key includes the payer's bank, so every bank that an agent has named for a `TxId` has its own. A binding to one bank no longer says anything about another.

**Cost.** After a change of the directory, every follow-up by such a shared `TxId` alone is `PDNG` until it names the position or the UETR, for both banks. A resend with its first `MsgId` or `RtrId` keeps its outcome.

**Test.** `Iso20022Test.answerToABranchsBankActsOnNoReservationOfItsHeadOfficeAfterTheBicMoves`.
