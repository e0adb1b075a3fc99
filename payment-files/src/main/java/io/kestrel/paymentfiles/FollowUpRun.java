package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.BankClient;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import io.kestrel.client.Verified;
import io.kestrel.command.CommandFailure;
import io.kestrel.paymentfiles.iso20022.MessageKind;
import io.kestrel.paymentfiles.iso20022.PaymentIds;
import io.kestrel.paymentfiles.iso20022.RefusalException;
import io.kestrel.paymentfiles.iso20022.StatusReportWriter;
import io.kestrel.paymentfiles.iso20022.TransactionStatus;
import io.kestrel.paymentfiles.iso20022.TransactionStatus.State;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.transfer.KeyPolicy;
import java.io.IOException;
import java.io.Writer;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * One run of a message that orders no new payment: a pacs.004, a pacs.028, a pacs.002, or a payer's
 * message to be matched.
 */
final class FollowUpRun {
  /** Each transaction has up to two keys, and a page's keys fit one look-up. */
  static final int PAGE_TRANSACTION_COUNT = BankClient.MAX_LOOKUP_COUNT / 2;

  private record Task(PaymentIds ids, Supplier<TransactionStatus> action) {}

  private final BankClient bank;
  private final FollowUpProcessor processor;
  private final InstructionSpool spool;
  private final MessageHeader header;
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
      Consumer<Outcome> outcomeListener) {
    this.bank = bank;
    this.spool = spool;
    this.header = header;
    KeyPolicy keyPolicy =
        header.type().kind() == MessageKind.STATUS_REQUEST ? ledger.readStatus().keyPolicy() : null;
    processor =
        new FollowUpProcessor(
            new IncomingPayments(bank, ledger, new RowRouter(ledger)), keyPolicy, outcomeListener);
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
          stopStatus != null
              ? Collections.nCopies(tasks.size(), stopStatus)
              : tasks.stream()
                  .gather(Gatherers.mapConcurrent(PAGE_TRANSACTION_COUNT, this::runTask))
                  .toList();
      for (int index = 0; index < tasks.size(); index++) {
        TransactionStatus status = statuses.get(index);
        report.writeStatus(tasks.get(index).ids(), null, decorator.apply(status));
        stateCounts.merge(status.state(), 1, Integer::sum);
        if (stopStatus == null && status.state() == State.PENDING) {
          stopStatus = createPending("not sent, since an earlier transaction is pending");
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
                      () -> processor.matchCredit(row)))
          .toList();
    }
    List<FollowUp> page = spool.readFollowUps(PAGE_TRANSACTION_COUNT);
    Function<FollowUp, TransactionStatus> handler =
        switch (kind) {
          case RETURN -> processor::returnPayment;
          case STATUS_REPORT -> answer -> processor.answerReservation(answer, header.messageId());
          default -> startLookup(page);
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
      Verified<Map<UUID, Outcome>> outcomes =
          Retries.awaitRead(() -> bank.findOutcomes(keys), bank.getTimeout());
      return request -> processor.readStatus(request, outcomes);
    } catch (CompletionException exception) {
      return _ -> {
        throw exception;
      };
    }
  }

  /** Returns the codes of the failed reads that left a transaction pending. */
  Set<ErrorCode> getReadErrorCodes() {
    return Set.copyOf(readErrorCodes);
  }

  private TransactionStatus runTask(Task task) {
    try {
      return task.action().get();
    } catch (RefusalException refusal) {
      return refusal.toStatus();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof KestrelException cause) {
        readErrorCodes.add(cause.getCode());
      }
      return createPending("unknown: " + requireNonNull(exception.getCause()).getMessage());
    } catch (CommandFailure failure) {
      return createPending("unknown: " + failure.getMessage());
    }
  }

  private static TransactionStatus createPending(String note) {
    return TransactionStatus.createUnrecorded(State.PENDING, "", note);
  }
}
