# Checks and open leads of 0.5.0

Each fixed or open bug has its file in [bugs/](bugs). This page has what is left to check. The verdicts on earlier leads are in these files:
[payments](leads-payments.md), [clients](leads-clients.md), [ordering](leads-ordering.md), [stalls](leads-stalls.md), [archive](leads-archive.md) and [recovery](leads-recovery.md).

## The last runs

These ran on their own cores of one machine, beside other tests. The machine was never wholly idle.

| check | result |
| --- | --- |
| All 26 files of `workloads/faults/` on `bbac8885`, on 8 cores | No violation, each at its first attempt. |
| Three of them on `caf372df`, on 2 cores | **Each failed.** `overlapping-drains` had 2 violations, the first a stall of 17 s, and `late-return` 3, the first of 30 s. In `votes-and-term-changes`, two voters of one region lost their disks before either had recovered, with 29 violations. |
| `lost-disks.toml` on 3 cores | **One stall of 15.9 s** on `bbac8885`, while the host withheld about a quarter of the CPU time. When it withheld none, `73c55553` and 0.4.0 both passed, side by side. |
| Six scripts for accidents of operation, on `caf372df` | All passed. |
| The outside checker of clients' records, on `bbac8885` | The plan of bank moves passed. Seed 4101 **failed** the deadline for refusing five commits and rejections while every replica was paused. Its driver had timed a read and a commit as one call; it now uses `submitAfterReads`, and the check is unchanged. |
| The same checker in an independent, model-run test, with partitions, liars, clock steps and 0.4.0 | No loss or wrong answer. It found [one regression](bugs/voter-without-readings.md). Several runs missed deadlines on saturated cores. |
| An upgrade of 12 replicas of 0.4.0 under load, with two archives, reservations, groups and a moved bank, then a backup, a restore and a recovery | All 1,120,900 stored receipts matched the ledger. |
| The command lines of 0.1.0 to 0.4.0, and the TypeScript clients of 0.2.0 to 0.4.0, under rules 5 | They work. No unchanged SDK program of 0.4.0 was run. |
| A final ID run of 134 million entries, with a returning region, an empty disk and restarts | No violation of safety. Half of the replicas finished the run. Three stalls of 14 to 18 s on starved cores had no control. |
| Campaigns before the last fixes of the replicas | 5,600 seeds of `mixed`, `archive` and `combined`. Seven of `archive` failed, and showed [a slow repair](bugs/slow-store-repairs-slowly.md) and [a missing flush](bugs/flush-predates-lower-floor.md). |
| Campaigns on the replicas' final code | 3,600 seeds each of `mixed` and `archive`, and 3,200 of `combined`. [**Three failed.**](bugs/three-failing-seeds.md) |
| The outside checker on the final code, `4932300e`, with all kinds of traffic | Seeds 4111 to 4113, with 120 s of faults each, and the plan of bank moves passed at their first attempt. |
| Reproducers | All 14 of lost data passed on `916cedfe`, and 21 of earlier payment bugs. All 38 of payments passed on `ecb2cefb`, and all 13 of the operators' tools on `67337661`. On the final code, 41 of the clients and of earlier losses passed, and the replicas of one did not start, for an unknown reason; its second attempt passed. The others did not run again. |
| `.ci/run` in a fresh clone | It passed on `916cedfe`, once the sources were formatted. It passed on the final code, `4932300e`, with another loopback address for its S3 server. Only the three expected failures of seeds and these pages came later. |

Each of seven independent, model-run tests found a new bug, the last one a double payment that a fix had caused. [That fix is undone](bugs/numbered-payment-blocks-payee.md), and no independent test followed. **More bugs are likely, above all in follow-ups by `TxId` and in CSV totals.**

## Earlier runs

Most runs shared a saturated machine, so they say nothing about deadlines.

| check | result |
| --- | --- |
| The reproducer of each fixed bug | It passed after its fix. Most were not repeated on 0.4.0 under the same load, and on busy cores a few can miss their bug. |
| All 230 reproducers, 137 on `7f186744` and the rest on `6ce7d64e` | 215 passed at their first attempt. Eleven failed in their set-up, and passed in a second or third attempt on more cores. The next four rows have the others. |
| A quorum with syncs of 2 s, after its leader's crash | **One run stalled for 11.2 s.** Then, side by side, 0.4.0 stalled for 8.6 s, `7f186744` for 7.6 s and `e06f22c0` for 5.0 s. |
| `workloads/faults/lost-disks.toml` on 3 cores | **It violated P6 and P8,** while the host withheld about 40% of the CPU time. A second run failed too, with 3,295 violations, and so did 0.4.0 beside it, with 5,369. The script needs idle cores, which no run had. |
| A liar's false view during a cancellation | All 20 attempts were right, but the script reached its limit of 600 s. |
| An alert after replacements | Its first attempt lacked Prometheus. The second passed. |
| An upgrade from 0.4.0, one replica at a time under load, with reservations and a moved bank, then rules 5 | 3,793 replies matched the ledger. It preceded the fixes of the archive and the clients. |
| The same on `7f186744`, with 12 replicas, archives and two moved banks, then a backup, a restore and an audit | No wrong answer, and each of 1,324,704 IDs was in the export once. The test lost its stored receipts, so they were not compared. |
| An upgrade from 0.4.0 in the middle of files, and the command lines of 0.1.0 to 0.4.0 under rules 5 | Nothing was paid again. A pacs.004 file [stopped](bugs/sibling-returns-stop-file.md). Earlier TypeScript clients and SDK programs were not run. |
| Five regions with 20 replicas, two of them out, and returns with changes of coordinator | Timely commits were paid and late ones failed. The longest stall with a majority was 4.3 s. |
| Regions that were half on 0.4.0, with second IDs, returns, groups, moves, kills and a return by snapshot | No key was duplicated or moved, and the audits passed. |
| Campaigns, on intermediate commits | 320 default seeds, about 700 of `archive` and 300 of `combined`; later 20 each of nine scenarios. Seed 1406 of `archive` failed in the harness, which was corrected. `combined` finds five bugs of 0.4.0 without their fixes, and `archive` both removed read-backs. A seed took 6 to 22 s of a busy core, warm-up included. |
| [The model test of payments](payment-model-test.md) on 0.4.0 | It fails under both key policies. |
| An outside checker of clients' records, with all kinds of traffic | No wrong outcome in 13 runs on saturated cores, after the checker had learned this release's cancellations. Of the first eight, three passed, and five missed its deadline for recovery. Of the last five, on `7f186744`, three passed, among them a lighter plan of bank moves. One missed that deadline [through the checker's own retries](leads-clients.md) and had a read of 13 s, and one had a read of 10.06 s. **None ran on idle cores.** |
| Three archived regions with 9 million entries, lying sources, signatures of old epochs, cuts, replacements and a retirement | No violation, in one run. Final ID runs were not reached. |
| The reproducers that pay after a recovery | They need [the new step](leads-recovery.md) `recover resume`. |
| `workloads/faults/blackout.toml` | One run on a loaded machine had stalls of 12 and 13.5 s. One run with the former runner passed. |

## The fixes' cost at peak

[Three alternating pairs](where-time-goes.md) of `peak.toml` compared 0.4.0 with `0c56edde`. The worst p99 was 813 to 1,049 ms against 783 to 1,057, and the replicas' CPU time 2,534 to 2,627 s against 2,562 to 2,666.
Three earlier pairs on a contended host had 2,324 to 2,645 s against 2,280 to 2,687.

Three pairs on `bf16f96c` had 2,571 to 2,624 s against 2,511 to 2,676.

Three pairs on 32 cores compared 0.4.0 with the final code, `4932300e`. No run had a refusal or a violation.

| pair | worst p99 in ms, 0.4.0 | now | replicas' CPU time in s, 0.4.0 | now | seconds that the host withheld, 0.4.0 | now |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,077 | 1,020 | 2,843 | 2,772 | 88 | 14 |
| 2 | 1,409 | 1,517 | 2,773 | 2,810 | 51 | 22 |
| 3 | 1,266 | 1,489 | 2,751 | 2,743 | 6 | 2 |

The median CPU time is equal. The median p99 is 18% higher, and above 0.4.0's range; the ranges overlap, and in the pairs on `bf16f96c` it was 7% lower. Three pairs do not settle that.
`peak.toml` has no reservations or archives, so **the checks of deadlines, the polls of other regions' clocks and the scrub of ID runs were not timed.**

## Not started

- `workloads/faults/` in CI, and `workloads/failures/`, which needs an idle machine.
- The deadlines under a second.
- A joiner that fetches a final ID run, a final run in an archive, and a state file on real NFS, on real processes.
- The test that runs every operation through faults covers only the Java SDK.

## Changed tests

[Restored tests](restored-tests.md) have their own page. Independent, model-run reviews compared the other changed tests with their earlier forms, by reading. They noted:

- Three cases of `RefusalTest` and `ResubmissionTest` allow a refusal 0.4 ms instead of none, since the promised look-up needs one round trip.
- The workload runner dates a partition's outage up to about 1 s later, so it checks P6 that much more leniently there.
- `EntryStoreTest` detects the mutant that trusts a failed sync. No campaign has to.
- `ArchiveTest`'s idle client checks less of the error's text.
- `DamagedSourceRecoveryTest`'s new case of a gap depended on how payments form requests. It now omits the backup, and bounds the proved size. The review judged that weaker than its first form.
- `CsvReaderTest` expects three files with an exact sum to be rejected, which it had accepted.

## Changed promises

The review found these narrower than in 0.4.0, although the earlier sentence was true:

| promise | now | reason |
| --- | --- | --- |
| A read waits up to 4 s. | Up to 12 s once connected, while the home executes. | [Slow starts gave stale answers](bugs/slow-start-reads-stale.md). |
| A read provably extends the earlier one. | While f + 1 voters report the archive's outage, only its certificate counts. | [Idle clients were blocked](bugs/idle-client-needs-archive.md). |
| A compact receipt is under 8 KB. | A group's is larger. | It has all legs and signatures. |
| A row with accounts is a payment. | One with the sum of the others needs `--control-total`. | [Totals were paid](bugs/totals-row-with-accounts-paid.md). |

It judged P7's former wording, without "after every batch", to be mistaken.

Four open bugs have a costly fix, not an impossible one: the hexadecimal reference's conflict, the payments of a mixed request, small heaps, and a hexadecimal `TxId` that this release's SDK pays. Only [the last](bugs/hexadecimal-txid-paid-twice.md) was tried.

## Leads

By reading, unless one says that it was seen.

**Payments and clients**

- A match may be `ACSC` for a second UETR of one `TxId`, whose submission was a conflict. It gives the first payment's position.
- Under `--uetr-only`, a refused marker of a hexadecimal `TxId` may refuse its payment without a look-up.
- Seen: a conflicting `transfer_id` makes the look-up of an equal, paid `TxId` answer 409, and an intermediary's BIC with `XXX` conflicts with the same one without it.
- Each reservation's read for a camt page has its own timeout.
- A batch's binding hash counts typographic punctuation. Removing it from details may equate different names in GBK or Shift-JIS.
- Seen: each repetition of a large pacs.004 redoes the earlier pages, so 16,000 returns needed seven attempts. Each first follow-up by `TxId` alone searches all banks.
- Seen: 3,000 reservations of a pacs.008 took 4.6 s against 1.8 s, because each makes a read. A camt.054 of 3,000 commits took 30 s against 10 s for the feed.
- Seen once each, on shared cores, and not traced: `ReadAfterRestartTest` failed in its set-up, and a gateway's camt.054 was empty after 30 s in `Iso20022Test.returnsOncePerReturnId`. Each passed in its next run. A reading of the feed's timeouts, pages and retention found no way to drop a credit, and on three cores the first test passed in one further run and the second in six.

**Ordering**

- Seen once, on starved cores: a region had no receipt for 28 s after a restart of all its voters, beside a liar elsewhere and with a third region down. In 72 simulations of that, with each kind of liar, it took at most 4.3 s, or 7 s with pauses of up to 300 ms on every replica.
- Seen once: with one voter down and one cut off from other regions, two stalls of 3 s followed a third's restart, and one timely reservation failed. Three more restarts did not repeat it.
- Seen once, on shared cores: a region refused 12 submissions while another restarted.
- Seen: the merge of a final ID run took 17 minutes on shared cores, and seemed to start over after a restart.

**Operators' tools**

- After an earlier retirement, `status --wait` [can still time out](bugs/read-back-hides-other-waits.md) during an upgrade. The other leads [have verdicts](leads-archive.md).
- A quarantined file of a diverged execution that still replays can extend a recovery, by unproved entries.
- Disks that are passed without `snapshots/` give the check for a live old network only older voters.
- `recover prepare` asks an archive only for the first void segment, so a store that lacks it hides later ones.
- Seen: setting an archive again does not end the backfill of `archive disable`.
- A coordinator whose clock is over a minute slow may block the release of a cancelled learner.
