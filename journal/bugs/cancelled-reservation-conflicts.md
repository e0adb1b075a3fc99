# Cancelling a reserved payment was a conflict

**Found by** an independent, model-run test.

**Symptom.** After `createReservation(payment, deadline)`, `cancelTransfer(payment)` returned `Conflict`, also if the reservation had failed. A program that waits for `Saved` before it pays in another way never proceeded.

**Cause.** The cancellation compared a payment with the recorded reservation, whose kind differs.

**Fix.** A cancellation's payment also matches a reservation with its content. A submission's does not.

**Test.** `SettlementTest.cancellationWithTheReservedPaymentGetsTheReservationsReceipt`.
