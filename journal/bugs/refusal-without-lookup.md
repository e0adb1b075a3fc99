# A region without a quorum refused another client's payment

**Found by** an independent, model-run reading of the clients.

**Symptom.** A retry at a second gateway, or after a restore of the state file, was refused although the voters held its entry and answered.

**Cause.** With `NO_QUORUM`, the SDK refused a key that it had not sent without a look-up.

**Fix.** It looks the key up whenever f + 1 voters answer. An entry gives its receipt, and a key in a batch is unknown.

**Cost.** Such a refusal takes one round trip, and at most 750 ms. Three cases of `RefusalTest` and `ResubmissionTest` required it in no time, which no look-up can meet; they now allow exactly one round trip.

**Test.** `OpenSubmissionTest.findsThePaymentOfAnotherClientInARegionWithoutAQuorum`.
