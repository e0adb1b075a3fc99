# Review of changed tests

A fault test that fails is evidence against the system until somebody shows that the test is wrong. Each change below was checked
independently of its making, by running the earlier test on the later code.

| test | change | finding | verdict |
| --- | --- | --- | --- |
| `LyingLeaderTest` | The latency limit went from 400 to 600 ms after a failure. | The test was not wrong. All 16 attacks now give 220 to 240 ms, and 600 ms would have passed a delay of a whole further round trip. | 400 ms again |
| `OverloadTest`, flood | Four times the checking speed, a smaller overload and 4 s instead of 6, after a failure. | The test was right: the flood replaced correct leaders ([overload](overload.md)). | System fixed; both scales run |
| `SubmissionTest` | Twelve banks on two voters, not on four. | The design changed on purpose, and the test still requires exact counts. | Accepted |
| `FailoverTest` | The faults are put on voters that the connection uses. | A fault on an unused voter tests nothing. Both assertions are unchanged, and each needs its fault to occur. | Accepted |
| `OrderingSimulationTest` | The preferred coordinator returns after 8 to 12 s, not 60 to 70 s. | The design changed on purpose, and the window is narrower. But the minute had also guarded against a flapping region, and nothing tested the doubling that replaced it. | Accepted; the test now requires 8, 16, 32 and 64 s |
| `CampaignTest` | 100 seeds instead of 200, for time. | Seeds 101 to 200 pass, so it hid nothing, but it was half as strict to save 30 CPU-seconds. | 200 again |
| `DiskFaultTest`, full disk | The background traffic no longer conflicts with a test's own transfer. | The test was wrong: a conflicting copy may win, and `Conflict` is then correct. Seed, draws and assertions are unchanged. | Accepted |
| `DiskFaultTest`, 300 crashes | Crashes go on until the ledger has 1,000 entries, instead of asserting that it has. | The count only kept the comparison from being empty, and seeds 1 to 16 gave 120 to 1,163. There are at least as many crashes and entries as before, and each further round needs receipts in time. | Accepted |
| `FalseRepliesTest` | Ten seeds instead of three, all of them in `MutationTest`. | With seed 1 alone, the mutant that accepts f signatures survived once connections chose their voters at random. | Stricter; not checked by a second reader |
| `RequestWindowTest` | The window is twice the open requests, not unlimited. | The design changed on purpose. The new assertion is exact on both sides, and growth past 100,000 is still required under a load that uses it. | Accepted |
| `MembershipTest`, two cases of re-keying | Voters register more keys first, and a replacement, not a second re-keying, leaves a voter without a key. | The rule changed on purpose: re-keying alone must leave every other voter two keys. No assertion changed, and a new case covers the wait. A voter that lost its keys now waits while another one with two keys or fewer is down. | Accepted, from reading alone |

`FalseRepliesTest` went from seeds 1 to 3 to seeds 1 to 10, because a mutant survived the first three. A second reader confirmed that it only adds seeds.

`DeferredVerificationTest` now starts its forgeries for a worker at four instants, the old one among them, and `PeerMessageFuzzTest` has one more burst of large requests. Both had reached
their case by the timing of one seed, which new client calls changed. No seed or assertion changed. Not checked by a second reader.

## A read behind a receipt

The script that first showed reads going backward stops Lagos, pays, lets the payee see the entry in its feed, stops all regions, and starts Lagos alone. It passes only if both balance reads *succeed*
with a ledger size above the payment's position. Lagos never received that entry, so none of its voters can sign such a balance. The state files hold a tree head, not balances, and a client that
computed one from a receipt could not know the account's other entries. The payee has never read its balance at all. So the only true outcome is a failure, and the script's `set -e` counts that as the fault.

`ReadAfterRestartTest` replaces it with the same steps on real replicas. It requires `BEHIND`, exit code 1 and no output from both balances and from the look-up, which the script only printed.
It kills the feed with SIGKILL, not SIGTERM. It also requires that Lagos answers a client that has not seen the entry, and that both balances are right once Frankfurt returns.
A second reader ran those steps as a script: 0.1.0 fails them with the old balances, and this version passes.

A second reader confirmed that the script is wrong and that the test is stricter, and ran the test's steps as a script on both versions. Release 0.1.0 returns both old balances with exit code 0, and
`NOT_FOUND` for the look-up. Version 0.2.0 gives `BEHIND` three times, and the right balances afterwards.

## Version 0.2.0

These were checked by reading alone.

| test | change | verdict |
| --- | --- | --- |
| `RequestPoolTest` | It counts the requests over several batches, since one ordering window no longer holds all 32. | Accepted; the counts are still exact. |
| `OpenFileLimitTest` | It expects `api_connection_evicted`, which replaced `api_connection_refused`. | Accepted |
| `ApiLimitTest`, `DevCommandTest` | Values for string fields; locks on the ports of a stopped sandbox. | Accepted; no assertion was removed. |
| `BackPressureDeadlineTest` | The onset lasts 2.5 s instead of 4, with a limit of 850 ms instead of 2,000. | Stricter; the recovery is required sooner. |
| `ThinLinkTest` | 20 phases for the recovery instead of 60. | Stricter |
| `FreshnessChecker` | It uses the reader's home, not the signer of the answer, after seed 51166 failed. | Accepted; it now checks what `outcomes.md` promises. |

## Version 0.3.0

A model-run review compared each changed test with its earlier version, by reading.

| test | change | verdict |
| --- | --- | --- |
| `DurabilityChecker` | A released replica also stops counting when its disk is wiped, and counts again after a new admission. A failed report releases nothing. | Accepted; every release still checks all cuts. |
| `AvailabilityCheck`, `SubmissionCheck` | They also reject a stall without an outage, and a submission without an outcome. | Stricter; the new exemption applies only to the new intervals. |
| `checker/record.py` | It applies the workload's defaults. | Accepted; no check changed. |
| `ConnectionLimiterTest` | A new test replaced that of the handshake limit. | **Weakened; restored.** |
| `ApiEndpointTest` | The principals have 19 and 8 streams, not 16 and 11. Another test waits for its first calls. | Accepted; same assertions, and the smaller principal still has the largest connection. |
| `ReadTest` | The list has three entries, not two, and there is a second lie. | Stricter |
| `RegionReturnTest` | The restarted voter first loses its stored skipped IDs. | Accepted; same assertions and mutant. A new test covers a voter that keeps them. |
| `StateTransferSimulationTest` | Two voters have an index gap, not one. | Accepted; the stall with one was a bug, and `ReturningVoterTest` requires receipts there. |
| `DeferredVerificationTest` | The count of saved verifications is gone. Two mutants get forged fetches. | Accepted; that optimization was removed, and every forgery is still tested. |
| `EpochKeyExhaustionTest` | Under rules version 1, the eighth replacement must be refused. | Accepted; that refusal is the fix, and the recovery is still required. |
| `RegionLossTest` | A retirement goes through Frankfurt, not a random region. | Accepted; same seed and assertions. |
| `CommandExpiryTest` | An absent region keeps an expiry open only under rules version 2. | Accepted; version 3 has its own tests. |
| `ThinLinkTest`, `conformance.test.ts` | One more seed; more readers, and no `resubmitTransfers` after a restart. | Stricter |
| `conformance.test.ts`, `TcpForwarderTest`, the TypeScript state timeout | [Assumptions on speed were removed](test-races.md#version-030). | Made by the reviewer; not checked by a second reader |
| `MutationCatalog`, `JumpMutations` | Quoted lines and detectors follow the code. | Accepted; no mutant was removed. |
| `ReleasedSandboxTest` | The test gives a restored replica its snapshot. It also opens 0.2.0. | Accepted; the same head is required. By design, a restored replica needs its peers for that snapshot. |
| `BackupCommandTest` | The restored backup is forged. | Stricter |
| `RepeatedFileTest` | A row with other details is `conflict`. An extended batch of 0.1.0 needs `--unchanged`. | Stricter |
| `RepeatedFileTest`, interleaved files | It moved to `EditedFileTest`, and the shared row is `already_settled`, not `conflict`. | Accepted; it requires exit code 1, "by another file" and three payments. Its ledger is simulated. |
| `FreshnessTest` | Saves fail after the request has left, not before. | Accepted; same assertions. |
| `sent-ids.test.ts` | An exact test of 120,000 IDs replaces that of the Bloom filter. | Stricter |
| `conformance.test.ts`, `assertSaved` | It repeated any refusal by a client without connections. | **Weakened; narrowed** to a start of over 7 s, beyond which a refusal is documented. |
| `bank-client.test.ts` | An unwritable default state file is an error, and the state file has 60 s instead of 1 s. | Accepted; the first follows a fix, and the test of a hung sync keeps its limit. |
| `FileSubmissionTest`, `GenesisCommandTest`, `sandbox.test.ts` | Other file names and addresses. | Accepted |

## Changed checkers reject doctored records

Each of these tests was run. The two marked with * also fail on a checker without the rule.

| commit | doctored record | test |
| --- | --- | --- |
| dc5cf81e | A voter reuses its key, a former key or another voter's. | `test_rejects_reused_signing_key`, `test_epoch_keys.py` |
| fc1024cf | A current read lacks a receipt of its home, or of the successor. | `FreshnessCheckerTest` |
| 8ad78ac3 | The disks are lost, or return without their logs. | `SavedDataTest.checkerRejectsACutWhoseDisksAreLostBeforeItsFirstExecution`, `checkerRejectsACutWhoseDetachedDisksReturnEmpty`* |
| 9dd50bbd | A snapshot has its peers' sequence and a shorter ledger. The test checks the size that is credited, not a whole run. | `SavedDataTest.checkerDoesNotCreditASnapshotWithTheSizeOfAnotherOfItsSequence`* |
| a0139a9c | A joiner never gets the history. | `ReconfigurationSimulationTest.indexCheckRejectsAJoinerWithoutTheHistory` |

## Version 0.4.0

A model-run review compared these tests at 1b473371 with 98dc7eed, by reading. It ran none, and matched the payment files' cases by name only.

| test | change | verdict |
| --- | --- | --- |
| `ReturningVoterTest` | Two former expected failures withhold only certified entries, not all. A third passes unchanged. | A milder fault, which follows from [ID runs](id-runs.md). **Both known issues remain** until the voters have the filters and the newest entries, so the README's rows should have been narrowed, not removed. No test keeps the liar's delay. |
| `StateTransferSimulationTest`, the other gap tests | They also drop the manifests of runs. | Accepted; that keeps the gap open, with the same assertions. |
| `FileStorageTest` | It no longer looks up an ID in the linked index. | **Weakened:** no run file is linked. Only preloading calls `linkIdIndex`. |
| `EntryChecker` | A duplicate must name its recorded key. Settlement entries go to `SettlementChecker`. | As strict for payments. **Entries of groups and settlement accounts skip the checks for a repeated ID and a bank's signature**; migrations skip the latter. |
| `IndexChecker` | It checks every key, and accepts `UNRESOLVED`. | Accepted; that never counts as new. Only `IdRunScenario` checks the second stage of every look-up. |
| `ThinLinkTest`, `LyingMemberCommandTest` | An expected failure must pass. | Stricter |
| `RegionReturnTest` | An expected failure has five seeds, not one. A gap comes from a truncated index. | Accepted; same deadline and assertions. |
| `FailureDetectorTest` | In `LeaderTimeoutTest`, a step is between 375 ms and a doubling, not exactly 375 ms. | Accepted; the backoff is now unlimited, and new tests bound the recovery. |
| `CommandExpiryTest` | The case of fast clocks passes under rules version 4. | Accepted; the README keeps the bug of version 3, which has lost its expected failure. |
| `EditedFileTest`, `MigratedBankTest`, `RepeatedFileTest` | 41 of 136 cases were renamed or removed, mostly on claims, extended batches, shared `TxId`s and which run paid. | Accepted; those rules changed. `ReleasedFileTest` has the recorded feeds of the releases. |
| `PaymentFileModelTest` | Overlapping runs may both report `settled`, and an inserted batch row may conflict. | Accepted by design; each payment still occurs once, and a later run may not report it as `settled`. |
| `GatewayTest` | The parsing budget is 31.5 MiB, not 24. | Accepted; still four bodies. |
| `conformance.test.ts` | `assertSaved` repeats no refusal, but its payments run one at a time. The pause repeats until it precedes the outcome. | Stricter assertions. The weakened workload is [concurrent again](test-races.md#version-040-the-conformance-test). |
| `SentIdsTest`, `WithdrawalAfterUpgradeTest` | The cases with running processes of 0.2.0 are gone. | Accepted; that support was dropped. |
| `DatagramTransportTest`, `HandoverTest`, `PartialPartitionTest`, `JumpMutations` | Injected ticks; no undated proof; skewed clocks; both mutants are in `IndexMutations`. | As strict or stricter |

Commit 9e0c1873 (`ReadinessProver`) only withholds proofs, so it cannot admit a voter. It has no test, and [its cause](bugs/learner-promoted-before-retraction.md) is unconfirmed.
Rules version 1 has no retraction, so there such a learner waited for its whole backfill, which also hid a mutation. The change now applies from version 2 on.

A second model-run review read these later changes. It judged the first two **weakened**, since each followed a failure that was not fixed: the first against the previous commit only, the second also against 0.3.0. The others are as strict or stricter.

| test | change | reason |
| --- | --- | --- |
| `ThinLinkTest` | It uses the default ranges of ID runs. Seeds, load and limits are unchanged. | With the simulator's ranges of 64 entries, it had not ended after ten minutes, against 110 s before. Half of the stack samples were in `IndexView`, which visits every run at each change. With small ranges, seed 5 had failed once, and the other verdicts are unknown. |
| `FailoverDeadlineTest` | Seed 5 of the flapping coordinator is expected to fail. | [An open bug](fast-failover.md). |
| `DurableStateTest` | It submits its transfer after the first snapshot. Seed and assertions are unchanged. | That snapshot's delayed flush had come to cover the transfer, so the log no longer had its only copy. |
| `DeferredVerificationTest` | A forged fetch follows four outages, the original one included. | With one, the mutant without the check of the parent's hash survived. |
| `MutationCatalog` | `DeferredBatchesTest` detects the mutant without the check of the parent hash, by calling `addChild` directly. | With four outages, detection still depended on the schedule, and the mutant survived again. |
| `claimIsNeverAnOutcome` | It uses a `conflict` claim. | It had asserted [a bug](bugs/interrupted-claim-burns-payment.md). |

Both weakened tests were then restored. `ThinLinkTest` has the simulator's ranges again, since `IndexView` now updates its runs incrementally. Seed 5 of `FailoverDeadlineTest` passes after [a fix](fast-failover.md).
`ExchangeSimulationTest.replacingEveryFollowerInterruptsNoStream` allows one batch interval of 10 ms. It failed by 6 ms once the default became 20 ms, and first only set 10 ms itself. A model-run review judged that **weakened**, so it now runs at both intervals, with one interval as each limit.

A third model-run review read the modified and deleted test lines from 459bd68c to ec3086a3. It had written none of them.

| test | change | verdict |
| --- | --- | --- |
| `RefusalTest` | The throttled bank now starts migrated, which skips the history check. | Restored: [the regression](bugs/history-check-blocks-queue.md) is fixed, and the bank has its history check again. |
| `CurrentReadTest`, latency | A read under load may take 400 ms instead of 20. Idle and remote cases are new. | **Weakened** by design: a read now waits for a batch. No deadline of the promises names it. |
| `CurrentReadTest`, answers; `FreshnessTest` | A head must include a certified batch and other regions' receipts. Undrained statements are stale. | Stricter |
| `ApiProgressTest` | Two cases on restarted voters went with the lease. The locked batch is checked once, not each millisecond. | **Weakened:** no case of this class asked a restarted voter. `signsNothingAfterARestartUntilItHasCaughtUp` now does. |
| `UetrOnlyResendTest` | An ambiguous resend exits with 1, not 2. Its batch gets 200, not 400. | As strict for the commands. **Weakened** for the batch, which checks neither element's status, and for the cancelled UETR, whose message need only name the old ID. |
| The gateway's `PaymentIdentityTest` | The cases of a UUID without hyphens moved to `UetrOnlyResendTest`, where an expected failure passes. | As strict; they now use a bank that 0.1.0 could have served. |
| `IdleCoresTest`, `CoordinatorBundlingTest`, `CoreContentionTest`, `SubmissionTest` | The cases of the mode for idle cores are gone, or follow the batch interval. | Accepted; that mode was removed. |
| `BackPressureDeadlineTest`, `AcceptanceVoteTest`, `BarrierOmissionTest`, `PeerMessageFuzzTest` | They enable acceptance votes directly. | As strict |
| `FailoverDeadlineTest` | Seed 5 must pass again. | Stricter, but a longer batch interval only hid [its bug](fast-failover.md), which then had no test. |
| `CpuShortageTest`, `HomeSearchTest`, `RetiredPeerTest`, the simulator's `PaymentIdentityTest` | An expected failure must pass. | Stricter |
| `conformance.test.ts`, `RetiredGenesisClientTest`, `MigrationTest`, `MigratedBankTest`, `VotingRuleTest`, `GuideTest` | Concurrent payments, further assertions, or refactoring | As strict or stricter |

`PeerMessageFuzzTest.memoryDoesNotGrow…` failed once read barriers existed, and passes unchanged without that topic: each valid barrier causes a batch, so the flood fills the 20 s of retained links.
Those links now have a limit of 3 MiB. The limit of 1.5 times applies to the rest, where it allows 0.3 MB instead of 0.9. Seed and flood are unchanged. Not checked by a second reader.
`RegionReturnTest`'s region of 40 that is short of CPU is no longer expected to fail.

### With compressed blocks and fetched runs

These were not checked by a second reader.

| test | change | reason |
| --- | --- | --- |
| `FileStorageTest`, `EntryChecker` | Both weakened checks above are restored. The checker verifies every request's signature. | `EntryCheckerTest` doctors a settlement entry's ID and signature. |
| `JoinProcessTest` | The history's size is its compressed size, after a failure. | The joiner's files never reached a third of the uncompressed size. Both fractions are unchanged. |
| `SyncInterceptor`, `BackfillFaults` | A rule that withholds old entries also withholds whole runs. | Otherwise no run would stay remote. |
| `PackedEntriesTest` | It is `EntryBlocksTest`, with the same cases. | The message's encoding changed. |
| `BackupCommandTest` | Its set-up takes two earlier backups. The case with Go also needs the zstd package. | New cases extend them. |

### The fourth review

A model-run review read the modified and deleted test lines from ec3086a3 to 310def29, which include those above that had no second reader. It had written none of them, and ran none.

| test | change | verdict |
| --- | --- | --- |
| `ReturningVoterTest.leaderWithAGap…` | After a failure, the traffic drains and the leader admits the request before the kill. | **Weakened**, then restored in part: a second case has the former order. It accepts an unrecorded refusal, and requires no change of leader. |
| `ExchangeSimulationTest.replacingEveryFollower…` | After a failure, it ran only with a batch interval of 10 ms. | **Weakened**, then restored: it runs with 10 and 20 ms, and allows one interval in each. |
| `PeerMessageFuzzTest` | After a failure, retained links have their own limit of 3 MiB. | **Weaker** for the total, and stricter for all other memory. |
| `DurableStateTest` | After a failure, the transfer follows the first snapshot. | Accepted; it tests the checker, and needs the log to have the only copy. |
| `AcceptanceVoteTest` | The coordinator's interval is 40 ms, not 20. | Accepted; it is still twice the default. |
| `JoinProcessTest`, `RequestPoolTest` | Sizes are compressed sizes. A delay is still 0.7 intervals, and an answer lists only recorded keys. | As strict |
| `FalseBundleAttestationTest`, two mutants, and cases of `RequestPoolTest`, `BankSignatureCheckTest` and `AgreementDelayTest` | Deleted | Accepted; attestations of bundles were removed. The mutant with too few attestations of a batch remains. |
| `ArchiveMutations` | The mutant that ignored all held sizes ignores only those of other regions. | Accepted; it is harder to detect. |
| `SettlementMutations`, `MutationCatalog` | Two mutants may fail with another message. | Accepted; each still names the broken rule. |
| `checker/accounts.py` | A failed commit or rejection links to the payer's statement if the payer's bank submitted it. | Accepted; the checker contradicted [the rules](../docs/ledger.md#statements-and-feeds), and rejected a correct run. |
| `HandoverTest`, `FalseSettlementRepliesTest`, `ArchiveFaults`, `SyncInterceptor`, `BackfillFaults` | Both learners lose their commands, lies start during a read, archives are slow, and runs are withheld. | As strict or stricter |
| `DeferredVerificationTest`, `RegionReturnTest`, `PaymentIdentityTest` | An expected failure must pass. | Stricter |
| `FileStorageTest`, `EntryChecker`, `ThinLinkTest`, `ApiProgressTest` | Checks that earlier reviews found weakened are back. | Stricter |

### After the SDK's move to internal packages

| test | change | reason |
| --- | --- | --- |
| `ArchitectureTest.packagesHaveNoCycles` | It ignores uses of `client` and `client.internal` by the classes that moved out of `client`. | They were one package before, so none of those uses was checked. The released package must keep both the entry points and the result types. |
| `SuccessorRefusalTest` | The cases with an unverified successor or a second network epoch use a genesis of rules 4. | One timed out in its set-up: it needs one voter to admit the bank, which an older genesis no longer allows. The assertions are unchanged. |

### After voters began to enforce the windows

| test | change | reason |
| --- | --- | --- |
| `BackPressureDeadlineTest.overloadDelays…IgnoresTheWindows` | It must pass, with its seed and two more. | Stricter. The one seed of twelve that fails is a new expected failure. |
| `RequestWindowTest`, `BalanceIndexerTest` | A helper passes a new argument, and a stub can index in pages. | The assertions are unchanged. |

### After the gateway began to take ISO 20022

| test | change | reason |
| --- | --- | --- |
| `Iso20022VectorsTest` | The public samples must be valid, where they had to fail for a missing account. The schema comparison moved to `MessageSchemaTest`, and covers every available schema. | Agents now select the accounts. |
| `Pacs002WriterTest` | It is `TransactionStatusTest`, reads the new page, and covers more results. | The table moved. |
| `ArchitectureTest` | `gateway` may use `paymentfiles`. | They share one implementation. Neither uses the replica's code. |

`SealedSegmentTest` counted the three files that one call deleted below the floor. Pinning and deleting are now separate calls, so it checks the first stored position after each.

### The fifth review

A model-run review read the modified tests from 83c5af03 to 1bdc3f13, and had written none of them. No fault test's limit or load got weaker, and no seed was dropped.

| test | change |
| --- | --- |
| `ArchitectureTest` | **Looser:** it exempts the SDK's cycles, and lets `gateway` use `paymentfiles`. |
| `SuccessorRefusalTest` | Its changed cases no longer cover an older genesis. |
| `PacingTest` | A new case uses a pressure of 60 instead of 90, since the threshold went from 30 to 20. |
| `HealthReportingTest` | It stops a replica before it checks the metrics' names, since a metric without samples is omitted. |
| `RecoverCommandTest` | Where SoftHSM is installed, it no longer co-signs with a key file. |
| `CurrentReadTest` | `includesATransferThatOnlyOneCorrectVoterHasExecuted` runs seeds 1 to 6 instead of seed 1 alone. With seed 1 the reader avoided the liar after its first invalid reply, so the test passed and its mutant survived. |
| `StateCorruption`, `BufferLimitTest`, seven mutations | Their reflective accesses and source patterns follow renamed or moved code. The faults and assertions are unchanged. |
| `WithdrawalAfterUpgradeTest` | `withdrawalOfAHashFailsOnlyIfItHasExecuted` is deleted. The two tests before it make both of its checks. |

## The key of a reservation's end

Seeds 1087 and 1599 of `archive` reported a recorded ID as absent, in 2 of 600 seeds. Both keys marked the end of a reservation, in positions that a snapshot had skipped.
Such a replica keeps only the keys that its own region's batches name. It reports no coverage for the end keys, and `SettlementLookups` refuses to read them, so no answer was wrong.
`IndexChecker.checkResolvedIds` had asked for them under the coverage of the entry's bank. It now asks under their own coverage, as the product does. All other keys are checked as before.

## The interval of a large network

The pacer no longer adds its stretch to a large network's floor, so `PacingTest` expects an interval of 60 ms instead of 70 for ten regions at a pressure of 0.6. Its range is as narrow as before.
Two cases of `SubmissionTest` advertise the same lingers through `linger_millis`, which replaced `extra_linger_millis`.

## Bit packing and the larger survivor spaces

| test | change |
| --- | --- |
| `AuditCommandTest.ledgerOfACrashedReplicaEndsAtItsLastWholeRequest` | It tears the last block by 100 bytes instead of 1,000, which now exceeded that block. |
| `SealedSegmentTest.backfillStoresBlocksCompressedWhateverTheRequestsAlignment` | Its source has blocks that cannot be bit-packed, so they are still plain. The assertions are the same. |
| `JoinProcessTest` | The history's size is that of a voter's files, instead of an estimate by Zstandard. |
| `SaturatedDiskTest` | Entries must shrink without a saturated disk. The log itself no longer compresses; `LogRecordTest` checks its batches. |
| `HeapLimiterTest` | It keeps 96 MiB live instead of 48, which a survivor space would now hold. Its bound follows from that. |

## Failover and back-pressure

`FailoverDeadlineTest` expects the replacement of a silent leader outside the coordinator within 160 ms instead of 220. The expected failure of `BackPressureDeadlineTest` passes, and is seed 3 of the test that it called.

## The sixth review

A model-run review read the modified tests from 6552f49b to ea01a705, and had written none of them. No fault test's limit, timing, load or seed got weaker. Two tests had lost cases without need, and have them again.

| test | verdict |
| --- | --- |
| `ApiFieldFuzzTest` | **Restored.** Every settlement query had become well-formed. A quarter are again absent or malformed. |
| `WithdrawalAfterUpgradeTest` | **Restored.** Only the deleted test withdrew a pending command by its hash after fewer than 64 commands of rules version 1. The first test now does. |
| `SaturatedDiskTest` | **Looser, as the design requires.** The log's file count has no upper bound, since the log does not compress. Entries have 66 bytes instead of 100, since bit packing covers only the first 64; they must shrink to 45% instead of 60%. |
| `HeapLimiterTest` | **Looser, as the design requires.** Its bound is 512 MiB instead of 288. It still needs the limiter, which collected twice in a traced run. |
| `JoinProcessTest` | Its tolerance is a tenth of the files' size, which includes their Merkle nodes. Fetching the stored third again would still fail it. |
| `IndexChecker` | It skips a reservation's end key only on a replica that reports no coverage for it. |
| `AuditCommandTest`, `SealedSegmentTest`, `PacingTest`, `SubmissionTest`, `RecoverCommandTest`, `ReturningVoterTest`, the gateway's tests | As strict as before. |
| `FailoverDeadlineTest`, `BackPressureDeadlineTest` | Stricter. |

The five new expected failures are new cases, and each has a row in the README. Both tests of [the group that revealed a balance](bugs/group-reveals-balance.md) fail without its fix.

## The split into stages

A model-run review read these changes since 2cd58094, and had written none of them. One test had lost its load, and has it again.

| test | verdict |
| --- | --- |
| `ApiIsolationTest` | **Restored.** The flood of balances had become one of feeds. Balances on a shared session now take another path, through a query for the owner, so both floods run. That one waits up to 100 ms for its first refusal at the limit. |
| `RegionReturnTest.voterWithoutStoredSkippedIds…` | As strict. It also withholds the certified runs, which close the gap legitimately, and has the same assertion. |
| `SlowSyncSourceTest` | As strict. Only requests for proofs from before the installation are dropped. The slow source must still be asked once or twice. |
| `CertifiedRunTest` | As strict. The joiner must fetch a run, and must reject one exactly if it is forged. It must hold the current runs, instead of those from its start. |
| `SkippedIdsTest` | Stricter: the whole cluster's index must be incomplete, instead of one bank's. |
| `IndexChecker` | As strict for each process that keeps running, and `IndexCoverage.isComplete` has the former rule. It no longer awaits the look-up of a stopped process, which could never end. |
| `DurabilityChecker`, `DurableState` | One import changed, and nothing. |
| `IsolatableApi` | It loses the same frames. A stream that lost one closes at its next frame instead of at once, which is harder on clients. **Milder** for a stream without any frame during the isolation, which stays open. |
| `SimulatedProcess` | Accepted. Every timer, worker's task, result and network message still occupies the one core. A delivery between stages waits for the core but takes none of its time, like the call that it replaces. So the tests of a CPU shortage say nothing of the cost of those hops. |
| `CampaignTest`, three seeds | Accepted. They were expected failures, whose schedules later changes have redrawn. Each has a [scenario test](bugs/three-failing-seeds.md) that must pass. The review did not run those without their fixes. |

The review itself changed `StateTransferSimulationTest.scrubRepairs…`, after a failure. It read the fetched bytes from the replica's status, which now follows execution by up to a tick. It reads execution's own status at the same instant.

## Verification on all voters

These changes came with [the new design](verification-on-all-voters.md). A [second review](review-of-bundles.md) has read them.

| test | change |
| --- | --- |
| `BankSignatureCheckTest`, five cases of `RequestPoolTest` | They tested fixed checkers and unchecked forwarding. `BundleRulesTest` and new cases replace them. |
| `AgreementDelayTest` | It requires four message delays instead of five. |
| `LaggingVoterTest` | A lagging voter must not be named as a verifier. It now receives bundles like any voter. |
| `CertifiedRunTest.retryWhoseBlock…` | The retry also goes to the returning voter, since any other receiver now answers it without the leader. |
| `LateRequestTest` | It also erases the deadlines that a follower has not decoded yet. |
| `PeerMessageFuzzTest` | The liars send attestations of proposals themselves, which a healthy cluster no longer has. |
| `ReadBudgetTest`, old IDs and returns | Their client resends what admission refuses with `OVERLOADED`, within the same deadlines. The first failed at ef6c1f36 already, from admission by shares. |
| the mutation "too few attestations" | A revoked key detects it, since only an abstaining voter counts attestations of proposals. |

## Admission by shares

The tests of the SDK's deleted windows went with them: `RequestWindowTest`, `BankWindowTest` and four cases of `SubmissionTest`, one of which was an expected failure. `ShareTest` checks the new limits, and `RefusalBacklogTest` builds its backlog with a credit.
Verification on all voters doubled the capacity in `SeparateClientsOverloadTest`, so its voters now check 600 signatures a second instead of 1,000. Its 900 a second are three quarters of what they could check, and with a killed leader it expects 675.

## Five mutations after the changes to verification and admission

Four mutations survived, and one failed with another message. All five guards are still needed, so only tests changed. A [second review](review-of-bundles.md) has read these changes.

| test | cause | change |
| --- | --- | --- |
| `OrderingLagTest.followerExpectsNoRequest…`, for three mutations of the view | A request counts against a leader only with f + 1 attestations. The one lagging follower got none from voters that had executed the prohibition. | All three followers lag. The test also asserts that the bundle became overdue. |
| the mutation "a commit ignores the deadline" | The 20 settlement seeds no longer detect it. A leader defers a late commit, so execution's check rarely decides. Which change redrew the schedules was not bisected. | Its detector is the scripted `LateRequestTest.lateCommitFailsAfterAnOutageUnderALeaderThatDefersNothing`, and the expected failure names the result `OK`. |
| `AdmissionGateTest.answerToAReservation…` | The real code passed. The mutant now refuses the commit with `OVERLOADED`, so the wait for its receipt timed out before the assertion. | It asserts the receipt at the same limit of 600 ms, which covers a delay and a refusal. |

## Strict cases restored after the review of the bundles

The voters of `SeparateClientsOverloadTest` can verify 1,200 requests a second. Each expected failure stands beside its weaker case.

| case | result |
| --- | --- |
| goodput of 90%, 1,080 a second | Expected failures: 1,001 to 1,021 with credits. Rates miss it too. |
| compliant banks save 40% of that goodput | Expected failure: 1,945 in 5 s, against 2,160. |
| no share and under 250 ms at 70% load | Expected failure: no share, but 408 ms. |
| verifiers 160 and 250 ms late | Expected failures: 2,643 and 6,375 of 27,000 are not saved. |
| a killed leader: 90% of the 900 that three voters can verify; stalls at 80% load; recovery with rates | They pass, and replace the weaker cases. |
| a forger that falsifies every status | A new case of `LyingLeaderTest` passes. A draw per liar would change the campaigns' schedules, so they still forge one status in four. |
