# A second UETR was reported as settled, and never paid

An independent, model-run test of payment files found it: a paid `TxId` was resent with one UETR, and then submitted with another. Both were `ACSC`, with one payment.

Any number of UETRs could be claimed for a `TxId`'s payment. They compete for one claim whose ID comes from the `TxId`, and a loser is a payment of its own.
A winner whose UETR belongs to another payment does not count, or the true resend would be paid again.

Cost: one more entry when a resend adds a UETR.

Test: `EditedFileTest.paysSecondUetrThatIsAddedToTxId` and `recognizesAddedUetrAfterAnotherPaymentIsResentWithTheTxId`.

## A corrected resend

A model-run test of 0.4.0 sent random forms of a payment through the gateway and the TypeScript client, on real processes. In 3 of 300 groups, two UETRs were `saved` with one entry:

1. A `TxId` alone is paid.
2. UETR V has that `TxId` and another amount, and is a conflict.
3. In either order, V and a new UETR U are sent with the paid amount. Both are saved.

V's resend records no entry, since both of its keys are recorded. So U sees the same ledger whether or not V was corrected.

| option | result |
| --- | --- |
| V stays a conflict. | Built in both clients, and reverted. Seed 2 of `PaymentFileModelTest` then rejects the true resend of a paid transaction, which invites a second payment. |
| V's first entry excludes U. | Not built. A stray transaction would have the same effect on U; `uetrOfOtherContentExcludesNoOther` forbids that. |
| V's resend records a further link, under a key derived from V. | **Chosen,** as the only option that keeps all three rules. The SDK and the TypeScript client submit it beside the recorded `TxId`, so it is a duplicate and cannot pay. The ledger's rules are unchanged. |

Test: `PaymentIdentityTest.correctedUetrAndAnotherAreNotBothSaved` and `uetrThatIsCorrectedAfterAnotherWasAddedStaysAConflict`.

A look-up of V alone still gives the conflict of its first entry, since a look-up has no content.
