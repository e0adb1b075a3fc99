package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.PaymentResolver;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.UuidSpellings;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.HexadecimalTxIds;
import io.kestrel.command.Retries;
import io.kestrel.paymentfiles.iso20022.RefusalException;
import io.kestrel.paymentfiles.iso20022.Route;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.LegacyClaims;
import io.kestrel.protocol.transfer.TransactionHashes;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a validated payment file against the ledger. */
final class FileSubmission {
  /** Runs of different processes have different numbers, except by chance. */
  private static final AtomicInteger NEXT_RUN_NUMBER =
      new AtomicInteger(new SecureRandom().nextInt());

  private final int runNumber = NEXT_RUN_NUMBER.getAndIncrement();
  private final long startMillis = System.currentTimeMillis();
  private final LedgerClient bank;
  private final LedgerClient.BankStatus status;
  private final InstructionSpool spool;
  private final @Nullable NamedBatch batch;
  private final EarlierPayments earlierPayments;
  private final Function<List<Instruction>, List<RowPlan>> planner;
  private final @Nullable BatchPlanner batchPlanner;
  private final long rowsHash;
  private final SubmissionWindow window;
  private final @Nullable String stopReason;
  private final RowRouter router;
  private final MessageDelivery delivery;
  private int answeredCount;

  /** Set by the first failed read. No read follows it, since each would wait for a timeout. */
  private volatile @Nullable String readFailure;

  private final Set<ErrorCode> readErrorCodes = ConcurrentHashMap.newKeySet();

  /** Sends nothing but the first row of a {@code --batch}. */
  FileSubmission(
      LedgerClient bank,
      LedgerClient.BankStatus status,
      InstructionSpool spool,
      @Nullable NamedBatch batch,
      EarlierPayments earlierPayments,
      FileOptions options)
      throws IOException, InterruptedException {
    this.bank = bank;
    this.status = status;
    this.spool = spool;
    this.batch = batch;
    this.earlierPayments = earlierPayments;
    router = new RowRouter(bank);
    delivery = new MessageDelivery(bank, spool, options.reservationDuration);
    stopReason =
        status.staleness() == null
            ? null
            : "refused (no_quorum): not sent, since " + status.staleness();
    if (batch != null) {
      batchPlanner = new BatchPlanner(bank, batch, spool, earlierPayments);
      Function<Instruction, RowPlan> rowPlanner = batchPlanner.bindName(stopReason);
      planner = rows -> rows.stream().map(rowPlanner).toList();
      rowsHash = batchPlanner.getRowsHash();
    } else {
      planner = earlierPayments::planRows;
      batchPlanner = null;
      rowsHash = spool.getIdSetHash();
    }
    spool.startReading();
    window =
        new SubmissionWindow(
            spool,
            this::planRows,
            this::submitRow,
            bank.getTimeout(),
            new WindowLimit(System::nanoTime));
    if (stopReason != null) {
      window.stopSending();
    }
  }

  /**
   * Checks that the bank can submit {@code spool}, and records its key policy at its first TxId.
   * Errors name the input {@code sourceName}.
   */
  static LedgerClient.BankStatus prepareBank(
      LedgerClient bank, InstructionSpool spool, String sourceName) throws InterruptedException {
    LedgerClient.BankStatus status = readValidStatus(bank, spool, sourceName);
    if (spool.hasTxId() && status.keyPolicy() == null && status.staleness() == null) {
      // Another process may choose first, so the status is read again.
      bank.chooseKeyPolicy(KeyPolicy.UETR_AND_TX_ID);
      return readValidStatus(bank, spool, sourceName);
    }
    return status;
  }

  /** Returns a stale status only once the bank's timeout has passed. */
  private static LedgerClient.BankStatus readValidStatus(
      LedgerClient bank, InstructionSpool spool, String sourceName) throws InterruptedException {
    LedgerClient.BankStatus status =
        Retries.repeatWhile(
            bank::readStatus, answer -> answer.staleness() != null, bank.getTimeout());
    if (status.migrationPosition().isEmpty() && status.staleness() != null) {
      throw new CommandFailure(
          "nothing was sent, since " + status.staleness() + "; run the same command again");
    }
    if (status.migrationPosition().isEmpty()) {
      throw new CommandFailure(
          "nothing was sent, since the bank is not migrated; upgrade all of its programs, and then"
              + " run 'kestrel bank migrate' (docs/upgrades.md)");
    }
    String keyError = spool.findKeyError(status.keyPolicy());
    String error = keyError == null ? findDeferredError(bank, spool, status.keyPolicy()) : keyError;
    if (error != null) {
      throw InstructionSpool.createInvalidInput(sourceName, error);
    }
    return status;
  }

  /** A row with a recorded key moves no money, so its deferred error does not apply. */
  private static @Nullable String findDeferredError(
      LedgerClient bank, InstructionSpool spool, @Nullable KeyPolicy policy) {
    List<InstructionSpool.DeferredError> errors = spool.listDeferredErrors();
    Map<UUID, TransferReceipt> entries =
        bank.findEntries(errors.stream().flatMap(error -> error.keys().stream()).toList());
    return errors.stream()
        .filter(
            error ->
                error.keys().stream()
                    .limit(policy == KeyPolicy.UETR_ONLY ? 1 : Transfer.MAX_KEY_COUNT)
                    .map(entries::get)
                    .allMatch(entry -> entry == null || LegacyClaims.isClaim(entry.getTransfer())))
        .map(InstructionSpool.DeferredError::formatText)
        .findFirst()
        .orElse(null);
  }

  private CompletableFuture<Outcome> submitRow(Instruction row) {
    Transfer transfer = createTransfer(row);
    CompletableFuture<Outcome> submission =
        row.route() == null
            ? bank.submit(transfer)
            : delivery.submitPayment(
                row,
                transfer,
                () ->
                    bank.submitRouted(transfer, directory -> router.isRouteValid(row, directory)));
    return batchPlanner == null
        ? submission
        : submission.thenCompose(
            outcome ->
                needsReplacementId(row, outcome)
                    ? bank.submit(
                        createTransfer(
                            row.withKeys(
                                BatchPlanner.deriveReplacementId(row.transfer().id()), null)))
                    : CompletableFuture.completedFuture(outcome));
  }

  private boolean needsReplacementId(Instruction row, @Nullable Outcome outcome) {
    return batchPlanner != null && batchPlanner.needsReplacementId(row, outcome);
  }

  private Transfer createTransfer(Instruction row) {
    Transfer transfer = FileTag.createForRow(row, rowsHash, runNumber).attachTo(row.transfer());
    if (transfer.alternateId() == null
        && row.identifiers() instanceof Identifiers.Transaction ids
        && ids.uetr().isEmpty()) {
      // One hash in 64 has the form of a UETR, which a camt message would show as one.
      transfer =
          transfer
              .withAlternateId(
                  PaymentKeys.createForTransaction(null, ids.transactionId()).alternateId())
              .withDerivedId(true);
    }
    Duration reservationDuration = delivery.findReservationDuration(row);
    return reservationDuration == null
        ? transfer
        : transfer.withAction(
            new Action.Reservation(System.currentTimeMillis() + reservationDuration.toMillis()));
  }

  private List<RowPlan> routeAndPlanRows(List<Instruction> rows) {
    Map<Integer, RowPlan> refusalsByIndex = new TreeMap<>();
    List<Instruction> routedRows = new ArrayList<>();
    router.discardDirectory();
    if (status.keyPolicy() == KeyPolicy.UETR_ONLY) {
      recordMarkers(rows);
    }
    bank.recordLinksBeforeSubmission(
        rows.stream()
            .flatMap(row -> row.identifiers().listSpellings(status.keyPolicy()).stream())
            .toList(),
        /* mustBeCurrent= */ rows.stream().anyMatch(row -> !listOmittedUuids(row).isEmpty()));
    for (int index = 0; index < rows.size(); index++) {
      try {
        routedRows.add(delivery.prepareRow(router.routeRow(rows.get(index))));
      } catch (RefusalException refusal) {
        refusalsByIndex.put(index, new RowPlan.Refuse(rows.get(index), refusal));
      }
    }
    List<RowPlan> plans =
        new ArrayList<>(routedRows.isEmpty() ? List.of() : planner.apply(routedRows));
    refusalsByIndex.forEach(plans::add);
    return plans;
  }

  private void recordMarkers(List<Instruction> rows) {
    Outcome outcome =
        HexadecimalTxIds.recordCancellations(
            rows.stream()
                .map(
                    row ->
                        HexadecimalTxIds.createMarker(row.transfer().id(), getTransactionId(row)))
                .flatMap(Stream::ofNullable),
            bank::submit);
    if (outcome != null) {
      throw new CommandFailure(
          "the entry that must precede a hexadecimal TxId is "
              + InstructionResult.describePending(outcome));
    }
  }

  /** A failure changes no result, and a resend repeats the links. */
  private void linkOmittedUuids(List<InstructionResult> results) {
    List<UuidSpellings> omittedUuids =
        results.stream()
            .filter(result -> result.receipt() != null)
            .map(InstructionResult::instruction)
            .flatMap(row -> listOmittedUuids(row).stream())
            .toList();
    readLedger(
        () -> {
          bank.recordLinks(omittedUuids, /* mustBeCurrent= */ false);
          return true;
        });
  }

  private List<UuidSpellings> listOmittedUuids(Instruction row) {
    String transactionId = getTransactionId(row);
    if (status.keyPolicy() == KeyPolicy.UETR_ONLY
        || UuidSpellings.listForTransactionId(transactionId).isEmpty()) {
      return List.of();
    }
    Transfer transfer = createTransfer(row);
    return UuidSpellings.listOmittedUuids(
        new PaymentKeys(transfer.id(), transfer.alternateId()).toList(), transactionId);
  }

  /** Returns "" for a row without one. */
  private static String getTransactionId(Instruction row) {
    return row.identifiers() instanceof Identifiers.Transaction ids ? ids.transactionId() : "";
  }

  private List<RowPlan> planRows(List<Instruction> rows) {
    List<Instruction> keyedRows =
        batch == null && status.keyPolicy() == KeyPolicy.UETR_ONLY
            ? rows.stream().map(row -> row.withKeys(row.transfer().id(), null)).toList()
            : rows;
    return readLedger(() -> routeAndPlanRows(keyedRows))
        .orElseGet(
            () ->
                rows.stream()
                    .<RowPlan>map(
                        row ->
                            new RowPlan.Withhold(
                                row, InstructionResult.Status.PENDING, "not sent: " + readFailure))
                    .toList());
  }

  boolean hasMoreResults() {
    return answeredCount < spool.getInstructionCount();
  }

  /** Waits for the next results in the file's order. */
  List<InstructionResult> awaitNextResults() throws IOException, InterruptedException {
    List<SubmissionWindow.Answer> answers = new ArrayList<>();
    int characterCount = 0;
    while (hasMoreResults()
        && answers.size() < InstructionSpool.MAX_PAGE_ROW_COUNT
        && characterCount < InstructionSpool.MAX_PAGE_CHARACTER_COUNT) {
      answers.add(window.awaitNextAnswer());
      answeredCount++;
      characterCount += answers.getLast().plan().row().details().getCharacterCount();
    }
    // An earlier run may have recorded these. A stale answer suffices, since an entry is final.
    List<Transfer> openTransfers =
        answers.stream()
            .filter(FileSubmission::isOpen)
            .map(answer -> createTransfer(answer.plan().row()))
            .toList();
    Map<UUID, Outcome> recordedOutcomes =
        readLedger(() -> findFinalOutcomes(openTransfers)).orElse(Map.of());
    List<InstructionResult> results =
        followReservations(
            recognizeResends(
                answers.stream()
                    .map(
                        answer ->
                            createResult(
                                answer, recordedOutcomes.get(answer.plan().row().transfer().id())))
                    .toList()));
    List<InstructionResult> revisedResults =
        readLedger(() -> earlierPayments.reviseResults(results, spool, batch))
            .orElseGet(() -> results.stream().map(this::withdrawUnrevisedResult).toList());
    linkOmittedUuids(revisedResults);
    return revisedResults;
  }

  /**
   * A resend has its payment's outcome although the directory now routes it differently, or not at
   * all, although another spelling has changed its details hash, and whether or not its call asks
   * for a reservation.
   */
  private List<InstructionResult> recognizeResends(List<InstructionResult> results) {
    List<InstructionResult> rows = results.stream().filter(this::mayBeResend).toList();
    if (rows.isEmpty()) {
      return results;
    }
    Iterator<InstructionResult> resolved =
        readLedger(() -> resolveResends(rows))
            .orElseGet(() -> rows.stream().map(this::withdrawResult).toList())
            .iterator();
    return results.stream().map(result -> mayBeResend(result) ? resolved.next() : result).toList();
  }

  private boolean mayBeResend(InstructionResult result) {
    Route route = result.instruction().route();
    TransferReceipt payment = result.receipt();
    return result.status() == InstructionResult.Status.REFUSED
        || (result.status() == InstructionResult.Status.CONFLICT
            && ((route != null && !route.hasBothAccounts())
                || (payment != null
                    && (isRespelling(result.instruction(), payment.getTransfer())
                        || hasOtherMode(result.instruction(), payment.getTransfer())))));
  }

  /** A message does not state whether it is paid at once or reserved; only its call does. */
  private boolean hasOtherMode(Instruction row, Transfer recorded) {
    return row.identifiers() instanceof Identifiers.Transaction
        && recorded.getKind()
            == (delivery.findReservationDuration(row) == null
                ? TransferKind.RESERVATION
                : TransferKind.PAYMENT);
  }

  /** Returns the transfer of {@code row}, with the details hash and mode of {@code recorded}. */
  private Transfer createResend(Instruction row, Transfer recorded) {
    Transfer transfer = createTransfer(row);
    if (isRespelling(row, recorded)) {
      transfer = transfer.withDetailsHash(recorded.detailsHash());
    }
    return hasOtherMode(row, recorded) ? transfer.withAction(recorded.action()) : transfer;
  }

  private static boolean isRespelling(Instruction row, Transfer recorded) {
    return FileTag.hasEquivalentDetails(row, recorded)
        && !Objects.equals(row.hashDetails(), recorded.detailsHash());
  }

  /** Resolves each of {@code results} by its row's keys, in the same order. */
  private List<InstructionResult> resolveResends(List<InstructionResult> results) {
    Map<UUID, TransferReceipt> entries =
        readEntries(results.stream().map(result -> createTransfer(result.instruction())).toList());
    List<CompletableFuture<InstructionResult>> resolved =
        results.stream().map(result -> resolveResend(result, entries)).toList();
    return resolved.stream().map(CompletableFuture::join).toList();
  }

  private CompletableFuture<InstructionResult> resolveResend(
      InstructionResult result, Map<UUID, TransferReceipt> entries) {
    Instruction stated = result.instruction();
    Outcome recorded = resolveTransfer(createTransfer(stated), entries).findOutcome();
    if (recorded == null) {
      return result.status() == InstructionResult.Status.REFUSED
          ? bank.refuseTransfer(createTransfer(stated))
              .thenApply(
                  outcome ->
                      outcome instanceof Outcome.Refused
                          ? result
                          : InstructionResult.createUnsent(
                              stated,
                              InstructionResult.Status.PENDING,
                              "unknown: an earlier submission may be recorded; this one was "
                                  + result.detail()))
          : CompletableFuture.completedFuture(result);
    }
    if (recorded instanceof Outcome.Conflict(TransferReceipt payment)
        && router.isUndecidable(stated, payment)) {
      return CompletableFuture.completedFuture(
          createResult(
              new SubmissionWindow.Answer(
                  RowPlan.createHold(
                      stated,
                      "it has an ID and the amount of %s, but its payee is not listed and cannot be compared; check that payment with 'transfer get'"
                          .formatted(InstructionResult.describeEntry(payment))),
                  null),
              null));
    }
    Instruction row =
        recorded instanceof Outcome.Conflict(TransferReceipt payment)
            ? router.restoreAccounts(stated, payment)
            : stated;
    Transfer transfer =
        recorded instanceof Outcome.Conflict(TransferReceipt payment)
            ? createResend(row, payment.getTransfer())
            : createTransfer(row);
    PaymentResolver resolver = resolveTransfer(transfer, entries);
    // One key is recorded, so the submission moves no money. It records the others.
    CompletableFuture<Outcome> outcome =
        resolver.listMissingKeys().isEmpty()
            ? CompletableFuture.completedFuture(requireNonNull(resolver.findOutcome()))
            : bank.submit(transfer);
    return outcome
        .thenCompose(value -> delivery.deliverResend(row, transfer, value))
        .thenApply(
            value -> createResult(new SubmissionWindow.Answer(new RowPlan.Send(row), null), value));
  }

  /** Replaces each reservation that may have ended by its end, if it has one. */
  private List<InstructionResult> followReservations(List<InstructionResult> results) {
    if (results.stream().noneMatch(this::mayHaveEnded)) {
      return results;
    }
    return results.stream()
        .gather(Gatherers.mapConcurrent(results.size(), this::followReservation))
        .toList();
  }

  /**
   * A reservation that this run has made was open during the run, so that status needs no read. Its
   * deadline tells it from that of an earlier run with an equal number.
   */
  private boolean mayHaveEnded(InstructionResult result) {
    if (result.status() != InstructionResult.Status.RESERVED) {
      return false;
    }
    TransferReceipt reservation = requireNonNull(result.receipt());
    Duration duration = delivery.findReservationDuration(result.instruction());
    long deadlineMillis =
        ((Action.Reservation) reservation.getTransfer().action()).deadlineMillis();
    return duration == null
        || reservation.getPosition() < status.ledgerSize()
        || TransactionHashes.hasOtherRun(reservation.getTransfer(), runNumber)
        || deadlineMillis < startMillis + duration.toMillis()
        || deadlineMillis <= System.currentTimeMillis();
  }

  private InstructionResult followReservation(InstructionResult result) {
    if (!mayHaveEnded(result)) {
      return result;
    }
    TransferReceipt reservation = requireNonNull(result.receipt());
    return readLedger(
            () ->
                bank.findReservationEnd(reservation.getPosition())
                    .map(
                        end ->
                            InstructionResult.createRecorded(
                                result.instruction(),
                                end,
                                requireNonNull(result.match()),
                                /* isEarlier= */ end.getPosition() < status.ledgerSize()))
                    .orElse(result))
        .orElseGet(() -> withdrawResult(result));
  }

  /** Returns, by ID, the outcomes of those of {@code transfers} of which all keys are recorded. */
  private Map<UUID, Outcome> findFinalOutcomes(List<Transfer> transfers) {
    Map<UUID, TransferReceipt> entries = readEntries(transfers);
    Map<UUID, Outcome> outcomes = new HashMap<>();
    for (Transfer transfer : transfers) {
      PaymentResolver resolver = resolveTransfer(transfer, entries);
      if (resolver.listMissingKeys().isEmpty()) {
        outcomes.compute(transfer.id(), (_, _) -> resolver.findOutcome());
      }
    }
    return outcomes;
  }

  /** Reads the entries to which the keys of {@code transfers} lead. */
  private Map<UUID, TransferReceipt> readEntries(List<Transfer> transfers) {
    Map<UUID, TransferReceipt> entries = new HashMap<>();
    Set<UUID> requestedKeys = new HashSet<>();
    List<UUID> missingKeys = List.of();
    do {
      entries.putAll(bank.findEntries(missingKeys));
      missingKeys =
          transfers.stream()
              .flatMap(transfer -> resolveTransfer(transfer, entries).listMissingKeys().stream())
              .filter(requestedKeys::add)
              .toList();
    } while (!missingKeys.isEmpty());
    return entries;
  }

  private PaymentResolver resolveTransfer(Transfer transfer, Map<UUID, TransferReceipt> entries) {
    return PaymentResolver.resolveTransfer(
        transfer, entries::get, /* mayHaveHistory= */ status.migrationPosition().orElseThrow() > 0);
  }

  private static boolean isOpen(SubmissionWindow.Answer answer) {
    Outcome outcome = answer.outcome();
    return !(answer.plan() instanceof RowPlan.Withhold || answer.plan() instanceof RowPlan.Refuse)
        && (outcome == null || !SubmissionWindow.isFinal(outcome));
  }

  private InstructionResult createResult(
      SubmissionWindow.Answer answer, @Nullable Outcome recorded) {
    Instruction row = answer.plan().row();
    if (answer.plan() instanceof RowPlan.Withhold plan) {
      return InstructionResult.createUnsent(row, plan.status(), plan.detail());
    }
    if (answer.plan() instanceof RowPlan.Refuse plan) {
      return InstructionResult.createRefused(row, plan.refusal());
    }
    return switch (recorded == null || needsReplacementId(row, recorded)
        ? answer.outcome()
        : recorded) {
      case Outcome.Saved(TransferReceipt receipt) -> {
        Match match = FileTag.matchTransfer(row, rowsHash, receipt.getTransfer());
        // A submission that ended as unknown may be the one that was recorded.
        boolean isEarlier =
            answer.outcome() == null
                || answer.outcome() instanceof Outcome.Refused
                || match != Match.SAME_FILE
                || TransactionHashes.hasOtherRun(receipt.getTransfer(), runNumber)
                || receipt.getPosition() < status.ledgerSize();
        yield InstructionResult.createRecorded(row, receipt, match, isEarlier);
      }
      case Outcome.Conflict(TransferReceipt receipt) ->
          InstructionResult.createRecorded(
              row, receipt, Match.OTHER_PAYMENT, /* isEarlier= */ true);
      case null ->
          InstructionResult.createUnsent(
              row, InstructionResult.Status.PENDING, requireNonNullElse(stopReason, "not sent"));
      case Outcome outcome -> InstructionResult.createPending(row, outcome);
    };
  }

  private InstructionResult withdrawUnrevisedResult(InstructionResult result) {
    TransferReceipt receipt = result.receipt();
    return receipt != null && receipt.getPosition() < status.migrationPosition().orElseThrow()
        ? withdrawResult(result)
        : result;
  }

  private InstructionResult withdrawResult(InstructionResult result) {
    return InstructionResult.createUnsent(
        result.instruction(), InstructionResult.Status.PENDING, "unknown: " + readFailure);
  }

  /** Returns the codes of the failed reads. */
  Set<ErrorCode> getReadErrorCodes() {
    return Set.copyOf(readErrorCodes);
  }

  private <T> Optional<T> readLedger(Supplier<T> reader) {
    try {
      return readFailure == null ? Optional.of(reader.get()) : Optional.empty();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof KestrelException cause) {
        readErrorCodes.add(cause.getCode());
      }
      readFailure = String.valueOf(requireNonNull(exception.getCause()).getMessage());
    } catch (CommandFailure failure) {
      readFailure = String.valueOf(failure.getMessage());
    }
    return Optional.empty();
  }
}
