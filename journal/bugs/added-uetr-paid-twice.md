# A resend that kept only an added UETR was paid again

An independent, model-run test of the clients found it: a `TxId` was paid, resent with a UETR, and resent with that UETR alone.

The second run found the payment, and recorded nothing, so the UETR stayed free. It claims the UETR for the `TxId`'s payment, at the cost of one entry.
A UETR that only a run of an older version has seen is nowhere in the ledger, and cannot be recognized.

Test: `EditedFileTest.recognizesResendThatKeepsOnlyTheAddedUetr`.
