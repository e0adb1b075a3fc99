package io.kestrel.paymentfiles;

import static io.kestrel.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.BankNetwork;
import io.kestrel.cli.CommandResult;
import io.kestrel.server.local.Polling;
import io.kestrel.testkit.fixture.KestrelProcess;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.Document;
import org.w3c.dom.NodeList;

/** Payment files against one region of real processes. Each test has its own payer. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FileSubmissionTest {
  private static final String HEADER = "id,from,to,amount,currency\n";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private Path directory;
  private BankNetwork network;

  @BeforeAll
  void startNetwork(@TempDir Path temporaryDirectory) throws IOException, InterruptedException {
    directory = temporaryDirectory;
    network = new BankNetwork(directory, Collections.nCopies(5, BankNetwork.FIRST_REGION));
  }

  @AfterAll
  void stopNetwork() {
    network.close();
  }

  @Test
  void paysEachRowOnceAndAnswersWithReceipts() throws IOException {
    Path file =
        writeFile(
            "rows.csv", HEADER + "A1,100,500,10,EUR\nA2,100,500,10,EUR\nA3,100,500,5000,EUR\n");
    Path resultFile = directory.resolve("rows.result.csv");

    CommandResult first = submitFile(1, file, "--receipt-directory", directory.resolve("receipts"));

    assertThat(first.exitCode()).isEqualTo(1);
    assertThat(first.output())
        .contains(
            "2 of 3 transfers are settled", "failed: 1, the first at line 4: insufficient_funds");
    List<String> row = List.of(Files.readAllLines(resultFile).get(1).split(",", -1));
    assertThat(row).startsWith("2", "A1", "settled", "", "100", "500", "10.00", "EUR");
    assertThat(
            runCommand(
                    "receipt",
                    "verify",
                    directory.resolve("receipts").resolve(row.getLast()),
                    "--genesis",
                    network.getGenesisFile())
                .output())
        .contains("result ok, id " + row.get(8))
        .containsOnlyOnce("position ");

    Files.writeString(
        file, "ID;From;To;Amount;Currency\r\na2;100;500;11,00;EUR\r\na1;100;500;10,00;EUR\r\n");

    assertThat(submitFile(1, file, "--json").output())
        .contains("\"settled_count\":1", "\"conflict_count\":1");
    assertThat(Files.readString(resultFile))
        .contains(
            "2;a2;conflict;",
            "3;a1;already_settled;paid on " + row.get(10),
            ";100;500;10.00;EUR;" + row.get(8) + ";" + row.get(9));
    assertBalance(1, "-20.00");
  }

  @Test
  void sendsNothingOfInvalidFile() throws IOException {
    CommandResult result =
        submitFile(
            2, writeFile("invalid.csv", HEADER + "A1,200,500,10,EUR\nA2,200,500,1.000,EUR\n"));
    Path valid = writeFile("valid.csv", HEADER + "A1,200,500,10,EUR\n");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("nothing was sent", "line 3: amount=\"1.000\"");
    assertThat(submitFile(2, valid, "--dry-run").output()).contains("1 transfers of 10.00 EUR");
    assertThat(submitFile(2, valid, "--result-file", valid).errorOutput())
        .contains("other than --file");
    assertThat(submitFile(2, valid, "--amount", 1).errorOutput()).contains("[--amount]");
    assertBalance(2, "0.00");
  }

  @Test
  void answersPacs008WithPacs002() throws Exception {
    String sample = Files.readString(KestrelProcess.CHECKOUT.resolve("examples/payments.xml"));
    Path file =
        writeFile(
            "message.xml", sample.replace("<Id>1<", "<Id>300<").replace("<Id>3<", "<Id>500<"));

    submitFile(3, file);
    assertThat(submitFile(3, file).output()).contains("1 of 2 transfers are settled");

    Document report =
        DocumentBuilderFactory.newDefaultNSInstance()
            .newDocumentBuilder()
            .parse(directory.resolve("message.result.xml").toFile());
    assertThat(listValues(report, "OrgnlMsgId")).containsExactly("MSG-0001");
    assertThat(listValues(report, "OrgnlEndToEndId"))
        .containsExactly("INVOICE-4711", "NOTPROVIDED");
    assertThat(listValues(report, "TxSts")).containsExactly("ACSC", "RJCT");
    assertThat(listValues(report, "Cd")).containsExactly("AC03");
    assertBalance(3, "-250.00");
  }

  @Test
  void paysIdenticalRowsOnceEachAfterCrash() throws IOException, InterruptedException {
    Path file =
        writeFile("crash.csv", "from,to,amount,currency\n" + "400,500,0.01,EUR\n".repeat(40_000));

    Process process =
        new ProcessBuilder(
                KestrelProcess.createCommand(
                    "transfer",
                    "submit",
                    "--file",
                    file,
                    "--batch",
                    "crash",
                    "--profile",
                    network.getProfileFile(4)))
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(
              Polling.waitUntil(
                  () ->
                      listPartialFiles().stream().anyMatch(partialFile -> partialFile.length() > 0)
                          || !process.isAlive(),
                  TIMEOUT))
          .isTrue();
    } finally {
      process.destroyForcibly().waitFor();
    }

    CommandResult resumed = submitFile(4, file, "--batch", "crash");
    assertThat(resumed.exitCode()).isZero();
    assertThat(resumed.output())
        .contains("40000 of 40000 transfers are settled", "were not paid again");
    assertThat(listPartialFiles()).isEmpty();
    assertBalance(4, "-400.00");
  }

  private List<File> listPartialFiles() {
    return List.of(directory.toFile().listFiles((_, name) -> name.endsWith(".partial")));
  }

  private static List<String> listValues(Document report, String name) {
    NodeList nodes =
        report.getElementsByTagNameNS("urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10", name);
    return IntStream.range(0, nodes.getLength())
        .mapToObj(index -> nodes.item(index).getTextContent())
        .toList();
  }

  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  private CommandResult submitFile(int bankId, Path file, Object... options) {
    return network.runAsBank(
        bankId,
        Stream.concat(Stream.of("transfer", "submit", "--file", file), Stream.of(options))
            .toArray());
  }

  private void assertBalance(int bankId, String expected) {
    assertThat(network.runAsBank(bankId, "account", "balance", 100 * bankId).output())
        .contains("has " + expected + " EUR");
  }
}
