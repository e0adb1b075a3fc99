# A resend with only the UETR that 0.2.0 had accepted was paid again

**Found by** a model-run review of the fix for [added UETRs](bug-added-uetr-paid-twice.md).

**Symptom.** A `TxId` is paid, and 0.2.0 answers a resend that adds a UETR. A third form, with that UETR and another `TxId` or none, was paid again.

**Cause.** 0.2.0 recorded nothing for the resend, so no ID leads to the payment.

**Fix.** `AddedUetrSearch` compares each new UETR with the payments that precede the bank's upgrade claim, using their IDs as salts. A transaction that equals one is `pending`, and uses up none of its IDs.
Without that claim, every message would read the whole feed, since tags do not name a version.

**Cost.** One claim for each bank, and one more look-up for each transaction. A message without a settlement date after that claim reads the older feed. A true copy of an old payment needs `--skip-history`.

**Still open.** The third form is paid if its date or details changed too. For a payment of 0.1.0, it is paid if its `EndToEndId` is `NOTPROVIDED`, or if its `TxId` hashes to a version 4 UUID, as 1 in 64 do.
In each case a new, recurring payment has the same message and the same ledger, so only refusing all of those would help.

**Tests.** In `EditedFileTest`: `sendsNoUetrThatTheSecondReleaseMayHaveAdded` and `sendsNoUetrThatMayHaveBeenAddedToAPaymentOfTheFirstRelease`. `sendsNoRewrittenResendWithAUetrThatTheSecondReleaseAdded` is expected to fail.
