# One format for every kind of transfer

**Problem.** Rules version 4 adds second keys, cancellations, migrations, reservations, groups and returns. The pool, the marks, receipts, feeds, statements and the SDK all assumed one kind of item, with one entry each.

**Decision.** Every item is a `Transfer` with an `Action`, and every outcome a `TransferEntry`. A reference length of 255 introduces the further fields, so a plain transfer keeps its bytes. Three invariants follow:

1. `ok` still means that the amount moved from payer to payee. Other successes have their own codes, so code that knows no reservations cannot report a hold as paid.
2. A request's entries follow from its bytes and marks. Voters compute positions without executing.
3. Execution drops no request.

| alternative | why not |
| --- | --- |
| An entry kind per operation | Each reader of links, feeds and receipts would need a case per kind. |
| Entries that record the network time | A field in the five kinds that use it adds no entry, and a receipt then shows why a commit was late. |
| Execution drops a version-1 request after its bank's migration | A later batch may have marked one of its IDs, and a duplicate entry would name a key that is never recorded. Voters refuse such a request instead. Moving a bank between active regions must solve this again. |
| Execution verifies co-signatures | Up to 256 verifications per group on every replica's ordering thread. A co-signature carries its key, so the request's check covers it without state. The price: over f liars in one region could debit another region's bank, which the audit finds. |
| A key policy that can change | In either direction, a resend that gains or loses an identifier would pay again. |

## State

Held amounts are in a side table, behind a flag in the account's row, so an account stays at five words. The rows of open reservations are themselves a heap by deadline, in copy-on-write pages: a snapshot copies no row, and a restore sorts nothing.
With 1,048,576 reservations due at once, a cut's 1,024 expiries took 2.9 ms of CPU on average and 20 ms at worst (`ExecutionBenchmark.measureExpiry`, one run).

## Credit copies

The first design forgot the payee. A migrated payer's entry lands in the feed of a bank whose programs of 0.3.0 cannot decode it. Such a payment now takes two entries.
The first attempt put the copy directly after its payment, which broke invariant 2: whether a payment settles depends on state. The copies therefore follow the batch's requests, and the payee is credited there, so that its statement never shows it spending the money first.
On an upgraded sandbox, the `kestrel` of 0.3.0 paid, read such a credit in its feed, statement and balance, and verified its receipt. No automated test runs that program.

## The audit of returns

The audit reads each entry once. Records in the duplicate finder would have doubled its temporary files. A file with one keyed 64-bit digest per position adds 8 bytes to the 28 per entry.
The audit checks that recorded network times never fall. It cannot check their values, since empty batches leave no entry.

## Cost for plain transfers

`ExecutionBenchmark` of 0.3.0 and of commit `014c327f`, alternating in one JVM on 4 cores of a busy machine, 24 rounds each, in ns of CPU per transfer:

| accounts | 0.3.0, best and median | version 4, best and median |
| --- | --- | --- |
| 4,000 | 74, 95 | 84, 134 |
| 1,000,000 | 175, 300 | 143, 249 |

With all accounts in the cache, execution misses the goal of 3%: it is 10 to 40 ns slower, under 1% of a home transfer's 4.5 µs. The second row shows the noise.
A later change reads each account's page less often, and is not measured. Repeat the comparison on an idle machine.

## Tests

`SettlementPropertyTest` compares 400 random operations per seed with a reference model. Its first run failed 17 of 30 seeds, and the model was at fault: it did not release a daily total on expiry. 1,000 seeds pass (`-DseedCount=1000`).
