# An answer to a rejected transaction committed another payment

**Found by** an independent, model-run test of the clients.

**Symptom.** A transaction reused a `TxId` with a new UETR, and was rejected. The payee's pacs.002 for it committed the reservation of that `TxId`.

**Cause.** A stated UETR that found nothing was ignored if the `TxId`'s payment had none.

**Fix.** The payee cannot read the payer's duplicate entries. So a pacs.002 or pacs.004 with a UETR that its original was not recorded with is `PDNG`, unless it states the position too.

**Cost.** None, since the replicas [follow a UETR that a true resend added](incoming-payment-not-found.md).

**Test.** `Iso20022Test.answerToAConflictEndsNoOtherReservation`.
