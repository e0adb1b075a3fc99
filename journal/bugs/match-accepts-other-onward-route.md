# A match accepted another intermediary, or another account to credit

**Found by** an independent, model-run test of the clients.

**Symptom.** A match and a resend got `ACSC` with another `IntrmyAgt1` behind the `InstdAgt`, or another IBAN in `CdtrAgtAcct`.

**Cause.** No hash covered these elements, since routing can use them. Behind the payee, routing ignores them too.

**Fix.** The [exact hash](details-compared-inexactly.md) covers each intermediary other than the payee, and each of those accounts that is no ledger account. A first version omitted every numeric account, although routing reads only the first. Entries of 0.4.0 have no exact hash.

**Cost.** A resend with another onward route is a conflict.

**Test.** `Iso20022Test.otherOnwardRouteIsAConflict`.
