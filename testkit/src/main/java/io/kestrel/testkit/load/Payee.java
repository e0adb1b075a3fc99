package io.kestrel.testkit.load;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import io.kestrel.testkit.traffic.ReservationAnswer;
import io.kestrel.testkit.workload.Traffic;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * Acts for payees' banks on what their feeds deliver: it commits, rejects or ignores a reservation,
 * and returns some payments. Thread-safe.
 */
final class Payee {
  private final Traffic.OperationShares operations;
  private final int issuerBankId;
  private final FeedTargets feedTargets;
  private final AtomicInteger openCount = new AtomicInteger();

  Payee(BankPlan plan, FeedTargets feedTargets) {
    this.operations = plan.workload().traffic().operations();
    this.issuerBankId = plan.traffic().getBanks().getIssuerBankId();
    this.feedTargets = feedTargets;
  }

  /** Starts the submissions of {@code bank}, which owns the payee's account of {@code transfer}. */
  void answerEntry(BankClient bank, TransferReceipt entry, Transfer transfer) {
    if (entry.getResult() == ResultCode.RESERVED && operations.answersReservations()) {
      answerReservation(bank, entry, transfer);
    } else if (entry.getResult() == ResultCode.OK
        && transfer.getKind() == TransferKind.PAYMENT
        && entry.getBankId() != issuerBankId) {
      RandomGenerator random = ReservationAnswer.createRandom(transfer.id());
      if (random.nextDouble() < operations.returnShare()) {
        // The second return exceeds what is left of the payment.
        long amount = transfer.amount() * 3 / 5;
        for (int index = 0; index < 2; index++) {
          trackCall(bank.returnTransfer(drawId(random), entry.getPosition(), amount, new byte[0]));
        }
      }
    }
  }

  boolean hasOpenCalls() {
    return openCount.get() > 0;
  }

  private void answerReservation(BankClient bank, TransferReceipt entry, Transfer reservation) {
    RandomGenerator random = ReservationAnswer.createRandom(reservation.id());
    switch (ReservationAnswer.drawAnswer(random)) {
      case COMMIT ->
          trackCall(
              bank.commitReservation(
                      drawId(random), entry, reservation.amount() / random.nextInt(1, 3))
                  .thenAccept(
                      outcome -> {
                        if (outcome instanceof Outcome.Saved(TransferReceipt commit)) {
                          feedTargets.recordReceipt(reservation.payerAccount(), commit);
                        }
                      }));
      case REJECTION -> trackCall(bank.rejectReservation(drawId(random), entry));
      case NONE -> {}
    }
  }

  private void trackCall(CompletableFuture<?> call) {
    openCount.incrementAndGet();
    var _ = call.whenComplete((_, _) -> openCount.decrementAndGet());
  }

  private static UUID drawId(RandomGenerator random) {
    return new UUID(random.nextLong(), random.nextLong());
  }
}
