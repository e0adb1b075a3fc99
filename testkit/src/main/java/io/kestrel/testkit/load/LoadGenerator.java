package io.kestrel.testkit.load;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.testkit.emulation.Histograms;
import io.kestrel.testkit.history.AnsweredRead;
import io.kestrel.testkit.history.AnsweredRead.Balance;
import io.kestrel.testkit.history.AnsweredRead.Lookup;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.history.SubmissionTable.Status;
import io.kestrel.testkit.history.TransferFields;
import io.kestrel.testkit.traffic.ScheduledRead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Issues the planned submissions and reads of some banks of one region, open loop: a call is made
 * when it is due, however many are unanswered. Each of a few threads issues those of its banks, and
 * the SDK's thread records the outcomes.
 */
final class LoadGenerator {
  /** Arrivals closer than this share a wake-up. The wait counts toward their latency. */
  private static final long MIN_SLEEP_MICROS = 2_000;

  private static final int RANGE_ENTRY_COUNT = 16;

  private final SubmissionTable submissions;
  private final List<ScheduledRead> reads;

  /** By bank ID, the index in {@link #banks}; -1 for a bank of another process. */
  private final int[] bankIndexes;

  private final FeedTargets feedTargets;
  private final List<BankClient> banks;
  private final OperationSubmitter submitter;

  /** For each bank, 1 + the row of its latest receipt, which its next receipt read looks up. */
  private final AtomicIntegerArray latestReceiptRows;

  private final List<AnsweredRead> answeredReads = Collections.synchronizedList(new ArrayList<>());

  /** Many reads share a checkpoint, and the collector's pauses count toward the latencies. */
  private final Map<Hash, String> rootTexts = new ConcurrentHashMap<>();

  private final AtomicInteger openCount;
  private final Histogram lagMicros = Histograms.createEmpty();

  /** {@code banks} have ascending IDs. The calls of all other banks are left out. */
  LoadGenerator(
      SubmissionTable submissions,
      List<ScheduledRead> reads,
      List<BankClient> banks,
      OperationSubmitter submitter,
      FeedTargets feedTargets) {
    this.submitter = submitter;
    this.submissions = submissions;
    this.banks = banks;
    this.feedTargets = feedTargets;
    bankIndexes = new int[banks.getLast().getBankId() + 1];
    Arrays.fill(bankIndexes, -1);
    for (int index = 0; index < banks.size(); index++) {
      bankIndexes[banks.get(index).getBankId()] = index;
    }
    this.reads = reads.stream().filter(read -> findBankIndex(read.bankId()) >= 0).toList();
    latestReceiptRows = new AtomicIntegerArray(banks.size());
    long submissionCount =
        IntStream.range(0, submissions.getRowCount())
            .filter(row -> findBankIndex(submissions.getBankId(row)) >= 0)
            .count();
    openCount = new AtomicInteger((int) submissionCount + this.reads.size());
  }

  /**
   * Issues the submissions of every {@code threadCount}-th bank, and on thread 0 all reads. Returns
   * after the last call, or when the thread is interrupted.
   */
  void issueCalls(RunClock clock, int threadIndex, int threadCount) {
    Histogram threadLagMicros = Histograms.createEmpty();
    issueCalls(clock, threadIndex, threadCount, threadLagMicros);
    synchronized (lagMicros) {
      lagMicros.add(threadLagMicros);
    }
  }

  private void issueCalls(
      RunClock clock, int threadIndex, int threadCount, Histogram threadLagMicros) {
    int row = 0;
    int readIndex = threadIndex == 0 ? 0 : reads.size();
    while (!Thread.currentThread().isInterrupted()) {
      while (row < submissions.getRowCount()
          && !isIssuedBy(submissions.getBankId(row), threadIndex, threadCount)) {
        row++;
      }
      long submissionMicros =
          row < submissions.getRowCount() ? submissions.getScheduledMicros(row) : Long.MAX_VALUE;
      long readMicros =
          readIndex < reads.size() ? reads.get(readIndex).scheduledMicros() : Long.MAX_VALUE;
      long dueMicros = Math.min(submissionMicros, readMicros);
      if (dueMicros == Long.MAX_VALUE) {
        return;
      }
      long lateMicros = clock.getMicros() - dueMicros;
      if (lateMicros < 0) {
        LockSupport.parkNanos(Math.max(-lateMicros, MIN_SLEEP_MICROS) * 1000);
      } else if (readMicros == dueMicros) {
        issueRead(reads.get(readIndex++), clock);
      } else {
        if (dueMicros >= 0) {
          threadLagMicros.recordValue(lateMicros);
        }
        submitTransfer(row++, clock);
      }
    }
  }

  /** Returns whether every planned call has ended. If so, their outcomes are visible. */
  boolean isFinished() {
    return openCount.get() == 0;
  }

  SubmissionTable getSubmissions() {
    return submissions;
  }

  List<AnsweredRead> getAnsweredReads() {
    return List.copyOf(answeredReads);
  }

  /** Returns how late submissions were issued. Call it after {@link #issueCalls} has returned. */
  Histogram getLagMicros() {
    return lagMicros;
  }

  private int findBankIndex(int bankId) {
    return bankId < bankIndexes.length ? bankIndexes[bankId] : -1;
  }

  private boolean isIssuedBy(int bankId, int threadIndex, int threadCount) {
    int bankIndex = findBankIndex(bankId);
    return bankIndex >= 0 && bankIndex % threadCount == threadIndex;
  }

  private void submitTransfer(int row, RunClock clock) {
    TransferFields transfer = submissions.getTransfer(row);
    int bankIndex = findBankIndex(transfer.bankId());
    long payeeAccount = transfer.payeeAccount();
    var _ =
        submitter
            .submitTransfer(banks.get(bankIndex), transfer)
            .thenAccept(
                outcome -> recordOutcome(row, bankIndex, payeeAccount, outcome, clock.getMicros()));
  }

  private void recordOutcome(
      int row, int bankIndex, long payeeAccount, Outcome outcome, long timeMicros) {
    switch (outcome) {
      case Outcome.Saved(TransferReceipt receipt) -> {
        recordReceipt(row, Status.SAVED, receipt, timeMicros);
        latestReceiptRows.setRelease(bankIndex, row + 1);
        feedTargets.recordReceipt(payeeAccount, receipt);
      }
      case Outcome.Conflict(TransferReceipt receipt) ->
          recordReceipt(row, Status.CONFLICT, receipt, timeMicros);
      case Outcome.Refused _ -> submissions.recordStatus(row, Status.REFUSED, timeMicros);
      case Outcome.Unknown _ -> submissions.recordStatus(row, Status.UNKNOWN, timeMicros);
    }
    openCount.decrementAndGet();
  }

  private void recordReceipt(int row, Status status, TransferReceipt receipt, long timeMicros) {
    submissions.recordReceipt(row, status, timeMicros, receipt.getPosition(), receipt.getResult());
  }

  private void issueRead(ScheduledRead read, RunClock clock) {
    BankClient bank = banks.get(findBankIndex(read.bankId()));
    long startedMicros = clock.getMicros();
    CompletableFuture<Answer> answer =
        switch (read.kind()) {
          case RECEIPT -> lookUpLatestTransfer(bank);
          case RANGE ->
              bank.getStatement(read.accountId(), Long.MAX_VALUE, RANGE_ENTRY_COUNT)
                  .thenApply(statement -> new Answer(statement, null, null));
          case BALANCE ->
              bank.getBalance(read.accountId())
                  .thenApply(
                      balance ->
                          new Answer(
                              balance,
                              new Balance(read.accountId(), balance.value().balance()),
                              null));
        };
    var _ =
        answer
            .thenAccept(
                value ->
                    answeredReads.add(
                        new AnsweredRead(
                            read.bankId(),
                            read.kind(),
                            read.scheduledMicros(),
                            startedMicros,
                            clock.getMicros(),
                            value.verified.checkpoint().size(),
                            rootTexts.computeIfAbsent(
                                value.verified.checkpoint().root(), Hash::toString),
                            value.balance,
                            value.lookup,
                            value.verified.freshness().isStale(),
                            0)))
            .whenComplete((_, _) -> openCount.decrementAndGet());
  }

  /** A bank without a receipt asks for an ID that it never uses, and gets a certified absence. */
  private CompletableFuture<Answer> lookUpLatestTransfer(BankClient bank) {
    int row = latestReceiptRows.getAcquire(findBankIndex(bank.getBankId())) - 1;
    UUID id = row < 0 ? new UUID(0, 0) : submissions.getTransfer(row).getId();
    return bank.findTransfer(id)
        .thenApply(
            found -> {
              long position = found.value().map(TransferReceipt::getPosition).orElse(Lookup.ABSENT);
              Lookup lookup =
                  new Lookup(id.getMostSignificantBits(), id.getLeastSignificantBits(), position);
              return new Answer(found, null, lookup);
            });
  }

  private record Answer(Verified<?> verified, @Nullable Balance balance, @Nullable Lookup lookup) {}
}
