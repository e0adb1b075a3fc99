package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.BankClient;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.ProgressBar;
import io.kestrel.paymentfiles.iso20022.TransactionStatus;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.support.InputException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.io.FilenameUtils;
import org.jspecify.annotations.Nullable;

/** A payment file that has been validated to its end, and may be submitted once. */
public final class PaymentFile implements Closeable {
  /** Other characters depend on the locale and on normalization, and so would the transfer IDs. */
  private static final Pattern BATCH_NAME = Pattern.compile(" *[!-~][ -~]*");

  record Totals(int transferCount, Map<String, String> totals) {}

  record FollowUpCounts(int transactionCount, Map<String, Integer> statusCounts, Path resultFile) {}

  private final FileOptions options;
  private final Path resultFile;
  private final InstructionSpool spool;
  private final @Nullable NamedBatch batch;
  private final ResultWriter.Factory writerFactory;

  private PaymentFile(
      FileOptions options,
      Path resultFile,
      InstructionSpool spool,
      @Nullable NamedBatch batch,
      ResultWriter.Factory writerFactory) {
    this.options = options;
    this.resultFile = resultFile;
    this.spool = spool;
    this.batch = batch;
    this.writerFactory = writerFactory;
  }

  /** Reads the file, or throws {@link InputException} with its errors. */
  public static PaymentFile read(FileOptions options) throws IOException {
    Path file = options.file;
    if (Files.isDirectory(file)) {
      throw new InputException(
          "--file=%s is a directory, expected a CSV or XML file".formatted(file));
    }
    boolean isXml = isXmlFile(file);
    if (isXml && (options.batchName != null || options.decimalSeparator != null)) {
      throw new InputException(
          "--batch and --decimal-separator are for CSV; omit them for " + file);
    }
    if (options.batchName != null && !BATCH_NAME.matcher(options.batchName).matches()) {
      throw new InputException(
          "--batch=\"%s\", expected a name of printable ASCII characters, such as payroll-2027-01"
              .formatted(options.batchName));
    }
    NamedBatch batch = options.batchName == null ? null : new NamedBatch(options.batchName);
    InstructionSpool spool = new InstructionSpool();
    try (RecordLimitInputStream input = new RecordLimitInputStream(Files.newInputStream(file))) {
      ResultWriter.Factory writerFactory =
          isXml
              ? new MessageReader(input, spool, options.createMessageClock()).readMessage()
              : new CsvReader(batch, options.decimalSeparator, options.controlTotal != null)
                  .readInstructions(input, spool);
      spool.startReading();
      options.validateMode(
          writerFactory instanceof MessageHeader header ? header.type().kind() : null);
      if (options.controlTotal != null
          && options.controlTotal.compareTo(spool.computeControlTotal()) != 0) {
        throw new InputException(
            "the amounts sum to %s, expected --control-total=%s"
                .formatted(spool.computeControlTotal().toPlainString(), options.controlTotal));
      }
      Path defaultResultFile = ResultFile.deriveName(file, isXml ? "xml" : "csv");
      return new PaymentFile(
          options,
          requireNonNullElse(options.resultFile, defaultResultFile),
          spool,
          batch,
          writerFactory);
    } catch (InputException exception) {
      spool.close();
      throw new InputException(
          "%s is invalid, and nothing was sent:\n%s"
              .formatted(file, String.valueOf(exception.getMessage()).indent(2).stripTrailing()),
          exception);
    } catch (IOException | RuntimeException exception) {
      spool.close();
      throw exception;
    }
  }

  static boolean isXmlFile(Path file) {
    return FilenameUtils.getExtension(file.toString()).equalsIgnoreCase("xml");
  }

  /** Prints the number of transfers and each currency's sum. */
  public void printTotals(OutputOptions output) {
    // Only the ledger can show that these errors do not apply.
    List<InstructionSpool.DeferredError> errors = spool.listDeferredErrors();
    String error = errors.isEmpty() ? null : errors.getFirst().formatText();
    if (error == null && batch != null) {
      error = batch.getTruncationError();
    }
    if (error != null && !options.isMatch) {
      throw InstructionSpool.createInvalidInput(String.valueOf(options.file), error);
    }
    Map<String, String> totals = new TreeMap<>();
    spool.getTotals().forEach((currency, sum) -> totals.put(currency, sum.toPlainString()));
    output.print(
        new Totals(spool.getInstructionCount(), totals),
        "Valid, and not sent: %d transfers of %s"
            .formatted(
                spool.getInstructionCount(),
                totals.entrySet().stream()
                    .map(total -> total.getValue() + " " + total.getKey())
                    .collect(Collectors.joining(", "))));
  }

  /**
   * Submits every transfer, writes the result file, and returns whether this file paid every row.
   */
  public boolean submit(
      BankClient client,
      Hash networkId,
      Path stateFile,
      EarlierPayments.Factory earlierPayments,
      boolean hasSelfContainedReceipts,
      OutputOptions output)
      throws IOException, InterruptedException {
    validateResultFile(resultFile, options.file);
    BankClient bank = client.beginRun();
    ReceiptDirectory receipts =
        options.receiptDirectory == null
            ? null
            : new ReceiptDirectory(options.receiptDirectory, bank, hasSelfContainedReceipts);
    if (writerFactory instanceof MessageHeader header && !header.ordersPayments(options)) {
      return runFollowUps(bank, header, receipts, output);
    }
    try (BankStateCache cache = new BankStateCache(bank);
        RunLock lock = new RunLock(stateFile, spool.getIdSetHash());
        RunLock machineLock =
            RunLock.createForMachine(networkId, bank.getBankId(), spool.getIdSetHash())) {
      if (lock.waitForOtherRun(bank.getTimeout(), output)) {
        machineLock.waitForOtherRun(bank.getTimeout(), output);
      }
      if (writerFactory instanceof MessageHeader) {
        // The directory and the bank's status then share one wait for a current ledger.
        var _ = cache.shareRead();
      }
      return submit(new SdkLedgerClient(bank, cache), earlierPayments, receipts, output);
    }
  }

  private boolean runFollowUps(
      BankClient bank,
      MessageHeader header,
      @Nullable ReceiptDirectory receipts,
      OutputOptions output)
      throws IOException {
    try (ResultFile result = new ResultFile(resultFile);
        BankStateCache cache = new BankStateCache(bank)) {
      Map<TransactionStatus.State, Integer> stateCounts;
      Path writtenFile;
      try {
        stateCounts =
            new FollowUpRun(
                    bank, new SdkLedgerClient(bank, cache), spool, header, options.isMatch, _ -> {})
                .writeReport(
                    result.getWriter(),
                    status ->
                        receipts == null || status.receipt() == null
                            ? status
                            : status.withNote(receipts.writeReceipt(status.receipt())));
        writtenFile =
            result.publishResult(
                stateCounts.containsKey(TransactionStatus.State.PENDING)
                    || stateCounts.containsKey(TransactionStatus.State.UNRESOLVED));
      } catch (IOException exception) {
        throw createWriteFailure(exception);
      } catch (CompletionException exception) {
        throw createReadFailure(exception);
      }
      Map<String, Integer> statusCounts = new TreeMap<>();
      stateCounts.forEach(
          (state, count) -> statusCounts.merge(state.getCode(), count, Integer::sum));
      output.printOutcome(
          new FollowUpCounts(spool.getInstructionCount(), statusCounts, writtenFile),
          "Answered %s: %s. Results: %s"
              .formatted(
                  header.type().getName(),
                  statusCounts.entrySet().stream()
                      .map(count -> count.getValue() + " " + count.getKey())
                      .collect(Collectors.joining(", ")),
                  writtenFile));
      warnOfMissingReceipts(receipts, output);
      return stateCounts.keySet().stream().allMatch(TransactionStatus.State::isSuccess);
    }
  }

  boolean submit(
      LedgerClient bank,
      EarlierPayments.Factory factory,
      @Nullable ReceiptDirectory receipts,
      OutputOptions output)
      throws IOException, InterruptedException {
    try {
      LedgerClient.BankStatus status =
          FileSubmission.prepareBank(bank, spool, String.valueOf(options.file));
      try (ResultFile result = new ResultFile(resultFile);
          EarlierPayments earlierPayments = factory.openIfPresent(bank, status, options)) {
        return publishResults(
            new FileSubmission(bank, status, spool, batch, earlierPayments, options),
            new SubmissionSummary(status.ledgerSize()),
            result,
            receipts,
            output);
      }
    } catch (CompletionException exception) {
      throw createReadFailure(exception);
    }
  }

  private static CommandFailure createReadFailure(CompletionException exception) {
    return new CommandFailure(
        "this run has no results: %s; run the same command again, which pays nothing twice"
            .formatted(requireNonNull(exception.getCause()).getMessage()),
        exception);
  }

  private boolean publishResults(
      FileSubmission submission,
      SubmissionSummary summary,
      ResultFile result,
      @Nullable ReceiptDirectory receipts,
      OutputOptions output)
      throws InterruptedException {
    Path writtenFile;
    try (ProgressBar progress = output.startProgressBar("Submitting")) {
      writeResults(
          submission, writerFactory.createWriter(result.getWriter()), receipts, summary, progress);
      writtenFile = result.publishResult(summary.hasPendingRow());
    } catch (IOException exception) {
      throw createWriteFailure(exception);
    }
    if (!writtenFile.equals(resultFile)) {
      output.printProgress(
          "warning: this run has pending rows, so %s keeps the results of an earlier run"
              .formatted(resultFile));
    }
    output.printOutcome(summary.getCounts(writtenFile), summary.formatText(writtenFile));
    warnOfMissingReceipts(receipts, output);
    return summary.isFullyPaid();
  }

  private CommandFailure createWriteFailure(IOException exception) {
    return new CommandFailure(
        "money may have moved, but %s cannot be written: %s; run the same command again, which pays nothing twice"
            .formatted(resultFile, exception.getMessage()),
        exception);
  }

  private static void warnOfMissingReceipts(
      @Nullable ReceiptDirectory receipts, OutputOptions output) {
    if (receipts != null && receipts.findFailure() != null) {
      output.printProgress(
          "warning: the results are complete, but receipts are missing: %s; run the same command again to write them"
              .formatted(receipts.findFailure()));
    }
  }

  private void writeResults(
      FileSubmission submission,
      ResultWriter writer,
      @Nullable ReceiptDirectory receipts,
      SubmissionSummary summary,
      ProgressBar progress)
      throws IOException, InterruptedException {
    int resultCount = 0;
    while (submission.hasMoreResults()) {
      for (InstructionResult result : submission.awaitNextResults()) {
        String receiptFileName =
            receipts == null ? "" : result.findOwnReceipt().map(receipts::writeReceipt).orElse("");
        writer.writeResult(result.withReceiptFileName(receiptFileName));
        summary.addResult(result);
        progress.update(++resultCount, spool.getInstructionCount());
      }
    }
    writer.finish();
  }

  static void validateResultFile(Path resultFile, Path inputFile) throws IOException {
    if (Files.exists(resultFile, LinkOption.NOFOLLOW_LINKS)
        && (!Files.isRegularFile(resultFile, LinkOption.NOFOLLOW_LINKS)
            || Files.isSameFile(resultFile, inputFile))) {
      throw new InputException(
          "--result-file=%s, expected a regular file other than --file".formatted(resultFile));
    }
  }

  @Override
  public void close() throws IOException {
    spool.close();
  }
}
