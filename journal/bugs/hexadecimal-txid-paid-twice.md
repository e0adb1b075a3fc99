# A `TxId` of 32 hexadecimal digits was paid twice

**Found by** an independent, model-run test of ISO 20022 messages.

**Symptom.** A paid `TxId` of 32 digits that start with a letter was paid again as `transfer_id`. Under `--uetr-only`, cancelling such a `TxId` of a paid transaction said "Cancelled". An alternate UUID without hyphens made an identical retry a conflict.

**Cause.** The text has three readings: a UUID, a name and a `TxId`. A submission recorded the first two, and marked the pair as a UETR with its `TxId`. The check for banks that do not record every `TxId` took the text for a UUID only.

**Fix.** One rule for every text that can be a `TxId`: its keys are its ID and the key of that `TxId`, marked as derived, and its cancellation and look-up need that check. Only earlier releases paid under the name key alone, so it is looked up as a former key. The ID is unchanged, so a resend of what 0.4.0 paid finds its entry.

**Cost.** A bank that keys on UETRs alone, or paid before its migration, must cancel an unrecorded UUID with its hyphens. A first version rejected its submission too, which stopped all payments of such a program; it is now compared with the resend index. Since 0.4.0 omitted the `TxId` key of such an ID, a `TxId` of 32 digits that starts with a letter waits for one look-up (`HexadecimalTxIds`).

**Under `--uetr-only`** no key records a `TxId`, so its digits were paid again as `transfer_id`. Such a transaction now first records a marker, unless the digits are its own UETR. An unrecorded UUID without hyphens that has a marker is an error in the gateway and the command line.
The marker is no key of a payment, so the bank can reuse the `TxId`. It costs one entry and one round for such a transaction, and one read for such an ID. What 0.4.0 paid under that policy left no trace of its `TxId`, and the SDK gets only the `TxId`'s hash.

A marker without a receipt first made its payment unknown, as an independent, model-run test showed. The call now ends with the marker's refusal (`suspendedBankGetsARefusalForAHexadecimalTxId`).

**The SDK and pacs.028** did not link a `TxId` to what 0.4.0 paid under its digits, as an independent, model-run test of the clients showed. A pacs.028 now does. The SDK cannot, since it gets only the hash, so `kestrel bank migrate` links every such payment of the feed, in lower and in upper case.

**What remains.** Under `--uetr-only`, such a `TxId` that 0.4.0 or an SDK paid is paid again as a `transfer_id`. The entry has only the UETR, so the ledger equals one in which the digits are a new UUID. `UetrOnlyResendTest.doesNotPayAHexadecimalTxIdOfTheSdkAgain` is expected to fail. Three holds were considered, and none was built:

| hold an unrecorded UUID without hyphens | why not |
| --- | --- |
| always | That was the first version. It stops every payment of a program that omits hyphens. |
| unless it has a UUID's version and variant | It stops programs whose IDs are hashes, and misses a `TxId` that is a UUID. |
| if a payment without a marker has its accounts and amount | The ledger has no index by content, so each machine would need one of the bank's whole history. A JSON call's entry equals any other payment, so it would hold such a program's recurring amounts. Only the entries of 0.4.0's messages can be told apart. |

**A failed attempt.** The SDK cannot tell from its hash whether a `TxId` is hexadecimal, so a prototype submitted a marker of that hash beside every such payment. The expected failure passed.
But 100 payments made 200 permanent entries, and of 200 concurrent payments, which the client's limit allowed, only 100 were saved. That would halve the capacity of every SDK program with this policy, whatever its `TxId`s are, and would not cover 0.4.0. It was not kept.

**Test.** `UetrOnlyResendTest.doesNotPayAHexadecimalTxIdAgainAsTransferId`, `Iso20022Test.findsAHexadecimalTxIdThatTheFourthReleasePaidAsAnId`, `HistoryLinkerTest`, and `PaymentIdentityTest.paysAHexadecimalTxIdOnceInEitherOrder`, `findsAnAlternateIdWithoutItsHyphens` and `answersNothingByTxIdForABankThatKeysOnUetrs`, in the gateway's tests.
