package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.EntryReceipt;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.PaymentIdentifier;
import io.kestrel.paymentfiles.migration.FeedIndexer;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.support.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Runs the files that the released programs ran, after the feeds that those recorded. */
class ReleasedFileTest extends FileScenario {
  private static final Path RELEASES = Path.of("src/test/releases");
  private static final List<String> VERSIONS = List.of("0.1.0", "0.2.0", "0.3.0");
  private static final String BATCH = "--batch=payroll-2027-01";
  private static final String PAID = " already_settled";

  @Test
  void neverPaysFilesOfTheFirstReleaseAgain() throws IOException {
    readFeed("0.1.0").forEach(nextClient::submitLegacyTransfer);
    int entryCount = ledger.listSenders().size();
    String ids = readFile("0.1.0/ids.csv");
    String batch = readFile("0.1.0/batch.csv");

    assertThat(submitFile("ids.csv", ids)).isEqualTo("1" + PAID.repeat(4));
    assertThat(
            submitFile("ids.csv", ids.replace("ac9e6679742540de944b", "ac9e6679-7425-40de-944b-")))
        .isEqualTo("1" + PAID.repeat(4));
    assertThat(submitFile("ids.csv", "id,from,to,amount,currency\nPAY-0001,1,3,1.00,EUR\n"))
        .isEqualTo("0" + PAID);
    assertThat(submitFile("batch.csv", batch, BATCH)).isEqualTo("1" + PAID.repeat(3));
    assertThat(submitFile("batch.csv", batch.replace("6.00", "6.50"), BATCH))
        .isEqualTo("1" + " pending".repeat(3));
    assertThat(submitFile("batch.csv", batch.replace("6.00", "6.50"), BATCH, "--unchanged"))
        .isEqualTo("1" + PAID.repeat(2) + " pending");
    assertThat(submitFile("batch.csv", batch.replace(".00", ".50"), BATCH))
        .isEqualTo("1" + " pending".repeat(3));
    assertThat(submitFixture("0.1.0/message.xml")).isEqualTo("1" + PAID.repeat(2));
    String extended = batch + "1,3,7.00,EUR,Mei Tan\n";
    assertThat(submitFile("batch.csv", extended, BATCH)).isEqualTo("1" + " pending".repeat(4));
    assertThat(ledger.listPayments()).hasSize(entryCount);

    assertThat(submitFile("batch.csv", extended, BATCH, "--unchanged"))
        .isEqualTo("1" + PAID.repeat(3) + " settled");
    assertThat(submitFile("batch.csv", extended, BATCH)).isEqualTo("1" + PAID.repeat(4));
  }

  @Test
  void recognizesWhatTheFourthReleasePaid() throws IOException {
    nextClient.readStatus();
    try (Stream<Path> files = Files.list(RELEASES.resolve("0.4.0"))) {
      for (Path file : files.sorted().toList()) {
        ReceiptFile receipt = ByteReader.decode(Files.readAllBytes(file), ReceiptFile::decode);
        nextClient
            .submit(
                ((TransferReceipt) EntryReceipt.listEntries(receipt.receipt()).getFirst())
                    .getTransfer())
            .join();
      }
    }
    int paymentCount = ledger.listPayments().size();

    assertThat(submitFixture("history/ids-0.3.0.csv")).isEqualTo("0" + PAID.repeat(6));
    assertThat(submitFixture("history/batch-0.3.0.csv", "--batch=payroll"))
        .isEqualTo("0" + PAID.repeat(7));
    assertThat(submitFixture("history/message-0.3.0.xml")).isEqualTo("0" + PAID.repeat(4));
    for (String id :
        List.of(
            "PAY-0400", "7c9e6679742540de944be07fc1f90ae7", "cc9e6679742540de944be07fc1f90ae7")) {
      Transfer resend =
          PaymentIdentifier.parseFields(id, null, null)
              .createTransfer(1, 3, 400, "EUR", new byte[0]);
      assertThat(nextClient.submit(resend).join()).as(id).isInstanceOf(Outcome.Saved.class);
    }
    assertThat(
            submitMessage(
                SimulatedRun.formatTransaction(
                    "cc9e6679742540de944be07fc1f90ae7", null, 3, 4, "rent")))
        .isEqualTo("1 already_settled");
    // The sandbox funds two accounts first.
    assertThat(ledger.listPayments()).hasSize(paymentCount).hasSize(2 + 20);
  }

  @Test
  void neverPaysFilesOfTheSecondReleaseAgain() throws IOException {
    readFeed("0.2.0").forEach(nextClient::submitLegacyTransfer);
    int entryCount = ledger.listSenders().size();

    assertThat(submitFixture("0.2.0/ids.csv")).isEqualTo("1" + PAID.repeat(4) + " failed");
    // These two have fractions in their details, whose trailing zeros 0.2.0 did not record.
    assertThat(submitFixture("0.2.0/references.csv")).isEqualTo("1" + PAID.repeat(3));
    assertThat(submitFixture("0.2.0/batch.csv", BATCH)).isEqualTo("1" + PAID.repeat(3));
    assertThat(submitFixture("0.2.0/batch-references.csv", "--batch=suppliers-2027-01"))
        .isEqualTo("0" + PAID.repeat(4));
    assertThat(submitFixture("0.2.0/message.xml")).isEqualTo("0" + PAID.repeat(3));
    assertThat(
            submitFile("message.xml", readFile("0.2.0/message.xml").replaceAll("<UETR>5a.*", "")))
        .isEqualTo("1" + PAID.repeat(3));
    assertThat(ledger.listSenders()).hasSize(entryCount);
  }

  /** Exit code 1 is for details of 0.1.0, and fractions of 0.2.0, which cannot be compared. */
  @ParameterizedTest
  @CsvSource({"0.1.0,1", "0.2.0,1", "0.3.0,0"})
  void reportsEachPaidFileAsPaid(String version, String exitCode) throws IOException {
    readFeed("history").forEach(nextClient::submitLegacyTransfer);
    List<TransferReceipt> payments = ledger.listPayments();

    assertThat(submitFixture("history/ids-" + version + ".csv"))
        .isEqualTo(exitCode + PAID.repeat(6));
    assertThat(submitFixture("history/batch-" + version + ".csv", "--batch=payroll-" + version))
        .isEqualTo(exitCode + PAID.repeat(7));
    assertThat(submitFixture("history/message-" + version + ".xml"))
        .isEqualTo(exitCode + PAID.repeat(4));
    assertThat(ledger.listPayments()).isEqualTo(payments);
  }

  /** Each file runs with {@code pattern} replaced. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          added-uetr.xml              | <TxId>.*</TxId> |         | already_settled
          added-uetr.xml              | TX-322          | TX-9    | already_settled
          changed-txid.xml            | <UETR>.*</UETR> |         | already_settled
          changed-txid.xml            | rent            | fee     | conflict
          shared-txid-0.2.0.xml       | M1              | M2      | already_settled
          shared-txid-0.2.0.xml       | <UETR>.*</UETR> |         | already_settled
          shared-txid-0.2.0.xml       | TX-221          | TX-9    | pending
          shared-txid-0.3.0.xml       | M1              | M2      | already_settled
          shared-txid-0.3.0.xml       | <UETR>.*</UETR> |         | already_settled
          shared-txid-0.3.0.xml       | TX-321          | TX-9    | already_settled
          rejected-txid-0.2.0.xml     | M1              | M2      | conflict
          rejected-txid-0.2.0.xml     | </TxId>         | $0<UETR>3f2b8c1e-5d4a-4b6f-9a7c-000000000404</UETR> | conflict
          rejected-txid-0.3.0.xml     | M1              | M2      | conflict
          rejected-txid-with-uetr.xml | M1              | M2      | conflict
          rejected-txid-with-uetr.xml | TX-321          | TX-9    | conflict
          rejected-txid-with-uetr.xml | <TxId>.*</TxId> |         | conflict
          rejected-txid-with-uetr.xml | 405<            | 499<    | conflict
          rejected-details.xml        | TX-322          | TX-9    | conflict
          unrecorded-uetr.xml         | M1              | M2      | already_settled
          unrecorded-uetr.xml         | <TxId>.*</TxId> |         | pending
          txid-like-uetr-resend.xml   | (?s)<TxId>T1</TxId>(.*)rent | $1fee | pending
          held-resend.xml             | M1              | M2      | pending
          held-resend.xml             | <UETR>.*</UETR> |         | pending
          """)
  void paysNoFormOfAReleasedMessage(String name, String pattern, String replacement, String status)
      throws IOException {
    readFeed("history").forEach(nextClient::submitLegacyTransfer);
    List<TransferReceipt> payments = ledger.listPayments();
    String text = readFile("history/" + name);
    assertThat(text).containsPattern(pattern);

    for (int run = 0; run < 2; run++) {
      assertThat(submitFile(name, text.replaceAll(pattern, requireNonNullElse(replacement, ""))))
          .endsWith(" " + status);
    }
    assertThat(ledger.listPayments()).isEqualTo(payments);
  }

  @Test
  void holdsRejectedTransactionThatGetsAUetrUnderTheUetrOnlyPolicy() throws IOException {
    readFeed("history").forEach(nextClient::submitLegacyTransfer);
    ledger.keyPolicy = KeyPolicy.UETR_ONLY;
    String text = readFile("history/rejected-txid-with-uetr.xml").replace("405<", "499<");

    assertThat(submitFile("message.xml", text)).isEqualTo("1 pending");
    assertThat(submitFile("message.xml", text.replace("4.05", "4.99"))).isEqualTo("0 settled");
  }

  @Test
  void matchesEachRevisionOfAnExtendedBatch() throws IOException {
    readFeed("history").forEach(nextClient::submitLegacyTransfer);
    List<TransferReceipt> payments = ledger.listPayments();

    assertThat(submitFixture("history/bonus.csv", "--batch=bonus")).isEqualTo("0" + PAID);
    UUID firstId = lastRun.rows().getFirst().transferId();
    assertThat(submitFixture("history/bonus-extended.csv", "--batch=bonus"))
        .isEqualTo("1" + PAID.repeat(3));
    assertThat(lastRun.rows().get(1).transferId()).isEqualTo(firstId);
    assertThat(
            submitFile(
                "bonus.csv",
                readFile("history/bonus.csv").replace("4.01", "4.10"),
                "--batch=bonus"))
        .isEqualTo("1 pending");
    assertThat(lastRun.resultFile()).content().contains(firstId.toString());
    assertThat(ledger.listPayments()).isEqualTo(payments);
  }

  /** A prefix of the feed is what a run records before it is killed. */
  @ParameterizedTest
  @MethodSource("listPrefixLengths")
  void finishesEachInterruptedRunWithoutPayingTwice(int entryCount) throws IOException {
    List<Transfer> feed = readFeed("history");
    feed.subList(0, entryCount).forEach(nextClient::submitLegacyTransfer);

    for (String version : VERSIONS) {
      assertThat(
              List.of(
                  submitFixture("history/ids-" + version + ".csv"),
                  submitFixture(
                      "history/batch-" + version + ".csv",
                      "--batch=payroll-" + version,
                      "--skip-history",
                      "--unchanged=" + !version.equals("0.3.0")),
                  submitFixture("history/message-" + version + ".xml")))
          .allMatch(statuses -> statuses.matches("[01]( (already_)?settled)+"));
    }
    assertThat(ledger.listPayments().stream().map(entry -> entry.getTransfer().amount()))
        .containsExactlyInAnyOrderElementsOf(
            feed.stream()
                .takeWhile(ReleasedFileTest::precedesBonus)
                .map(Transfer::amount)
                .filter(amount -> amount > 0)
                .toList());
  }

  static IntStream listPrefixLengths() throws IOException {
    return IntStream.range(
        3, (int) readFeed("history").stream().takeWhile(ReleasedFileTest::precedesBonus).count());
  }

  private static boolean precedesBonus(Transfer transfer) {
    return transfer.amount() != 4_01;
  }

  @Test
  void continuesInterruptedScanAndNeverRepeatsAWholeOne() throws IOException {
    List<Transfer> feed = readFeed("history");
    feed.forEach(nextClient::submitLegacyTransfer);
    Path indexDirectory = directory.resolve(ledger.getIndexName());
    List<Long> firstPositions = new ArrayList<>();
    // Entry 40 lies between the claim of a TxId and its payment.
    FeedIndexer.FeedReader reader =
        (first, end, consumer) -> {
          firstPositions.add(first);
          ledger.readFeed(first, first == 0 ? 40 : end, consumer);
          if (first == 0) {
            throw new CommandFailure("disconnected");
          }
        };

    assertThatThrownBy(() -> FeedIndexer.buildIndex(indexDirectory, feed.size(), reader))
        .hasMessage("disconnected");
    assertThat(indexDirectory).doesNotExist();
    FeedIndexer.buildIndex(indexDirectory, feed.size(), reader);
    FeedIndexer.buildIndex(indexDirectory, feed.size(), reader);

    assertThat(firstPositions).containsExactly(0L, 40L);
    String newIds =
        readFile("history/message-0.2.0.xml")
            .replace("TX-", "NEW-")
            .replace("3f2b8c1e", "4f2b8c1e");
    assertThat(submitFile("message.xml", newIds)).isEqualTo("1 settled pending pending settled");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0"})
  void simulatesWhatTheReleasedProgramRecorded(String version) throws IOException {
    boolean isSecondRelease = version.equals("0.2.0");
    LegacyRun.submitBatch(
        nextClient,
        "payroll-" + version,
        readFile("history/batch-" + version + ".csv"),
        7,
        isSecondRelease);
    LegacyRun.submitMessage(
        nextClient, readFile("history/message-" + version + ".xml"), 4, isSecondRelease);

    assertThat(ledger.listPayments().stream().map(TransferReceipt::getTransfer))
        .hasSize(11)
        .isSubsetOf(readFeed("history"));
  }

  private String submitFixture(String name, String... arguments) throws IOException {
    return submitFile(Path.of(name).getFileName().toString(), readFile(name), arguments);
  }

  private static String readFile(String name) throws IOException {
    return Files.readString(RELEASES.resolve(name));
  }

  private static List<Transfer> readFeed(String directoryName) throws IOException {
    return readFile(directoryName + "/feed.jsonl")
        .lines()
        .map(ReleasedFileTest::parseTransfer)
        .toList();
  }

  private static Transfer parseTransfer(String line) {
    JsonNode entry = Json.parseLeniently(line);
    return new Transfer(
        UUID.fromString(entry.path("transfer_id").stringValue()),
        entry.path("payer_account").longValue(),
        entry.path("payee_account").longValue(),
        new BigDecimal(entry.path("amount").stringValue()).unscaledValue().longValueExact(),
        entry.path("currency").stringValue(),
        HexFormat.of().parseHex(entry.path("reference_hex").stringValue()));
  }
}
