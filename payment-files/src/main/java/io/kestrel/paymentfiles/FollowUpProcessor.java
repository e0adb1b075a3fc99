package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.Retries;
import io.kestrel.command.Staleness;
import io.kestrel.paymentfiles.iso20022.RefusalException;
import io.kestrel.paymentfiles.iso20022.TransactionStatus;
import io.kestrel.paymentfiles.iso20022.TransactionStatus.State;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers the transactions of one message that refer to earlier payments. Calls block, and throw as
 * those of {@link IncomingPayments} do. Thread-safe.
 */
final class FollowUpProcessor {
  /**
   * What remains to be done for a transaction. The steps for one original must run in the message's
   * order, so that all processes give each return the same index.
   */
  record Step(long originalPosition, Supplier<TransactionStatus> action) {
    static Step createFinished(TransactionStatus status) {
      return new Step(Entry.NO_POSITION, () -> status);
    }
  }

  private static final Duration RECORDED_RETURN_TIMEOUT = Duration.ofSeconds(3);

  private final BankClient bank;
  private final FollowUpBindings bindings;
  private final IncomingPayments incoming;
  private final MessageDelivery delivery;
  private final @Nullable KeyPolicy keyPolicy;
  private final Consumer<Outcome> outcomeListener;

  /** Guarded by its own lock. */
  private final TransferIdMap returnCounts = new TransferIdMap();

  FollowUpProcessor(
      IncomingPayments incoming,
      MessageDelivery delivery,
      @Nullable KeyPolicy keyPolicy,
      Consumer<Outcome> outcomeListener) {
    this.bank = incoming.bank();
    this.incoming = incoming;
    this.delivery = delivery;
    this.bindings = new FollowUpBindings(bank, incoming.ledger());
    this.keyPolicy = keyPolicy;
    this.outcomeListener = outcomeListener;
  }

  /** Returns the keys under which this bank may have submitted the original of {@code request}. */
  private List<UUID> listOwnKeys(FollowUp request) {
    return keyPolicy == KeyPolicy.UETR_ONLY
        ? Optional.ofNullable(request.ids().findUetr()).stream().toList()
        : request.ids().listKeys();
  }

  /** Answers a pacs.028, given the look-up of its keys among this bank's payments. */
  TransactionStatus readStatus(FollowUp request, Verified<Map<UUID, Outcome>> ownOutcomes) {
    List<Outcome> outcomes =
        listOwnKeys(request).stream()
            .flatMap(key -> Stream.ofNullable(ownOutcomes.value().get(key)))
            .toList();
    UUID uetr = request.ids().findUetr();
    if (uetr == null && keyPolicy == KeyPolicy.UETR_ONLY) {
      return TransactionStatus.createUnrecorded(
          State.UNRESOLVED,
          "NARR",
          "this bank's payments are not recorded under their TxIds, so pass OrgnlUETR; if the"
              + " payment never had one, look up the ID "
              + request.ids().findTransactionKey());
    }
    if (uetr != null && !ownOutcomes.value().containsKey(uetr)) {
      Staleness.requireCurrent(ownOutcomes);
    }
    if (uetr != null
        && !ownOutcomes.value().containsKey(uetr)
        && !outcomes.isEmpty()
        && outcomes.getFirst() instanceof Outcome.Saved(TransferReceipt payment)) {
      // Only a submission compares the details, and so can tell a resend from a reused TxId.
      String note =
          "the UETR is not recorded, and the TxId belongs to "
              + InstructionResult.describeEntry(payment);
      return payment.getTransfer().id().equals(request.ids().findTransactionKey())
          ? TransactionStatus.createUnrecorded(
              State.NOT_RECORDED, "NOOR", note + "; for that payment, ask with the TxId alone")
          : TransactionStatus.createConflict(note);
    }
    if (!outcomes.isEmpty()) {
      return combineOutcomes(request, outcomes);
    }
    Staleness.requireCurrent(ownOutcomes);
    return TransactionStatus.createUnrecorded(
        State.NOT_RECORDED,
        "NOOR",
        "not_recorded: bank %d has made no payment under these identifiers so far; %s. For a payment to this bank, send the request as a match"
            .formatted(
                bank.getBankId(),
                request.ids().uetr().isEmpty()
                    ? "if it has a UETR, ask with that"
                    : "submit it, or cancel it"));
  }

  /**
   * All recorded keys must lead to one payment, or the request is for a transaction that was a
   * conflict.
   */
  private TransactionStatus combineOutcomes(FollowUp request, List<Outcome> outcomes) {
    List<TransferReceipt> payments = new ArrayList<>();
    for (Outcome outcome : outcomes) {
      if (!(outcome instanceof Outcome.Saved saved)) {
        return describeOutcome(outcome);
      }
      payments.add(saved.receipt());
    }
    TransferReceipt payment = payments.getLast();
    String mismatch =
        payment.getPosition() != payments.getFirst().getPosition()
                || request.ids().hasOtherUetr(payment.getTransfer())
            ? "the TxId belongs to another payment than the UETR: "
                + InstructionResult.describeEntry(payment)
            : request.findAmountMismatch(payment);
    return mismatch == null
        ? TransactionStatus.createRecorded(incoming.readLatestEntry(payment))
        : TransactionStatus.createConflict(mismatch);
  }

  /** Finds the original of a pacs.004. */
  Step prepareReturn(FollowUp order) {
    FollowUp.Amount amount = requireNonNull(order.returnedAmount());
    String name =
        order.returnId().isEmpty() ? "amount=" + amount.minorUnits() : "id=" + order.returnId();
    OriginalResolver resolver =
        createResolver(order, "return," + name, original -> deriveId("return", original, name));
    TransferReceipt unambiguous = findUnambiguousOriginal(order, resolver);
    TransferReceipt payment = unambiguous == null ? resolver.bindOriginal() : unambiguous;
    UUID id = deriveId("return", payment, name);
    TransferReceipt recorded = findRecordedEntry(id);
    if (recorded == null
        && !order.timeError().isEmpty()
        && incoming.ledger().findEntries(List.of(id)).isEmpty()) {
      throw createTimeRefusal(order);
    }
    Supplier<TransactionStatus> action = () -> returnPayment(order, payment, id, recorded);
    return new Step(
        payment.getPosition(),
        unambiguous == null ? action : bindConcurrently(resolver, payment, action));
  }

  /** Starts the binding, and returns an action that runs {@code action} and then waits for it. */
  private static Supplier<TransactionStatus> bindConcurrently(
      OriginalResolver resolver, TransferReceipt payment, Supplier<TransactionStatus> action) {
    CompletableFuture<TransferReceipt> binding =
        CompletableFuture.supplyAsync(
            () -> resolver.bindPayment(payment, /* isRouted= */ false), Thread::startVirtualThread);
    return () -> {
      TransactionStatus status;
      try {
        status = action.get();
      } catch (RefusalException refusal) {
        status = refusal.toStatus();
      }
      if (status.state() != State.PENDING
          && binding.join().getPosition() != payment.getPosition()) {
        throw new CommandFailure(
            "a concurrent resend has named another bank's payment; repeat the message");
      }
      return status;
    };
  }

  private static RefusalException createTimeRefusal(FollowUp followUp) {
    return new RefusalException("FF01", followUp.timeError());
  }

  /**
   * An original's returns run in sequence, so a repeated message must find the recorded ones before
   * its deadline without that. After a failure, the return itself looks the ID up.
   */
  private @Nullable TransferReceipt findRecordedEntry(UUID id) {
    BankClient client = bank.withTimeout(RECORDED_RETURN_TIMEOUT);
    try {
      return Retries.awaitRead(() -> client.findEntriesInRegion(List.of(id)), client.getTimeout())
          .get(id);
    } catch (CompletionException _) {
      return null;
    }
  }

  /** Release 0.4.0 recorded no reason code that only the message's {@code OrgnlGrpInf} had. */
  private static boolean isSameReturn(
      Transfer recorded, long originalPosition, long amount, byte[] reference) {
    return recorded.action() instanceof Action.Return action
        && action.originalPosition() == originalPosition
        && recorded.amount() == amount
        && (recorded.reference().length == 0 || Arrays.equals(recorded.reference(), reference));
  }

  private TransactionStatus returnPayment(
      FollowUp order, TransferReceipt payment, UUID id, @Nullable TransferReceipt recorded) {
    TransferReceipt credit = incoming.readLatestEntry(payment);
    FollowUp.Amount amount = requireNonNull(order.returnedAmount());
    if (credit.getResult() != ResultCode.OK) {
      throw new RefusalException(
          "NOOR",
          "the reservation at position=%d has result=%s, expected a settled payment"
              .formatted(payment.getPosition(), credit.getResult().getName()));
    }
    if (!amount.currency().equals(credit.getTransfer().currency())) {
      throw new RefusalException(
          "AM03",
          "RtrdIntrBkSttlmAmt=%s, expected the original's currency %s"
              .formatted(amount, credit.getTransfer().currency()));
    }
    synchronized (returnCounts) {
      if (returnCounts.getValue(id) != TransferIdMap.ABSENT) {
        return TransactionStatus.createConflict(
            "another transaction of the message is the same return; give each its own RtrId");
      }
    }
    byte[] reference = order.code().getBytes(UTF_8);
    TransferReceipt settled =
        recorded != null
                && recorded.getResult() == ResultCode.OK
                && isSameReturn(
                    recorded.getTransfer(), credit.getPosition(), amount.minorUnits(), reference)
            ? recorded
            : null;
    delivery.deliverFollowUp(
        order,
        TransferKind.RETURN,
        id,
        credit,
        settled != null ? settled.getTransfer().reference() : reference,
        /* isRecorded= */ recorded != null);
    Outcome outcome =
        awaitOutcome(
            () ->
                settled != null
                    ? CompletableFuture.completedFuture(new Outcome.Saved(settled))
                    : bank.returnTransfer(
                        id,
                        credit.getPosition(),
                        amount.minorUnits(),
                        reference,
                        bank.getRecoveryCount()));
    if (outcome instanceof Outcome.Conflict(TransferReceipt receipt)
        && isSameReturn(
            receipt.getTransfer(), credit.getPosition(), amount.minorUnits(), reference)) {
      outcome = new Outcome.Saved(receipt);
    }
    // After a conflict, a later transaction may be the one that the ledger has under this ID.
    if (!(outcome instanceof Outcome.Conflict)) {
      synchronized (returnCounts) {
        returnCounts.incrementValue(id);
      }
    }
    boolean isEarlier =
        outcome instanceof Outcome.Saved(TransferReceipt receipt)
            && receipt.getResult() == ResultCode.OK
            && (recorded != null || receipt.getPosition() < payment.getCheckpoint().size());
    return describeOutcome(outcome)
        .withNote(
            isEarlier
                ? "already_settled: an earlier message made this return; a further one needs a new"
                    + " RtrId"
                : "");
  }

  /** Finds the original of a pacs.002. */
  Step prepareAnswer(FollowUp answer, String messageId) {
    OriginalResolver resolver =
        createResolver(
            answer, "answer," + messageId, original -> deriveAnswerId(answer, original, messageId));
    TransferReceipt unambiguous = findUnambiguousOriginal(answer, resolver);
    if (unambiguous != null) {
      return new Step(
          unambiguous.getPosition(), () -> answerUnderKey(answer, resolver, unambiguous));
    }
    TransferReceipt reservation = resolver.bindOriginal();
    if (resolver.followUp().position() != answer.position()
        && incoming.readLatestEntry(reservation).getResult() == ResultCode.RESERVED) {
      // A credit may take that position before a resend with another MsgId.
      bindings.markForeignReference(answer);
    }
    return new Step(
        reservation.getPosition(), () -> answerReservation(answer, resolver, reservation));
  }

  /** Submits an answer that is its own binding. */
  private TransactionStatus answerUnderKey(
      FollowUp answer, OriginalResolver resolver, TransferReceipt reservation) {
    Outcome outcome =
        submitAnswer(answer, reservation, resolver.key(), FollowUpBindings.createAgentTag(answer));
    TransferReceipt receipt = outcome instanceof Outcome.Saved saved ? saved.receipt() : null;
    if (outcome instanceof Outcome.Conflict
        || (receipt != null && receipt.getResult() == ResultCode.CANCELLED)) {
      // Another transaction or process has recorded the key since its look-up.
      return answerReservation(answer, resolver, resolver.bindOriginal());
    }
    if (receipt != null && !receipt.getResult().isSuccess()) {
      bindings.bindAgent(answer, reservation);
    }
    return describeAnswer(answer, reservation, outcome);
  }

  /** Executes a bound answer, and returns the status of the reserved payment. */
  private TransactionStatus answerReservation(
      FollowUp answer, OriginalResolver resolver, TransferReceipt reservation) {
    boolean isEarly = !answer.timeError().isEmpty();
    TransferReceipt latest = isEarly ? incoming.readLatestEntry(reservation) : reservation;
    if (latest.getResult() != ResultCode.RESERVED) {
      return describeReservation(answer, latest, "");
    }
    if (isEarly) {
      throw createTimeRefusal(answer);
    }
    // A reservation ends once under any IDs, so a new MsgId may repeat a failed commit.
    UUID id = resolver.idDeriver().apply(reservation);
    return describeAnswer(answer, reservation, submitAnswer(answer, reservation, id, null));
  }

  private Outcome submitAnswer(
      FollowUp answer, TransferReceipt reservation, UUID id, @Nullable UUID agentTag) {
    TransferEntry entry = reservation.getEntry();
    Transfer transfer =
        answer.isRejection()
            ? entry.createRejection(reservation.getPosition(), id)
            : entry.createCommit(reservation.getPosition(), id, entry.transfer().amount());
    delivery.deliverFollowUp(
        answer,
        transfer.getKind(),
        id,
        reservation,
        /* reference= */ new byte[0],
        /* isRecorded= */ false);
    return awaitOutcome(() -> bank.submit(transfer.withFileHash(agentTag)));
  }

  private TransactionStatus describeAnswer(
      FollowUp answer, TransferReceipt reservation, Outcome outcome) {
    if (!(outcome instanceof Outcome.Saved(TransferReceipt receipt))) {
      return describeOutcome(outcome);
    }
    return receipt.getResult().isSuccess()
        ? describeReservation(answer, receipt, "")
        : describeReservation(
            answer,
            incoming.readLatestEntry(reservation),
            "this answer had no effect: " + receipt.getResult().getName());
  }

  private static TransactionStatus describeReservation(
      FollowUp answer, TransferReceipt latest, String note) {
    boolean isRejection = answer.isRejection();
    TransactionStatus status = TransactionStatus.createRecorded(latest).withNote(note);
    return switch (status.state()) {
      case FAILED -> isRejection ? status.withState(State.RELEASED) : status;
      case RESERVED -> status.withState(State.STILL_RESERVED);
      case SETTLED, PARTLY_SETTLED ->
          isRejection
              ? status
                  .withState(State.NOT_RELEASED)
                  .withNote("the payment is settled; return it with a pacs.004")
              : status;
      default -> status;
    };
  }

  /** {@code name} tells the follow-ups of one original apart. */
  private OriginalResolver createResolver(
      FollowUp stated, String name, Function<TransferReceipt, UUID> idDeriver) {
    return new OriginalResolver(
        incoming,
        bindings,
        incoming.omitForeignReference(stated),
        FollowUpBindings.deriveKey(stated, name),
        idDeriver);
  }

  /** A clearing system reference that names no credit may name one at the next resend. */
  private static @Nullable TransferReceipt findUnambiguousOriginal(
      FollowUp stated, OriginalResolver resolver) {
    return resolver.followUp().position() == stated.position()
        ? resolver.findUnambiguousOriginal()
        : null;
  }

  private static UUID deriveAnswerId(
      FollowUp answer, TransferReceipt reservation, String messageId) {
    return deriveId(answer.isRejection() ? "rejection" : "commit", reservation, messageId);
  }

  /** Uses the original's recorded ID, which is the same however a resend names the original. */
  private static UUID deriveId(String kind, TransferReceipt original, String suffix) {
    return PaymentKeys.deriveKey(
        kind, original.getBankId() + "," + original.getTransfer().id() + "," + suffix);
  }

  private Outcome awaitOutcome(Supplier<CompletableFuture<Outcome>> submission) {
    Outcome outcome = Retries.awaitRead(submission, bank.getTimeout());
    outcomeListener.accept(outcome);
    return outcome;
  }

  private static TransactionStatus describeOutcome(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Saved(TransferReceipt receipt) -> TransactionStatus.createRecorded(receipt);
      case Outcome.Conflict(TransferReceipt receipt) ->
          TransactionStatus.createConflict(
              "an identifier is recorded with other content, as "
                  + InstructionResult.describeEntry(receipt));
      default ->
          TransactionStatus.createUnrecorded(
              State.PENDING, "", InstructionResult.describePending(outcome));
    };
  }
}
