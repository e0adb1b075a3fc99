# An outage during a resend rejected paid transactions

An independent, model-run test of the clients found it: the replicas were killed while a resend without UETRs ran, and about 16,000 paid transactions were `RJCT`.

A failed look-up of a claim's payment counted as its absence. `PaymentLookup` tells unknown from absent, and only a payment's entry gives a final result. It costs nothing.

Test: `EditedFileTest.rejectsNoPaidRowWhoseLookupFails`.
