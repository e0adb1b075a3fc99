package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.BankClient;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import io.kestrel.client.UuidSpellings;
import io.kestrel.client.Verified;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.Retries;
import io.kestrel.paymentfiles.FollowUpProcessor.Step;
import io.kestrel.paymentfiles.iso20022.MessageKind;
import io.kestrel.paymentfiles.iso20022.PaymentIds;
import io.kestrel.paymentfiles.iso20022.RefusalException;
import io.kestrel.paymentfiles.iso20022.StatusReportWriter;
import io.kestrel.paymentfiles.iso20022.TransactionStatus;
import io.kestrel.paymentfiles.iso20022.TransactionStatus.State;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.transfer.KeyPolicy;
import java.io.IOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a message that orders no new payment: a pacs.004, a pacs.028, a pacs.002, or a payer's
 * message to be matched.
 */
final class FollowUpRun {
  /** Each transaction has up to two keys, and a page's keys fit one look-up. */
  static final int PAGE_TRANSACTION_COUNT = BankClient.MAX_LOOKUP_COUNT / 2;

  private static final String BLOCKED_NOTE = "not sent, since an earlier transaction is pending";

  private record Task(PaymentIds ids, Supplier<Step> action) {}

  private final BankClient bank;
  private final LedgerClient ledger;
  private final @Nullable KeyPolicy keyPolicy;
  private final RowRouter router;
  private final FollowUpProcessor processor;
  private final InstructionSpool spool;
  private final MessageHeader header;
  private final boolean isMatch;
  private final CreditMatcher matcher;
  private final Set<ErrorCode> readErrorCodes = ConcurrentHashMap.newKeySet();

  /**
   * Set by the first pending transaction. No later page starts, since each would wait for a
   * timeout.
   */
  private @Nullable TransactionStatus stopStatus;

  /** Throws {@link CompletionException} if the bank's key policy cannot be read. */
  FollowUpRun(
      BankClient bank,
      LedgerClient ledger,
      InstructionSpool spool,
      MessageHeader header,
      boolean isMatch,
      Consumer<Outcome> outcomeListener) {
    this.bank = bank;
    this.spool = spool;
    this.header = header;
    this.ledger = ledger;
    this.isMatch = isMatch;
    keyPolicy =
        header.type().kind() == MessageKind.STATUS_REQUEST && !isMatch
            ? ledger.readStatus().keyPolicy()
            : null;
    router = new RowRouter(ledger);
    IncomingPayments incoming = new IncomingPayments(bank, ledger, router);
    matcher = new CreditMatcher(incoming);
    processor =
        new FollowUpProcessor(
            incoming, new MessageDelivery(ledger, spool, null), keyPolicy, outcomeListener);
  }

  /**
   * Writes the pacs.002, with each status as {@code decorator} returns it, and counts the states.
   */
  Map<State, Integer> writeReport(Writer output, UnaryOperator<TransactionStatus> decorator)
      throws IOException {
    StatusReportWriter report = header.startReport(output);
    Map<State, Integer> stateCounts = new EnumMap<>(State.class);
    while (spool.hasUnreadInstructions()) {
      List<Task> tasks = readTasks();
      List<TransactionStatus> statuses =
          stopStatus != null ? Collections.nCopies(tasks.size(), stopStatus) : runTasks(tasks);
      for (int index = 0; index < tasks.size(); index++) {
        TransactionStatus status = statuses.get(index);
        report.writeStatus(tasks.get(index).ids(), null, decorator.apply(status));
        stateCounts.merge(status.state(), 1, Integer::sum);
        if (stopStatus == null && status.state() == State.PENDING) {
          stopStatus = createPending(BLOCKED_NOTE);
        }
      }
    }
    report.endReport();
    return stateCounts;
  }

  private List<Task> readTasks() throws IOException {
    MessageKind kind = header.type().kind();
    if (kind.isCreditTransfer()) {
      return spool.readPage().stream()
          .map(
              row ->
                  new Task(
                      (Identifiers.Transaction) row.identifiers(),
                      () -> Step.createFinished(matcher.matchCredit(row))))
          .toList();
    }
    List<FollowUp> page = spool.readFollowUps(PAGE_TRANSACTION_COUNT);
    Function<FollowUp, Step> handler =
        switch (kind) {
          case RETURN -> processor::prepareReturn;
          case STATUS_REPORT -> answer -> processor.prepareAnswer(answer, header.messageId());
          default ->
              isMatch
                  ? request -> Step.createFinished(matcher.readCreditStatus(request))
                  : startLookup(page).andThen(Step::createFinished);
        };
    return page.stream()
        .map(followUp -> new Task(followUp.ids(), () -> handler.apply(followUp)))
        .toList();
  }

  private Function<FollowUp, TransactionStatus> startLookup(List<FollowUp> requests) {
    if (stopStatus != null) {
      return _ -> requireNonNull(stopStatus);
    }
    List<UUID> keys =
        requests.stream().flatMap(request -> request.ids().listKeys().stream()).distinct().toList();
    try {
      ledger.recordLinks(
          requests.stream()
              .flatMap(request -> request.ids().listSpellings(keyPolicy).stream())
              .toList(),
          /* mustBeCurrent= */ requests.stream()
              .map(request -> request.ids().transactionId())
              .anyMatch(text -> !UuidSpellings.listForTransactionId(text).isEmpty()));
      Verified<Map<UUID, Outcome>> outcomes =
          Retries.awaitRead(() -> bank.findOutcomes(keys), bank.getTimeout());
      return request -> {
        TransactionStatus status = processor.readStatus(request, outcomes);
        return status.state() == State.NOT_RECORDED
                && request.ids().listKeys().stream().noneMatch(outcomes.value()::containsKey)
            ? matcher.findStatusOfNamedCredit(request).orElse(status)
            : status;
      };
    } catch (CompletionException | CommandFailure exception) {
      return _ -> {
        throw exception;
      };
    }
  }

  /** Returns the codes of the failed reads that left a transaction pending. */
  Set<ErrorCode> getReadErrorCodes() {
    return Set.copyOf(readErrorCodes);
  }

  /** Finds the originals concurrently, and then runs the steps of each in the message's order. */
  private List<TransactionStatus> runTasks(List<Task> tasks) {
    router.discardDirectory();
    List<Step> preparedSteps =
        tasks.stream()
            .gather(
                Gatherers.mapConcurrent(
                    PAGE_TRANSACTION_COUNT, task -> runAction(task.action(), Step::createFinished)))
            .toList();
    List<Step> steps = blockStepsAfterPending(preparedSteps);
    Map<Integer, TransactionStatus> statusesByIndex = new TreeMap<>();
    IntStream.range(0, steps.size())
        .boxed()
        .collect(Collectors.groupingBy(index -> steps.get(index).originalPosition()))
        .values()
        .stream()
        .gather(
            Gatherers.mapConcurrent(PAGE_TRANSACTION_COUNT, indexes -> runSteps(steps, indexes)))
        .forEachOrdered(statusesByIndex::putAll);
    return List.copyOf(statusesByIndex.values());
  }

  /** A transaction whose preparation is pending may have the original of any later one. */
  static List<Step> blockStepsAfterPending(List<Step> steps) {
    List<Step> result = new ArrayList<>();
    boolean isBlocked = false;
    for (Step step : steps) {
      if (step.originalPosition() == Entry.NO_POSITION) {
        isBlocked |= step.action().get().state() == State.PENDING;
        result.add(step);
      } else {
        result.add(isBlocked ? Step.createFinished(createPending(BLOCKED_NOTE)) : step);
      }
    }
    return result;
  }

  /** A step after a pending one is not run, since it could overtake that. */
  private Map<Integer, TransactionStatus> runSteps(List<Step> steps, List<Integer> indexes) {
    Map<Integer, TransactionStatus> statusesByIndex = new HashMap<>();
    boolean isBlocked = false;
    for (int index : indexes) {
      Step step = steps.get(index);
      TransactionStatus status =
          isBlocked ? createPending(BLOCKED_NOTE) : runAction(step.action(), Function.identity());
      isBlocked = status.state() == State.PENDING && step.originalPosition() != Entry.NO_POSITION;
      statusesByIndex.put(index, status);
    }
    return statusesByIndex;
  }

  private <T> T runAction(Supplier<T> action, Function<TransactionStatus, T> onFailure) {
    try {
      return action.get();
    } catch (RefusalException refusal) {
      return onFailure.apply(refusal.toStatus());
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof KestrelException cause) {
        readErrorCodes.add(cause.getCode());
      }
      return onFailure.apply(
          createPending("unknown: " + requireNonNull(exception.getCause()).getMessage()));
    } catch (CommandFailure failure) {
      return onFailure.apply(createPending("unknown: " + failure.getMessage()));
    }
  }

  private static TransactionStatus createPending(String note) {
    return TransactionStatus.createUnrecorded(State.PENDING, "", note);
  }
}
