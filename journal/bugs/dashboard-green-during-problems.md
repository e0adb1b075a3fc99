# The dashboard stayed green while `status` named problems

**Found by** an independent, model-run test of the operators' tools.

**Symptom.** A region's archive was unusable on all voters, and the headline said "All regions accept writes". A protocol mismatch, one voter's refusal and evidence of equivocation did not reach it either.
With a key that the network rejects, the page said "Connecting" for 30 s, and then showed a total outage. No error could be selected, since the cards were rebuilt every second.

**Cause.** The page judged a voter by its diagnosis alone. It learned of the key only from the status poll, which waits for its whole timeout.

**Fix.** `VoterRow.listWarnings` names each problem of the row that `kestrel status` prints, and the headline lists them. The poll of the membership, which fails as soon as f + 1 voters reject the key, gives a region the state "key rejected". The page replaces only the nodes that changed.

**Cost.** The headline is yellow while a new voter backfills.

**Tests.** `ReplicaWarningTest`. In `dashboard.test.js`: "warns while an archive is unusable", which renames a real archive, and "claims nothing about the network when its key is rejected", which used to assert the outage's headline.
