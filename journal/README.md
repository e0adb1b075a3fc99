# Journal

Each entry records one decision or investigation: the problem, the options with their numbers, and what failed. An entry describes the
commit at which it was written; [docs/](../docs) describes the current product.

Start with [cuts instead of rounds](cuts-instead-of-rounds.md), which explains the global order.

## Agreement inside a cluster

- [Why the agreement engine is our own](own-agreement-engine.md)
- [Who collects the votes](vote-routing.md)
- [Spending idle cores on fewer message delays](idle-cores.md)
- [Pacing by CPU pressure](pacing.md)
- [Goodput under a shortage of CPU](cpu-shortage.md)
- [The tail at peak](tail-at-peak.md)
- [Accepting a cut by votes](acceptance-votes.md)
- [Overlapping heights, syncs and links](overlapping-steps.md)
- [Proposals by digest](compact-proposals.md)
- [One fsync per batch](one-fsync-per-batch.md)
- [Suspicions do not bind](non-binding-suspicions.md)
- [Failover in hundreds of milliseconds](fast-failover.md)
- [One timeout policy](timeout-policy.md)
- [Who checks a bank's signature](bank-signature-checks.md)
- [Verification on all voters](verification-on-all-voters.md)
- [Padding in batches](batch-padding.md)

## Global order and exchange

- [Cuts instead of rounds](cuts-instead-of-rounds.md)
- [Three stages on three threads](stages.md)
- [Ordering's view of execution](ordering-view.md)
- [The execution stage](execution-stage.md)
- [The API stage](api-stage.md)
- [Acceptors: rules, argument, models and measurements](acceptors.md)
- [How batches cross between regions](wide-area-payloads.md)
- [Hand-over and repair in the exchange](exchange-repair.md)
- [Shortening the path of a cut](leader-to-leader.md)
- [Verifying only the certificates that something waits for](deferred-certificates.md)
- [Peer transport](peer-transport.md)
- [Datagrams with parity between regions](datagram-transport.md)
- [Parity over many TCP connections when UDP is blocked](tcp-tunnels.md)
- [Streams, standbys and hand-over in the exchange](exchange-streams.md)
- [What a round costs in the exchange](round-cost.md)

## Membership and state transfer

- [Membership is ledger state](membership-as-ledger-state.md)
- [Rotation without people](rotation.md)
- [When a configuration takes effect](activating-a-configuration.md)
- [What a lying replica can do with its own commands](replica-commands.md)
- [Which epoch keys to erase](erasing-epoch-keys.md)
- [Snapshots and backfill](state-transfer.md)
- [Saved data across jumps to snapshots](saved-data.md)
- [Judging the sources of a state transfer](sync-sources.md)
- [The return of a region](region-return.md)
- [The rate of a backfill](backfill-rate.md)
- [Compressed blocks and fetched ID runs](compressed-backfill.md)
- [Starting after a year of epochs](pins.md)
- [Closing the day, and past balances](closing-the-day.md)
- [Trusting a region that is not in the genesis](trust-in-added-regions.md)

## Ledger and storage

- [Versions of the ledger rules](rules-versions.md)
- [Upgrading by one restart](coordinated-upgrade.md)
- [What a signed command may still do](pending-commands.md)
- [A lower bound on chain time](chain-time.md)
- [What a transfer entry holds](entry-format.md)
- [One format for every kind of transfer](transfer-kinds.md)
- [Accounts in copy-on-write pages](ledger-state-layout.md)
- [Telling a torn write from damage in the log](write-ahead-log.md)
- [Storing entries as facts that never change](segment-store.md)
- [The transfer ID index](id-index.md)
- [Certified ID runs](id-runs.md)
- [Archiving old history](archive.md)
- [Moving a bank](bank-moves.md)
- [The directory and the ledger stream](directory-and-stream.md)
- [Recovering a lost network](network-recovery.md)
- [Writing a payload twice](writing-payloads-twice.md)
- [Bursts on the disk](disk-bursts.md)
- [Direct writes](direct-writes.md)
- [A replica that distrusts its own state](divergence.md)
- [Labels on data directories](data-labels.md)
- [Accidents of the host](host-accidents.md)

## Clients and reads

- [What the SDK concludes from replicas that may lie](client-trust.md)
- [Reads that are current](current-reads.md)
- [What a refusal says of an ID](refusals-and-retries.md)
- [One outcome under all of a payment's keys](payment-identity.md)
- [One check of a bank's earlier history](former-keys.md)
- [One UUID, as an ID and as a `TxId`](uuid-spellings.md)
- [Payment identity in the gateway, the command line and the TypeScript client](identity-in-interfaces.md)
- [The model test of payments fails on 0.4.0](payment-model-test.md)
- [Reservations, groups and returns outside execution](settlement-interfaces.md)
- [Addresses that outlive the replicas](bootstrap-addresses.md)
- [Containers](containers.md)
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
- [The cost of 10,000 connected banks](cost-per-session.md)
- [Catching up on a feed](feed-catch-up.md)
- [Overload](overload.md)
- [Admission by rejection](admission-by-rejection.md)
- [Admission by shares](admission.md)

## Tools

- [Where a payment file's transfer IDs come from](payment-file-ids.md)
- [Payment files without claims, and the migration of a bank](bank-migration.md)
- [Telling a repeated payment from another one](repeated-payments.md)
- [Paying only what a pacs.008 orders](pacs008-terms.md)
- [ISO 20022 at the gateway and in files](iso20022.md)
- [A reservation, an answer and a return in one commit each](one-commit-follow-ups.md)
- [The mailbox and the inbox](mailbox.md)
- [The gateway's HTTP server](gateway-http-server.md)
- [No waiting call blocks another at the gateway](gateway-waiting-calls.md)
- [Keys in an HSM](hsm-keys.md)
- [Metrics through the Prometheus client](prometheus-client.md)
- [Receipts of one transfer and of constant size](compact-receipts.md)
- [The audit runs the replicas' state machine](audit.md)
- [What a backup holds](backup.md)
- [Incremental backups and audits](incremental-backup.md)
- [Where the web page runs](dashboard.md)
- [Draining a voter, and the timelines of the failure rows](draining.md)
- [Placing roles on fast machines](role-placement.md)
- [Repair on a slow voter](repair-budget.md)
- [Diagnosing gray failures](gray-failure-diagnosis.md)
- [The workload runner](workload-runner.md)

## Speed and scale

- [Baseline](baseline.md)
- [Making 38 replicas fast on one machine](shared-machine-speed.md)
- [Capacity](capacity.md)
- [The cost of a transfer in 0.4.0](cost-per-transfer.md)
- [The disk's bandwidth, and what limits capacity after it](disk-bandwidth.md)
- [Bytes per transfer on the disk, and the default heap](disk-bytes.md)
- [Many reservations that expire at once](mass-expiry.md)
- [Reservations and groups at peak](settlement-load.md)
- [Back-pressure](back-pressure.md)
- [Separate machines](separate-machines.md)
- [The peak of 0.4.0 on separate machines](reference-runs-0.4.0.md)
- [The main job with three stages](main-job-with-stages.md)
- [The main job with verification on all voters](main-job-on-all-voters.md)
- [The figures of release 0.1.0](figures-0.1.0.md)
- [Runs on lossy links, and what they cost on one machine](lossy-link-runs.md)
- [From 38 replicas to 1,000](many-replicas.md)
- [What an idle replica costs](idle-cost.md)
- [142 replicas on one machine](many-processes.md)
- [Long histories and long runs](long-histories.md)
- [Two billion entries](two-billion-entries.md)
- [Checks before release 0.4.0](release-checks.md)
- [The runs behind the sizing guide](sizing-runs.md)
- [JVM options](jvm-options.md)
- [The collector](collector.md)
- [The cost of cold code](cold-code.md)
- [The CPU time of the peak](cpu-at-peak.md)
- [Accounting for 12 cores](cpu-accounting.md)
- [Where the time goes](where-time-goes.md)
- [10,000 banks with a connection each](bank-processes.md)
- [Executing reservations, answers and groups from their bytes](settlement-from-bytes.md)
- [What filled the old generation](flat-memory.md)
- [JVM start](jvm-start.md)
- [The start of a command](cli-start.md)
- [Each feature through each interface](interface-timings.md)
- [What the fixes of 0.3.0 cost](cost-of-the-fixes.md)
- [What rules version 4 costs plain transfers](cost-of-version-4.md)
- [BFT-SMaRt on the same machine](peer-bft-smart.md)

## Tests and reviews

- [Checking agreement](checking-agreement.md)
- [Showing that the tests can fail](mutation-testing.md)
- [Bugs found by fault testing](bugs-found.md)
- [Checking the promises from outside](outside-check.md)
- [Which documented caveats are bugs](documented-limits.md)
- [Races in the tests on real processes](test-races.md)
- [Review of changed tests](test-changes.md)
- [Review of the bundles, and of the tests that changed with them](review-of-bundles.md)
- [Restoring the fault tests that 0.4.0 loosened](restored-tests.md)
- [What the code assumes of its libraries](library-assumptions.md)
- [Review of the protocol code](review.md)
- [Design review](design-review.md)
- [Checks and open leads of 0.5.0](checks-0.5.0.md)
- [Checks of 0.6.0: threads, readiness and the upgrade](checks-0.6.0-replicas.md)
- [Checks of the banks' interfaces before 0.6.0](checks-0.6.0-banks.md)
- [Leads on the archive, snapshots and disks](leads-archive.md)
- [Leads on the clients and the gateway](leads-clients.md)
- [Leads on ordering](leads-ordering.md)
- [Leads on stalls](leads-stalls.md)
- [Leads on payments and files that needed no change, or remain](leads-payments.md)
- [Leads on recovery, backups and monitoring](leads-recovery.md)

## Bugs found after release 0.5.0

- [Reminders flooded a late leader](bugs/reminders-flood-late-leader.md)
- [A slow coordinator made its judges look slow](bugs/slow-coordinator-excuses-itself.md)
- [A rollout that waited for `/readyz` lost the history](bugs/readiness-ignores-history.md)

## Bugs found after release 0.4.0

- [A match with a UETR that the payment lacks was not found after an agent moved](bugs/match-with-further-uetr-not-found.md)
- [A new client could not pay while a change of regions was unproved](bugs/admission-waits-for-topology.md)
- [S3 requests went through the JVM's proxy](bugs/archive-uses-jvm-proxy.md)
- [A burst of attestations made every voter repeat its check of one proposal](bugs/attestations-freeze-region.md)
- [A continued audit reported a false duplicate ID](bugs/audit-at-run-boundary.md)
- [A backfilling region answered no read of a return or a reservation](bugs/backfill-blocks-new-returns.md)
- [A verification of a backup hid a repeated key from later audits](bugs/backup-verify-hides-audit-finding.md)
- [A bad sector under a mapped ID filter stopped the replica](bugs/bad-filter-sector-stops-replica.md)
- [A bad sector in an archive of sent IDs could end the client](bugs/bad-sector-in-sent-archive.md)
- [A write into a bad sector stopped a replica at every start](bugs/bad-sector-overwrite-crash-loop.md)
- [An S3 archive crashed every voter of its region](bugs/bucket-archive-crashes-region.md)
- [A lying follower could occupy the replica thread with well-formed bundles](bugs/bundles-decoded-without-limit.md)
- [A call that read before it submitted was paid after a refusal, and after its deadline](bugs/call-begins-once.md)
- [A look-up of a cancelled UETR shows another payment as saved](bugs/cancellation-links-uetr-to-other-payment.md)
- [A batch row that was cancelled by an old result's ID was paid](bugs/cancelled-batch-row-paid.md)
- [Cancelling `readAcrossGaps` dropped a page of credits](bugs/cancelled-gap-read.md)
- [A cancelled batch row became a conflict](bugs/cancelled-row-reported-conflict.md)
- [A second UETR got the outcome of an old payment](bugs/claimed-uetr-has-no-link.md)
- [Concurrent commands passed the check of the state's size](bugs/concurrent-commands-exhaust-heap.md)
- [An answer to a rejected transaction committed another payment](bugs/conflicting-uetr-ends-other-payment.md)
- [A paid message that was corrected for the schema was rejected](bugs/corrected-message-rejected.md)
- [Two valid payments stopped every replica](bugs/credit-copy-overflow.md)
- [A cut-off region on busy cores refused writes late](bugs/cut-off-region-refuses-late.md)
- [The daily backup passed without its configuration proofs](bugs/daily-backup-misses-lost-proofs.md)
- [The daily `backup verify` passed a damaged backup](bugs/daily-verify-misses-damage.md)
- [Copies with different damaged blocks could not repair each other](bugs/damaged-blocks-cannot-repair-each-other.md)
- [One damaged partition deleted a whole ID run](bugs/damaged-run-deleted-whole.md)
- [The dashboard stayed green while `status` named problems](bugs/dashboard-green-during-problems.md)
- [The dashboard served any address without a login](bugs/dashboard-served-without-login.md)
- [Days before a recovery had certified, empty statements](bugs/days-before-recovery-empty.md)
- [Accounts written as `1.0` turned off the checks of rows](bugs/decimal-account-skips-checks.md)
- [Different details matched, and equal ones did not](bugs/details-compared-inexactly.md)
- [Changes of a large directory exhausted a gateway's heap, or timed out its payments](bugs/directory-reads-exhaust-gateway.md)
- [A voter with an empty disk was listed as complete](bugs/empty-voter-listed-complete.md)
- [An empty voter of a recovered network kept its thread busy](bugs/empty-voter-spins.md)
- [One exception ended all of a bank's look-ups](bugs/exception-ends-lookups.md)
- [A group that had read as expired read as pending](bugs/expired-group-reads-pending.md)
- [An expired pacs.009 was paid](bugs/expired-pacs009-paid.md)
- [Replicas went on proving the retries of calls that had ended](bugs/expired-retries-block-later-ones.md)
- [A retry of an expired request made new IDs look pending](bugs/expired-retry-marks-new-ids.md)
- [`recover extract` ended silently at a damaged object](bugs/extract-stops-at-damage.md)
- [A replica that started after a failed restore could never be backed up](bugs/failed-restore-blocks-backups.md)
- [A restart trusted the pages of a failed sync](bugs/failed-sync-trusted-after-restart.md)
- [A file reported a paid transaction as failed](bugs/failed-uetr-hides-paid-txid.md)
- [`ledger follow` wrote NUL bytes after a truncation](bugs/follow-output-after-truncation.md)
- [`ledger follow` lost entries after a failed sync](bugs/follow-trusts-failed-sync.md)
- [A repeated pacs.004 or pacs.002 acted on another bank's payment](bugs/follow-up-resend-finds-other-original.md)
- [A request with an invalid signature made any correct leader hand over](bugs/forged-request-rotates-leader.md)
- [A moved bank's reads were stale while its former home was cut off](bugs/former-home-makes-reads-stale.md)
- [A first backup that met a full disk could not be repeated](bugs/full-disk-blocks-first-backup.md)
- [A full disk gave the exit code of a usage error, and left empty key files](bugs/full-disk-is-usage-error.md)
- [`recover inspect` blamed an intact disk for a gap](bugs/gap-blames-intact-source.md)
- [The gateway rejected an RSA-PSS key](bugs/gateway-rejects-pss-key.md)
- [A gateway served with the wrong TLS key or without TLS, and a passing fault at its start was final](bugs/gateway-start-errors.md)
- [A generated Python client failed](bugs/generated-client-fails.md)
- [No new client could start while the last genesis region was down](bugs/genesis-outage-blocks-clients.md)
- [No group's file worked after a recovery](bugs/group-file-after-recovery.md)
- [A reference of 32 hexadecimal digits turned conflicts into saved](bugs/hex-reference-hides-conflict.md)
- [A `TxId` of 32 hexadecimal digits was paid twice](bugs/hexadecimal-txid-paid-twice.md)
- [A UUID was paid as a `TxId`, and again with its hyphens](bugs/unhyphenated-txid-paid-twice.md)
- [The resend of a committed reservation was rejected](bugs/settled-reservation-rejected.md)
- [The payee's pacs.028 for a settled credit was not found](bugs/payee-status-request-not-found.md)
- [The manual's rule credited a reservation twice](bugs/matched-reservation-credited-twice.md)
- [Two overlapping calls of one return were held through an outage](bugs/overlapping-returns-held-in-outage.md)
- [After a bank's move, an idle client's first payment was refused](bugs/idle-client-refused-after-move.md)
- [A hung former bucket slowed the change of store](bugs/hung-bucket-slows-change.md)
- [An archive that hung could not be replaced](bugs/hung-store-blocks-change.md)
- [No scrub found damage in an ID run](bugs/id-runs-not-scrubbed.md)
- [Voters uploaded one range for ever, and reported no problem](bugs/ignored-chmod-fills-archive.md)
- [One imminent deadline failed a bank's timely commits](bugs/imminent-deadline-fails-timely-commits.md)
- [A match denied a credit that the bank had received](bugs/incoming-payment-not-found.md)
- [A paid ID was refused after its record was lost](bugs/incomplete-sent-record.md)
- [Whole ID runs delayed a joiner's first writes](bugs/joiner-fetches-runs-first.md)
- [A resend whose receipt was "kept" was paid twice](bugs/kept-resend-paid-twice.md)
- [One repeated key hid every later finding of an audit](bugs/key-finding-hides-later-ones.md)
- [A liar's last report activated a region whose members were down](bugs/last-ready-report.md)
- [A commit that was first sent after the deadline was paid](bugs/late-commit-succeeds.md)
- [A UETR with the prefix of links was paid, and then certified as absent](bugs/link-id-paid-but-not-recorded.md)
- [Submissions that shared one of their keys held each other through an outage](bugs/linked-submissions-not-refused.md)
- [A file name had the locale's digits](bugs/locale-digits-in-file-names.md)
- [A look-up contradicted a corrected resend](bugs/lookup-ignores-correction.md)
- [One bank's look-ups delayed those of others](bugs/lookups-share-a-queue.md)
- [Pages of the manual contradicted each other](bugs/manual-contradicts-itself.md)
- [Merging a group's files dropped a valid signature](bugs/merged-group-drops-signature.md)
- [A move into a backfilling region stopped that bank, and all that had moved there](bugs/move-into-backfill.md)
- [A move gave a bank a second daily allowance](bugs/move-resets-daily-limit.md)
- [A moved bank's expired requests were never refused](bugs/moved-bank-never-refused.md)
- [No new client could pay while the archive was down](bugs/new-client-needs-archive.md)
- [A moved bank's lagging home refused a new client for good](bugs/new-client-wrong-region.md)
- [New payments depended on the archive](bugs/new-id-waits-for-archive.md)
- [One replica could replace an object that was older than its bucket's versioning](bugs/null-version-can-be-replaced.md)
- [A bucket with Object Lock refused every upload](bugs/object-lock-bucket-refused.md)
- [A rejected UETR, or a resend to a never-listed agent, was `ACSC`](bugs/open-payment-statuses.md)
- [Payments were routed by an outdated directory](bugs/outdated-directory-routes-payment.md)
- [A file's only run reported its own payments as earlier ones](bugs/own-payment-reported-as-earlier.md)
- [Repeated returns by snapshot dropped known IDs](bugs/partial-id-table-dropped.md)
- [With a pin, no replica could join once the genesis region was gone](bugs/pin-blocks-added-region.md)
- [Without any quorum, a read blamed a lagging replica](bugs/read-without-quorum-reports-behind.md)
- [A gateway was ready although it could not pay](bugs/ready-without-payments.md)
- [After a recovery, a voter with an empty disk took every recovered ID for a new one](bugs/recovered-prefix-paid-twice.md)
- [A recovery kept each disk's logged entries in the heap](bugs/recovery-heap-grows-with-disks.md)
- [One damaged file made `recover` void intact entries](bugs/recovery-ignores-stored-entries.md)
- [`recover` rejected the receipts that banks write by default](bugs/recovery-rejects-compact-receipt.md)
- [A recovery changed a bank's key policy for good](bugs/recovery-resets-key-policy.md)
- [A key whose revocation a recovery lost paid again](bugs/recovery-revives-revoked-key.md)
- [A region without a quorum refused another client's payment](bugs/refusal-without-lookup.md)
- [Other regions dropped entries while a region's store was down](bugs/region-drops-while-store-is-down.md)
- [An auditor's reads of the registry delayed every bank](bugs/registry-reads-delay-ordering.md)
- [Disks were released while the voters' own copies had unnoticed damage](bugs/release-without-disk-read-back.md)
- [A change of acceptors read no archive back](bugs/promotion-skips-read-back.md)
- [A warm spare's old backfill released a disk](bugs/warm-spare-skips-read-back.md)
- [Disks were released without evidence that the archive had their entries](bugs/release-without-read-back.md)
- [A directory store stayed unusable after its hung mount was replaced](bugs/remounted-store-stays-unusable.md)
- [One bank's repeated IDs replaced a correct leader](bugs/repeated-ids-replace-leader.md)
- [Replacements dropped entries while another region's store was down](bugs/replacement-drops-while-store-is-down.md)
- [Each replacement restarted a silent voter's read-back](bugs/replacements-restart-read-back.md)
- [The resend index's name depended on the locale](bugs/resend-index-name-in-locale-digits.md)
- [A healthy region refused new payments among old retries](bugs/resend-refuses-new-payments.md)
- [After a move, a reservation left the wrong day's total](bugs/reservation-keeps-corrected-day.md)
- [One interrupted S3 response ended a backup, an audit or an extraction](bugs/reset-aborts-archive-read.md)
- [A restart forgot the archive's damage](bugs/restart-forgets-archive-damage.md)
- [One start of a replica hid its log's lost end from `recover`](bugs/restart-hides-lost-log-end.md)
- [A restarted stream began with its smallest window](bugs/restarted-stream-starts-slowly.md)
- [A key that returned after its token was never found](bugs/restored-hsm-key-not-found.md)
- [A look-up that waited at a region during its retirement failed for good](bugs/retired-home-fails-lookups.md)
- [A retired region's key kept its old address and region](bugs/retired-key-keeps-address.md)
- [A retired or pending region raised a critical alert](bugs/retired-region-pages.md)
- [`member list` called a retiring member complete](bugs/retiring-member-listed-complete.md)
- [A return's conflict showed a duplicate entry](bugs/return-conflict-shows-duplicate.md)
- [One return stalled a region while a voter lacked its original](bugs/return-halts-region.md)
- [The returns of one pacs.004 raced each other](bugs/returns-of-one-message-race.md)
- [One bank's large requests of returns replaced correct leaders](bugs/returns-replace-leader.md)
- [A reused `TxId` blocked the payee's match and return](bugs/reused-txid-blocks-payee.md)
- [The gateway accepted a revoked client certificate](bugs/revoked-client-certificate-accepted.md)
- [The AOT caches held machine code, and a small UDP buffer went unreported](bugs/host-assumptions.md)
- [A revoked client certificate stayed usable by TLS resumption](bugs/revoked-certificate-resumes.md)
- [A killed export blocked its retry, and an unresolved name ended a service's restarts](bugs/restart-blocked-in-container.md)
- [Silently dropped sessions used up a bank's quota](bugs/dead-sessions-use-quota.md)
- [A gateway signed groups with a revoked key](bugs/revoked-key-signs-group.md)
- [The workload runner dated a kill 2.8 s early](bugs/runner-dates-fault-early.md)
- [A second recovery could not continue a state from before the first](bugs/second-recovery-ignores-later-entries.md)
- [`recover sign` forked a network that still committed](bugs/sign-misses-live-network.md)
- [A client whose signer failed during a move never followed it](bugs/signer-failure-hides-move.md)
- [`--skip-history` paid an old `TxId` again under `--uetr-only`](bugs/skip-history-pays-old-txid.md)
- [A region that returned by a snapshot recorded a UETR's link twice](bugs/skipped-link-recorded-twice.md)
- [A void request that a snapshot skipped made a new payment a duplicate of no entry](bugs/skipped-void-request-burns-id.md)
- [A liar and a lagging voter proved a former key absent](bugs/stale-absence-pays-twice.md)
- [A region's request for a term never expired](bugs/term-request-never-expires.md)
- [A row of totals with accounts was paid](bugs/totals-row-with-accounts-paid.md)
- [A batch that was cut inside its last detail took its name](bugs/truncated-batch-binds-name.md)
- [Two networks could share one store](bugs/two-networks-share-a-store.md)
- [The TypeScript client reported a conflict's cancellation as saved](bugs/typescript-cancellation-hides-conflict.md)
- [Typographic punctuation made a CSV row a conflict](bugs/typographic-punctuation-conflicts.md)
- [`--unchanged` paid the wrong one of two rows](bugs/unchanged-batch-matches-other-period.md)
- [A recovery silently dropped a cut that may have been confirmed](bugs/uncommitted-cut-dropped.md)
- [`backup create --incremental` refused a backup of 0.1.0](bugs/unlabelled-backup-not-extended.md)
- [A resend's added UETR was not recorded while its payee was unlisted](bugs/unlisted-resend-paid-twice.md)
- [Any `pins.txt` beside the genesis was trusted](bugs/unprotected-pins-trusted.md)
- [Unread error responses exhausted a gateway's heap](bugs/unread-errors-exhaust-gateway.md)
- [An unreadable archived object counted as intact](bugs/unreadable-object-never-repaired.md)
- [The uploader did not report a bucket whose versioning was suspended](bugs/uploader-misses-suspended-versioning.md)
- [Valid pacs.004 messages were rejected, or lost their reason](bugs/valid-returns-rejected.md)
- [Void requests that repeated one ID blocked every voter of a region](bugs/void-requests-freeze-region.md)
- [An archived object with another root stopped offline commands](bugs/wrong-root-stops-offline-commands.md)
- [A wrong snapshot with a right checksum stopped a replica, or was never repaired](bugs/wrong-snapshot-never-repaired.md)
- [Reservations, groups and absences had wrong statuses](bugs/wrong-transaction-statuses.md)
- [A report of many commits ended at the quota of reads](bugs/camt-report-exceeds-read-quota.md)
- [A payee did not find a payment of 0.3.0 by its `TxId`](bugs/claimed-txid-not-found-by-payee.md)
- [A commit's camt entry lacked its reservation's alternate ID](bugs/commit-lacks-reservation-keys.md)
- [A clearing system reference that named no credit confirmed a follow-up](bugs/foreign-reference-skips-checks.md)
- [A liar and a lagging voter hid a UUID's other spelling](bugs/stale-spelling-pays-twice.md)
- [A new pacs.008 was held through an outage](bugs/message-held-in-outage.md)
- [A late commit was paid after a region had failed during the home's pause](bugs/late-commit-after-pause.md)
- [Lying leaders of other regions had a late commit paid](bugs/late-commit-under-foreign-liars.md)
- [A recovery said nothing of a cut whose batch no survivor held](bugs/missing-batch-raises-no-warning.md)
- [Retries of old IDs delayed a connection's new transfers](bugs/retries-delay-new-transfers.md)
- [Two returns of one payment stopped their message](bugs/sibling-returns-stop-file.md)
- [A new client's read was stale in a healthy network](bugs/slow-start-reads-stale.md)
- [`status` reported an outage of voters that were only slow](bugs/status-reports-slow-voters-down.md)
- [`status --wait` released a retired region before the read-back of the disks](bugs/status-skips-disk-read-back.md)
- [A follow-up to one bank acted on another's payment with its UETR](bugs/uetr-overrides-instructed-agent.md)
- [A void payment was paid again under its first ID, and under its added one](bugs/void-payment-added-id-paid-twice.md)
- [Restarted voters released a cancelled learner without a read-back](bugs/restart-forgets-cancelled-learner.md)
- [`dev up` found its reserved port in use](bugs/port-probe-occupies-reserved-port.md)
- [A read-back hid what else `status --wait` waited for](bugs/read-back-hides-other-waits.md)
- [A pacs.008 at the gateway took twice its timeout](bugs/message-takes-two-timeouts.md)
- [A resent pacs.002 for a branch's bank acted on its head office's reservation](bugs/branch-answer-acts-on-head-office.md)
- [A timely commit failed just after a long partition](bugs/old-readings-fail-timely-commit.md)
- [A voter without links to other regions failed timely commits](bugs/voter-without-readings.md)
- [The repair of a slow archive blocked a retirement for minutes](bugs/slow-store-repairs-slowly.md)
- [A paid return was rejected once the ledger reached its foreign reference](bugs/foreign-reference-rejects-paid-return.md)
- [A payee west of the payer could not match a settled payment](bugs/match-rejected-west-of-payer.md)
- [`recover` ignored a quarantined segment](bugs/recover-ignores-quarantined-segment.md)
- [`recover` reported a gap in entries that a reachable archive held](bugs/recover-skips-reachable-archive.md)
- [`archive disable` made the archived history unreadable](bugs/disable-blocks-archived-reads.md)
- [`recover` could not keep the entries before a gap](bugs/recover-cannot-keep-prefix-before-gap.md)
- [A match accepted another intermediary, or another account to credit](bugs/match-accepts-other-onward-route.md)
- [A numbered payment blocked the payee's match of an equal `TxId`](bugs/numbered-payment-blocks-payee.md)
- [A resent return paid another bank if its first payer keys on UETRs alone](bugs/uetr-only-return-resend-pays-other-bank.md)
- [A flush under a higher retention floor confirmed the whole history](bugs/flush-predates-lower-floor.md)
- [`recover` voided archived entries after an old backup without a word](bugs/recover-voids-archive-beyond-backup.md)
- [A learner that missed its cancellation was never released](bugs/absent-learner-never-released.md)
- [After a void move, `recover adopt` named a region in which the bank could not pay](bugs/void-move-names-wrong-region.md)
- [Three seeds of the campaigns failed](bugs/three-failing-seeds.md)

## Bugs found after release 0.3.0

- [`kestrel bootstrap` took a closed connection for an answer](bugs/bootstrap-closed-connection.md)
- [Clock skew stopped the catch-up through a third region](bugs/clock-skew-stops-catch-up.md)
- [A moved bank's daily limit did not reset](bugs/daily-limit-after-retirement.md)
- [Deadlines under fast clocks, and after an outage](bugs/deadlines-under-fast-clocks.md)
- [An unfunded group revealed any account's balance](bugs/group-reveals-balance.md)
- [An export ended inside a group](bugs/export-ends-inside-group.md)
- [A UUID that 0.1.0 paid without hyphens is paid again by a single transfer](bugs/first-release-uuid-without-hyphens.md)
- [A region that was retired while frozen confirmed stale reads](bugs/frozen-region-confirms-reads.md)
- [Two of four voters were promoted without the history](bugs/learner-promoted-before-retraction.md)
- [A restored voter deleted the last copy of archived entries](bugs/restored-voter-deletes-last-copy.md)
- [A recovery stopped at a damaged segment that another source had intact](bugs/recovery-ignores-intact-copy.md)
- [A backlog of retries of archived transfers never ended](bugs/archived-retries-never-end.md)
- [An idle operator could submit no command while the archive was down](bugs/idle-client-needs-archive.md)
- [A damaged object stopped offline commands although another archive had it](bugs/damaged-object-stops-offline-commands.md)
- [`status --wait` released the last copy of a lost archive](bugs/status-ignores-lost-archive.md)
- [A restored ledger checks no keys of a next configuration (ruled out)](bugs/restored-ledger-accepts-any-keys.md)
- [Two machines could share a state file](bugs/state-file-on-several-machines.md)
- [A voter with a truncated segment reported a complete history](bugs/truncated-segment-reported-complete.md)
- [A single transfer pays an old TxId again after `--uetr-only`](bugs/uetr-only-resend-of-old-txid.md)
- [A payment of 0.1.0 was paid again outside a file under a new UETR](bugs/unrecorded-txid-paid-again.md)
- [A failing look-up delays all transfers of a bank with a history](bugs/history-check-blocks-queue.md)
- [One transfer stopped all submissions of a connection (fixed)](bugs/unsubmittable-transfer-blocks-connection.md)
- [An interrupted claim made a payment conflict with itself](bugs/interrupted-claim-burns-payment.md)
- [Two windows throttled the largest distant region while CPU was short](bugs/windows-throttle-under-cpu-shortage.md)

## Bugs of release 0.2.0

- [`archive status` succeeded in a region that had missed a change](bugs/stale-archive-status.md)
- [`ledger follow` accepted a cursor beyond the ledger](bugs/cursor-beyond-the-ledger.md)
- [A look-up showed an entry beyond the prefix that it named](bugs/lookup-beyond-its-prefix.md)
- [Cancelling a reserved payment was a conflict](bugs/cancelled-reservation-conflicts.md)
- [The TypeScript client resent requests to a slow cluster](bugs/typescript-ignores-extra-delay.md)
- [A TypeScript call with a cancelled and a saved ID waited for its timeout](bugs/partly-cancelled-call-waits.md)
- [A backup can fail a replica's start](bugs/backup-check-fails-start.md)
- [A backup lacked every configuration proof after a torn one](bugs/backup-omits-proofs.md)
- [A backup of another history left entries and IDs in the restored replica](bugs/refuted-backup-leaves-data.md)
- [A backup on a SquashFS image could not be read](bugs/backup-on-read-only-image.md)
- [A batch could be paid by version 0.1.0 and again in an edited form](bugs/first-release-pays-again.md)
- [A batch row for 2027.10 took the entry of the row for 2027.1](bugs/batch-period-row-misassigned.md)
- [A batch that 0.1.0 left half paid could not be finished](bugs/first-release-batch-cannot-resume.md)
- [A batch whose references quote other files' tags reported paid rows as conflicts](bugs/tag-reference-blocks-batch.md)
- [A cancelled `region add` was reported as active once another region had its name](bugs/resubmitted-region-reported-active.md)
- [A change that was queued under rules version 1 kept waiting under version 2](bugs/activation-leaves-change-undecided.md)
- [A client that knew only retired regions never found their successor](bugs/only-retired-regions-known.md)
- [A command exited with 0 although its output was lost](bugs/statement-write-error-exit-zero.md)
- [A command never reached the second address of a name](bugs/first-address-blocks-commands.md)
- [A command that was rejected as expired executed later](bugs/expired-command-executes.md)
- [A command whose session closed early kept its operator's read quota](bugs/command-quota-leak.md)
- [A conflict names a claim's position as that of a payment](bugs/conflict-claim-described-as-payment.md)
- [A conflict of the TxId consumes the new UETR](bugs/conflict-consumes-new-uetr.md)
- [A copy of a payment that 0.2.0 made with a reused TxId was paid again](bugs/released-shared-txid-paid-twice.md)
- [A correct sender was replaced after an outage, or as its link filled](bugs/sender-replaced-for-its-link.md)
- [A crash during a start lost the Merkle nodes of a jump](bugs/crash-at-start-loses-nodes.md)
- [A current read could be shorter than a receipt of another process](bugs/current-read-behind-unsaved-receipt.md)
- [A custom store's filter turns refusals of new IDs into unknown](bugs/custom-store-filter-fills.md)
- [A damaged configuration proof was never fetched again](bugs/damaged-configuration-proof.md)
- [A day was reported as open after other voters had closed it](bugs/lagging-day-not-closed.md)
- [A decided learner that lost its disk under rules version 1 was never promoted](bugs/reopened-decision-lost-key.md)
- [A delayed report activated a pending region that had fallen behind](bugs/delayed-ready-report.md)
- [A disk error at the start exited with the code of a usage error](bugs/read-only-volume-exit-code.md)
- [A diverged replica excluded all its correct peers](bugs/diverged-replica-excludes-peers.md)
- [A failed transaction was a duplicate when resent without its UETR](bugs/failed-resend-reported-duplicate.md)
- [A feed failed on a slow link where other banks had many entries](bugs/feed-gap-times-out.md)
- [A feed never arrived over a slow link](bugs/slow-link-feed-never-completes.md)
- [A feed skipped entries after a cancelled call](bugs/cancelled-feed-read.md)
- [A file saved as Windows-1252 had false conflicts](bugs/windows-1252-false-conflict.md)
- [A file with references exited with 0 although another file had paid it](bugs/subset-file-reported-paid.md)
- [A follower's padded bundles exhausted its peers' heaps](bugs/padded-bundles-exhaust-heap.md)
- [A gateway answered ISO 20022 messages with 504 after its key was revoked](bugs/revoked-key-message-times-out.md)
- [A gateway served retained feed entries after its key was revoked](bugs/feed-cache-after-revocation.md)
- [A gateway signed an expired submission again after another had refused its ID](bugs/expired-request-resent.md)
- [A held-back resend is paid again once it drops its UETR](bugs/pending-resend-drops-uetr.md)
- [A held-back transaction named only one of its possible payments](bugs/result-names-one-candidate.md)
- [A joiner serves the ledger to a retired region](bugs/joiner-serves-retired-region.md)
- [A large file stayed pending on a slow link](bugs/slow-link-file-stays-pending.md)
- [A liar beside two backfilling voters delays other regions](bugs/withheld-attestations-delay-regions.md)
- [A liar could get a correct peer penalized](bugs/liar-gets-correct-peer-penalized.md)
- [A log can hold a genuine batch that no peer can prove](bugs/unprovable-logged-batch.md)
- [A long statement timed out on a link that could carry it](bugs/slow-link-statement-times-out.md)
- [A look-up of many IDs never completed on a slow link](bugs/slow-link-lookup-never-completes.md)
- [A lost region's DNS timeouts delayed the dials between healthy regions](bugs/dns-timeouts-block-dials.md)
- [A lying leader blocked its own replacement while another region's clocks were ahead](bugs/key-reports-block-replacement.md)
- [A lying leader could ignore the back-pressure windows](bugs/leader-ignores-windows.md)
- [A lying leader has correct voters charge each other](bugs/late-leader-vote-unverified.md)
- [A lying voter could replay the command of an ended process](bugs/replayed-command-of-ended-process.md)
- [A member that floods its peers slows them](bugs/flooding-member-slows-peers.md)
- [A member's identity key was accepted for a bank or an auditor](bugs/member-key-as-bank-key.md)
- [A mistyped currency was recorded if the limit was 0](bugs/unknown-currency-accepted-with-zero-limit.md)
- [A moved bank's requests stalled its successor's other banks](bugs/moved-bank-stalls-successor.md)
- [A network that was short of CPU gave no receipts](bugs/cpu-shortage-collapse.md)
- [A new ID with a short timeout ended as unknown beside its duplicate](bugs/short-timeout-duplicate-unknown.md)
- [A new connection missed its home's successor while one other region was down](bugs/successor-never-found.md)
- [A new connection's first stale read could have an age of 57 years](bugs/overtaken-read-age-since-1970.md)
- [A newer configuration proof made a returning region ignore every snapshot](bugs/newer-proof-blocks-snapshot.md)
- [A pacs.002 omitted most of a transaction's possible payments](bugs/result-truncates-candidates.md)
- [A paid file cannot be repeated at 256 kbit/s](bugs/slow-link-rerun-fails.md)
- [A paused process paid an ID that another had refused meanwhile](bugs/inbox-submission-paid-after-refusal.md)
- [A polling consumer of a feed fell behind without bound](bugs/polling-feed-falls-behind.md)
- [A process missed a generation of sent IDs that began like the previous one](bugs/sent-log-generations-confused.md)
- [A process read behind a receipt of another process of its state file](bugs/shared-state-read-behind.md)
- [A profile that had listed a retirement still trusted the retired keys](bugs/retirement-not-kept.md)
- [A proposed activation of rules stopped a region that had been rolled back](bugs/activation-after-rollback.md)
- [A slow disk blocks the replica thread](bugs/slow-disk-blocks-ordering.md)
- [A quorum with two backfilling voters refuses writes](bugs/two-returning-voters-stall.md)
- [A read through another region was current without the bank's own payment](bugs/other-region-read-current.md)
- [A read with a valid key failed after another key was revoked](bugs/rotated-key-read.md)
- [A recorded change ended with the error of a command that was never sent](bugs/recorded-change-plain-error.md)
- [A region did not catch up through a third region](bugs/partial-partition-never-catches-up.md)
- [A region of 40 voters returns slowly on a machine that is short of CPU](bugs/large-region-returns-slowly.md)
- [A region on a thin link can recover late (open)](bugs/thin-link-recovers-late.md)
- [A region that was short of CPU replaced a hung leader late (partly open)](bugs/starved-region-replaces-hung-leader-late.md)
- [A region that was short of CPU refused writes as if it were partitioned](bugs/slow-region-refuses-as-if-partitioned.md)
- [Four late leaders in a row kept a correct voter from leading for over 10 s](bugs/late-leaders-in-a-row.md)
- [Replicas waited 4 s for a successor while their whole region stopped](bugs/stopping-region-waits-for-successor.md)
- [An overload of signatures replaces healthy leaders](bugs/overload-replaces-leaders.md)
- [A region on a thin link did not recover from an outage of 3 s](bugs/thin-link-never-recovers.md)
- [A region whose 13 voters all restarted had no receipt for 13 s](bugs/slow-restart-of-a-region.md)
- [A region with an unknown engine name halted the network](bugs/unknown-engine.md)
- [A rejected UETR was later reported as another UETR's payment](bugs/rejected-uetr-reported-settled.md)
- [A removed auditor read a balance from after its removal](bugs/read-after-removal.md)
- [A repeat during an outage rejected paid rows, and replaced their result](bugs/outage-rerun-rejects-paid-rows.md)
- [A replaced voter that was killed just after its release never reported `can_be_switched_off` again](bugs/killed-former-voter-never-released.md)
- [A replacement that had taken effect was reported as cancelled](bugs/resubmitted-proposal-reported-cancelled.md)
- [A replica dialed only the first address of a peer's name](bugs/only-first-address-dialed.md)
- [A replica of 0.2.0 that missed the activation of rules 3 exits with a decoding error (open)](bugs/late-replica-fails-on-snapshot.md)
- [A replica that had left could not repeat its handover to new voters](bugs/retired-replica-never-released.md)
- [A replica without a responsive peer never asked a retired region](bugs/lone-replica-skips-retired-region.md)
- [A resend is paid again if 0.2.0 added its UETR after the upgrade](bugs/second-release-runs-after-upgrade.md)
- [A resend of a payment of 0.1.0 was paid again after another transaction reused its TxId](bugs/added-uetr-claim-ignores-details.md)
- [A resend that added a UETR paid a rejected transaction](bugs/failed-payment-paid-by-resend.md)
- [A resend that kept only an added UETR was paid again](bugs/added-uetr-paid-twice.md)
- [A resend with its UETR and a new TxId was rejected, and then paid again](bugs/resend-with-other-txid-rejected.md)
- [A resend with only the ID that 0.2.0 had seen in a resend was paid again](bugs/released-added-uetr-paid-twice.md)
- [A resent request that was already recorded waited 220 ms for its receipt](bugs/resent-request-waits.md)
- [A restart loop filled the disk](bugs/failed-starts-grow-log.md)
- [A restarted TypeScript client refused an ID that it had settled](bugs/typescript-restart-refuses.md)
- [A restored quorum gave no receipts until the returning voter had backfilled](bugs/returning-voter-abstains.md)
- [A retired home's proof of absence hid a payment at its successor](bugs/absence-masks-later-send.md)
- [A retired region confirmed reads as current](bugs/retired-region-current-read.md)
- [A retired region that ran again kept its banks from the successor](bugs/retired-region-holds-banks.md)
- [A retired region's replicas kept reading the ledger](bugs/retired-region-still-served.md)
- [A retired region's successor answered and acted in its name](bugs/status-of-retired-region.md)
- [A retired replica waits for regions that were retired after it](bugs/second-retirement-blocks-release.md)
- [A retirement counted a region that had just failed as live](bugs/retirement-counts-dead-region.md)
- [A returning region could not join a region that was added during its outage](bugs/returning-region-stranded.md)
- [A returning region replaces a correct leader](bugs/snapshot-rejects-leaders-imports.md)
- [A rolling restart made a returned region refuse writes until its backfill ended](bugs/restart-after-return-refuses-writes.md)
- [A row added to a batch paid another invoice twice](bugs/batch-reference-paid-twice.md)
- [A saved and extended batch paid an old row again](bugs/batch-saved-and-extended-paid-twice.md)
- [A second UETR counts as paid if 0.2.0 added the first](bugs/second-uetr-after-upgrade.md)
- [A second UETR for a `TxId` that 0.1.0 paid was reported as paid](bugs/second-uetr-of-first-release-payment.md)
- [A second UETR was reported as settled, and never paid](bugs/two-uetrs-one-payment.md)
- [A short pause of the old voter made `member replace` say to wipe its disk](bugs/pause-skips-handover.md)
- [A state file behind a symbolic link was not shared](bugs/symlinked-state-file-not-shared.md)
- [A submission whose wait was not recorded was sent after another process had refused its ID](bugs/unrecorded-wait-sent-after-refusal.md)
- [A suspended bank's settled transfers were refused in large batches](bugs/suspended-batch-refused.md)
- [A transaction that failed under 0.2.0 was paid by a resend with a new TxId](bugs/released-failure-paid-by-resend.md)
- [A transaction that was rejected for its TxId is paid once a resend adds a UETR](bugs/rejected-txid-paid-by-resend.md)
- [A transfer without an ID stopped all submissions of its connection](bugs/null-id-hangs-connection.md)
- [A truncated ledger_reference was recorded](bugs/truncated-reference-recorded.md)
- [A valid `open_accounts` command stopped each replica that received it](bugs/accounts-exhaust-heap.md)
- [A voter rejected a correct leader's barrier](bugs/rejected-barrier.md)
- [A voter that was removed and added again handed over nothing](bugs/second-removal-skips-handover.md)
- [A voter with packet loss drained too late](bugs/late-drain-after-packet-loss.md)
- [A wrong clock and one lost disk stopped a region](bugs/wrong-clock-and-lost-disk.md)
- [A zero-padded UUID was paid again without its hyphens](bugs/numeric-uuid-paid-twice.md)
- [After a conflict of its TxId, a resend that added a UETR was paid again](bugs/conflict-then-resend-paid-twice.md)
- [After a crash, a resend without UETRs rejected unpaid transactions](bugs/interrupted-resend-rejected-unpaid.md)
- [After a power loss, a backfill from a retired region never continued](bugs/lost-nodes-block-backfill.md)
- [After a power loss, a client refused an ID that it had sent](bugs/power-loss-forgets-sent-id.md)
- [After a region's clocks had been ahead, new commands were rejected as expired](bugs/clock-step-expires-commands.md)
- [After an outage over midnight, new transfers were booked to the previous day](bugs/morning-transfers-booked-yesterday.md)
- [After other regions' clocks had been ahead, a region dropped every command](bugs/network-time-drops-commands.md)
- [After two pauses of a region, a hung leader cost 3 s and failed transfers](bugs/pauses-delay-leader-change.md)
- [After two regions failed, the others never pruned their logs](bugs/dead-regions-pin-log.md)
- [An ID was refused after a process had saved it at the successor](bugs/sent-before-retirement-verified.md)
- [An accepted removal waited without end after a cancellation or an addition](bugs/cancelled-removal-strands-next.md)
- [An added region became active without the history, and lost its only source](bugs/stale-complete-region.md)
- [An audit could miss a repeated ID after its temporary files were deleted](bugs/audit-temporary-files.md)
- [An edited batch row of an earlier release was paid again](bugs/released-batch-edit-paid-twice.md)
- [An edited batch row was paid again beside a row that differs in trailing zeros](bugs/batch-edit-with-trailing-zero-paid-twice.md)
- [An edited batch row was paid again if a new row had its old amount](bugs/batch-edited-row-paid-twice.md)
- [An edited row was paid again if 0.1.0 had paid only the second of two equal rows](bugs/interrupted-first-release-paid-twice.md)
- [An entry that changed between its hash and its checksum stayed on disk](bugs/entry-changed-before-checksum.md)
- [An epoch end that version 0.1.0 certified could stop every replica](bugs/withdrawn-final-decision.md)
- [An event failed while its region was restarting](bugs/bench-finds-no-leader.md)
- [An impaired region stalled the healthy ones, and made them replace their coordinator](bugs/impaired-region-moves-coordinator.md)
- [An old view of the membership hid a new region from `status`](bugs/old-view-hides-region.md)
- [An outage during a resend rejected paid transactions](bugs/failed-lookup-rejects-paid-rows.md)
- [An unquoted 1,250.00 EUR was paid as 1.00](bugs/unquoted-amount-misread.md)
- [An unreadable file of older sent IDs stopped every payment](bugs/unreadable-archive-stops-payments.md)
- [Banks rejected a joiner's signatures in a run that overlapped the previous one](bugs/overlapping-runs-share-keys.md)
- [Batch rows had wrong statuses after an outage, a kill or a delayed request](bugs/batch-statuses-under-faults.md)
- [Callers that left early used up the connections of a gateway or a metrics port](bugs/reset-connections-block-http.md)
- [Chain time fell behind while one voter was down and another reported a wrong clock](bugs/chain-time-falls-behind.md)
- [Concurrent statements of large entries exhaust a gateway's heap](bugs/statements-exhaust-gateway-heap.md)
- [Damage to the log's last sector went unreported](bugs/last-log-sector-damage.md)
- [During a slow sync, one gateway refused an ID that another then paid](bugs/stalled-sync-hides-queued-id.md)
- [Earlier CSV payments made a new pacs.008 message pending](bugs/csv-history-blocks-message.md)
- [Eight banks within their read quotas exhausted a replica's heap](bugs/queued-reads-exhaust-heap.md)
- [Fault runs on a slow machine stopped regions for good, and did not say why](bugs/lost-disks-before-key-renewal.md)
- [For a row that 0.2.0 paid, 2027.1 and 2027.10 compare as equal](bugs/released-period-compares-equal.md)
- [Four memory limits had no test](bugs/untested-memory-limits.md)
- [Hosts without a key share the handshake limit with banks](bugs/shared-handshake-limit.md)
- [IDs with a French month were paid in two spellings](bugs/month-name-ids-paid-twice.md)
- [Idle connections exhausted a gateway's heap](bugs/idle-connections-exhaust-heap.md)
- [Incomplete requests without the token exhaust a gateway's heap](bugs/incomplete-requests-exhaust-gateway-heap.md)
- [Large entries stopped every replica at each start](bugs/oversized-segment.md)
- [Leaders handed over for a request that no quorum could check](bugs/handover-without-attesters.md)
- [Learners that had once been complete were all promoted while they backfilled](bugs/stale-complete-learners.md)
- [Liars can use up a correct voter's budget at the leader (not reproduced)](bugs/liars-use-up-voter-budget.md)
- [Native memory grows by 4 to 45 MiB in ten minutes under load](bugs/native-memory-grows.md)
- [Nested JSON arrays exhaust a gateway's heap](bugs/json-bodies-exhaust-gateway-heap.md)
- [Nothing limits the disk space of an index compaction](bugs/compaction-space-unbounded.md)
- [Of two gateways that started without a token file, one exited](bugs/token-file-race.md)
- [Old damage in the log erased the vote state at every start](bugs/repaired-log-damage.md)
- [On a busy machine, a failed read did not name its cause](bugs/read-timeout-hides-cause.md)
- [One bank's delayed receipts stall its region for a second](bugs/delayed-receipts-stall-region.md)
- [One bank's large entries blocked another bank's feed](bugs/oversized-feed-scan.md)
- [One faulty voter gave a stale read an age of 57 years](bugs/stale-age-since-1970.md)
- [One hung voter made a bootstrap address fail for some clients](bugs/bootstrap-paused-voter.md)
- [One lost disk kept a region pending for ever](bugs/pending-region-lost-disk.md)
- [One lying voter blocked feeds and the membership history](bugs/long-page-blocks-reads.md)
- [One lying voter executed a rotation that had been rejected as `new_key_unsigned`](bugs/rejected-rotation-executes.md)
- [One lying voter hid another region's outage from `kestrel status`](bugs/false-view-hides-outage.md)
- [One lying voter made `region cancel` cancel another region](bugs/false-view-cancels-other-region.md)
- [One lying voter made `status --json` fail with an internal error](bugs/nested-details-break-status.md)
- [One lying voter made a refused retirement take effect](bugs/refused-retirement-executes.md)
- [One lying voter made a replacement look cancelled or finished](bugs/false-view-ends-replacement.md)
- [One lying voter obtained a command for a future sequence number](bugs/false-sequence-outlives-next-command.md)
- [One lying voter slowed a live audit to ten entries a second](bugs/short-pages-stall-audit.md)
- [One member's requests stalled a joiner](bugs/sync-requests-starve-joiner.md)
- [One operator could read the balance of any account in debt](bugs/operator-reads-debt.md)
- [One paused process made every submission of its profile hang](bugs/paused-lock-holder.md)
- [One replacement waited 90 s for its learner (not reproduced)](bugs/learner-never-ready.md)
- [One short write hid all later sent IDs](bugs/partial-sent-record.md)
- [One unanswered poll failed a run on lossy links](bugs/lost-leader-poll-fails-run.md)
- [One unreadable sector stopped a replica at every start](bugs/bad-sector-crash-loop.md)
- [One valid read stopped every replica that it reached](bugs/linked-entries-beyond-checkpoint.md)
- [One voter could truncate the membership history](bugs/truncated-member-history.md)
- [Ordinary IDs were rejected as dates](bugs/ordinary-ids-rejected-as-dates.md)
- [Partial attestations halted a region's chain](bugs/partial-attestations-halt-region.md)
- [Peers that did not read their answers filled a replica's heap](bugs/unknown-peer-queues.md)
- [Repeating `member remove` during a handover released the disk](bugs/repeated-removal-skips-handover.md)
- [Replaced replicas made an alert accuse healthy voters](bugs/alert-after-replacements.md)
- [Resends that use another payment's TxId were rejected as duplicates](bugs/shared-txid-resend-rejected.md)
- [Six fixes had no test](bugs/untested-fixes.md)
- [Slow clocks of the coordinator failed a backup in another region](bugs/slow-coordinator-fails-backups.md)
- [The SDK could retire the last region with the whole history](bugs/retired-region-holds-last-copy.md)
- [The SDK refused an ID, and then paid its earlier submission](bugs/refused-then-saved.md)
- [The SDK trusted damaged files of sent IDs](bugs/damaged-sent-files-refuse-saved.md)
- [The TypeScript client did not recover from an outage under load](bugs/typescript-retry-storm.md)
- [The TypeScript client refused IDs that it saved while its default state file was unwritable](bugs/unwritable-default-state-refuses-saved.md)
- [The TypeScript client refused saved IDs after its state file was recreated](bugs/recreated-state-file-refuses-saved.md)
- [The TypeScript client sent nothing after a directory had held its state file's path](bugs/directory-taken-for-truncation.md)
- [The TypeScript client trusted a damaged index](bugs/damaged-index-refuses-saved.md)
- [The TypeScript client trusted the shape and the size of its input](bugs/typescript-unchecked-input.md)
- [The balance index kept the sums of refuted entries](bugs/diverged-balance-index.md)
- [The command line of 0.2.0 still released a disk early in an upgraded network](bugs/old-tool-skips-handover.md)
- [The dashboard called a cut-off region in sync, and omitted an outage](bugs/dashboard-ignores-other-regions.md)
- [The details 2027.1 and 2027.10 compared as equal](bugs/period-details-compare-equal.md)
- [The divergence test compared the disk with a stale root](bugs/divergence-test-stale-root.md)
- [The durability checker forgot a batch's synced copy](bugs/checker-forgets-synced-copy.md)
- [The durability checker took an older snapshot for the restored one](bugs/checker-takes-older-snapshot.md)
- [The gateway answered a refusal with the status of an unknown outcome](bugs/refusal-with-status-504.md)
- [The gateway could not create its token on a file system without hard links](bugs/token-file-needs-hard-links.md)
- [The independent checker crashed on a workload without a name](bugs/checker-needs-optional-keys.md)
- [The ledger of an empty feed page was not saved](bugs/feed-end-not-saved.md)
- [The limit on all send queues disconnects healthy peers](bugs/queue-limit-drops-healthy-peers.md)
- [The memory limits exceed a small heap (open)](bugs/limits-exceed-small-heap.md)
- [The memory limits together exceed the default heap](bugs/limits-exceed-default-heap.md)
- [The rejection of a resend did not name its payment by 0.1.0](bugs/conflict-hides-first-release-payment.md)
- [The replacement of a failed transaction gets the advice to remove it](bugs/failed-candidate-advice.md)
- [The resend of a corrected payment was rejected](bugs/corrected-payment-resend-rejected.md)
- [The resend of a correction that 0.2.0 paid was reported as failed](bugs/released-correction-reported-failed.md)
- [The resend of a payment that 0.2.0 made with a reused TxId was rejected](bugs/released-shared-txid-resend-rejected.md)
- [The result of payments.002 replaced that of payments.001](bugs/result-file-overwritten.md)
- [The scrub quarantines an intact file](bugs/scrub-quarantines-intact-file.md)
- [The survivors of a region without a quorum never pruned their logs](bugs/lost-quorum-pins-log.md)
- [Two additions that were submitted in the other order left both regions pending](bugs/swapped-region-ids.md)
- [Two concurrent `kestrel dev up` could choose the same port](bugs/concurrent-sandboxes-share-a-port.md)
- [Two concurrent commands bypassed the checks before ordering](bugs/concurrent-commands-bypass-checks.md)
- [Two concurrent runs both reported a row as settled](bugs/concurrent-runs-both-settled.md)
- [Two gateways rotated the log of sent IDs twice, and forgot a generation](bugs/sent-log-rotation-race.md)
- [Two invalid frames on one stream stopped a replica](bugs/stream-close-race.md)
- [Two runs of a file corrupted its result](bugs/concurrent-runs-corrupt-result.md)
- [Two submissions of one new ID kept each other from being refused](bugs/concurrent-duplicates-not-refused.md)
- [Under rules version 1, a new command got the receipt of an earlier one](bugs/new-command-gets-old-receipt.md)
- [Under rules version 1, a voter that was down lost its vote](bugs/voter-without-epoch-key.md)
- [Unfinished calls in small HTTP/2 frames exhausted a replica's heap](bugs/small-data-frames.md)
- [Voters of a returning region rejected a correct leader's imports](bugs/returning-voter-rejects-imports.md)
- [While chain time was ahead, the backup of a replica that had left counted as current](bugs/stale-backup-after-fast-clocks.md)
- [With a custom store, a restarted client refused an ID that it had settled](bugs/custom-store-forgets-ids.md)
- [With no genesis region left, no region could be added](bugs/region-add-without-genesis.md)
- [After a stall, all replicas dialed the same voters](bugs/snapshot-polls-share-targets.md)
- [A change of leader moved a pinned relay](bugs/pin-lost-with-leader.md)
- [A replica among 1,000 did not start with 20,000 open files](bugs/clients-take-peers-files.md)
- [Withholding voters stopped receipts for seconds](bugs/withholding-source-blocks-repair.md)
- [A voter that drops requests uses up the resends](bugs/dropped-requests-use-up-resends.md)
- [`--unchanged` was implied for an edited file](bugs/unchanged-implied-for-edited-file.md)
- [`audit --json` printed totals from 2⁵³ on as JSON numbers](bugs/audit-total-not-string.md)
- [`audit` passed a segment with a wrong Merkle node, or without its trailer](bugs/audit-ignores-stored-nodes.md)
- [`audit` reported a finding after a replica was killed](bugs/audit-after-crash.md)
- [`backup create` succeeded with an outdated ledger](bugs/backup-of-stale-replica.md)
- [`backup restore` refused a first voter's directory of 0.1.0](bugs/unlabelled-first-voter-refuses-restore.md)
- [`backup verify` accepted a forged configuration proof](bugs/backup-with-false-proof.md)
- [`backup verify` cannot check a snapshot's chain positions](bugs/forged-chain-positions.md)
- [`bank accounts --json` printed large account numbers as numbers](bugs/account-list-number-not-string.md)
- [`evidence export` exited with 0 when it could ask no voter](bugs/evidence-export-without-answers.md)
- [`genesis` accepted four voters with one address](bugs/genesis-accepts-shared-address.md)
- [`kestrel bench` failed while it copied a disk](bugs/old-disk-copy-races.md)
- [`kestrel bench` passed a run in which regions gave no receipts](bugs/bench-passes-stalled-run.md)
- [`kestrel bootstrap` stopped following the membership without a word](bugs/bootstrap-stale-after-key-rotation.md)
- [`kestrel dev up` succeeded although a replica could not start](bugs/dev-up-ignores-failed-start.md)
- [`ledger export` wrote a part of a ledger and succeeded](bugs/export-of-incomplete-backup.md)
- [`member history` printed a stale answer as if it were current](bugs/stale-member-history.md)
- [`operator list` showed the operators of retired and cancelled regions](bugs/former-operators-listed.md)
- [`operator rotate --of-region` and `status --region` timed out for a pending region](bugs/pending-region-times-out.md)
- [`proposal submit` through another region skipped the handover](bugs/proposal-skips-handover.md)
- [`proposal withdraw HASH` succeeded without voiding a region's proposal](bugs/withdraw-voids-nothing.md)
- [`proposal withdraw` succeeded for a command that had executed under rules version 1](bugs/withdrawal-of-executed-command.md)
- [`receipt verify` accepted a genuine file with a forged one appended](bugs/appended-receipt-ignored.md)
- [`status --wait` did not wait for the balance index](bugs/status-ignores-balance-index.md)
- [`status --wait` succeeded for a region that lacked saved entries](bugs/status-wait-after-pause.md)
- [`transfer submit` ended without an outcome on a busy machine](bugs/submit-without-outcome.md)
- [A message acted on the first of two contradicting identifiers](bugs/original-second-identifier.md)
- [A new UETR beside a TxId that 0.3.0 paid never got its conflict](bugs/claimed-txid-taken-for-resend.md)
- [An idle gateway answered a large message with 429](bugs/oversized-message-gets-429.md)
- [With a state file, refusals starve an overloaded connection](bugs/refusals-starve-connection.md)
- [A group look-up revealed another bank's IDs](bugs/group-lookup-reveals-ids.md)
- [A large message exceeded its own read quota](bugs/message-exceeds-read-quota.md)
- [The launcher gave the gateway no XML libraries](bugs/launcher-omits-xml-libraries.md)
- [Clearing system codes were case-sensitive](bugs/clearing-code-letter-case.md)
- [A new home that lagged caused a permanent refusal](bugs/lagging-home-refuses-permanently.md)
