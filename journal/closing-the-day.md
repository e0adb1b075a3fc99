# Closing the day, and past balances

**Problem.** An entry's time comes from its own chain and is not monotonic in position, so a day had no last position. The client computed a past balance by undoing every later entry:
40 s for 1.6 million. Statements were read at 1,100 entries/s. The tests missed both costs because their accounts had a few hundred entries.

## The closing position

| option | result |
| --- | --- |
| the cut's timestamp | The coordinator's clock alone could close any number of days for good. |
| an operators' command | It needs a signature every night, and closes late. |
| the time that a majority of the executed chains has reached | Chosen. With three regions or more it lies between two correct clocks. |

The day ends before that cut, not after it. Otherwise the first transfers after an outage would be booked to a day that had ended before they were submitted.

A closing entry would give a receipt from one replica. But an auditor could not check its position, since entries do not show the empty batches that decide it, and every reader of entries would need a new kind.
So the positions are in the snapshot, at 16 bytes a day, and f + 1 voters sign them like a balance. There are two costs. An offline audit does not show days. And a close does not change the ledger size,
so voters that lag by one cut can answer `DAY_NOT_CLOSED` just after others stated the position. That is why it is a failure and not a signed answer.

## Past balances

| option | result |
| --- | --- |
| balances in the entry | It changes released bytes, and shows the payee's balance to the payer. |
| all balances at each close | 15 MB a day for a million accounts. It helps neither other positions nor older history. |
| samples in the ledger state | Every snapshot would grow by over 1 GB a day at 40,000 transfers/s. |
| samples in a local index that is derived from the entries | Chosen. One code path covers execution, backfill, restore and upgrade. |

Only the last was built; the other figures are estimates. The index needs no agreement, because f + 1 voters must state the same balance from their own indexes.
Execution of a transfer is unchanged. Over 17 million entries, a low-priority worker spent 0.24 µs per entry with 4,000 accounts and 0.76 µs with a million: 1% to 3% of a core at 40,000 transfers/s.

The samples also serve as forward links, so a day is read oldest first in constant memory.

## Measurements

`StatementBenchmark DIRECTORY 10000000 bin/kestrel 101 200 207 300 400`, in the tests of `cli`. Four replica processes and the clients shared 8 virtual CPUs of a busy machine with a real disk.
Each cell has three consecutive runs, the first with cold JVMs. Accounts 207, 300 and 400 were measured before short gaps were joined, which does not apply to them.

| past balance, ms | SDK | gateway | CLI, with its start and the AOT cache |
| --- | --- | --- | --- |
| 101: 10 million entries | 29, 20, 9 | 438, 23, 11 | 751, 603, 518 |
| 400: 100 entries | 16, 5, 5 | 919, 23, 14 | 565, 644, 748 |

Without the AOT cache, and at a load average of 50 to 85, the CLI took 1.6 to 3.1 s.

| day's statement / bank's feed, thousand entries/s | SDK | gateway | CLI |
| --- | --- | --- | --- |
| 101: the whole feed | 156/327, 370/567, 472/562 | 48/72, 68/89, 67/89 | 99/101, 101/104, 105/102 |
| 200: every second entry of its feed | 182/628, 181/594, 187/594 | 43/66, 48/79, 49/85 | 57/99, 62/97, 58/92 |
| 207: every 50th entry of its feed | 22/653, 23/700, 20/440 | 14/88, 15/89, 14/96 | 13/101, 13/80, 12/88 |
| 300: its whole feed, every 100th entry of the ledger | 14/9, 11/8, 14/9 | 8/4, 10/6, 11/6 | 6/4, 8/6, 8/5 |

Account 101 was repeated on `dee5b62b`, on 32 idle cores. A past balance took 5 to 636 ms. The statement's rate was 0.44, 0.55 and 0.64 of the feed's in the SDK,
0.72 to 0.89 in the gateway, and 0.98 to 1.15 in the CLI. Only the SDK's first run, with cold JVMs, is below half.

**Wrong guess.** One proof per run of consecutive entries seemed enough. Account 200 then got 25 to 63 thousand entries/s in the SDK, a sixth of its feed, in a ledger of a million entries.
A range now spans gaps of up to six transfers that the bank may read anyway.

**Not reached.** An account that is a small part of a dense feed needs a proof per entry, where the feed needs one per thousand. Its statement stays below half the feed's rate per entry.
Concurrent scans at several voters would be the next step.
