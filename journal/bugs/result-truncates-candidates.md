# A pacs.002 omitted most of a transaction's possible payments

**Found by** an independent, model-run test of the clients.

**Symptom.** After six equal monthly payments of 0.1.0, the result of a held-back resend ended after the three oldest. A user who ruled those out could pay the sixth again.

**Cause.** `Pacs002Writer` silently kept four lines of a detail. The tests of the [list of candidates](result-names-one-candidate.md) had only two payments.

**Fix.** It writes the whole detail. The list has its own limit, which it reports, and the SDK limits a replica's text.

**Test.** `EditedFileTest.namesTenOfManyEqualPaymentsAndStatesThatMoreExist`.
