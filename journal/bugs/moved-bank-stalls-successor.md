# A moved bank's requests stalled its successor's other banks

**Found by** an independent, model-run test of the history and its repair.

**Symptom.** After a retirement, one of the successor's four voters had indexed the retired region's IDs. While a moved bank submitted, the leader changed 60 times in 45 s, and other banks waited up to 1.85 s.

**Cause.** The complete voter admitted and proposed requests that the others could not check, and for which they lacked f + 1 attestations. Each such view ended by a timeout.

**Fix.** A voter with a gap announces that at all times. A moved bank's request is admitted only while f + 1 responsive voters announce none. The same run then had no leader change, and latencies of up to 0.2 s.

**Cost.** Until then, the complete voter does not answer a moved bank's retry either. A [liar](withheld-attestations-delay-regions.md) that hides its gap still causes leader changes.

**Test.** `ReturningVoterTest.movedBankDelaysNoOtherBankWhileOneVoterHasItsIds`.
