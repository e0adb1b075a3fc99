# Checks and open leads of 0.5.0

Each fixed or open bug has its file in [bugs/](bugs). This page has what is left to check. The verdicts on earlier leads are in these files:
[payments](leads-payments.md), [clients](leads-clients.md), [ordering](leads-ordering.md), [archive](leads-archive.md) and [recovery](leads-recovery.md).

## Runs

Most runs shared a saturated machine, so they say nothing about deadlines.

| check | result |
| --- | --- |
| The reproducer of each fixed bug | It passed after its fix. Most were not repeated on 0.4.0 under the same load, nor on the final code. |
| An upgrade from 0.4.0, one replica at a time under load, with reservations and a moved bank, then rules 5 | 3,793 replies matched the ledger. It preceded the fixes of the archive and the clients. |
| Regions that were half on 0.4.0, with second IDs, returns, groups, moves, kills and a return by snapshot | No key was duplicated or moved, and the audits passed. |
| Campaigns, on intermediate commits | 320 default seeds, about 700 of `archive` and 300 of `combined`. Seed 1406 of `archive` failed in the harness, which was corrected. `combined` finds five bugs of 0.4.0 without their fixes. `archive` does not notice a removed read-back before a release; directed tests do. |
| An outside checker of clients' records, with all kinds of traffic | Eight runs on 4 saturated cores had no wrong outcome, and three passed. **Five missed its deadline for recovery, among them all four of its plan of bank moves.** [None had a control](leads-clients.md) on idle cores. |
| Three archived regions with 9 million entries, lying sources, signatures of old epochs, cuts, replacements and a retirement | No violation, in one run. Final ID runs were not reached. |
| The reproducers that pay after a recovery | They need [the new step](leads-recovery.md) `recover resume`. |
| `workloads/faults/blackout.toml` | One run on a loaded machine had stalls of 12 and 13.5 s. One run with the former runner passed. |

## The fixes' cost at peak

[Three alternating pairs](where-time-goes.md) of `peak.toml` compared 0.4.0 with `0c56edde`. The worst p99 was 813 to 1,049 ms against 783 to 1,057, and the replicas' CPU time 2,534 to 2,627 s against 2,562 to 2,666.
Three earlier pairs on a contended host had 2,324 to 2,645 s against 2,280 to 2,687. **Later fixes were not timed:** the voters' check of deadlines, the budgets of reads, and the scrub of ID runs.

## Not started

- Campaigns of thousands of seeds, and all reproducers on one commit.
- The stalls on thin links, slow disks and two cores, and the sub-second deadlines. `ThinLinkTest` with 25 seeds had not ended after 50 minutes of one busy core, and was stopped without a result.
- Running `workloads/faults/` in CI, and on an idle machine.
- Expected failures for the README's rows that say "none yet".
- An independent test of the corrections to the fixes that independent tests broke.

## Changed tests

[Restored tests](restored-tests.md) have their own page. Independent, model-run reviews compared the other changed tests with their earlier forms, by reading. They accepted all but these:

| test | what it lost |
| --- | --- |
| `StateCapacityTest` | Its assertion on the heap was the bug. But no test now shows that a command executes although a leader censors it by a low limit. |
| `LateRequestTest`, commits among payments | The SDK now separates the commit, so no case sends a mixed request, as earlier SDKs do. One lost its expected failure on that easier workload. |
| `CombinedScenario` | It is harder overall, but the delay after a move doubled, and absences without a move are gone. |
| `ArchiveTest`, idle client | It no longer skips the proof during an outage. |
| `IdentityTraffic` | It counts a correction as signed whether or not one is due. |
| `IndexChecker` | It checks more, but takes an entry's keys from the product's own `EntryKeys`. |

Three cases of `RefusalTest` and `ResubmissionTest` allow a refusal 0.4 ms instead of none. The review accepted that, since the promised look-up needs one round trip.
Nobody has checked these:

- The workload runner's dating of outages, `HandoverTest`'s retirement into a region with the IDs, and `CsvReaderTest`'s deferred errors.
- `JoinProcessTest` kills the leaving voter at the joiner's promotion, not at its release, which now follows the backfill that the test must interrupt.
- `RegionCommandsTest.cancelledAddition…` edits its member files' IDs, since files without one are refused.
- The mutant that ignores an outage at a deadline has a new detector, because a leader of 0.5.0 defers that commit. The one that trusts a failed sync may also fail by a ledger that never becomes whole.

## Leads

By reading, unless one says that it was seen.

**Payments and clients**

- Seen in three tests, while the host withheld 60% of the CPU time: a new client's read was "stale", although "last complete 0 s ago". Each passed in one control on a quieter machine. 0.4.0 was not run under that load.
- The TypeScript client neither writes nor reads a cancellation's content digest, so it may report as saved what Java reports as a conflict.
- After a recovery, look-ups ignore the log of added IDs.
- A gateway of 0.4.0 may report a conflict for a return that was recorded with its message's reason.
- A group file of 0.4.0 with one bank's signatures under two keys is an error when it is submitted again.
- Seen once: a pacs.004 that names a payment of 0.3.0 by its `TxId` alone gets `NOOR` if that payment also had a UETR.
- Seen: each repetition of a large pacs.004 redoes the earlier pages, so 16,000 returns needed seven attempts. Each first follow-up by `TxId` alone searches all banks.
- Seen: 3,000 reservations of a pacs.008 took 4.6 s against 1.8 s, because each makes a read.

**Ordering**

- **Seen once, on an overloaded machine:** in `JoinProcessTest`, a replaced voter that was killed before its release was still not released minutes after the restarted joiner had the whole ledger. It was not traced, and had no control.
- Followers of 0.4.0 may replace a leader that defers a request.
- A pending region's last report of readiness may cause repeated changes of view, if it arrives alone and half of the voters cannot reach that region.
- Seen, in 0.4.0 too: [an overload of signatures](where-time-goes.md#past-the-peak) replaces healthy leaders and coordinators.

**Backups and recovery**

- Seen once each: the daily verification passes a segment that another valid one has overwritten, and a changed `configurations/locations`.
- A cut whose batch no survivor holds raises no warning of a loss.
- Seen once: a lone disk with an unproved repeated ID blocks even `--unproved drop`.
- A follower's output whose first append became NUL bytes in a power loss may be refused for good.
