# A `TxId` of 32 hexadecimal digits was paid twice

**Found by** an independent, model-run test of ISO 20022 messages.

**Symptom.** A paid `TxId` of 32 digits that start with a letter was paid again as `transfer_id`. Under `--uetr-only`, cancelling such a `TxId` of a paid transaction said "Cancelled". An alternate UUID without hyphens made an identical retry a conflict.

**Cause.** The text has three readings: a UUID, a name and a `TxId`. A submission recorded the first two, and marked the pair as a UETR with its `TxId`. The check for banks that do not record every `TxId` took the text for a UUID only.

**Fix.** One rule for every text that can be a `TxId`: its keys are its ID and the key of that `TxId`, marked as derived, and its cancellation and look-up need that check. Only earlier releases paid under the name key alone, so it is looked up as a former key. The ID is unchanged, so a resend of what 0.4.0 paid finds its entry.

**Cost.** A bank that keys on UETRs alone, or paid before its migration, must cancel an unrecorded UUID with its hyphens. A first version rejected its submission too, which stopped all payments of such a program; it is now compared with the resend index. Since 0.4.0 omitted the `TxId` key of such an ID, a `TxId` of 32 digits that starts with a letter waits for one look-up (`HexadecimalTxIds`).

**Test.** `PaymentIdentityTest.paysAHexadecimalTxIdOnceInEitherOrder`, `findsAnAlternateIdWithoutItsHyphens` and `answersNothingByTxIdForABankThatKeysOnUetrs`, in the gateway's tests.
