package io.kestrel.testkit.load;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.Signer;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.history.TransferFields;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Submits a planned transfer as its kind. Thread-safe. */
final class OperationSubmitter {
  private static final Duration RESERVATION_LIFETIME = Duration.ofSeconds(7);

  private final BankPlan plan;
  private final SigningContext signing;
  private final Map<Integer, Signer> signerByBankId = new ConcurrentHashMap<>();

  /** A retry of a group must have the same expiry. */
  private final Instant groupExpiry = Instant.now().plus(Duration.ofDays(7));

  private volatile @Nullable Instant commonDeadline;

  OperationSubmitter(BankPlan plan) {
    this.plan = plan;
    this.signing = new SigningContext(Ed25519.INSTANCE, plan.genesis().getNetworkId());
  }

  /** Converts the workload's {@code mass_expiry_at_s} to an instant. Precedes all submissions. */
  void setClock(RunClock clock) {
    plan.workload()
        .traffic()
        .operations()
        .massExpirySeconds()
        .ifPresent(seconds -> commonDeadline = Instant.now().plus(clock.getTimeUntil(seconds)));
  }

  CompletableFuture<Outcome> submitTransfer(BankClient bank, TransferFields fields) {
    Transfer payment = fields.toTransfer();
    return switch (fields.kind()) {
      case RESERVATION ->
          bank.createReservation(
              payment,
              commonDeadline != null ? commonDeadline : Instant.now().plus(RESERVATION_LIFETIME));
      case GROUP -> bank.submit(createGroup(bank, payment));
      default -> bank.submit(payment);
    };
  }

  /** The payee's bank signs a second leg, which pays half of the amount back. */
  private Transfer createGroup(BankClient bank, Transfer payment) {
    long payer = payment.payerAccount();
    long payee = payment.payeeAccount();
    List<Group.Leg> legs =
        List.of(
            new Group.Leg(payer, payee, payment.amount(), payment.currency(), payment.reference()),
            new Group.Leg(payee, payer, payment.amount() / 2, payment.currency(), new byte[0]));
    Signer signer = signerByBankId.computeIfAbsent(getOwnerId(payee), plan::createSigner);
    return Transfer.createGroup(
        payment.id(),
        bank.proposeGroup(payment.id(), legs, groupExpiry)
            .addSignature(signing, getOwnerId(payee), signer)
            .group());
  }

  private int getOwnerId(long account) {
    return plan.traffic().getBanks().getOwnerBankId(account);
  }
}
