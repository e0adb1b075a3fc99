package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.BankNetwork;
import io.kestrel.cli.CommandResult;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.RegionConnection;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.testkit.fixture.KestrelProcess;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that overlap earlier ones, against real processes. Each test has its own bank. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RepeatedFileTest {
  private static final Path MESSAGE_FILE =
      KestrelProcess.CHECKOUT.resolve("payment-files/src/test/releases/0.1.0/message.xml");
  private static final int BANK_COUNT = 26;
  private static final long PAYEE_ACCOUNT = 100 * BANK_COUNT;
  private static final String HEADER = "id,from,to,amount,currency,note\n";
  private static final String BATCH_HEADER = "from,to,amount,currency,name\n";
  private static final String BATCH = "--batch=payroll-2027-01";
  private static final Pattern STATUS =
      Pattern.compile(
          "(?<=[,;>])(settled|already_settled|failed|conflict|pending|ACSC|RJCT|PDNG)(?=[,;<])");

  private Path directory;
  private BankNetwork network;
  private int bankId = 1;

  @BeforeAll
  void startNetwork(@TempDir Path temporaryDirectory) throws IOException, InterruptedException {
    directory = temporaryDirectory;
    network = new BankNetwork(directory, Collections.nCopies(BANK_COUNT, BankNetwork.FIRST_REGION));
  }

  @BeforeEach
  void selectNextBank() {
    bankId++;
  }

  @AfterAll
  void stopNetwork() {
    network.close();
  }

  @Test
  void distinguishesResavedRowFromAnotherPayment() throws IOException {
    String january = HEADER + "1,FROM,TO,7.00,EUR,Müller January\n";
    assertThat(submitFile(january)).isEqualTo("0 settled");
    assertThat(
            submitFile(
                Charset.forName("windows-1252"),
                "note;id;from;to;amount;currency\r\nMÜLLER  january;01;FROM;TO;7;eur"))
        .isEqualTo("0 already_settled");
    assertThat(submitFile(january.replace("January", "February"))).isEqualTo("1 conflict");
    assertThat(submitFile(HEADER + "2,FROM,TO,7.00,EUR,一月\n")).isEqualTo("0 settled");
    assertThat(submitFile(HEADER + "2,FROM,TO,7.00,EUR,二月\n")).isEqualTo("1 conflict");
    assertBalance("-14.00");
  }

  @Test
  void neverPassesFileThatOverlapsAnother() throws IOException {
    String first = HEADER + "1,FROM,TO,7.00,EUR,\n";
    String second = first + "2,FROM,TO,1.00,EUR,\n";
    assertThat(submitFile(first)).isEqualTo("0 settled");
    assertThat(submitFile(second)).isEqualTo("1 already_settled settled");
    assertThat(submitFile(second)).isEqualTo("1 already_settled already_settled");
    assertBalance("-8.00");
  }

  @Test
  void recordsLedgerReferenceUnchanged() throws IOException {
    String first = HEADER.replace("note", "ledger_reference") + "1,FROM,TO,7.00,EUR,RENT-1\n";
    assertThat(submitFile(first)).isEqualTo("0 settled");
    assertThat(submitFile(first)).isEqualTo("0 already_settled");
    assertThat(submitFile(first.replace("RENT-1", "RENT-2"))).isEqualTo("1 conflict");
    assertThat(submitFile(first + "2,FROM,TO,1.00,EUR,\n")).isEqualTo("1 already_settled settled");
    assertThat(network.runAsBank(bankId, "feed").output()).contains("reference RENT-1\n");
  }

  @Test
  void paysOneUuidOnceInBothSpellings() throws IOException {
    String file = HEADER + "ac9e6679-7425-40de-944b-e07fc1f90ae7,FROM,TO,7.00,EUR,rent\n";
    assertThat(submitFile(file)).isEqualTo("0 settled");
    assertThat(submitFile(file.replace("-", ""))).isEqualTo("1 already_settled");
    assertThat(submitFile(file.replace("-", "").replace("7.00", "8.00"))).isEqualTo("1 conflict");
    assertBalance("-7.00");
  }

  @Test
  void paysNoAddedOrEditedRowOfBatch() throws IOException {
    String anna = "FROM,TO,5.00,EUR,Anna\n";
    String chidi = "FROM,TO,5.00,EUR,Chidi\n";
    String mei = "FROM,TO,6.00,EUR,Mei\n";
    assertThat(submitFile(BATCH_HEADER + anna + chidi, BATCH)).isEqualTo("0 settled settled");
    assertThat(submitFile(BATCH_HEADER + chidi + anna, BATCH))
        .isEqualTo("0 already_settled already_settled");
    assertThat(submitFile(BATCH_HEADER + anna + chidi.replace("Chidi", "Mei"), BATCH))
        .isEqualTo("1 already_settled conflict");
    assertThat(submitFile(BATCH_HEADER + anna + chidi.replace("5.00", "5.50"), BATCH))
        .isEqualTo("1 already_settled conflict");
    assertThat(submitFile(BATCH_HEADER + mei, BATCH)).isEqualTo("1 conflict");
    assertThat(submitFile(BATCH_HEADER + anna + chidi + mei, BATCH))
        .isEqualTo("1 already_settled already_settled conflict");
    assertThat(submitFile(BATCH_HEADER + anna + chidi + mei.replace("6.00", "6.50"), BATCH))
        .isEqualTo("1 already_settled already_settled conflict");
    assertBalance("-10.00");
  }

  @Test
  void distinguishesResentMessageFromAnotherPayment() throws IOException {
    String message = readMessage();
    assertThat(submitFile(message)).isEqualTo("0 ACSC ACSC");
    assertThat(submitFile(message.replace("MSG-0001", "MSG-0002").replace("T09:30", "T10:30")))
        .isEqualTo("0" + " ACSC already_settled".repeat(2));
    assertThat(submitFile(message.replace("João Araújo", "Mei Tan")))
        .isEqualTo("1 ACSC already_settled RJCT");
    assertThat(submitFile(message.replace("Dt>2025", "Dt>2024"))).isEqualTo("1 RJCT RJCT");
    String withUetr = addUetr(message);
    assertThat(submitFile(withUetr)).isEqualTo("1" + " ACSC already_settled".repeat(2));
    assertBalance("-262.50");
    assertThat(submitFile(withUetr.replace("João Araújo", "Mei Tan")))
        .isEqualTo("1 ACSC already_settled RJCT");
    assertThat(submitFile(withUetr.replace("Dt>2025", "Dt>2024"))).isEqualTo("1 RJCT RJCT");
    assertBalance("-262.50");
  }

  @Test
  void paysResendWithoutItsUetrOnce() throws IOException {
    String message = readMessage();
    assertThat(submitFile(addUetr(message))).isEqualTo("0 ACSC ACSC");
    assertThat(submitFile(message)).isEqualTo("1" + " ACSC already_settled".repeat(2));
    assertThat(submitFile(message.replace("Dt>2025", "Dt>2024"))).isEqualTo("1 RJCT RJCT");
    assertBalance("-262.50");
    // A TxId has one UETR.
    assertThat(submitFile(addUetr(message))).isEqualTo("1 ACSC already_settled RJCT");
  }

  @Test
  void paysConcurrentSpellingsOfUuidOnce() throws Exception {
    String file =
        HEADER
            + IntStream.range(0, 3000)
                .mapToObj(index -> new UUID(-1, index) + ",FROM,TO,0.01,EUR,rent\n")
                .collect(Collectors.joining());
    try (var executor = Executors.newSingleThreadExecutor()) {
      Future<String> other = executor.submit(() -> submitFile(file.replace("-", "")));
      submitFile(file);
      other.get();
    }
    assertBalance("-30.00");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsEachRowAsSettledByOneOfTwoConcurrentRuns(boolean sharesStateFile) throws Exception {
    Path profile = network.getProfileFile(bankId);
    Path otherProfile =
        sharesStateFile ? profile : Files.copy(profile, profile.resolveSibling("copy.toml"));
    String file =
        IntStream.range(0, 3000)
            .mapToObj(index -> index + ",FROM,TO,0.01,EUR,\n")
            .collect(Collectors.joining("", HEADER, ""));

    try (var executor = Executors.newSingleThreadExecutor()) {
      Future<String> other =
          executor.submit(() -> submitWithProfile(otherProfile, UTF_8, file, "--timeout=5m"));
      String statuses = submitFile(file, "--timeout=5m") + " " + other.get();

      assertThat(Collections.frequency(List.of(statuses.split(" ")), "settled")).isEqualTo(3000);
    }
  }

  @Test
  void waitsForRunWithAnotherStateFile() throws Exception {
    Path file = Files.writeString(directory.resolve("locked.csv"), HEADER + "1,1,3,1.00,EUR,\n");
    long fileHash = TransferIds.hashSetMember(TransferIds.deriveFromColumn("1"));
    ClientProfile profile = ClientProfile.read(network.getProfileFile(bankId));
    try (RegionConnection connection = profile.openConnection(ClientSettings.DEFAULT);
        RunLock lock = RunLock.createForMachine(connection.getNetworkId(), bankId, fileHash)) {
      assertThat(lock.waitForOtherRun(Duration.ZERO, new OutputOptions())).isTrue();

      // The wait precedes every request, so the result of the run does not matter.
      assertThat(
              network
                  .runAsBank(bankId, "transfer", "submit", "--file", file, "--timeout=1s")
                  .errorOutput())
          .contains("Waiting for another run");
    }
  }

  @Test
  void comparesDetailsOfRowsWithLedgerReference() throws IOException {
    String january =
        HEADER.replace("note", "ledger_reference,note") + "1,FROM,TO,7.00,EUR,RENT,January\n";
    String february = january.replace("January", "February");
    assertThat(submitFile(january)).isEqualTo("0 settled");
    assertThat(submitFile(february)).isEqualTo("1 conflict");
    assertThat(submitFile(january)).isEqualTo("0 already_settled");
    String extended = february + "2,FROM,TO,1.00,EUR,FEE,\n";
    assertThat(submitFile(extended)).isEqualTo("1 conflict settled");
    assertThat(submitFile(extended)).isEqualTo("1 conflict already_settled");
    assertBalance("-8.00");
  }

  @Test
  void neverPassesRowWhoseDetailsCannotBeCompared() throws IOException {
    assertThat(submitFile(HEADER + "1,FROM,TO,7.00,EUR,\n")).isEqualTo("0 settled");
    assertThat(submitFile(HEADER + "1,FROM,TO,7.00,EUR,February\n")).isEqualTo("1 already_settled");
  }

  @Test
  void matchesEachEntryOfBatchWithOneRow() throws IOException {
    String anna = "FROM,TO,5.00,EUR,Anna\n";
    assertThat(submitFile(BATCH_HEADER + anna + anna, BATCH)).isEqualTo("0 settled settled");
    assertThat(submitFile(BATCH_HEADER + anna + anna.replace("Anna", "Mei"), BATCH))
        .isEqualTo("1 already_settled conflict");
    assertThat(submitFile(BATCH_HEADER + anna.replace("Anna", "Mei") + anna, BATCH))
        .isEqualTo("1 conflict already_settled");
    String extended = BATCH_HEADER + anna.replace("Anna", "Mei") + anna + anna;
    assertThat(submitFile(extended, BATCH)).isEqualTo("1 conflict already_settled already_settled");

    assertBalance("-10.00");
  }

  @Test
  void distinguishesSimilarDetails() throws IOException {
    String file =
        HEADER.replace("note", "debtor,creditor")
            + IntStream.range(0, 4)
                .mapToObj(index -> index + ",FROM,TO,7.00,EUR,%s\n")
                .collect(Collectors.joining());
    assertThat(submitFile(file.formatted("1/11/2027,", "Müller,", "ม.ค.,", "Anna,Mei")))
        .isEqualTo("0" + " settled".repeat(4));
    assertThat(submitFile(file.formatted("11/1/2027,", "Möller,", "มี.ค.,", "Mei,Anna")))
        .isEqualTo("1" + " conflict".repeat(4));
    Charset cyrillic = Charset.forName("windows-1251");
    assertThat(submitFile(cyrillic, HEADER + "9,FROM,TO,7.00,EUR,март\n")).isEqualTo("0 settled");
    assertThat(submitFile(cyrillic, HEADER + "9,FROM,TO,7.00,EUR,июнь\n")).isEqualTo("1 conflict");
  }

  @Test
  void paysUnterminatedAmountOnlyWithMatchingControlTotal() throws IOException {
    String truncated = "id,from,to,currency,amount\nA1,FROM,TO,EUR,12";
    assertThat(submitFile(truncated)).isEqualTo("2");
    assertThat(submitFile(truncated, "--control-total=125")).isEqualTo("2");
    assertThat(submitFile(truncated + "5.00", "--control-total=125")).isEqualTo("0 settled");
    assertBalance("-125.00");
  }

  @Test
  void reportsSettledRowsDuringSuspension() throws IOException {
    String file = HEADER + "1,FROM,TO,7.00,EUR,\n";
    assertThat(submitFile(file)).isEqualTo("0 settled");
    network.executeCommand(List.of(new RegistryOperation.SuspendBank(bankId)));
    assertThat(submitFile(file)).isEqualTo("0 already_settled");
  }

  private void assertBalance(String expected) {
    assertThat(network.runAsBank(bankId, "account", "balance", 100 * bankId).output())
        .contains("has " + expected + " EUR");
  }

  private static String readMessage() throws IOException {
    return Files.readString(MESSAGE_FILE)
        .replace("<Id>1<", "<Id>FROM<")
        .replace("<Id>3<", "<Id>TO<");
  }

  private static String addUetr(String message) {
    return message.replace("</TxId>", "</TxId><UETR>" + UUID.randomUUID() + "</UETR>");
  }

  /** Returns the exit code, and then the statuses in the result file. */
  private String submitFile(String text, Object... options) throws IOException {
    return submitFile(UTF_8, text, options);
  }

  private String submitFile(Charset charset, String text, Object... options) throws IOException {
    return submitWithProfile(network.getProfileFile(bankId), charset, text, options);
  }

  private String submitWithProfile(Path profile, Charset charset, String text, Object... options)
      throws IOException {
    Path runDirectory = Files.createTempDirectory(directory, "run");
    Path file = runDirectory.resolve(text.startsWith("<") ? "payments.xml" : "payments.csv");
    Path resultFile = Files.createFile(runDirectory.resolve("result"));
    Files.writeString(
        file,
        text.replace("FROM", Integer.toString(100 * bankId))
            .replace("TO", Long.toString(PAYEE_ACCOUNT)),
        charset);
    CommandResult result =
        CommandResult.runCommand(
            Stream.concat(
                    Stream.of(
                        "transfer",
                        "submit",
                        "--file",
                        file,
                        "--result-file",
                        resultFile,
                        "--profile",
                        profile),
                    Stream.of(options))
                .toArray());
    assertThat(result.errorOutput()).doesNotContain("\tat ");

    return result.exitCode()
        + STATUS
            .matcher(Files.readString(resultFile))
            .results()
            .map(status -> " " + status.group())
            .collect(Collectors.joining());
  }
}
