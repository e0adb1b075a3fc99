# Reservations, groups and returns outside execution

Execution decides each operation. This entry covers how a bank learns its state, how voters check a return, and what balances show.

## One look-up for three questions

A payer needs the entry that ended its reservation, a signer a group's outcome, and a payee the last return of a transfer. Another region usually ordered that entry, and may be down.

| option | cost | verdict |
| --- | --- | --- |
| The client scans its statement from the reservation on | grows with the account's traffic; for a group that was never submitted the scan has no end | rejected on paper |
| A local index beside the balance index | needs the whole history on each replica, and a hash table on disk | rejected on paper |
| Keys in the ID runs, which cover all regions | one key for each ended reservation; groups and returns have theirs | chosen |

`FindSettlement` has f + 1 voters sign the deciding position at one checkpoint, and then one voter proves the entries. The last return is found by exponential search over the consecutive return indexes.
A group without an entry is `expired` if the voter's network time had passed its expiry before the index was read. The query carries the hash of the terms, so another use of the same ID counts as no entry.
That also keeps a bank from probing another's IDs.

Before the index had all regions' keys, the same code answered `open` for an ended reservation and "nothing returned" after six returns. Four directed tests showed it, and the call refused until the runs existed.

All end keys share one bank ID, so their look-ups wait in the queue of their caller instead (`ReadBudgetTest.settlementReadsWaitInTheQueueOfTheirCaller`).

## Checking a return

A return states its original's amount and the total so far. Both are facts about entries that never change, so the check is part of a request's signature check, and the existing attestations cover it.
A voter that lacks an entry retries for 2.5 s, and then treats the request as invalid. Without that bound, a return that names a future position would stay in the pool.

The first SDK batched returns with payments, so a hand-built false return left the payments of its request unknown. Returns now travel alone, at one signature each.
A connection sends its returns of one original in sequence. Otherwise concurrent partial returns would all take the same index, and all but one would fail with `return_conflict`.

## No balance inside a group

Legs may overdraw an account between two entries, so a balance at such a position must not be shown.

- Refusing the position breaks paging: a statement's `first_position` can lie inside a group, after the account's last leg.
- Rounding down makes the next page skip that leg.
- Rounding up is correct for both. A group counts at its first entry, and a statement's page grows to hold all the account's legs of it.

## Held amounts without a rebuild

A wider sample would have forced every replica to index its whole history again. Instead, a sample with a held amount takes a second frame, and the saved state ends with an optional table.
`BalanceStatement` has version 2 only if something is held, which never applies to a bank that has not migrated.

## One binary file for a group

JSON was the first plan. The SDK has no JSON library, so a Java bank could not have signed a file from the command line. All three interfaces therefore pass the same bytes, and `group show` prints what is signed.

## Mistakes

- A group counted as one transfer in the pool. A bank's 2,048 requests of 250 KB would have held 500 MB. Legs now count as transfers, and co-signatures as requests.
- A leg showed its derived ID as `transfer_id`. That is no key, so an independent test looked it up as `not_recorded` and cancelled it. Legs now show none.
- The mutation in which one voter decides a look-up survived 20 seeds. The liar had code to forge that answer, but never recognized the call. It does now, and a directed test detects the mutation.
- Seed 46 of the `settlement` scenario returned a statement that ended at position 55 with a checkpoint of size 59, since a page had been proved under a newer checkpoint. A statement now has the checkpoint of its balance.

## Not measured

The 20,000 seeds, the capacity of plain transfers, the p99 of `peak.toml` with these operations, and the delay by a million expiries remain to be run.
`kestrel bench` checks the payees' commits and returns in the ledger, but does not time them.
