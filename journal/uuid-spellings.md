# One UUID, as an ID and as a `TxId`

**Problem.** A `TxId` has at most 35 characters, so a bank writes a UUID there without hyphens. Its key is a hash of that text, and the key of an ID is the UUID itself. [One UUID was paid under both](bugs/unhyphenated-txid-paid-twice.md).

Below, U is the UUID, T(d) and T(D) are the keys of its digits as a `TxId` in lower and upper case, and V is another UETR.

| spelling | keys up to 0.5.0 | keys now | looked up first | linked afterwards |
| --- | --- | --- | --- | --- |
| ID, UETR or alternate ID with hyphens; CSV `id` | U | the same | T(d), T(D) | |
| `--id` or `transfer_id` without hyphens | U, T(d) | the same | T(d), T(D) | |
| `TxId` alone | T(d) | T(d), U | U, T(D), the name key of 0.1.0 | |
| `TxId` alone, in mixed case | its own key | the same | U, T(d), T(D), that name key | U |
| `TxId` beside the UETR U | U, T(d) | the same | U, T(d), T(D), that name key | |
| `TxId` beside V | V, T(d) | the same | U, T(D), that name key, and the spellings of V | U |

**Rules.**

1. No submission loses a key that 0.5.0 recorded. Clients of that release, and programs that hash a `TxId` themselves, therefore collide with whatever they collided with before.
2. An unrecorded key is linked to a recorded spelling before the submission, which then moves no money. A link is a cancellation of the two keys, and the ledger records it as a duplicate.
3. A recorded key keeps its payment. If 0.5.0 paid two spellings, the resend of each has its own entry, and is no conflict.

| first | second | what prevents the second payment |
| --- | --- | --- |
| U | `TxId` alone | the shared key U, also if the two overlap |
| U | `TxId` beside V, or in mixed case | rule 2 |
| `TxId` alone | U, from any client of any release | the shared key U |
| `TxId` beside V, or in mixed case | U, from any client of any release | the link after the first outcome |
| T(d) or T(D) by 0.5.0, or by a program's own hash | any other spelling | rule 2 |

`UuidSpellings` has the rules once. Files, messages, the gateway, the command line and `BankClient.submitWithSpellings` call it. It replaced the link for IDs of 0.4.0, which was one case of rule 2.

## Options

| option | result |
| --- | --- |
| The key of such a `TxId` is U itself. | Rejected by argument. It is atomic in every case, but drops T(d). A resend of the `TxId` alone by 0.5.0 or by a TypeScript program would then pay again, which it does not today. |
| Every sole UUID has T(d) as its alternate ID. | Rejected by argument. It needs no read, but misses upper case, needs a migrated bank, and adds a key to almost every entry. |
| A claim of 0.3.0 makes U point to T(d) before the payment. | Rejected by argument. It would cover overlapping calls with three keys. But a transfer with both U and T(d) then closes a cycle, and [can never be paid](bugs/interrupted-claim-burns-payment.md). |
| `bank migrate` links the old payments. | Impossible: an entry has only the hash. |
| `BankClient.submit` looks the spellings up too. | Rejected by argument. Every transfer of every bank would wait for a read of two more keys. The client cannot tell whether its bank has ever used a `TxId`. |

## With the data of 0.5.0

The real 0.5.0 made 11 payments and one reservation in a sandbox, among them one UUID in three spellings with three amounts. After the upgrade, seven submissions in other spellings, a look-up and a cancellation each gave the earlier entry. All 12 identical resends had their own positions, and none was a conflict.
The command line of 0.5.0 then found new payments by the other spelling too.

## Cost

A look-up before each payment with a UUID, except through `BankClient.submit`. A current read would double a gateway's latency, so only a process's first one is current. Later ones ask f + 1 voters of the home, and concurrent calls share them.
A file of 100,000 rows with UUIDs took 27.6, 18.7 and 21.9 s with 0.5.0, and 25.2, 19.6 and 27.1 s with the look-ups, in alternating runs. The client and four replicas shared four busy cores, so that bounds the cost only roughly. The gateway was not timed.
A `TxId` of 32 hexadecimal digits beside another UETR costs one more entry and one more round. Its look-up is [always current](bugs/stale-spelling-pays-twice.md).

That first read was `getLedgerHead`, which answers only once the state file is saved. A gateway whose state file was locked or unwritable then paid nothing, where 0.5.0 had paid (`conformance-faults.test.ts`).
`refreshLedger` returns no data, and saves nothing.

## What remains

- A transfer has room for two keys. A `TxId` beside V, or in mixed case, shares none with U until its outcome, so two such calls that overlap can both pay (`overlappingCallsWithThreeKeysPayOnce`, an expected failure).
- `BankClient.submit` and the TypeScript client look nothing up. They pay U again if the `TxId` was paid without it: by 0.5.0, or by a program that passed only the hash. They also pay the hash of a `TxId` again after U. `submissionWithoutALookupDoesNotPayAReleasedTxIdAgain` is the expected failure.
- No client can enumerate the mixed-case `TxId`s that 0.5.0 paid (`releasedTxIdInMixedCaseIsNotPaidAgain`, an expected failure).
- With `--uetr-only` a `TxId` identifies nothing, so an ID with hyphens stays another payment.
