# The cost of a transfer in 0.4.0

**Problem.** `capacity-local.toml` held about 200,000 transfers/s, and the aim is 600,000/s. That leaves 3 µs of CPU per transfer and replica. The plan was to agree on the hashes of bundles, and to execute on another thread.
The profile put both behind cheaper changes, and neither was built.

**Method.** async-profiler, 10 s on Frankfurt's four voters, in three regions of 4 replicas on 11 virtual EPYC cores that other work shared. Both runs were offered 130,000/s and were overloaded: they saved 88,000 and 76,000/s,
at 274 and 533 transfers per signature. Each ran once. The figures are ns per *offered* transfer, so only their shares are meaningful, and the second column is about 14% too low for a comparison.

| step | before | after the first four changes below |
| --- | --- | --- |
| replica thread | 1,483 | 1,425 |
| of which execution; of that, encoding links and appending | 332; 119 | 299; 98 |
| of which hashing remote payloads | 29 | 15 |
| Merkle hashing | 388 | 338 |
| balance index | 387 | 241 |
| ID look-ups of requests | 285 | 118 |
| building ID runs | 120 | 150 |
| banks' signatures | 123 | 109 |
| writing entries | 153 | 139 |
| collector | 244 | 67 |
| compilers | 444 | 538 |
| all | 4,086 | 3,489 |

## Changes

| change | its own gain |
| --- | --- |
| [Only the leader and f voters check](bank-signature-checks.md#one-way-to-check). | 2 checks per large request in a cluster of 4, instead of 3 or 4, by counting. |
| [A summary filter](id-runs.md#summary-filters) over the recent ID runs. | A look-up takes 0.31 µs instead of 1.07. |
| The balance index reads packed entries, and creates one object per entry instead of eight. It made 390 of a home replica's 1,510 bytes of garbage per transfer. Key tables hash keys in place. | About a quarter of the index's time. |
| The entries of the last six cuts stay in memory, and every evicted block is reused. 12 MiB are 80 ms at 600,000/s, after which a receipt needs a disk read and hashing. With 64 spare blocks, a cut above 8,192 entries allocated new ones. | The collector's row, together with the previous change. |
| The balance index waits while the ledger grows by 100,000 entries/s, or less under CPU pressure, until a read needs it. | Its whole row. The work is postponed, not saved, and it resumes at a lag of 2²⁸ entries, which is 7.5 minutes at 600,000/s. |
| A backlog makes batches of up to 2.5 MiB. With 1 MiB, Frankfurt's share of 600,000/s needed agreements under 43 ms. | Calculated, not timed. |
| Each replica delays the building of an ID run by its own share of the next range, 4 s at most. A run takes about 0.1 s of CPU, and 38 replicas on one machine began it in the same cut. | Calculated, not timed. |

## Result

**The aim is missed.** `capacity-local.toml` with 25 s measured, commit `205d10bb`, one machine of 32 cores, one run each.

| data on | offered per s | result |
| --- | --- | --- |
| tmpfs | 300,000 | All saved, p99 358 ms. An earlier run on a contended host refused 12%. |
| tmpfs | 450,000 | A p99 of 355 to 480 ms for 12 s, then refusals; 411,000/s saved. The cause is unknown. |
| one real disk | 300,000 | 227,000/s saved. Syncs reached 950 ms, and the replica thread stalled for 930 ms. |

We had budgeted only CPU, but the disk binds first. A replica writes about 230 bytes per transfer, so twelve need 0.85 GB/s at 300,000/s and 1.7 GB/s at the aim. Each transfer is written to the log, a segment and an ID run.
Untested guesses for the second row: the first full collection, a pause of the banks' process, or the pool's limit of 131,072 transfers, beyond which a leader drops forwarded requests.

## Not built

- **A payload hash over the hashes of bundles.** We had guessed that hashing makes an agreement grow with its batch. One pass over a payload costs about 50 ns per transfer, or 0.7 ms per MiB. A follower makes two, and the leader made three, now two.
  The redesign would save under 1% of a replica's time, for a new log format, and bundles that are logged but never proposed. So `core/compact` stays, and a vote still follows the sync of its whole payload.
- **Execution on another thread.** It is a fifth of the replica thread, which is otherwise flat. Encoding and appending alone are 8%. A hand-off saves no CPU, and on shared cores the total is the limit.
  With a machine per replica at 1,000,000/s that thread is the limit, and this is the next step.
- **Faster Merkle hashing.** In a microbenchmark with the server's options, an entry took 451 ns as today, 421 level by level, 379 with the prefix byte next to the data, and its four blocks 229 in one long message.
  The rest is the JDK's padding and reset. Hashing 16 entries at once needs the incubating vector API and an own SHA-256.
- **The JVM's default inlining and escape analysis.** Four replicas on three cores at 60,000/s then spent 2.9 µs per transfer in the compilers instead of 0.7, and refused a third of the load.

## The banks' process

At 43,000 saved transfers/s a connection's thread took about 7 µs per transfer, and the collector 6. The runner now opens a connection per 70,000/s instead of 160,000/s.
Its pauses follow the transfers in flight: 6 to 21 ms with 5,500, and 200 to 530 ms in an overloaded run. A young generation of 2 GiB, with G1 or the parallel collector, only made them rarer.

## Tests that changed

| test | change |
| --- | --- |
| `FalseBundleAttestationTest`, and the cases of shared verification in three other classes | Deleted with the feature. |
| `RequestPoolTest` | A listener gets only the recorded keys. One case finishes several groups of checks, and one wait follows the default batch interval. |
| the mutation "too few attestations" | With one checker, the forgery is now certified, so the ledger's check reports it first. |
| `ReturningVoterTest.leaderWithAGapKeepsOrdering…` | Its request no longer reached the leader, so no leader was replaced. It now kills the voter after the admission. The old order is a second case, which accepts a refusal of an unrecorded transfer. |
