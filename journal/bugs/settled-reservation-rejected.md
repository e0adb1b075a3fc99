# The resend of a committed reservation was rejected

**Found by** an independent, model-run test of ISO 20022 messages.

**Symptom.** A pacs.008 was reserved and committed. Its unchanged resend without `--reserve-for` got `RJCT` with `AM05`. So did the resend of a plain payment with that option.

**Cause.** The comparison of two transfers includes their kind. But the kind comes from the call, and the message is the same.

**Fix.** A transaction that conflicts with an entry of the other kind is compared again as that kind. Every reservation in a result is followed to its end.

**Rejected.** Making the two kinds equal in `PaymentResolver`. `POST /v1/transfers` and `BankClient.submit` would then answer "saved" with the result `RESERVED`, and their callers take every result but `OK` for a failure that needs a new ID. There the caller has chosen another operation, and the conflict shows the reservation.

**Test.** `Iso20022Test.resendThatAsksForAReservationHasTheStatusOfItsPayment` and `resendWithoutTheReservationOptionAddsItsUetr`.
