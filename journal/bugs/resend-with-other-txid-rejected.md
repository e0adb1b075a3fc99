# A resend with its UETR and a new TxId was rejected, and then paid again

An independent, model-run test of the bank's commands found it: the resend was `RJCT`, and its own resend without the UETR was paid.

The `TxId` salts the details hash, and a recorded UETR claimed no further `TxId`. Every run claims each ID of a transaction, and the transaction is pending until it has.
Salting with the UETR was rejected: it does nothing for recorded payments, and 0.2.0 would reject new ones. `ResendSearch` finds the first `TxId` in its claim instead.

Cost: such a resend, and a true conflict in the details, read the bank's feed. If 0.2.0 paid a UETR whose `TxId` another payment had, no claim holds the salt, and a resend with a new `TxId` is still a conflict.

Test: `EditedFileTest.recognizesResendWithAnotherTxId`.
