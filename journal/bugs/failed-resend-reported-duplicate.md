# A failed transaction was a duplicate when resent without its UETR

An independent, model-run test of the clients found it: the resend had `AM05`, which suggests a payment, instead of `AM04`.

A claim was followed only to a settled payment. `PaymentLookup` follows it whatever the result, at no cost.

Test: `EditedFileTest.reportsFailureWhenResendDropsUetr`.
