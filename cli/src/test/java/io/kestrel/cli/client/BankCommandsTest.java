package io.kestrel.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.BankNetwork;
import io.kestrel.cli.CommandResult;
import io.kestrel.cli.Main;
import io.kestrel.testkit.fixture.KestrelProcess;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Collections;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A bank's commands against one region of real processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BankCommandsTest {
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
  void settlesTransferAndVerifiesItsReceiptOffline() throws IOException {
    Path receipt = directory.resolve("payment.receipt");
    UUID id = new UUID(1, 1);

    CommandResult submitted = submit(1, 200, "12.50", "--id", id, "--receipt-file", receipt);

    assertThat(submitted.exitCode()).isZero();
    assertThat(Files.getPosixFilePermissions(receipt))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThat(submitted.output()).contains("12.50 EUR from account 100 to 200, result ok");
    assertThat(submit(1, 200, "12.5", "--id", id)).isEqualTo(submitted);
    assertThat(network.runAsBank(1, "transfer", "get", "--id", id).output())
        .isEqualTo(submitted.output());
    assertThat(submit(1, 200, "13", "--id", id, "--json").output())
        .contains("\"status\":\"conflict\"");
    assertThat(network.runAsBank(2, "account", "balance", 200, "--json").output())
        .contains("\"balance\":\"12.50\"");
    assertThat(network.runAsBank(2, "account", "balance", 200, "--before", 0).output())
        .contains("has 0.00 EUR");
    assertThat(network.runAsBank(1, "account", "statement", 100).output())
        .contains("closing balance -12.50", id.toString());
    assertThat(network.runAsBank(2, "feed").output().lines())
        .singleElement()
        .asString()
        .contains(id.toString());

    CommandResult verified = verifyReceipt(receipt);
    assertThat(verified.exitCode()).isZero();
    assertThat(verified.output()).contains("Valid: 2 voters of frankfurt", id.toString());
    byte[] bytes = Files.readAllBytes(receipt);
    for (int offset = 0; offset < bytes.length; offset += 7) {
      byte[] altered = bytes.clone();
      altered[offset] ^= 1;
      Files.write(receipt, altered);
      assertError(verifyReceipt(receipt), 1, "is not a valid receipt");
    }
  }

  @Test
  void failsWhenNoMoneyMoves() {
    Path receipt = directory.resolve("failed.receipt");
    CommandResult result = submit(3, 400, "1000.01", "--receipt-file", receipt);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("no money moved", "insufficient_funds");
    assertThat(result.errorOutput()).contains("Submitting with --id");
    CommandResult verified = verifyReceipt(receipt);
    assertThat(verified.exitCode()).isEqualTo(1);
    assertThat(verified.output()).startsWith("Not paid").contains("insufficient_funds");
  }

  @Test
  void printsReferenceOnOneLineAndLargeAccountAsString() {
    assertThat(
            submit(5, 370400440532013042L, "1", "--reference", "a\u2028b\u2029c", "--json")
                .output())
        .contains(
            "\"payer_account\":500,\"payee_account\":\"370400440532013042\"",
            "\"reference\":\"a?b?c\"");
  }

  @Test
  void succeedsIfOnlyTheReceiptFileFails() throws IOException {
    Path link =
        Files.createSymbolicLink(
            directory.resolve("link.receipt"), directory.resolve("missing/file"));
    CommandResult result = submit(5, 400, "1", "--receipt-file", link);
    assertError(result, 0, "the transfer is saved, but its receipt file is not");
  }

  @Test
  void rejectsReceiptWithAppendedFile() throws IOException {
    Path receipt = directory.resolve("extended.receipt");
    assertThat(submit(5, 400, "1", "--receipt-file", receipt).exitCode()).isZero();
    Files.write(
        receipt, network.forgeReceipt(0, 7, new byte[] {1}).toBytes(), StandardOpenOption.APPEND);

    assertError(verifyReceipt(receipt), 1, "another receipt follows");
  }

  @ParameterizedTest
  @CsvSource({
    "1,account statement 500 --count=10",
    "1,account balance 500 --json",
    "1,account balance --help",
    "0,transfer submit --from=500 --to=400 --amount=1 --currency=EUR"
  })
  void failsOnUnwritableOutputUnlessMoneyMoved(int expectedExitCode, String command) {
    String[] arguments =
        Stream.concat(
                Stream.of(command.split(" ")), Stream.of("--profile=" + network.getProfileFile(5)))
            .toArray(String[]::new);
    PrintWriter output = new PrintWriter(Writer.nullWriter());
    output.close();
    StringWriter errorOutput = new StringWriter();

    int exitCode =
        Main.createCommandLine(arguments)
            .setOut(output)
            .setErr(new PrintWriter(errorOutput))
            .execute(arguments);

    assertError(
        new CommandResult(exitCode, "", errorOutput.toString()),
        expectedExitCode,
        "cannot write to standard output");
  }

  @Test
  void endsFeedWhoseOutputIsClosed() throws IOException, InterruptedException {
    Process feed =
        new ProcessBuilder(
                KestrelProcess.createCommand(
                    "feed", "--follow", "--profile", network.getProfileFile(4)))
            .start();
    try {
      feed.getInputStream().close();

      assertThat(submit(4, 300, "1000.01").output()).contains("insufficient_funds");

      assertThat(feed.waitFor(Duration.ofMinutes(2))).isTrue();
      assertThat(feed.exitValue()).isEqualTo(1);
      assertThat(feed.errorReader().lines()).anyMatch(line -> line.contains("standard output"));
    } finally {
      feed.destroy();
    }
  }

  @Test
  void certifiesThatAnIdIsNotRecorded() {
    CommandResult result =
        network.runAsBank(3, "transfer", "get", "--id", new UUID(0, 0), "--json");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("\"status\":\"not_recorded\"");
  }

  @Test
  void deniesAnotherBanksAccount() {
    assertError(network.runAsBank(3, "account", "balance", 400), 1, "PERMISSION_DENIED");
    assertError(network.runAsBank(3, "feed", "--bank", 4), 2, "only an auditor");
  }

  @Test
  void namesTheCauseOfInvalidInput() throws IOException {
    Files.writeString(directory.resolve("bank-9.toml"), "bankid = 9\n");

    assertError(submit(3, 400, "1,000"), 2, "amount=\"1,000\"");
    assertError(submit(3, 400, "1", "--id", "1-2-3-4-5"), 2, "expected a UUID");
    assertError(
        submit(3, 400, "1", "--receipt-file", directory.resolve("missing/file")),
        2,
        "--receipt-file");
    assertError(network.runAsBank(9, "account", "balance", 900), 2, "bankid");
    assertThat(submit(3, 400, "1", "--region", "frankfort").output())
        .contains("Refused", "expected one of [frankfurt]");
  }

  private CommandResult submit(int bankId, long payeeAccount, String amount, Object... options) {
    Stream<Object> arguments =
        Stream.of(
            "transfer",
            "submit",
            "--from",
            100 * bankId,
            "--to",
            payeeAccount,
            "--amount",
            amount,
            "--currency",
            "EUR");
    return network.runAsBank(bankId, Stream.concat(arguments, Stream.of(options)).toArray());
  }

  private CommandResult verifyReceipt(Path file) {
    return CommandResult.runCommand(
        "receipt", "verify", file, "--genesis", network.getGenesisFile());
  }

  private static void assertError(CommandResult result, int expectedExitCode, String expectedText) {
    assertThat(result.errorOutput()).contains(expectedText).doesNotContain("\tat ");
    assertThat(result.exitCode()).isEqualTo(expectedExitCode);
  }
}
