# Versions of the ledger rules

**Problem.** Nothing kept two software versions from executing one position under different rules. No test ran two versions, so none could notice.

## The first version

| option | why not |
| --- | --- |
| A field in a genesis of format 2 | Every SDK and CLI of 0.1.0 rejects the file, though clients execute no rules. |
| Start at 1, and activate automatically | Every new network runs the old rules for a while, and a liar could prolong that. |
| A new engine name | The CLI of 0.1.0 checks it against a list. |
| **The suffix `.rules-N` of the network's name** | Chosen. It is part of the network ID, and every released reader accepts it. |

It has two costs. A network of 0.1.0 whose name happens to have that suffix would be misread. A replica of 0.1.0 accepts a new genesis, though it cannot connect to a newer replica.

## Reports

The first plan was a replica's command, like `report_ready`. But that is a new kind of entry under rules 1, so the upgrade itself would have changed the rules, and an auditor with
0.1.0 would have failed before any activation. Such a report would also outlive a downgrade. So each replica signs its report once and serves it with its status, and `activate_rules` carries the reports.
Execution counts them. Which clusters are live is not state, so the voters check that.

A snapshot under rules 1 keeps format 1. Replicas compare hashes of snapshots, and one that 0.1.0 wrote must equal the one that this version writes at the same cut.

## Checks

- `LedgerCommandFuzzTest` on the jars of 0.1.0 and on these, under rules 1: 1,000,000 random batches with 56,509 epochs gave the same checksum of all entries and snapshots. The test pins the first 80,000.
- A sandbox of 0.1.0 (3 regions of 4 processes, on 4 shared cores, no emulated delay, a replaced voter and a pending one) was stopped and started with 0dc3487. The CLI of 0.1.0 paid into it and audited it.
  A proposal that 0.1.0 had signed executed. While the versions were mixed, each side logged `no common protocol version`.
- The same network then took 300 transfers/s for 3 minutes, open loop, half of them through the SDK of 0.1.0. In that time rules 2 were activated; 11 replicas were restarted, one at a time, on a build with
  `RulesVersions.LATEST = 3`; and rules 3 were activated. That was refused while one region had only 2 such voters. The twelfth replica, a leader, stopped at the activation, and continued after its upgrade.
  All 55,100 transfers were saved and none was refused: p50 53 ms, p99 551 ms, at most 1.6 s. The newer build's audit passed, and the older one's stopped at the activation.
  The two builds differed only in their version numbers, so this says nothing about a future change of the peers' messages.
