# A payee west of the payer could not match a settled payment

**Found by** an independent, model-run test of the clients.

**Symptom.** Until the payee's midnight, its match of a message with the payer's settlement date got `RJCT` with `FF01`.

**Cause.** A match checked the message's dates and times in the payee's time zone, as if it ordered the payment.

**Fix.** A match uses the easternmost offset. A further such test got the same error for the payer's own resend on a more western machine. A date that only the machine's time zone puts in the future is now an error unless the transaction is recorded.

**Second fix.** A pacs.004, and any message with a `BizPrcgDt` without an offset, still got the error. The ID of a follow-up depends on its original, which the validation does not read. Such a transaction now carries the error into its run, and gets `RJCT` with `FF01` only if it would take effect.
Judging every return by the easternmost zone would have been shorter, but would settle one up to a day before its date.

**Cost.** A payment with tomorrow's date may need a look-up for its error.

**Test.** `Iso20022Test.payeeWestOfThePayerMatchesItsPayment`, `westernMachineRepeatsOnlyARecordedPayment`, `westernMachineRepeatsARecordedReturn` and `westernMachineRepeatsOnlyRecordedMessagesWithALocalProcessingTime`.
