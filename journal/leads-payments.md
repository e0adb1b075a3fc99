# Leads on payments and files that needed no change, or remain

| lead | result |
| --- | --- |
| `RJCT` with `RC01` ignores the client's sent IDs. | Fixed earlier. `EditedFileTest.refusesNoUnroutableTransactionThatAnEarlierSubmissionMayRecord` now covers it. |
| A second UETR gets `ACSC` while the payee is unlisted. | Fixed earlier: such a resend is submitted, and takes its link. |
| A file reads the directory once. | Fixed earlier: each page reads it, and a request leaves only by a recent one. |
| With slow quorums no routed payment leaves. | That is the promise of 5 s. The status is `PDNG`. |
| A return is built from a stale status. | That status includes all of this client's returns. Another client's can take the index at any time, and the result `return_conflict` moves no money. |
| The name of a commit, a return or a group records no `TxId` key. | These kinds have no `TxId` and no alternate ID, and no interface can resend one by a `TxId`. Taking that key would make a commit conflict with an unrelated payment. The same name as a payment's ID is a conflict. |
| `alternate_id` is recorded under `--uetr-only`. | It is a UUID that the caller states as a key. Dropping it would pay a resend by that UUID again. |
| Concurrent first calls with a `TxId` each submit a migration. | One entry records the policy. The others have `already_migrated`. |
| One serial read for each name of a batch. | Fixed earlier: the keys share look-ups. |
| A sole UETR that 0.2.0 answered with `ACSC` is paid again. | That release recorded nothing for it, so the ledger equals one without that resend. A file holds it by its `EndToEndId`, which a JSON call lacks. |
| A `--batch` of 0.3.0 ends with "invalid reply" after the migration. | That program cannot decode the migration's entry in its feed. It sends nothing. |
| A total of `1.25050E+03` is a wrong sum. | Fixed earlier. |
| A file on a stale ledger says that the bank is not migrated. | It now names the staleness. |
| A commit's camt entry lacks `ALTERNATE_ID`. | [Fixed](bugs/commit-lacks-reservation-keys.md). |
| A JSON batch is one call, so one sent key delays the refusal of the others. | Open. It delays an answer, and changes none. |
| A group file of 0.4.0 with one bank's signatures under two keys is an error when it is repeated. | [Fixed](bugs/merged-group-drops-signature.md). |
| The TypeScript client ignores a cancellation's content digest. | Fixed earlier: `content.ts` compares it, with shared vectors. That client cancels only by keys, so it has no content to write. |
| A gateway of 0.4.0 reports a conflict for a return that was recorded with its message's reason. | True by reading, for a bank that sends one message through both releases. That program submits an empty reference, and compares it. No money moves, and this release answers `ACSC`. Only dropping the reason would avoid it. |
| Each repetition of a large pacs.004 redoes the earlier pages. | Open. A recorded return is not sent again, but its original is read again, since its ID depends on that. It delays an answer, and changes none. |
| A batch's name is bound by a hash that counts typographic punctuation. | True, and needed to finish a batch of 0.4.0. A file whose apostrophes were replaced sends nothing. |
| Removing that punctuation can equate two names in GBK or Shift-JIS, whose bytes are read as Windows-1252. | True by reading, as for the removal of letter case in 0.4.0. A reused ID with equal accounts and amount can then be `already_settled` instead of a conflict. Not reproduced. |
| Three returns ended with an exception. | Not examined. |

## Options that can pay again

| option | why no other default is safe |
| --- | --- |
| `--skip-history` | The default holds the transaction, and pays nothing twice. Earlier releases recorded too little to tell a resend with new IDs from next month's payment, so only the bank can end the hold. `--new-payment` does so for one transaction. |
| another `--batch` name | A file without IDs equals next month's, byte for byte, so the name is its only identity, and has no default. Holding equal rows under a new name would stop every recurring payroll, and a time limit would only move the doubt. |
