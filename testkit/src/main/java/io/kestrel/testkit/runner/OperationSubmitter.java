package io.kestrel.testkit.runner;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.Signer;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.history.TransferFields;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Submits a planned transfer as its kind, and then acts as the payee's bank: it commits, rejects or
 * ignores a reservation, and returns some payments. Thread-safe.
 */
final class OperationSubmitter {
  private static final Duration RESERVATION_LIFETIME = Duration.ofSeconds(7);
  private static final double COMMIT_SHARE = 0.9;
  private static final double REJECTION_SHARE = 0.05;

  private final RunPlan plan;
  private final IntFunction<BankClient> clientByBankId;
  private final SigningContext signing;
  private final Map<Integer, Signer> signerByBankId = new ConcurrentHashMap<>();

  /** A retry of a group must have the same expiry. */
  private final Instant groupExpiry = Instant.now().plus(Duration.ofDays(7));

  private volatile @Nullable Instant commonDeadline;

  OperationSubmitter(RunPlan plan, IntFunction<BankClient> clientByBankId) {
    this.plan = plan;
    this.clientByBankId = clientByBankId;
    this.signing = new SigningContext(Ed25519.INSTANCE, plan.network().getGenesis().getNetworkId());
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

  /** Starts the payee's submissions for {@code receipt}. Returns null if it makes none. */
  @Nullable CompletableFuture<?> answerAsPayee(TransferReceipt receipt) {
    double returnShare = plan.workload().traffic().operations().returnShare();
    ResultCode result = receipt.getResult();
    if (result == ResultCode.RESERVED
        ? commonDeadline != null
        : result != ResultCode.OK || returnShare == 0) {
      return null;
    }
    Transfer transfer = receipt.getTransfer();
    RandomGenerator random = new SplittableRandom(transfer.id().getLeastSignificantBits());
    Supplier<UUID> createId = () -> new UUID(random.nextLong(), random.nextLong());
    BankClient payee = clientByBankId.apply(getOwnerId(transfer.payeeAccount()));
    double draw = random.nextDouble();
    if (result == ResultCode.OK) {
      // The second return exceeds what is left of the payment.
      long amount = transfer.amount() * 3 / 5;
      Supplier<CompletableFuture<Outcome>> submitReturn =
          () -> payee.returnTransfer(createId.get(), receipt.getPosition(), amount, new byte[0]);
      return draw < returnShare
          ? CompletableFuture.allOf(
              Stream.generate(submitReturn).limit(2).toArray(CompletableFuture<?>[]::new))
          : null;
    }
    if (draw < COMMIT_SHARE) {
      return payee.commitReservation(
          createId.get(), receipt, transfer.amount() / random.nextInt(1, 3));
    }
    return draw < COMMIT_SHARE + REJECTION_SHARE
        ? payee.rejectReservation(createId.get(), receipt)
        : null;
  }

  /** The payee's bank signs a second leg, which pays half of the amount back. */
  private Transfer createGroup(BankClient bank, Transfer payment) {
    long payer = payment.payerAccount();
    long payee = payment.payeeAccount();
    List<Group.Leg> legs =
        List.of(
            new Group.Leg(payer, payee, payment.amount(), payment.currency(), payment.reference()),
            new Group.Leg(payee, payer, payment.amount() / 2, payment.currency(), new byte[0]));
    Signer signer =
        signerByBankId.computeIfAbsent(
            getOwnerId(payee),
            bankId -> Signer.create(plan.network().getKeys().getBankKey(bankId)));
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
