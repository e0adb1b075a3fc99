# A payee west of the payer could not match a settled payment

**Found by** an independent, model-run test of the clients.

**Symptom.** Until the payee's midnight, its match of a message with the payer's settlement date got `RJCT` with `FF01`.

**Cause.** A match checked the message's dates and times in the payee's time zone, as if it ordered the payment.

**Fix.** A match uses the easternmost offset. A message that moves money keeps its machine's time zone, which the error names, so a bank's machines need the same `TZ` to repeat each other's messages.

**Cost.** None.

**Test.** `Iso20022Test.payeeWestOfThePayerMatchesItsPayment`.
