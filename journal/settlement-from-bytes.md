# Executing reservations, answers and groups from their bytes

With instant payments, execution took over 40% of a thread at 20,000 reservations a second. A reservation or its answer cost 2.6 to 5 µs, against 1.9 µs for a payment, and a quarter of it was in `RowTable.findSlot`.

Each was decoded into a `Transfer`, and encoded twice again. It looked its accounts up twice, although the chunk had already found them. Its holds, its reservation and its banks were then cache misses, one after another.

**Constraint.** A snapshot lists the rows of reservations and holds in their order in memory. So the heap of deadlines and the removal of rows had to stay as they are, move for move.

## Method

`SettlementBenchmark`: 10,000 skewed banks, a million accounts, and 600 cuts of 1,000 transfers, with answers 14 cuts later. A figure is the thread's CPU time per entry in the median cut, and the median of eight rounds.
The machine was a shared AMD EPYC whose speed changed by a factor of two within a minute, so runs one after another showed nothing. The builds of one row therefore ran at the same time, on one core each. Compare within a row only.

| ns per entry | before | from the bytes | + holds and reservations ahead | + banks ahead | + counts and page generations ahead | + legs ahead |
| --- | --- | --- | --- | --- | --- | --- |
| reservations and answers, on a restored ledger | 2,700 | 2,050 | 1,710 | 1,470 | | |
| reservations and answers | 2,680 | | | 1,470 | **1,330** | |
| groups of two legs | 1,650 | 1,490 | | | 1,350 | **1,240** |
| payments, on a restored ledger | 720 | 740 | 660 | 680 | | |
| payments | 550 | | | 440 | 510 | |

A reservation now allocates 212 bytes instead of 743. The payments' differences are within the noise.
All builds printed the same digest of the entries and the final snapshot. So did the first and the last for 60 seeds of `SettlementPropertyTest`, with 31,076 entries.

## Roofline

A payment touches about 9 cache lines that it shares with no neighbor: for each account a slot, a page reference, the page's header and the row, and its request. A reservation or an answer touches about 24, with two holds and its own row.
At 120 ns per miss and 8 misses in flight, that is 135 and 360 ns, by calculation. Both run at 3.7 times that, so a reservation now costs what its rows do. A third of its time is in the loading passes.
At 80,000 entries a second, which 40,000 instant payments are, execution's rules take 0.11 of a core instead of 0.21.

## What was not kept

| attempt | result |
| --- | --- |
| an index at most an eighth full, for tables below 262,144 rows | 1,280 against 1,330 ns, for four times the memory. Collisions are not the cost: the first miss is. |
| evicting the caches between cuts, to imitate a replica | It gave 1.0 to 1.7 times the time and the same order of the builds, and took four times as long. |
| starting each round from a snapshot | A restored ledger copies each page at its first write, which added 34 bytes per entry. |

A group is still decoded, for its signers and its legs' IDs, which is a fifth of its time. Its two signatures cost a verifier over 25 times its whole execution, so that stays.
