# Review of the protocol code

The code of agreement, merge, pool, ledger, sync, API, storage, transport and SDK was read against the rules in docs/,
independently of its writing. The reading found no way to fork the ledger, record an ID twice or report a false refusal within the fault
model. Most faults let one liar, or one host without a key, stop service. The random scenarios had missed them because their liars
send wrong messages, not many or slow ones.

## Faults

| fault | effect | fix | test |
| --- | --- | --- | --- |
| Relayed requests counted toward a bank's quota even when forged. | One voter had any bank refused, with 1.5 MB per 100 ms. | A relayed request counts toward its peer's quota until it is checked, and wasted checks have a budget (`RelayBudgets`). | `LyingPeerTest` |
| A fetch that delivered anything was a success. | A liar that sent one batch per fetch stayed the source, and a restarted voter did not catch up. | Short answers lower a source's rank until nothing is missing. | `LyingPeerTest` |
| A restart nonce in any chain ended its retries. | A liar in another cluster kept a restarted voter from voting. | Only the own chain counts. | `LyingPeerTest` |
| A copy of a held batch was spread unverified. | A remote liar made a correct replica send any 5 MiB to its whole cluster. | The copy must match the chain, and carries the chain's certificate. | `LyingPeerTest` |
| A joiner took a snapshot from any genesis region. | The keys of a lost, retired region could give every later joiner a false ledger. | A joiner of a genesis region asks its own cluster only. | `LyingSourceSimulationTest` |
| Each `LockRequest` was answered. | A lying leader had a voter read and send 4 MiB per 26 bytes. | One answer per retransmission. | `FaultyPeersTest` |
| Unknown peers had no input limit. | Any host could occupy the replica thread. | One budget per tick for all of them. | `NettyNetworkTest` |
| Full client buffers closed the next connection that received. | A host that held them had the banks disconnected. | Connections without a principal are closed first. | `ApiEndpointTest` |
| Unsigned dry runs validated keys without limit. | The 8,000 keys of one call took 0.6 to 0.9 s. | A size limit and a budget per operator. | `ApiLimitTest` |

## Options that were dropped

- **Judging a fetch by its duration.** The allowance has to cover a round trip, and a liar that uses all of it still delivers
  fewer batches than a chain makes.
- **Ignoring a peer after one invalid signature.** It would then relay valid requests that are already recorded.
- **A budget of replica-thread time for each known peer.** On a busy machine it would pause the leader. Without it, a member that
  floods a replica with messages can slow it; the remedy is to remove the member. The most costly part is bounded by a count instead:
  `VerificationBudgets` limits the signatures that a peer has verified without progress. Before it, one peer could cause a verification per message, without limit.

## Doubts that were not faults

- **Keys of ended epochs can be registered again.** Only their owner can do that, and a voter that keeps a key already counts toward f.
- **A lying leader's commands.** Execution validates keys only after the signatures, and a member's invalid key bars it for a minute.
- **Log damage is reported at each start until the file is pruned.** That costs a restart nonce, never a vote.
- **Attestations use the link's identity key, which removed replicas keep.** They count only for the current epoch's voters, and
  affect validity, not locks. A height at which more than f of those lie is already certified.
- **The ID index can be ahead of the chain after a power loss.** It holds only executed IDs, whose batches are final.

## Remaining limits

- Voters accept a revoked key's requests, and execution records them as failed. A liar that holds such a key can so use up transfer
  IDs that it can predict. Fixed in the third review.
- Unauthenticated hosts share the 500 handshakes a second of the client port with the banks. That needs a firewall.

## Second review: the changes after ebe661d

The changes were read, independently of their writing, against docs/protocol.md and docs/promises.md: deferred certificates and import hashes, unchecked forwarding,
the duplicate check's tables, block reuse, log allocation, the ID filter, backfill, the scrubber, chunks, congestion, budgets, the clock, and the SDK's window,
re-signing and polls. The reading found no fork, repeated ID, lost transfer, false refusal, or exception on remote input. That is a reading, not a proof.

| fault | effect | fix | test |
| --- | --- | --- | --- |
| A deferred batch could carry a certificate of 256 signatures. | One relay had correct replicas log it and keep it until a snapshot. Estimated: 30 KB of heap a batch, or 90 MB a chain at 100 batches/s and 30 s. | A certificate with more signatures than voters is verified on arrival. | `DeferredVerificationTest` |
| An invalid message was charged by its size, up to 512 signatures. | A correct peer that passed on a few batches of 32 KiB with damaged certificates lost all its exchange messages, for up to a second at a time. | The charge is at most two certificates of the largest cluster. | `VerificationBudgetTest` |

### Wrong guesses

- **`requireImports` appends a buffered own batch inside the engine's call, so a valid proposal would look invalid.** A simulation with that order
  of arrival showed no rejection: `VotingRound.isActive` drops the result once the tip has moved.
- **Echoes that nobody requested make a replica without subscriptions believe that its link is congested.** They do, if two peers send them. But such a replica
  fetches from local peers, and gets correct samples once it subscribes. Ignoring those echoes changed nothing in the one simulation tried, so that change was dropped.

### Left as it is

These come from reading; none was reproduced.

- A batch that a cut has already proved is appended without a check of its certificate, even if a peer subscribes to its chain. The subscriber rejects a damaged
  one and leaves that correct sender. A late answer to a fetch is judged the same way. That costs a fetch.
- `WithholdingDetector` counts unverified messages. A leader evades it with late or invalid certificates, or with one proposal of a far height. Its victims still fetch. Fixed in the third review.
- A voter pays the leader's budget for the overdue commands that it forwards. Several liars together might exceed it with valid commands, and so make the leader look slow.
- After a crash, `LogFiles` can queue one free name twice. That is harmless unless the writer creates a file from that name while the maintenance queue renames a pruned file to it. Since fixed: such a name first leaves the queue. The race has no test.

Not read: the command line, the test kit, `MergePlanner`, `BatchPacer`, `RouteScore`, the three routings, `ProofExporter`, the gRPC client transport, and the server's configuration and monitoring.

## Third review: agreement, the unread classes and the defaults

`consensus` was read, independently of its writing, against each rule of docs/agreement.md, for both engines. So were the classes listed above as not read,
except the command line, the test kit and `ReplicaMetrics`, and the caveats of the guides. The reading found no broken voting, restart or view rule.

| fault | effect | fix | test |
| --- | --- | --- | --- |
| A client profile had no state file by default. | Each command is a new process, so the reads of successive commands could go backward, and each trusted a retired region's keys again. The docs called that optional. | The default is a file beside the profile. | `ClientProfileTest` |
| Voters took requests of a revoked key. | A lying voter with that key could use up the bank's IDs and grow the ledger for ever. | A voter that has executed the revocation drops such requests, and abstains from a proposal with a new one. | `InvalidProposalTest` |
| `WithholdingDetector` counted messages. | A leader evaded it with invalid or late certificates. | It counts whether a certificate or a fetch ended each round. | `WithholdingLeaderTest` |
| A local backup blocked a remote one. | When a relay stopped serving the backup too, its cluster fetched across regions for up to 4 s, again after each change of targets. | A remote source replaces a local backup. | `LyingPeerTest` |
| The batch and heartbeat intervals could be 60 s. | From 2 s on, an idle cluster refuses writes like one without a quorum. | They are at most 1 s. | `ReplicaConfigurationTest` |

The second to fourth tests were run without their fixes, and fail there.

**Revocation has no grace period.** If a correct leader proposes a request just before it executes the revocation, and more than f voters first see the request
after they have, the round times out and the leader changes. A grace period needs the time of each revocation, which the stored state lacks. One that starts at a voter's first sight
of the key would give a liar a window of its own choosing.

### A withholding voter

Simulated: regions of 7, 4, 4 and 4 voters, f followers of each with the `withhold` behavior, and 8,000 transfers in 40 s. Without lies the p99 is 278 ms.

| withheld | p99 of seeds 1 to 3, ms | cause |
| --- | --- | --- |
| votes and certificates | 279, 278, 278 | none |
| checkpoint messages | 279, 279, 781 | A client whose own replica lies waits 750 ms once, and then avoids it. |
| batches and subscriptions | 564, 637, 516 | Repairs, which recurred until the end. |

| code | receipts over 350 ms, of 40,000 in five seeds | p99 by seed, ms |
| --- | --- | --- |
| before | 3,689 | 698, 758, 801, 508, 761 |
| a backup outlasts a window in which the preferred route is faster | 3,981 | 700, 781, 801, 508, 780 |
| a remote source replaces a local backup | 2,016 | 687, 758, 800, 428, 760 |
| both | 1,611 | 678, 683, 800, 428, 760 |
| cc84c22, which also passes cuts from leader to leader | 669 | 501, 463, 803, 365, 700 |

The first change alone was a wrong guess. What remains is mostly the first failure of each route and client, so the p99 of a short run can still be 800 ms.
A shorter failover timeout would lower it, but 750 ms is only twice the normal latency.

### The changes after 007cdda

The same model read the changes up to aec46db as they landed: execution in groups, the ID index, snapshots and page release, segment writes, the pinned configuration,
the spare checker, certificate workers, catch-up, the API thread and the SDK. It found no safety fault. It did not read the command line's changes, the write-once baseline,
or the move of fetching into `GapRepairer`.

One test had been loosened from 8 to 40 s, on the guess that a backup outlasted it. In fact the stall at each start, or in any outage, counted as a failure of the
leader as the sender, with a backoff of 30 s to an hour. A stalled chain now skips the leader only until it grows, and the test has its 8 s again.

**Recovery on a thin link depends on the seed. Open.** `repairsDoNotKeepLinkOfTwiceTheChainsRateCongested` runs one seed. On a build from just after 0e0a92f,
2 of 4 seeds still had latencies of 0.9 to 1.4 s after 30 s. With the code of aec46db, 5 of 5 recover; without the longer hold of a slow backup, 3 of 5. That is too few seeds to call it fixed.

### Left as it is

- Liars could use up one voter's budget at the leader with valid commands, so that this voter suspects it. By reading, each round of that needs commands that then execute,
  and a replica's are limited by its 16 keys and its rate of re-keying. It was not reproduced.
- A prepare vote that arrives after the certificate is stored unverified. If it is a lying leader's and invalid, a status can relay it, and its correct sender is charged for one invalid message.
