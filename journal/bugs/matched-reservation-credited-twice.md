# The manual's rule credited a reservation twice

**Found by** an independent, model-run test of ISO 20022 messages.

**Symptom.** The manual said that a match with `ACSP` has paid, and to credit each position once. A reservation matched at its own position, and after its commit at that of the commit. Another matched, and then expired.

**Cause.** A match reported the latest entry of a payment, as a pacs.028 does.

**Fix.** Only a match of a settled payment has a `ClrSysRef`. An open reservation is `PDNG`, so that a program which follows the old rule credits nothing either; a new sentence alone would have left those wrong. The SDK's `findIncomingPayment` gives the reservation even after its commit, so the manual now names `findCredit`.

**Test.** `Iso20022Test.onlyTheCommitOfAReservationIsACredit`.
