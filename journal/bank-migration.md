# Payment files without claims, and the migration of a bank

## Problem

Up to 0.3.0 a transfer had one key. Payment files built more from claims, failed transfers of 0 XXX, of which there were twelve kinds, and from four searches of the feed.
The other interfaces knew neither, so a look-up showed a claim as a failed payment. Seven known issues remained, and each submission cost time in proportion to the feed.

## A row is one transfer

| field | value |
| --- | --- |
| `id`, `alternateId` | the row's ID; or the UETR and the key of the `TxId` |
| `detailsHash` | the details, and for pacs.008 the `EndToEndId`. The salt is the accounts and the amount: an ID as the salt, as in 0.2.0, cannot be recomputed by a resend that keeps only the other ID. |
| `fileHash` | 64 bits of the file's rows, and 64 of the row's trailing zeros. It decides only the exit code and a batch's name, so no comparison of payments uses it. |

A `TxId` now names one payment. That removes the case behind most claims, a `TxId` that is unique only when it has no UETR. A bank that reuses them says so once, and its `TxId`s are no keys.

### A batch is immutable

| option | result |
| --- | --- |
| A claim for the name, as before | A second entry for a one-row file, and a transfer that is no payment. |
| IDs from the name and the row's number | Changes the derivation, and an inserted row shifts every later one onto another row's ID. |
| The name's key as the first row's only ID | The row's documented ID would be unrecorded, so a look-up would certify its absence. |
| **The name's key as the alternate ID of one row** | One more round trip, and no entry. |

The first row must not depend on the file's order: a second run that sent another row with the name's key would use up that row's ID.
For the same reason, the loser of a race between two different files can use up one ID of the winner.
The first design accepted that as a true `conflict`, and chose the row with the lowest ID. An independent, model-run test showed worse: if both first rows are occurrences of one content, the used-up ID resolves to the winner's first payment, and an unpaid row was `settled`.
The first row is now the lowest occurrence of its content, so such an ID is always a conflict, and the winner pays that row under a replacement ID.

A pending result used to show the IDs of a batch whose name was not bound. The same test cancelled one, and an edited file then paid that row under another occurrence. Such a result now has no IDs.

A row of another file is a `conflict` only once the first file is finished. Otherwise its next step, a new name, would pay a row that the first file pays later. The last row therefore waits for all others, and carries an end key.

## The migration

Once the ledger refuses a bank's old format, its earlier payments are a fixed set. One scan indexes it.

| where the index is | result |
| --- | --- |
| In the ledger, as further keys | Those are claims again, one or more for each old payment. A salted `EndToEndId` cannot become a key at all. |
| Built by the first submission that needs it | A machine without a persistent disk scans the feed for each file. |
| **A local RocksDB directory, built by `kestrel bank migrate`** | Each machine runs the command once. Without the index, rows that need it are `pending`. |

### One rule for pacs.008

0.3.0 had a table of four cases for when a new ID may belong to an old payment, and each known issue was a history outside it. For example, 0.2.0 answered a resend that added a UETR and recorded nothing, and one `TxId` in 64 hashes to a valid UETR.
The ledger has the same bytes for such a resend and for next month's payment, so no rule is exact. The new one fails closed: equal accounts, amount and `EndToEndId` hold the row, unless both sides are known to have a UETR.

A limit on the age of the old payment was rejected, since a resend may have any date. The cost is a decision for each recurring amount with a fixed `EndToEndId`.
A transaction still costs one hash for each old payment with its accounts and amount, because of the salt.

### What cannot be indexed

0.1.0 left no trace of a batch name except in its IDs, which are hashes of the name, the content and an occurrence number. A new name has to be tried against the index.
An interrupted run may have paid any of the first 16,384 occurrences alone, and trying them for every content is what made a one-row batch of 0.3.0 take minutes.

Most of those entries are single transfers. Their IDs are counters or generated UUIDs, and only 5 hashes in 64 look generated.

| search of the contents whose IDs look generated | result |
| --- | --- |
| None | Constant cost, but 5 in 64 edited one-row batches are paid again. |
| The first occurrence, and 16,384/n occurrences of the n-th content | The first design. It paid an edited batch again if its run was interrupted, no recorded row was the first with its content, and every recorded ID looked generated. |
| Complete | Exact, but 50 minutes of CPU time for each new name after a million distinct payments (calculated). |
| **Complete up to 4,096 contents; with more, the file is held** | Never pays twice. A bank with more states with `--skip-history` that a name is new. The first occurrence is still tried, since an ID is better evidence than a statement. |

The first design also counted the 16,384 occurrences from 0, and missed a paid row that far behind a row that the file still had. The search now counts from the last occurrence that the file can match.
It also runs if the name has a claim of this file, since 0.2.0 made claims after a shallower search.

## Tests

| test | what it runs | what it found |
| --- | --- | --- |
| `ReleasedFileTest` | The files of all three released programs, after the feed that those recorded, and after each prefix of it. `payment-files/src/test/releases/record` wrote both. | The salt of a UUID without hyphens was taken from the wrong spelling. |
| `PaymentFileModelTest` | Seeded edits, kills and delayed requests on a simulated ledger, also after an earlier release. | A sorted copy of a batch of 0.1.0 matched other rows with the old payments, yet passed for the file that had the name. The name's hash now covers which rows are matched. |
| `PaymentIdentityModelTest` | Files, gateway, CLI and SDK on two machines, against real replicas with outages and kills. | Its own check for open answers showed that its outages had no effect: suspensions are counted, and it resumed too often. |

On 0.3.0, without the calls that that release lacks, the last fails at its second invoice: a row that a file had paid is a conflict for `transfer submit`.
Neither model found the race of two batches with equal rows, since their rows all differ.

On real processes, each released program was also killed during a batch of 30,000 rows. After an interrupted and repeated migration, a second machine finished all three, each with exactly 30,000 payments. New files of the released programs then added no entry.

## Time

Wall time of `kestrel transfer submit --file` with one row, JVM start included, at commit `cabf5b01`: the median and the range of five alternating runs. The client and both sandboxes shared 4 cores of a busy machine, with a real disk.
The comparison is not clean: by mistake, the empty ledger had three regions of 4 replicas, and the large one had one.

| file | new bank, empty ledger | migrated bank, 20 million entries of 0.3.0's files |
| --- | --- | --- |
| CSV | 2.20 s (1.84–3.59) | 2.27 s (2.12–3.28) |
| `--batch` | 2.05 s (1.95–2.83) | 2.58 s (2.10–3.89) |
| pacs.008 | 2.94 s (2.50–4.01) | 3.44 s (2.71–4.25) |

The batch misses the goal of 20%. That bank's index had 32 KiB, so the likely cause is the constant cost of loading RocksDB and of a few more look-ups; this was not measured separately. The migration took 155 s.

A repeat at `10b79238` used two equal sandboxes of 4 replicas on tmpfs, and seven alternating runs after one warm-up. Three of its 11 cores ran other tests.
The SDK had paid the 20,024,376 entries, for the same bank. That bank started migrated, so this shows the cost of the ledger's size, and does not repeat that of the migration's index.

| file | empty ledger | 20 million entries | change |
| --- | --- | --- | --- |
| CSV | 2.43 s (2.21–2.89) | 2.39 s (2.31–2.74) | −2% |
| `--batch` | 2.58 s (2.21–2.69) | 2.60 s (2.34–2.89) | +1% |
| pacs.008 | 3.26 s (2.68–3.99) | 3.01 s (2.68–3.75) | −8% |

The 24 files added 25 entries to the empty ledger: one each, and the key policy.

A third run, at `81020754`, had the same set-up on 12 cores of its own, 20.1 million entries, and three alternating runs after one warm-up. Each file added one entry.

| file | empty ledger | 20 million entries | change |
| --- | --- | --- | --- |
| CSV | 1.58 s (1.53–1.66) | 1.58 s (1.54–1.79) | 0% |
| `--batch` | 1.62 s (1.59–1.68) | 1.74 s (1.68–1.85) | +7% |
| pacs.008 | 2.08 s (1.82–2.32) | 2.12 s (1.95–2.19) | +2% |

A CSV file of a million rows with `-Xmx192m`, on one region of 4 replicas, took 60.6 s and 60.5 s, and 52.8 s with 0.3.0 between those runs. The client used 52, 51 and 48 s of CPU time. Other tests shared the 4 cores, so this needs a clean repeat.
