# Checks and open leads of 0.5.0

Each fixed or open bug has its file in [bugs/](bugs). This page has what is left to check, and what independent, model-run tests suspected and did not show.

## Runs

Most runs shared a saturated machine, so they say nothing about deadlines.

| check | result |
| --- | --- |
| The reproducer of each fixed bug | It passed after its fix. Most were not repeated on 0.4.0 under the same load, nor on the final code. |
| An upgrade from 0.4.0, one replica at a time under load, with reservations and a moved bank, then rules 5 | 3,793 replies matched the ledger. It preceded the fixes of the archive and the clients. |
| Regions that were half on 0.4.0, with second IDs, returns, groups, moves, kills and a return by snapshot | No key was duplicated or moved, and the audits passed. |
| Campaigns, on earlier commits | 120 default seeds with failed syncs and bad sectors, 200 of `archive`, and 240 of `combined`. Without their fixes, `combined` finds the repeated link in 2 of 60 seeds, and never the void request. |
| An outside checker of clients' records, with all kinds of traffic | **It has not passed on this code.** It does not follow corrections in look-ups, and its gateways need `--behind-proxy`. Two runs missed its deadline for recovery, and one `group` command hung for 76 s. Neither was traced, and neither had a control. |
| `workloads/faults/blackout.toml` | One run on a loaded machine had stalls of 12 and 13.5 s. One run with the former runner passed. |

## The fixes' cost at peak

`bin/kestrel bench workloads/peak.toml` ran alternately with 0.4.0 (`72b7c10f`) and the fixes, on 32 virtual AMD EPYC cores and one virtual disk. No run violated a promise.

| pair | worst region's p99, ms: 0.4.0; fixes | refused | replicas' CPU, s | the virtual cores' wait for the host, s |
| --- | --- | --- | --- | --- |
| 1 | infinite; 5,259 | 158,611; 2,431 | 2,386; 2,280 | 1,105; 1,046 |
| 2 | 4,760; 931 | 0; 0 | 2,324; 2,485 | 906; 2 |
| 3 | 1,391; 1,967 | 0; 0 | 2,645; 2,687 | 65; 200 |

The latency follows the host's contention, so these runs cannot compare it. The ranges of CPU time overlap.

## Not started

- Campaigns of thousands of seeds, and a model test of one payment across all interfaces. Shared key vectors for Java and TypeScript.
- The stalls on thin links, slow disks and two cores, and the sub-second deadlines.
- Restoring the fault tests that 0.4.0 loosened, and running `workloads/faults/` in CI.
- Expected failures for the README's rows that say "none yet".

## Changed tests

| test | change | independent check |
| --- | --- | --- |
| `SubmissionTest.sendsLargerRequestsOnlyWhileTheClusterHasABacklog` | Its bank starts migrated. | Narrower: it no longer covers an unmigrated bank. |
| `UetrOnlyResendTest` | One assertion was inverted with a regression, and restored with its fix. | It found the inversion. |
| `PaymentKeysTest`, `PaymentComparisonTest`, two TypeScript fixtures | They asserted a bug, or follow a new file. | Equal or stricter, where read. |
| `IdentityTraffic` | It counts the SDK's correction of an added key as signed. | none |
| `IndexChecker`, `DurableState` | The first also checks links. The second skips a snapshot that does not decode. | none |
| `ReleasedSandboxTest.backupVerifiesAndRestoresAReplica` | It required a restored replica with an empty ledger to report a complete history, which was the bug. It now requires the opposite. | none |
| The workload runner | An outage counts from the fault's effect. | none |
| `dashboard.test.js` | A rejected key has its own headline. | none |

## Leads

By reading, unless one says that it was seen.

**Payments**

- Totals with accounts are still paid under other labels, such as `Gesamtbetrag`, and a wrong total with accounts in a batch.
- The TypeScript client records no correction for an added alternate ID, so a look-up may contradict its resend.
- A routed payment needs a directory read that began under 5 s ago. With slow quorums none may ever leave.
- Seen: 3,000 reservations of a pacs.008 took 4.6 s against 1.8 s, because each makes a read that the limit on concurrent reads omits.
- Seen: a pacs.002 `RJCT` of a partly committed reservation gets 207 instead of 409.
- A statement shows a false UETR for 1 in 64 commits of reservations that have only a `TxId`.
- A group file of 0.4.0 with one bank's signatures under two keys is an error when it is submitted again.
- The resend of a pacs.002 or pacs.004 of 0.4.0 needs a write, so it is `PDNG` for a suspended bank or in an outage.
- A JSON batch is one call, so one key that was sent before delays the refusal of the others.
- Seen once: three returns ended with an exception instead of an outcome, under kills and a return by snapshot.

**Ordering**

- With unequal heaps, a command beyond the state limit may cost a view for each smaller leader.
- The limit of 16 returns does not apply to proposals, and a batch has none.
- `DeadlineGate` decodes each deferred request at every step. One bank can keep large ones deferred, and they count as overdue. Followers of 0.4.0 may replace a leader that defers.
- Seen once: a joiner fetches whole ID runs in competition with the newest entries, and took writes after 51 s instead of about 14.
- After a second return by snapshot during one backfill, `FileIdStore` drops its oldest partial table, and the region may refuse writes.
- `StoredHistory` can take its durable size from a flush that began before a repair.
- A retired region's identity key that joins a live region keeps its old address until that chain is pruned.

**Disks, archive and recovery**

- A peer's request for a damaged partition deletes a whole ID run, which below the floor may be the last copy.
- Replacing a bad sector zeroes its durable bytes without a log line, so the gap shows only at a read or the scrub.
- Voters' own disks are not read back before a release, and a removed learner is released without a read-back. A voter with an old disk reports a complete history.
- Seen: with one damaged archived block, `recover inspect` blames the intact disk.
- Two extracted archives that fill each other's gaps may always need `--accept-loss`.
- Seen: if a recovered network's archive ends below the recovery, `recover extract` succeeds and `recover inspect` rejects its output.
- The clients' mapped archives of sent IDs have no handling of a bad sector.
- `dashboard --behind-proxy` on loopback refuses a proxy that forwards the public `Host`.
