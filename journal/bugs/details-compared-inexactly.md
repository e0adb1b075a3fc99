# Different details matched, and equal ones did not

**Found by** an independent, model-run test of ISO 20022 messages.

**Symptom.** Swapped parties, another instructed currency and `004711` for `4711` matched a credit. Another letter case of `EndToEndId` was a conflict.

**Cause.** The details hash sorts the values of each top-level element, reads digits as numbers and omits `Ccy`. It takes `EndToEndId` as it is.

**Fix.** The lower half of a transaction's file hash, which only repeated a part of the details hash, now holds an exact hash: paths, order and currencies, without case and punctuation. It decides wherever the entry has one.

**Options.** A new details hash would make every match by a payee on 0.4.0 fail.

**What remains.** Entries of 0.4.0 are compared as before: they hold nothing else.

**Cost.** 0.4.0 reports a later release's transaction as paid by another file.

**Test.** `EditedFileTest.comparesATransactionsDetailsExactlyExceptForSpelling`; `ReleasedFileTest.recognizesWhatTheFourthReleasePaid` for the entries of 0.4.0.
