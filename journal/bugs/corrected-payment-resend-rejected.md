# The resend of a corrected payment was rejected

An independent, model-run test of the clients found it: a transaction failed, was paid under a new UETR with its old `TxId`, and was `RJCT` when resent without the UETR.

A `TxId`'s claim names only its first UETR. A chain of claims would grow with every message of a bank that numbers its transactions from 1, and recorded payments lack it.
Before such a transaction is rejected, `ResendSearch` looks for a settled entry with its details hash, which depends on the `TxId`. That costs a read of the bank's feed.

Test: `EditedFileTest.recognizesResendsOfPaymentsThatShareTxId`.
