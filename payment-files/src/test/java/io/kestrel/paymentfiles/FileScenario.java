package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.kestrel.protocol.transfer.Transfer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** Runs one bank's files on a simulated ledger. A run returns its exit code and statuses. */
abstract class FileScenario {
  static final UUID UETR = UUID.fromString("3f2b8c1e-5d4a-4b6f-9a7c-0e1d2c3b4a59");
  static final UUID OTHER_UETR = UUID.fromString("5a2b8c1e-5d4a-4b6f-9a7c-0e1d2c3b4a59");

  final SimulatedLedger ledger = new SimulatedLedger();
  @TempDir Path directory;
  SimulatedLedger.Client nextClient = ledger.createClient();
  SimulatedRun lastRun;

  void assertFailureWithAndWithoutUetr() {
    for (UUID uetr : Arrays.asList(UETR, null)) {
      assertThat(
              submitMessage(
                  SimulatedRun.formatTransaction(
                      "TX-1", uetr, SimulatedLedger.UNKNOWN_ACCOUNT, 5, "rent")))
          .isEqualTo("1 failed");
    }
  }

  /** Returns the pacs.002 result, with the parts of each {@code AddtlInf} text joined. */
  String readJoinedResult() {
    return contentOf(lastRun.resultFile().toFile()).replaceAll("</AddtlInf>\\s*<AddtlInf>", " ");
  }

  String submitTransactionIds(String... transactionIds) {
    return submitMessage(
        Arrays.stream(transactionIds)
            .map(id -> SimulatedRun.formatTransaction(id, null, 3, 5, "rent"))
            .toArray(String[]::new));
  }

  void killBeforePayment(int paymentNumber) {
    SimulatedLedger.Client client = nextClient;
    runBeforePayment(paymentNumber, () -> client.isDisconnected = true);
  }

  void runBeforePayment(int paymentNumber, Runnable action) {
    runBeforeSubmission(transfer -> transfer.amount() > 0, paymentNumber, action);
  }

  /** Pauses the next run before its {@code number}-th submission that passes {@code filter}. */
  void runBeforeSubmission(Predicate<Transfer> filter, int number, Runnable action) {
    AtomicInteger count = new AtomicInteger();
    nextClient.callListener =
        transfer -> {
          if (transfer != null && filter.test(transfer) && count.incrementAndGet() == number) {
            action.run();
          }
        };
  }

  List<String> listReferences() {
    return ledger.listPayments().stream()
        .map(entry -> new String(entry.getTransfer().reference(), US_ASCII))
        .toList();
  }

  /** Each row has a reference and a note. */
  String submitBatch(String... rows) {
    return submitFile("batch.csv", formatCsv("ledger_reference,note", rows), "--batch=payroll");
  }

  /** Each row has an amount and a name. */
  String submitAmounts(String... rows) {
    return submitFile(
        "batch.csv",
        Stream.of(rows)
            .map(row -> "1,3,EUR," + row + "\n")
            .collect(Collectors.joining("", "from,to,currency,amount,name\n", "")),
        "--batch=payroll");
  }

  /** Each row has an ID, a reference and a note. */
  String submitRows(String... rows) {
    return submitFile("ids.csv", formatCsv("id,ledger_reference,note", rows));
  }

  static String formatCsv(String columns, String... rows) {
    return Stream.of(rows)
        .map(row -> "1,3,5.00,EUR," + row + "\n")
        .collect(Collectors.joining("", "from,to,amount,currency," + columns + "\n", ""));
  }

  String submitTransaction(String transactionId, UUID uetr, String note) {
    return submitMessage(SimulatedRun.formatTransaction(transactionId, uetr, 3, 5, note));
  }

  String submitFebruaryTransaction(String transactionId, UUID uetr) {
    return submitMessage(
        SimulatedRun.formatTransaction(transactionId, uetr, 3, 5, "rent")
            .replace("<ChrgBr>", "<IntrBkSttlmDt>2025-02-08</IntrBkSttlmDt><ChrgBr>"));
  }

  String submitMessage(String... transactions) {
    return submitFile("message.xml", SimulatedRun.formatMessage(List.of(transactions)));
  }

  String submitFile(String name, String text, String... arguments) {
    SimulatedLedger.Client client = nextClient;
    nextClient = ledger.createClient();
    lastRun = SimulatedRun.submitFile(client, directory.resolve(name), text, arguments);
    return lastRun.formatStatuses();
  }

  void recordFirstReleaseRow(long amount) {
    recordFirstReleaseRow(amount, 1);
  }

  void recordFirstReleaseRow(long amount, int occurrence) {
    UUID id = TransferIds.deriveFromBatch("PAYROLL", "1,3," + amount + ",EUR", occurrence);
    nextClient.submitLegacyTransfer(new Transfer(id, 1, 3, amount, "EUR", new byte[0]));
  }

  void recordSecondReleaseRow(String name) {
    LegacyRun.submitBatch(
        nextClient, "payroll", formatCsv("name", name), 1, /* isSecondRelease= */ true);
  }

  void recordSecondReleaseTransaction(String transactionId, UUID uetr, String note) {
    recordReleasedMessage(
        /* isFirstRelease= */ false,
        SimulatedRun.formatTransaction(transactionId, uetr, 3, 5, note));
  }

  void recordReleasedTransaction(boolean isFirstRelease, String transactionId, UUID uetr) {
    recordReleasedMessage(
        isFirstRelease, SimulatedRun.formatTransaction(transactionId, uetr, 3, 5, "rent"));
  }

  void recordReleasedMessage(boolean isFirstRelease, String transaction) {
    int paymentCount = ledger.listPayments().size();
    LegacyRun.submitMessage(
        nextClient, SimulatedRun.formatMessage(List.of(transaction)), 1, !isFirstRelease);
    assertThat(ledger.listPayments()).hasSize(paymentCount + 1);
  }
}
