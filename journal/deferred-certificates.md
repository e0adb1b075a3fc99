# Verifying only the certificates that something waits for

The proof by a cut was [later removed](bugs/unprovable-logged-batch.md) for live batches, and [then restored](round-cost.md).

**Problem.** Every replica verified a quorum of signatures for every batch of every other chain. At 25 clusters of 40 and 20 batches a second that is
13,000 signatures a second, or 0.7 core on the thread that also votes.

**Choice.** A cut lists the hashes of the headers that it imports. A batch from a local relay waits for that cut, or for a proved child, unless a commit, a vote
or a peer needs it now. [exchange.md](../docs/exchange.md#which-certificates-a-replica-verifies) has the rules.

**Why it is safe.** The only new ways to append a batch are two hashes inside certified batches: a child's `parentHash`, and a cut's `importHashes`. A correct
voter checked each against a batch that it had appended, so by induction both name certified batches. The end of an epoch is never deferred, so a certificate is
still checked against the configuration that the chain gives for its height, and configuration proofs hold verified certificates only. The commit rule is unchanged
and counts appended headers only. Three mutations confirm that the tests notice a missing comparison, a missing link and unchecked hashes in a proposal.

**Gain.** Simulated, 677c079. The coordinator still verifies everything, so it shows the old cost. Both columns include the votes of the own cluster.

| clusters × voters | signatures/s in the coordinator | elsewhere | saved |
| --- | --- | --- | --- |
| 5 × 4 | 1,556 | 1,184 | 24% |
| 5 × 13 | 4,851 | 3,430 | 29% |
| 25 × 4 | 1,545 | 1,037 | 33% |
| 25 × 40 | 7,800 | 4,549 | 42% |

The floor is the majority: a replica must verify the cut and 11 more of 24 certificates, or learn of the commit later. The gain in CPU was not timed by itself. Among 1,000 real replicas, a voter
of one region verified 54% as many certificates as one of the coordinator.

## Options that were not built

| option | why not |
| --- | --- |
| Learn of a commit from a later cut, or from the own cluster's next batch | One certificate per cut, but about 170 ms or one local agreement later. |
| f + 1 local voters verify and attest | A third of the signatures, for n² messages or a later commit. |
| Verify f + 1 signatures, or a random sample | That shows that a batch was locked, not that it was certified. |
| Distant clusters acknowledge less often | Their batches also carry their transfers. |
| One hash over all imports | 32 bytes instead of 768, but one forged batch would spoil the proof of every chain. |
| The hashes in the header | Headers are part of the permanent configuration proofs, and clients parse them. Only replicas read payloads. |

## What it costs, and what went wrong

- **A log can hold a genuine batch with a damaged certificate**, if a relay lied. Verifying every 16th certificate bounds what a reader must buffer.
  One case remains: the cut that proved a log's last batches is dropped with a retired chain, and their origin is lost too. A peer then cannot prove them
  until a new cut lists them. By reading, that costs changes of leader and not safety; no test reaches it.
- **The forging relay's test found an older stall.** A fetch asked for one gap. A relay that spoiled every fifth batch left gaps faster than a wide-area
  round trip closed them, and its region stopped for over 8 s. A fetch now covers all gaps.
- **The first rule verified everything while any cluster requested another term.** A minority's request stands until the term ends. In the run of
  1,000 replicas, complaints had switched most of the deferral off: replicas outside the coordinator verified 89% as many certificates as those in it. The request is the
  cause by reading, and a simulated minority's request reproduces it. The rule now asks whether cuts arrive.
