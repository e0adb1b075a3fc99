# A restored quorum gave no receipts until the returning voter had backfilled

**Found by** an independent, model-run test of the core.

**Symptom.** One voter of four was down for longer than the log's retention. A second crashed, and the first returned. No transfer got a receipt until its backfill ended, 142 s later in one run.

**Cause.** A voter with a gap in its ID index cannot check duplicate marks, and needs the attestations of f + 1 others. Three things kept them from it:

- Nobody attested a batch whose check costs less than the messages.
- It could be chosen as a checker. Checkers neither received nor read attestations.
- The failed views then made it the leader, and it could propose no request.

**Fix.** Such a voter asks all voters, which then attest to it every proposal that they check. It accepts f + 1 attestations in any role. As leader, it hands over when it receives a request that it cannot check.
The query is an attestation of the zero hash, which 0.2.0 ignores.

Attesting every stalled round would need no query, but would add n² messages just when a cluster is overloaded. Handing over for any gap would rotate the leader of a region in which all voters have one.

**Cost.** One small message per checking voter and batch, while a voter has a gap.

**Test.** `ReturningVoterTest`, with 4 and 7 voters, cheap and costly checks, and each voter as leader.

A test in `StateTransferSimulationTest` asserted the stall itself, with two voters that could check. It has a second voter with a gap instead, so that only f can check, and makes the same assertions.
