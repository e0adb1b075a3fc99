# Each feature through each interface

**Problem.** Benchmarks covered payments in the SDK and the gateway. Nothing showed whether another feature or interface was far slower than the SDK.

**Method.** A default sandbox of 12 replicas, two gateways and the clients shared 12 quiet cores, with a shared real disk, the AOT cache, and no delay between regions.
Each row ran once with one item and once with many, in one process that had made one such call before. A command includes its JVM's start.
Reads, cancellations, reservations and returns had 128 calls open; single payments 512, or 16,384 in the SDK. For the last eight rows, the small input is a ledger of 13 entries.

Each cell has two runs, in ms: before the changes below, and after them. Rows that no change touched differ by up to 70% between the runs, so only the larger gains count.

| feature | interface | one item | large input | its time |
| --- | --- | --- | --- | --- |
| payments | SDK | 43; 47 | 100,000 | 1,924; 2,320 |
| payments | gateway | 37; 36 | 10,000 | 2,990; 2,911 |
| payments, 4,000 a call | gateway | 26; 28 | 100,000 | 1,880; 1,590 |
| payments | TypeScript | 26; 24 | 10,000 | 2,009; 793 |
| payments, 1,000 a call | TypeScript | 21; 17 | 100,000 | 10,983; 4,117 |
| payments | command | 944; 622 | | |
| CSV file | command | 1,363; 1,094 | 100,000 | 5,402; 4,512 |
| CSV file, repeated | command | 1,507; 1,123 | 100,000 | 5,727; 5,292 |
| CSV file with --batch | command | 1,497; 1,726 | 100,000 | 6,122; 5,056 |
| pacs.008, single messages | gateway | 30; 34 | 2,000 | 1,206; 1,377 |
| pacs.008, 2,000 a message | gateway | 55; 34 | 20,000 | 2,291; 1,675 |
| pacs.008 file | command | 2,122; 1,815 | 20,000 | 4,419; 3,950 |
| look-ups | SDK | 26; 39 | 2,000 | 1,224; 1,220 |
| look-ups, 1,000 a call | SDK | 58; 47 | 100,000 | 1,724; 1,894 |
| look-ups | gateway | 25; 39 | 2,000 | 1,754; 1,610 |
| look-ups, by a resend | TypeScript | 19; 8 | 2,000 | 797; 364 |
| look-ups | command | 938; 704 | | |
| balances | SDK | 13; 16 | 2,000 | 332; 410 |
| balances | gateway | 69; 49 | 2,000 | 1,268; 953 |
| balances | command | 1,012; 642 | | |
| statement | SDK | 18; 20 | 100,000 | 434; 414 |
| statement | gateway | 36; 31 | 100,000 | 2,284; 2,004 |
| statement | command | 910; 892 | 100,000 | 6,147; 2,586 |
| feed | SDK | 4; 7 | 100,000 | 247; 346 |
| feed | gateway | 6; 9 | 100,000 | 2,832; 2,501 |
| feed | command | 698; 795 | 100,000 | 2,402; 3,067 |
| camt.054 | gateway | 24; 4 | 20,000 | 1,762; 1,436 |
| camt.054 | command | 822; 1,100 | 20,000 | 2,025; 2,686 |
| cancellations | SDK | 23; 32 | 2,000 | 657; 758 |
| cancellations | gateway | 37; 152 | 2,000 | 987; 1,081 |
| cancellations | TypeScript | 22; 18 | 2,000 | 636; 334 |
| cancellations | command | 535; 686 | | |
| reservations and commits | SDK | 38; 41 | 2,000 | 1,109; 1,169 |
| reservations and commits | gateway | 115; 76 | 2,000 | 3,427; 2,474 |
| reservations and commits | command | 1,034; 1,309 | | |
| returns | SDK | 43; 41 | 2,000 | 1,789; 1,811 |
| returns of one payment | SDK | 69; 82 | 20 | 1,214; 1,361 |
| returns | gateway | 173; 129 | 2,000 | 3,096; 2,221 |
| returns | command | 589; 762 | | |
| group, legs | SDK | 38; 36 | 1,024 | 103; 102 |
| group, legs | gateway | 76; 75 | 1,024 | 105; 135 |
| group, legs | command | 2,095; 2,491 | 1,024 | 1,988; 2,534 |
| follow | command | 1,181; 1,456 | 583,167 | 4,289; 6,115 |
| export | command | 620; 954 | 583,167 | 1,699; 2,845 |
| audit, live | command | 1,187; 1,460 | 583,167 | 3,412; 4,521 |
| audit, directory | command | 688; 841 | 583,167 | 2,179; 3,667 |
| backup create | command | 859; 1,073 | 583,167 | 1,083; 1,500 |
| backup verify | command | 847; 952 | 583,167 | 2,156; 2,942 |
| move | command | 1,940; 2,393 | 583,167 | 2,038; 2,353 |
| payment after a move | command | 733; 745 | 583,167 | 599; 986 |

The TypeScript client has no reads, and submits no reservations, groups or returns. A camt.053 needs a closed day, and was not timed here.

## The worst gaps

| gap | cause | change | gain by itself |
| --- | --- | --- | --- |
| Bulk payments in TypeScript took 5.7 times as long as in the SDK. | A `Hash` object per digest, a slice per integer, error messages that were built before their check, and object spreads that Node 20 copies slowly. | One-call hashes, reads in place, literal objects. | Alternately on busy cores: 5.4 and 8.0 s before, 3.6 and 3.8 s after. |
| A long statement took 14 times as long on the command line. | The launcher gave `account` the options of a short command, without the optimizing compiler. `--json` also formatted the table. | `--count` and `--date` get the full JVM, and only the printed form is computed. | The compiler alone: 3.0 to 2.1 s. A statement of 20 entries takes the same time, and twice the CPU. |
| A commit, rejection or return at the gateway or the command line waited for a current read of an entry that never changes. | Every read of the SDK first confirmed its freshness, which takes as long as a transfer. | `getReservation` and `getSettledTransfer` read any prefix, and make a current read only if that lacks the entry. | 230 ms each in the simulator's three regions; the test now allows 25. |

## Left as they are

- The gateway's feed took ten times as long as the SDK's, but half of that was its first use. Warm, it serves 100,000 entries, 33 MB of JSON, in 1.4 s.
- Single look-ups cost 30 times a batched one, since each is its own call. `findOutcomes` takes 1,024 keys.
- Returns of one payment run one at a time, because each states the total of those before it.
- A command takes 0.6 to 1 s, nearly all of it the JVM's start, and a group needs four commands.
