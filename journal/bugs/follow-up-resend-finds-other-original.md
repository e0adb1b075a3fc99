# A repeated pacs.004 or pacs.002 acted on another bank's payment

**Found by** an independent, model-run test of ISO 20022 messages.

**Symptom.** After the payer's BIC moved to a bank with an equal `TxId`, the same message returned or committed that bank's payment too.

**Cause.** The ID of a return or a commit comes from its original, and the original from the directory of the day.

**Fix.** Each transaction first records a binding: a cancellation whose key depends only on the message, and whose reference is the payer's bank. A resend takes the bank from it. The IDs of returns and commits are unchanged, so those of 0.4.0 are still found.

**Options.** A return has no alternate ID. An ID from the message alone would pay a resend again that names its original in another way. A search of all banks needs a read for each, and cannot tell two banks' equal messages apart.

**Second fix.** A message of 0.4.0 has no binding, and a resend with a new `MsgId` or fewer identifiers has another key. An independent, model-run test of the clients showed the second case, and a match that was `NOOR` after the move.
A first search of each possible bank ID missed later payments and high IDs, and its reads starved a gateway. The replicas now answer `NextIncomingPayment`: the next payer with a payment to this bank under a key.

- A UETR that names one payment from before the directory's last change decides if [its entry has the message's agents](uetr-overrides-instructed-agent.md), and is bound too. So does a position in a resend, and a match whose details and agents have the entry's hashes.
- A `TxId` alone is `PDNG` if another bank's such payment has an equal transaction, or the binding of that agent and `TxId`, which is each binding's alternate ID. Without that binding, so is a pacs.002 if such a reservation was answered.

A further such test showed that any change of the directory let a wrong position or agent pass, and held a return because another bank's equal `TxId` had one. An execution now counts only if no agent that its payer still has was bound before it (`unrelatedChangeOfTheDirectoryAltersNoFollowUp`, `answerByUetrAfterTheBicMovesBindsItsAgent`).

**Third fix.** A pacs.002 that only 0.4.0 executed, resent by `TxId` alone with a new `MsgId` after the move, still ended a reservation that the new bank made after the directory's last change. It equals a first answer to that reservation, so both are now `PDNG` until they name the position or the UETR.
The hold needs another bank's reservation with that `TxId` from before the directory's last change, and without a binding. That reservation was answered, or else a message of 0.4.0 made it, since a late or failed answer cannot be found. A pacs.002 of this release always has a binding, so banks whose `TxId`s are counters are held only for numbers that were answered in another way.
An independent, model-run test showed that a binding under an unlisted branch is not found, so it held another bank's first answer. A first correction ignored a reservation whose entry shows other agents. A further such test showed that this let a resend commit the new bank's reservation again, if the payment had named the payee's branch and the answer its head office.
The agent's key now has the head office, and every reservation counts (`answerUnderABranchHoldsNoOtherBanksEqualTxId`, `unboundAnswerThatNamesThePayeeInAnotherWayCommitsNoReservationOfTheBicsNewBank`).
After a change of the directory, an answer by `TxId` alone can still be held until it names the position, if another bank's equal `TxId` was answered under the same head office, or under an unlisted BIC beside a listed member ID.

**Fourth fix.** No key leads from a reservation that this release or a JSON call made to a late or failed answer of 0.4.0. Only the payee's feed has that entry, and `kestrel bank migrate` reads that feed as a step of the upgrade.
It now records a marker for each reservation with such an answer, and the hold applies to a marked reservation that had no binding. An unanswered reservation holds nothing, and neither does a failed pacs.002 of this release.

**What remains.** Before that step, such a resend can still end the new bank's reservation. The resolver would have to scan the feed from the old reservation on, for each first answer whose `TxId` another bank has left unanswered, and a busy bank's scan outlasts a call's deadline.
Holding all of those answers instead would stop banks whose `TxId`s are counters. `Iso20022Test.failedUnboundAnswerCommitsNoReservationOfTheBicsNewBank` is expected to fail.

**Cost.** One more entry and one more round of ordering for each transaction of a pacs.004 or pacs.002. One by `TxId` alone, a refused one and a failed match take at least one more read, and are `PDNG` until f + 1 voters of the home have this release.
`bank migrate` adds one entry for each reservation with a failed answer, and also reads the feed of a bank that keys on UETRs alone.

**Test.** `Iso20022Test.repeatedFollowUpsKeepTheirOriginalsAfterTheBicMoves`, `unboundAnswerCommitsNoOtherBanksReservationAfterTheBicMoves`, `unboundAnswerCommitsNoReservationThatTheBicsNewBankMadeSince`, `failedUnboundAnswerCommitsNoReservationOfTheBicsNewBankAfterTheUpgradeStep`, `reservationWithoutAnUnboundAnswerHoldsNoOtherBanksEqualTxId`, `unboundReturnActsOnNoLaterPaymentOfTheBicsNewBank` and `rewordedFollowUpsActOnNoOtherBanksPaymentAfterTheBicMoves`.
