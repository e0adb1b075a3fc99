# A payment of 0.1.0 was paid again outside a file under a new UETR

**Symptom.** 0.1.0 paid a pacs.008 transaction under its UETR. The SDK, the gateway, the command line and the TypeScript client paid a resend with the same `TxId` and a new UETR.

**Cause.** 0.1.0 recorded no `TxId` beside a UETR, so no look-up by ID finds the payment. Only payment files compared content, through the migration's RocksDB index.

**Fix.** `kestrel bank migrate` exports the payments for which files hold a new UETR into one sorted file, the resend index. `HistoryCheck` searches it for every Java interface, and `resend-index.ts` for TypeScript.
A missing, corrupt or foreign index refuses the transfer. A payment file has the `EndToEndId`, so it narrows the same set further.

| option | result |
| --- | --- |
| A ledger key for each old content | It needs no local file, but those keys are claims: up to one entry for each old payment. |
| Each client scans the feed | Every start of a process would cost time in proportion to the history. The TypeScript client reads no feeds. |
| The SDK opens the RocksDB index | A native library in every bank's program, in two languages. |
| Only payments whose ID has the form of a UETR | Fewer refusals. But 0.2.0 acknowledged a UETR that a resend added to a `TxId`, and recorded nothing, so a resend that keeps only that UETR would be paid again. |
| **A sorted file with a checksum** | One binary search, only for a bank with a history, and only if both keys are unrecorded. |

**Cost.** A recurring amount between the same accounts needs a confirmation each time, since a single transfer has no `EndToEndId`.

**Tests.** `BankMigrationTest.possibleResendUnderANewUetrNeedsAConfirmation` and `onlyANewUetrWithATxIdNeedsTheResendIndex`, `UetrOnlyResendTest`, and `payment-identity.test.ts`.
The other tests of a bank with a history now give their client an empty index; their assertions are unchanged. The simulated `IdentityTraffic` has no pacs.008 payment of an earlier release, so its clients confirm their payments as new.

## Two follow-ups

**One voter could turn the check on.** In an upgraded network, the SDK believed the first voter that denied that a bank started migrated. That used to cost only look-ups, but now refused a new bank's UETR and `TxId`.
Either answer now needs f + 1 matching voters (`SubmissionTest.oneVoterCannotMakeANewBankNeedAResendIndex`). The TypeScript client hears a quorum before it sends, and was not affected.

**`sdk-parity.test.ts` failed once on a busy disk,** with unknown instead of refused. After a conflict, the TypeScript client wrote a refusal for a key that it had only looked up.
If that write outlasts its timeout of 1 s, the next submission of the key takes it for another process's refusal. The failing sequence matches, but the delay itself was not reproduced.
A call whose items all have outcomes now writes no refusal.
