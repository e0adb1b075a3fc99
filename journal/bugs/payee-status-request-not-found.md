# The payee's pacs.028 for a settled credit was not found

**Found by** a model-run review of the product as a bank would use it.

**Symptom.** The request got `PDNG` with `NOOR`, and the advice to submit or cancel the payment.

**Cause.** A pacs.028 was looked up only among the sender's own payments.

**Fix.** As a match, it asks for a payment to the sender. So does one whose `InstdAgt` has paid its UETR, unless the sender has recorded one of its identifiers.

**Rejected.** Falling back to the credits for every request. An intermediary forwards a payment under its UETR, so it would get `ACSC` for an onward payment that it has not made. `OrgnlTxRef/DbtrAgt` is the same on both steps, and two banks can have equal `TxId`s.

**Test.** `Iso20022Test.payeeAsksForTheStatusOfACredit` and `statusRequestForACreditNamesOnePayer`.
