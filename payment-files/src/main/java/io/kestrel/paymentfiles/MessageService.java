package io.kestrel.paymentfiles;

import io.kestrel.client.BankCall;
import io.kestrel.client.BankClient;
import io.kestrel.client.BankIdentity;
import io.kestrel.client.Directory;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.UuidSpellings;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.message.Messenger;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.LookupBatcher;
import io.kestrel.paymentfiles.iso20022.Notice;
import io.kestrel.paymentfiles.iso20022.StatusReportWriter;
import io.kestrel.paymentfiles.iso20022.TransactionStatus.State;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.support.InputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.commons.io.output.StringBuilderWriter;
import org.jspecify.annotations.Nullable;

/**
 * Answers ISO 20022 messages in memory, with the steps of a {@link PaymentFile}, for a process that
 * serves many. Thread-safe.
 */
public final class MessageService implements AutoCloseable {
  /** A parsed message, which may be invalid. It can be answered once. */
  public static final class Message {
    private final InstructionSpool spool = InstructionSpool.createInMemory();
    private final FileOptions options;
    private final String id;
    private final String name;
    private @Nullable MessageHeader header;
    private @Nullable Notice notice;
    private String errors = "";

    /** Validates {@code body}, and retains none of it. */
    public Message(byte[] body, FileOptions options) {
      this.options = options;
      MessageReader reader =
          new MessageReader(
              new RecordLimitInputStream(new ByteArrayInputStream(body)),
              spool,
              options.createMessageClock());
      try {
        MessageHeader parsedHeader = reader.readMessage();
        spool.startReading();
        options.validateMode(parsedHeader.type().kind());
        header = parsedHeader;
      } catch (InputException exception) {
        errors = String.valueOf(exception.getMessage());
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      id = reader.getMessageId();
      name = reader.getMessageName();
      if (name.isEmpty()) {
        parseNotice(body);
      }
    }

    private void parseNotice(byte[] body) {
      try {
        Notice parsed = Notice.findInDocument(body);
        if (parsed != null) {
          options.validateMode(/* kind= */ null);
          notice = parsed;
        }
      } catch (InputException exception) {
        errors = String.valueOf(exception.getMessage());
      }
    }

    public int getTransactionCount() {
      return spool.getInstructionCount();
    }

    /** Returns how many reads of the ledger the answer has open at a time. */
    public int getConcurrentReadCount() {
      return header == null || header.ordersPayments(options)
          ? 0
          : Math.min(getTransactionCount(), FollowUpRun.PAGE_TRANSACTION_COUNT);
    }
  }

  /**
   * A pacs.002, and the states of its transactions. An invalid message is {@link State#REFUSED}.
   *
   * @param readErrorCodes the codes of the reads that failed
   */
  public record Answer(String report, Set<State> states, Set<ErrorCode> readErrorCodes) {}

  /** A healthy home can still show that the payments of a late message are recorded. */
  private static final long MIN_READ_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final BankClient bank;
  private final LookupBatcher lookups;
  private final LookupBatcher regionalLookups;
  private final EarlierPayments.Factory earlierPayments;
  private final BankStateCache cache;

  public MessageService(BankClient bank, EarlierPayments.Factory earlierPayments) {
    this(bank, earlierPayments, new BankStateCache(bank));
  }

  MessageService(BankClient bank, EarlierPayments.Factory earlierPayments, BankStateCache cache) {
    this.bank = bank;
    this.earlierPayments = earlierPayments;
    this.cache = cache;
    SdkLedgerClient reader = new SdkLedgerClient(bank, cache);
    lookups = new LookupBatcher(reader::readPage);
    regionalLookups = new LookupBatcher(reader::readRegionalPage);
  }

  /**
   * Executes {@code message}, and passes the outcome of each submission to {@code outcomeListener},
   * on any thread.
   *
   * @throws CompletionException if a read fails before anything is sent
   * @throws CommandFailure if the bank is not migrated
   */
  public Answer answerMessage(Message message, Consumer<Outcome> outcomeListener)
      throws IOException, InterruptedException {
    if (message.notice != null) {
      Writer report = new StringBuilderWriter();
      State state =
          new NoticeSubmission(message.notice)
              .sendNotice(new CachedClient(bank, outcomeListener), report)
              .state();
      return new Answer(report.toString(), Set.of(state), Set.of());
    }
    MessageHeader header = message.header;
    if (header == null) {
      return rejectMessage(message, message.errors);
    }
    try (BankCall call = bank.beginCall(List.of())) {
      if (header.ordersPayments(message.options)) {
        return submitPayments(new CachedClient(call.getClient(), outcomeListener), message, header);
      }
      Writer report = new StringBuilderWriter();
      // The entry that binds a follow-up is no outcome of its transaction.
      LedgerClient followUpLedger =
          new CachedClient(
              call.getClient(),
              outcome -> {
                if (!SubmissionWindow.isFinal(outcome)) {
                  outcomeListener.accept(outcome);
                }
              });
      FollowUpRun run =
          new FollowUpRun(
              call.getClient(),
              followUpLedger,
              message.spool,
              header,
              message.options.isMatch,
              outcomeListener);
      Set<State> states = run.writeReport(report, status -> status).keySet();
      return new Answer(report.toString(), states, run.getReadErrorCodes());
    } catch (InputException exception) {
      return rejectMessage(message, String.valueOf(exception.getMessage()));
    }
  }

  private Answer submitPayments(LedgerClient ledger, Message message, MessageHeader header)
      throws IOException, InterruptedException {
    Writer report = new StringBuilderWriter();
    ResultWriter writer = header.createWriter(report);
    LedgerClient.BankStatus status =
        FileSubmission.prepareBank(ledger, message.spool, "the message");
    Set<State> states = EnumSet.noneOf(State.class);
    try (EarlierPayments payments =
        earlierPayments.openIfPresent(ledger, status, message.options)) {
      FileSubmission submission =
          new FileSubmission(ledger, status, message.spool, null, payments, message.options);
      while (submission.hasMoreResults()) {
        for (InstructionResult result : submission.awaitNextResults()) {
          writer.writeResult(result);
          states.add(result.toTransactionStatus().state());
        }
      }
      writer.finish();
      return new Answer(report.toString(), states, submission.getReadErrorCodes());
    }
  }

  private static Answer rejectMessage(Message message, String errors) throws IOException {
    Writer report = new StringBuilderWriter();
    StatusReportWriter.writeRejection(report, message.id, message.name, errors.lines().toList());
    return new Answer(report.toString(), Set.of(State.REFUSED), Set.of());
  }

  public Messenger getMessenger() {
    return cache.getMessenger();
  }

  @Override
  public void close() {
    cache.close();
  }

  /** The client of one message. */
  private final class CachedClient extends SdkLedgerClient {
    private final Consumer<Outcome> outcomeListener;
    private final long deadlineNanos;

    CachedClient(BankClient callClient, Consumer<Outcome> outcomeListener) {
      super(callClient, cache);
      this.outcomeListener = outcomeListener;
      deadlineNanos = System.nanoTime() + callClient.getTimeout().toNanos();
    }

    /** The caller repeats a refused message, so the window does not. */
    @Override
    public Duration getTimeout() {
      return Duration.ZERO;
    }

    /** Reports no staleness, since {@link #submitRouted} sends nothing by a stale directory. */
    @Override
    public BankStatus readStatus() {
      BankStateCache.Snapshot snapshot = getSnapshot();
      BankIdentity identity = snapshot.identity();
      return new BankStatus(
          snapshot.directory().checkpoint().size(),
          null,
          identity.isMigrated()
              ? OptionalLong.of(identity.migrationPosition())
              : OptionalLong.empty(),
          identity.keyPolicy());
    }

    @Override
    Map<UUID, TransferReceipt> readPage(List<UUID> keys) {
      return limitSharedRead(lookups.findEntries(keys)).join();
    }

    @Override
    public Map<UUID, TransferReceipt> findEntriesInRegion(List<UUID> keys) {
      return limitSharedRead(regionalLookups.findEntries(keys)).join();
    }

    /** The look-up holds the keys, so an outage refuses the message instead of delaying it. */
    @Override
    public void recordLinksBeforeSubmission(List<UuidSpellings> spellings, boolean mustBeCurrent) {
      if (spellings.isEmpty()) {
        return;
      }
      LookupBatcher batcher = mustBeCurrent ? lookups : regionalLookups;
      Optional<Outcome> unsentOutcome =
          bank.beginCall(spellings.stream().map(UuidSpellings::key).toList())
              .runSteps(
                  _ ->
                      UuidSpellings.recordLinks(
                          spellings,
                          keys -> limitSharedRead(batcher.findEntries(keys)),
                          this::submitLink),
                  Optional::of)
              .join();
      switch (unsentOutcome.orElse(null)) {
        case Outcome.Refused refused ->
            throw new CompletionException(
                new KestrelException(Failures.create(refused.code(), refused.detail())));
        case Outcome.Unknown unknown -> throw new CommandFailure(unknown.detail());
        case null, default -> {}
      }
    }

    @Override
    public void chooseKeyPolicy(KeyPolicy policy) {
      super.chooseKeyPolicy(policy);
      readSnapshot();
    }

    @Override
    public CompletableFuture<Outcome> submit(Transfer transfer) {
      return super.submit(transfer).thenApply(this::reportOutcome);
    }

    @Override
    public CompletableFuture<Outcome> submitRouted(
        Transfer transfer, Predicate<Directory> isRouteValid) {
      return super.submitRouted(transfer, isRouteValid).thenApply(this::reportOutcome);
    }

    @Override
    public Outcome reportOutcome(Outcome outcome) {
      outcomeListener.accept(outcome);
      return outcome;
    }

    /** A read that starts with the call ends first, with the cause of its own timeout. */
    @Override
    <T> CompletableFuture<T> limitSharedRead(CompletableFuture<T> read) {
      long waitNanos = Math.max(0, deadlineNanos - System.nanoTime()) + MIN_READ_WAIT_NANOS;
      return read.copy()
          .orTimeout(waitNanos, TimeUnit.NANOSECONDS)
          .exceptionallyCompose(
              failure ->
                  CompletableFuture.failedFuture(
                      failure instanceof TimeoutException
                          ? new KestrelException(
                              Failures.create(
                                  ErrorCode.DEADLINE_EXCEEDED,
                                  "a read had no verified answer by the call's deadline"))
                          : failure));
    }
  }
}
