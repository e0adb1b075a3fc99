package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.BankClient;
import io.kestrel.client.KestrelException;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.OutputOptions;
import io.kestrel.paymentfiles.iso20022.Notice;
import io.kestrel.paymentfiles.iso20022.RefusalException;
import io.kestrel.paymentfiles.iso20022.StatusReportWriter;
import io.kestrel.paymentfiles.iso20022.TransactionStatus;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Sends a {@link Notice}, and answers with a pacs.002 that has only a group status. */
public final class NoticeSubmission {
  /** Allows for indentation and an envelope. */
  private static final int MAX_FILE_BYTES = 2 << 20;

  record Result(String status, String detail, Path resultFile) {}

  private final Notice notice;

  NoticeSubmission(Notice notice) {
    this.notice = notice;
  }

  /** Returns null unless the file of {@code options} is a notice. */
  public static @Nullable NoticeSubmission findInFile(FileOptions options) throws IOException {
    Path file = options.file;
    if (!PaymentFile.isXmlFile(file)
        || !Files.isRegularFile(file)
        || Files.size(file) > MAX_FILE_BYTES) {
      return null;
    }
    try {
      Notice notice = Notice.findInDocument(Files.readAllBytes(file));
      if (notice == null) {
        return null;
      }
      options.validateMode(/* kind= */ null);
      return new NoticeSubmission(notice);
    } catch (InputException exception) {
      throw InstructionSpool.createInvalidInput(
          file.toString(), String.valueOf(exception.getMessage()));
    }
  }

  public void printValidity(OutputOptions output) {
    output.print(
        new PaymentFile.Totals(0, Map.of()),
        "Valid, and not sent: a %s, which moves no money".formatted(notice.name()));
  }

  /** Writes the result file, and returns whether a mailbox has stored the notice. */
  public boolean submitFile(BankClient bank, FileOptions options, OutputOptions output)
      throws IOException {
    Path resultFile =
        requireNonNullElse(options.resultFile, ResultFile.deriveName(options.file, "xml"));
    PaymentFile.validateResultFile(resultFile, options.file);
    try (BankStateCache cache = new BankStateCache(bank);
        ResultFile result = new ResultFile(resultFile)) {
      TransactionStatus status = sendNotice(new SdkLedgerClient(bank, cache), result.getWriter());
      Path writtenFile = result.publishResult(false);
      String code = status.state().getCode();
      String detail = status.notes().getFirst();
      output.printOutcome(
          new Result(code, detail, writtenFile),
          "Answered %s: %s, %s. Results: %s".formatted(notice.name(), code, detail, writtenFile));
      return status.state().isSuccess();
    } catch (CompletionException exception) {
      throw new CommandFailure(
          "%s; run the same command again"
              .formatted(requireNonNull(exception.getCause()).getMessage()),
          exception);
    }
  }

  /** Throws CompletionException if the notice must be repeated. */
  TransactionStatus sendNotice(LedgerClient ledger, Writer report) throws IOException {
    TransactionStatus status = storeNotice(ledger);
    StatusReportWriter.writeGroupStatus(report, notice.messageId(), notice.name(), status);
    return status;
  }

  private TransactionStatus storeNotice(LedgerClient ledger) {
    try {
      RowRouter router = new RowRouter(ledger);
      router.requireBank(notice.sender(), ledger.getBankId());
      int bankId = router.getBankId(notice.recipient());
      byte[] content = notice.xml().getBytes(UTF_8);
      DocumentSpool.requireSize(content.length);
      requireNonNull(ledger.findMessenger()).sendNotice(bankId, content).join();
      return TransactionStatus.createUnrecorded(
          TransactionStatus.State.STORED, "", "stored for bank " + bankId);
    } catch (RefusalException refusal) {
      return refusal.toStatus().withState(TransactionStatus.State.REFUSED);
    } catch (CommandFailure staleness) {
      throw new CompletionException(
          new KestrelException(
              Failures.create(ErrorCode.BEHIND, String.valueOf(staleness.getMessage()))));
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof KestrelException cause
          && cause.getCode() == ErrorCode.NOT_FOUND) {
        return TransactionStatus.createUnrecorded(
            TransactionStatus.State.REFUSED, "RC01", String.valueOf(cause.getMessage()));
      }
      throw exception;
    }
  }
}
