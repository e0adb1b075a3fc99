# Journal

Each entry records one decision or investigation: the problem, the options with their numbers, and what failed. An entry describes the
commit at which it was written; [docs/](../docs) describes the current product.

Start with [cuts instead of rounds](cuts-instead-of-rounds.md), which explains the global order.

## Agreement inside a cluster

- [Why the agreement engine is our own](own-agreement-engine.md)
- [Who collects the votes](vote-routing.md)
- [Spending idle cores on fewer message delays](idle-cores.md)
- [The tail at peak](tail-at-peak.md)
- [Accepting a cut by votes](acceptance-votes.md)
- [Overlapping heights, syncs and links](overlapping-steps.md)
- [Proposals by digest](compact-proposals.md)
- [One fsync per batch](one-fsync-per-batch.md)
- [Suspicions do not bind](non-binding-suspicions.md)
- [Failover in hundreds of milliseconds](fast-failover.md)
- [Who checks a bank's signature](bank-signature-checks.md)
- [Padding in batches](batch-padding.md)

## Global order and exchange

- [Cuts instead of rounds](cuts-instead-of-rounds.md)
- [How batches cross between regions](wide-area-payloads.md)
- [Hand-over and repair in the exchange](exchange-repair.md)
- [Shortening the path of a cut](leader-to-leader.md)
- [Verifying only the certificates that something waits for](deferred-certificates.md)
- [Peer transport](peer-transport.md)
- [Datagrams with parity between regions](datagram-transport.md)
- [Parity over many TCP connections when UDP is blocked](tcp-tunnels.md)
- [Streams, standbys and hand-over in the exchange](exchange-streams.md)

## Membership and state transfer

- [Membership is ledger state](membership-as-ledger-state.md)
- [When a configuration takes effect](activating-a-configuration.md)
- [What a lying replica can do with its own commands](replica-commands.md)
- [Which epoch keys to erase](erasing-epoch-keys.md)
- [Snapshots and backfill](state-transfer.md)
- [Saved data across jumps to snapshots](saved-data.md)
- [Judging the sources of a state transfer](sync-sources.md)
- [The return of a region](region-return.md)
- [The rate of a backfill](backfill-rate.md)
- [Closing the day, and past balances](closing-the-day.md)
- [Trusting a region that is not in the genesis](trust-in-added-regions.md)

## Ledger and storage

- [Versions of the ledger rules](rules-versions.md)
- [What a signed command may still do](pending-commands.md)
- [A lower bound on chain time](chain-time.md)
- [What a transfer entry holds](entry-format.md)
- [Accounts in copy-on-write pages](ledger-state-layout.md)
- [Telling a torn write from damage in the log](write-ahead-log.md)
- [Storing entries as facts that never change](segment-store.md)
- [The transfer ID index](id-index.md)
- [Writing a payload twice](writing-payloads-twice.md)
- [Bursts on the disk](disk-bursts.md)
- [A replica that distrusts its own state](divergence.md)
- [Labels on data directories](data-labels.md)
- [Accidents of the host](host-accidents.md)

## Clients and reads

- [What the SDK concludes from replicas that may lie](client-trust.md)
- [Reads that are current](current-reads.md)
- [What a refusal says of an ID](refusals-and-retries.md)
- [Addresses that outlive the replicas](bootstrap-addresses.md)
- [What the TypeScript client trusted](typescript-trust.md)
- [How long a transfer waits for others](client-batching.md)
- [Which replicas a connection uses](replica-choice.md)
- [Failover from a silent replica](failover-from-a-silent-replica.md)
- [Checkpoint signatures on demand](checkpoints-on-demand.md)
- [Reads without extra state](reads-without-extra-state.md)
- [Reads that stopped the writes](reads-and-writes.md)
- [One bank that holds everything](one-bank-holds-everything.md)
- [The payee's latency](feed-latency.md)
- [Connected banks](connected-banks.md)
- [Catching up on a feed](feed-catch-up.md)
- [Overload](overload.md)

## Tools

- [Where a payment file's transfer IDs come from](payment-file-ids.md)
- [Telling a repeated payment from another one](repeated-payments.md)
- [Receipts of one transfer and of constant size](compact-receipts.md)
- [The audit runs the replicas' state machine](audit.md)
- [What a backup holds](backup.md)
- [Where the web page runs](dashboard.md)
- [Draining a voter, and the timelines of the failure rows](draining.md)
- [Diagnosing gray failures](gray-failure-diagnosis.md)
- [The workload runner](workload-runner.md)

## Speed and scale

- [Baseline](baseline.md)
- [Making 38 replicas fast on one machine](shared-machine-speed.md)
- [Capacity](capacity.md)
- [Back-pressure](back-pressure.md)
- [Separate machines](separate-machines.md)
- [The figures of release 0.1.0](figures-0.1.0.md)
- [Runs on lossy links, and what they cost on one machine](lossy-link-runs.md)
- [From 38 replicas to 1,000](many-replicas.md)
- [What an idle replica costs](idle-cost.md)
- [142 replicas on one machine](many-processes.md)
- [Long histories and long runs](long-histories.md)
- [The runs behind the sizing guide](sizing-runs.md)
- [JVM options](jvm-options.md)
- [JVM start](jvm-start.md)
- [The start of a command](cli-start.md)
- [BFT-SMaRt on the same machine](peer-bft-smart.md)

## Tests and reviews

- [Checking agreement](checking-agreement.md)
- [Showing that the tests can fail](mutation-testing.md)
- [Bugs found by fault testing](bugs-found.md)
- [Checking the promises from outside](outside-check.md)
- [Races in the tests on real processes](test-races.md)
- [Review of changed tests](test-changes.md)
- [What the code assumes of its libraries](library-assumptions.md)
- [Review of the protocol code](review.md)
- [Design review](design-review.md)
