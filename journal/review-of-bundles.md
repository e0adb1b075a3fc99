# Review of the bundles, and of the tests that changed with them

A model-run review read the packages `pool`, `verification` and `proposal` at 21375704, and the changes to existing tests from e552b11d to 0c6bf5d2. It wrote none of them.
It ran no suite, campaign or mutation. Its sequences ran on the pools of `PoolScenario`, each with a control, and not on replicas: a change of leader is inferred from the due time.

## Defects that one liar of four voters can use

All three were open when the review ended. [The fixes](#the-fixes) followed.

**1. Fetched bundles fill the leader's store.**

1. The liar sends the leader a `REMINDER` with a digest and no attestation. The leader fetches that bundle.
2. The bundle holds one forged request of a known bank, and padding. `BundleExchange.onBundle` exempts a fetched bundle from the peer's quota. Nobody verifies it, so it stays for 5 s.
3. After 33 bundles of 723 KB, the store is full. The leader drops the bundles of correct receivers, and those that it fetches for their `OVERDUE` proofs. Their requests are due at the followers.

Without the reminders, the liar got 17 MB and the correct request was selected. With them it got 51 MB, and nothing was selected.
A fix should fetch only on f + 1 verified attestations, and keep room for each peer. The first alone is too little: a liar can pad a bundle that has one attested request, and correct followers then relay it.

**2. A proof is truncated, but all its requests become due.**

1. The liar gives the followers, and not the leader, a bundle of 256 valid requests. One correct voter attests it.
2. In two `OVERDUE` proofs, it sends that attestation and 256 of its own, each for one request. `Bundle.relayed` keeps all 257.
3. `BundleStore.createProof` keeps the first 256. The leader proposes 255 requests. `ProofExchange.forwardOverdue` has marked the last as due too, and every repetition omits its attestation.

The request was still due after four repetitions. With 255 requests, none stayed due.
A fix should bound the relayed attestations per voter and bundle, and mark only what the sent proof proves.
By reading, such proofs also use a correct follower's signature budget at the leader, and make voters verify up to 256 attestations for a proposal.

**3. Relayed attestations are outside the memory quota.**

1. The liar sends a bundle of 256 requests, two of which entered the pool 2.4 s apart.
2. A `REMINDER` adds 256 attestations, each for one more index and padded to 128 verdicts. One such proof per 800 ms fits the signature budget.
3. The liar resends its bundles. Each of the two requests enters the pool again before the other expires, so no bundle closes.

After 32 s of virtual time, the voter retained 211 MiB and reported 4.4 MiB. Without the resends it retained 27 MiB. Extrapolated to the peer's quota, that is about 750 MiB per liar.
A fix should charge attestations to the quota, and give a bundle a maximum age.

## The fixes

`BundleLimitsTest` has the sequences, again on pools and not on replicas.

**A bundle keeps a relayed attestation only within two limits (2 and 3):** two per voter, and the share of the peer that sent it. A third replaces one that attests no other pooled request.
A follower forwards what it keeps, in as many proofs as that takes, and only that becomes due.
A limit alone would repeat defect 2 at the leader, whose two attestations of the liar can differ from the follower's. So a verified proof always makes its requests proposable, at one bit each. Voters verify those that come without a proof.
One attestation per voter would bound as well, but a correct verifier can attest twice with different verdicts. A maximum age is not needed once the bytes are charged.

**A fetched bundle exceeds its sender's share only if the proof proves all its requests, and the store has room (1).** Otherwise the leader takes the proved requests as if they were forwarded, without the padding.
Fetching only on f + 1 attestations was not built: it admits padded bundles, and the share already bounds the others.

The first version cleared a bundle's attestations when it left the store. A proof of such a bundle can still be built, so replicas stopped in `CpuShortageTest`, which the pools' tests had missed. Removal now only releases the quota.

### What remains

- An attestation that comes from its verifier is limited to one per voter and bundle, but is charged to no quota. By estimate, a liar can so retain 75 MB at a voter, and f liars more each, since each can attest the others' bundles. Correct verifiers send equally large ones during a backlog, so a quota needs measurements under overload first.
- A follower forwards more signatures than the liar has paid for on one topic: 2,880 at once, against its burst of 2,000 at the leader. By reading, the leader then drops proofs whose requests are due.
- A revoked key's request can still be prepared, as described below.
- By reading only: a request that the leader takes without its bundle needs room in the pool's quotas, and is otherwise dropped until the proof is repeated.

The first three have expected failures.

## What held

| attempt | why it fails |
| --- | --- |
| one signer twice, or under another index | Verdicts are merged by voter index. The link or the signature proves that index. |
| another epoch, cluster or bundle | The signature covers all three. The pool clears attestations before the agreement learns of a new epoch. |
| another request with the same signature | Digests and the pool's keys cover all bytes of a request. |
| an unmarked duplicate | Bundles attest no marks. Each voter looks up the IDs, and forgets recent ones only through the oldest entry's `lookupHeight`. |
| colliding hash codes, a wrong guess | `Request` is comparable: 16,384 collisions took 80 ms instead of 21. |

**A revoked key's request can still be prepared.** `RequestPool.findOrAdd` does not check the key of an entry that it holds, and the purge skips an entry whose signature is queued.
A liar can name a voter as the verifier of an attested request, behind its own backlog. With the workers held, the entry was still valid 1 s after the revocation.
Execution fails it with `KEY_REVOKED`, so no money moves. The table of docs/protocol.md allows this, but its sentence on abstaining and docs/commands.md do not. `attestationsDoNotOutweighARevocation` purges before it asks.

## Weakened tests

| test | what it no longer catches |
| --- | --- |
| `SeparateClientsOverloadTest.sendsNoShareBelowTheCapacity` | d8c56156 lowered its load from 700 to 600 a second, and raised a voter's checks from 555 to 600. With the earlier values it fails: 391 ms against 250. It now runs at half of the capacity, and misses queues above that. |
| the goodput in that class | It required 90% of the capacity, and now 75%, also with a killed leader. Per voter's speed it requires more than before. The killed leader and the banks that ignore their share also pass at 555; the other cases were not run so. |
| `ForgingNetwork` | It forges one status in four, so that it still leads. It no longer lies in every status, which is what a filter over several statuses must survive. Each liar should draw one of the two modes. |
| `DurabilityChecker`, `Availability` | They call the product's `Topology.hasMajority`, so a wrong majority moves the checker with it. `TopologyTest` still checks that method. |
| `SubmissionTest.unmigratedBankSendsLargerRequests…` | This expected failure was deleted with the windows. The README's known issue still names the class. |

## Accepted changes

| test | verdict |
| --- | --- |
| `CpuShortageTest.hungLeader…` | As strict. It changed after a failure at 2.727 s, but keeps its limit and its three seeds, and the mean's standard error falls from 156 to 49 ms. Its author measured a mean of 2.67 s, so a redrawn schedule can fail it again. |
| `ReadBudgetTest` | As strict on reads: the deadlines and counts are the same. Admission now refuses part of the burst by design. |
| `ApiFieldFuzzTest` | The old check was wrong. Its one exception is a return to the bank, in an answer to `FindSettlement`. |
| `HeapLimiterTest` | Obsolete. `ServerJvmOptionsTest` also forbids full collections, but its bound is looser: 1 GiB of heap, against 416 MiB of old generation. |
| the mutations "cut committed by a minority", "divergence: one region is a majority", "bank signature not verified" and "voters do not check returns" | As strict: the same faults and detectors. |
| the mutations "too few attestations" and "a leader that lags alone stays" | As strict, in the code that now has those rules. |
| `ProposalCommandsTest`, `ReleasedSandboxTest`, `JoinProcessTest`, `NettyNetworkTest`, the dashboard's headline | As strict, with new texts. The headline may name a region, and a new case checks that grouping. |
| `OrderingLagTest.followerExpectsNoRequest…`, `AdmissionGateTest.answerToAReservation…` | As strict or stricter. The first now asserts that its bundle becomes overdue, and the second keeps its limit. |
| the mutation "a commit ignores the deadline" | As strict, with a scripted detector. The 20 settlement seeds no longer detect it, so the campaign has lost that coverage. |
| `bin/check-diagnoses` | It exempts one new informational alert, which a replacement is meant to fire. |
| `AgreementDelayTest`, `BankSignatureCheckTest`, `LaggingVoterTest`, `CertifiedRunTest`, `LateRequestTest`, `PeerMessageFuzzTest`, `RefusalBacklogTest`, `MemoryLimitsTest` | As strict or stricter, for the new mechanisms. |
| acceptance by votes (tests, mutations, model), the SDK's windows, five cases of `RequestPoolTest` | Obsolete with their mechanisms. Two random draws went too, so a campaign's seed has another schedule. |

From 2cd58094 to e552b11d:

| test | verdict |
| --- | --- |
| `RequestPoolTest.certifiedRequestsReturnTheirQuota` | As strict: it expects 32 instead of 31, since no queued check is dropped. |
| `Iso20022Test`, the match of an open reservation and the return by an ambiguous TxId | As strict. Both now expect `PDNG`, and the second still proves that the return is not repeated. |
| `GatewayTest`, the feed's limit | As strict, on the class that now holds the limit. |
| `SplitRunTest` | The outcome files moved to `HostBanksTest`. Manifests of version 1 are obsolete, and their refusal is tested. |
