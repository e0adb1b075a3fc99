# A profile that had listed a retirement still trusted the retired keys

An independent, model-run test of the verifiers and client stores found it. After `region list` printed `retired`, `receipt verify` accepted a receipt forged with that region's keys.

**Cause.** The proof was fetched in the background, and the command ended first.

**Fix.** A client's calls, except submissions and feed calls, return only once the changes that f + 1 voters report are verified and saved (`TopologyWait`).

**Cost.** If no quorum can prove a change, answers wait 5 s, once per connection and change, or until their deadline.

**Test.** `SharedStateReadTest.savesARetirementBeforeACallWithoutAProofReturns`.
