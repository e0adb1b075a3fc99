package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.BankClient;
import io.kestrel.client.Directory;
import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.Retries;
import io.kestrel.command.Staleness;
import io.kestrel.paymentfiles.iso20022.RefusalException;
import io.kestrel.paymentfiles.iso20022.TransactionStatus;
import io.kestrel.protocol.directory.AgentId;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.ReservationRef;
import io.kestrel.protocol.transfer.Transfer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * Records for which payer's bank a pacs.004 or a pacs.002 was first executed, so that no change of
 * the directory leads its resend to another bank's payment. A binding is a cancellation of a key
 * that depends only on the message, with that bank in its reference. Its alternate ID binds the
 * payer's agent and the original's {@code TxId} to that bank, for resends in other words.
 *
 * <p>A reservation ends once under any ID, so a commit or a rejection can be its own binding. It
 * then has that key as its ID, and the {@linkplain #createAgentTag agent} in its file hash. Calls
 * block, and throw as those of {@link IncomingPayments} do. Thread-safe.
 */
record FollowUpBindings(BankClient bank, LedgerClient ledger) {
  private static final String REFERENCE_PREFIX = "payer_bank=";
  private static final Pattern REFERENCE = Pattern.compile(REFERENCE_PREFIX + "([0-9]{1,10})");

  private static final int ANY_BANK_ID = -1;

  /** The upper half of an agent's tag. It lacks the marker of a payment's file hash. */
  private static final long AGENT_TAG_MARKER = 0x616e_7377_6572_0000L;

  /** {@code name} tells the follow-ups of one original apart. */
  static UUID deriveKey(FollowUp followUp, String name) {
    return PaymentKeys.deriveKey(
        "follow-up",
        String.join(
            ";",
            followUp.route().payer().formatAgentIds(),
            followUp.ids().listKeys().stream().map(UUID::toString).collect(Collectors.joining(",")),
            Long.toString(followUp.position()),
            Long.toString(followUp.route().payer().statedAccount()),
            name));
  }

  /**
   * Returns the key that shows that a pacs.002 with these identifiers had a clearing system
   * reference that named no credit. Unlike its binding's, it does not depend on the {@code MsgId}.
   */
  static UUID deriveForeignReferenceKey(FollowUp followUp) {
    return deriveKey(followUp, "foreign-reference");
  }

  /** Records that key, or throws {@link CommandFailure}. */
  void markForeignReference(FollowUp answer) {
    recordBinding(Transfer.createCancellation(deriveForeignReferenceKey(answer), null), _ -> true);
  }

  /**
   * Returns the key that all follow-ups with one payer's agent, {@code transactionKey} and {@code
   * payerBankId} share. An agent can name several banks, in turn or by its branches.
   */
  static UUID deriveAgentKey(FollowUp followUp, UUID transactionKey, int payerBankId) {
    return deriveAgentKey(getPayerAgentId(followUp), transactionKey, payerBankId);
  }

  /** Returns the file hash that shows which payer's agent a commit or a rejection has named. */
  static UUID createAgentTag(FollowUp followUp) {
    return new UUID(
        AGENT_TAG_MARKER,
        TransferIds.computeHash("answer-agent", getHeadOffice(getPayerAgentId(followUp))));
  }

  static boolean hasAgentTag(TransferReceipt answer) {
    UUID fileHash = answer.getTransfer().fileHash();
    return fileHash != null && fileHash.getMostSignificantBits() == AGENT_TAG_MARKER;
  }

  private static String getPayerAgentId(FollowUp followUp) {
    return StringUtils.substringBefore(followUp.route().payer().formatAgentIds(), ',');
  }

  /** A branch counts as its head office, since the directory need not list it. */
  private static String getHeadOffice(String agentId) {
    return agentId.isEmpty() ? "" : AgentId.parse(agentId).getHeadOffice().text();
  }

  /**
   * Returns the key that marks a follow-up whose original may not be found by {@code
   * transactionKey}.
   */
  static UUID deriveMarkerKey(FollowUp followUp, UUID transactionKey) {
    return deriveAgentKey(followUp, transactionKey, ANY_BANK_ID);
  }

  private static UUID deriveAgentKey(String agentId, UUID transactionKey, int payerBankId) {
    return PaymentKeys.deriveKey(
        "follow-up-agent", getHeadOffice(agentId) + ";" + transactionKey + ";" + payerBankId);
  }

  /**
   * Returns whether one of a listed bank's agents was bound to it for {@code transactionKey} before
   * {@code position}.
   */
  boolean hasListedBinding(int payerBankId, UUID transactionKey, long position) {
    List<UUID> keys =
        ledger.readDirectory(/* mustBeCurrent= */ false).listEntries().stream()
            .filter(entry -> entry.bankId() == payerBankId)
            .flatMap(entry -> entry.agents().stream())
            .map(agent -> deriveAgentKey(agent.text(), transactionKey, payerBankId))
            .distinct()
            .toList();
    return ledger.findEntries(keys).values().stream()
        .anyMatch(binding -> binding.getPosition() < position);
  }

  /** Returns the bank to which {@code key} is bound, or null. */
  @Nullable Integer findPayerBankId(UUID key) {
    Verified<Map<UUID, TransferReceipt>> entries =
        Retries.awaitRead(() -> bank.findEntries(List.of(key)), bank.getTimeout());
    TransferReceipt binding = entries.value().get(key);
    if (binding == null) {
      Staleness.requireCurrent(entries);
      return null;
    }
    return readBankId(binding);
  }

  /**
   * Binds {@code key} to the payer of {@code original} unless it is bound, and returns its bank.
   * With {@code isRouted}, the binding leaves only while the directory gives that payer.
   */
  int bindKey(UUID key, FollowUp followUp, TransferReceipt original, boolean isRouted) {
    int payerBankId = original.getEntry().getPayerBankId();
    UUID transactionKey = selectTransactionKey(followUp, original);
    Predicate<Directory> isRouteValid =
        directory -> !isRouted || followUp.route().payer().mayBeBank(directory, payerBankId);
    if (!hasOwnKey(original, transactionKey)) {
      recordBinding(
          createBinding(deriveMarkerKey(followUp, transactionKey), payerBankId), isRouteValid);
    }
    Outcome outcome =
        recordBinding(
            createBinding(key, payerBankId)
                .withAlternateId(deriveAgentKey(followUp, transactionKey, payerBankId)),
            isRouteValid);
    // The outcome has the first binding of the alternate ID, which may be another transaction's.
    TransferReceipt binding =
        outcome instanceof Outcome.Saved(TransferReceipt receipt)
                && receipt.getTransfer().id().equals(key)
            ? receipt
            : ledger.findEntriesInRegion(List.of(key)).get(key);
    return binding == null ? requireNonNull(findPayerBankId(key)) : readBankId(binding);
  }

  /** Binds the agent of an answer that has failed, since no key leads to its tag. */
  void bindAgent(FollowUp answer, TransferReceipt reservation) {
    int payerBankId = reservation.getEntry().getPayerBankId();
    UUID agentKey = deriveAgentKey(answer, selectTransactionKey(answer, reservation), payerBankId);
    recordBinding(createBinding(agentKey, payerBankId), _ -> true);
  }

  /** Records {@code id} as cancelled, and returns false if another transfer has it. */
  boolean tryCancelId(UUID id) {
    return recordBinding(Transfer.createCancellation(id, null), _ -> true)
            instanceof Outcome.Saved(TransferReceipt receipt)
        && receipt.getResult() == ResultCode.CANCELLED;
  }

  private static UUID selectTransactionKey(FollowUp followUp, TransferReceipt original) {
    Transfer payment = original.getTransfer();
    return requireNonNullElse(
        followUp.ids().findTransactionKey(),
        PaymentKeys.hasTransactionIdOfUuid(payment)
            ? payment.id()
            : requireNonNullElse(payment.alternateId(), payment.id()));
  }

  /**
   * Returns the first bank whose payment a follow-up with this agent and {@code TxId} has named,
   * although the payment's entry lacks that {@code TxId}, or null.
   */
  @Nullable Integer findPayerOfUnrecordedTxId(FollowUp followUp) {
    return findPayerBankId(
        deriveMarkerKey(followUp, requireNonNull(followUp.ids().findTransactionKey())));
  }

  static boolean hasOwnKey(TransferReceipt original, UUID key) {
    Transfer payment = original.getTransfer();
    return key.equals(payment.id()) || key.equals(payment.alternateId());
  }

  static boolean hasOwnKeys(TransferReceipt original, List<UUID> keys) {
    return keys.stream().allMatch(key -> hasOwnKey(original, key));
  }

  private static Transfer createBinding(UUID key, int payerBankId) {
    byte[] reference = (REFERENCE_PREFIX + payerBankId).getBytes(US_ASCII);
    return new Transfer(key, 0, 0, 0, Transfer.NO_CURRENCY, reference)
        .withAction(Action.CANCELLATION)
        .withDerivedId(true);
  }

  /** Returns a final outcome, or throws {@link CommandFailure}. */
  private Outcome recordBinding(Transfer binding, Predicate<Directory> isRouteValid) {
    Outcome outcome = ledger.submitRouted(binding, isRouteValid).join();
    if (outcome instanceof Outcome.Unknown(String detail)) {
      // The last clause advises the caller of a cancellation.
      throw new CommandFailure(
          "not sent, since the record of its payer's bank has no receipt: %s; repeat the message"
              .formatted(StringUtils.substringBeforeLast(detail, "; ")));
    }
    if (!SubmissionWindow.isFinal(outcome)) {
      throw new CommandFailure(InstructionResult.describePending(outcome));
    }
    return outcome;
  }

  /** Returns the payer's bank of {@code binding}, which may be an answer. */
  int readBankId(TransferReceipt binding) {
    ReservationRef reservation = binding.getTransfer().findReservation();
    if (reservation != null) {
      return Retries.awaitRead(
              () -> bank.getReservation(reservation.position(), bank.getRecoveryCount()),
              bank.getTimeout())
          .getEntry()
          .getPayerBankId();
    }
    Matcher reference = REFERENCE.matcher(new String(binding.getTransfer().reference(), US_ASCII));
    if (!reference.matches()) {
      throw new RefusalException(
          TransactionStatus.State.CONFLICT,
          "AM05",
          "the transaction's key is recorded as " + InstructionResult.describeEntry(binding));
    }
    return Integer.parseInt(reference.group(1));
  }
}
