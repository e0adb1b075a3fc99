package io.kestrel.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.server.local.PortReservations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Follows each guide as a new user would. */
@Execution(ExecutionMode.CONCURRENT)
class GuideTest {
  @TempDir private Path directory;

  @Test
  void followsReadme() throws IOException, InterruptedException {
    assertThat(Guide.runCommands("README.md", directory, Map.of()))
        .contains("result ok", "Valid: 2 voters of frankfurt");
  }

  @Test
  void followsGuideForBanks() throws IOException, InterruptedException {
    assertThat(Guide.runCommands("docs/banks.md", directory, Map.of()))
        .contains(
            "12.50 EUR from account 1 to 11, result ok",
            "3 of 3 transfers are settled",
            "2 of 2 transfers are settled",
            "Valid: 2 voters of frankfurt");
  }

  @Test
  void followsGuideForReservations() throws IOException, InterruptedException {
    assertThat(Guide.runCommands("docs/reservations.md", directory, Map.of()))
        .containsSubsequence(
            "100.00 held, 999900.00 available",
            "is committed: 80.00 of 100.00 EUR paid",
            "is expired: 0.00 of 5.00 EUR paid",
            "result reservation_not_open",
            "nothing was paid");
  }

  @Test
  void followsGuideForGroups() throws IOException, InterruptedException {
    assertThat(Guide.runCommands("docs/groups.md", directory, Map.of()))
        .containsSubsequence(
            "result group_settled",
            "is settled",
            "Valid: 2 voters of sydney",
            "1080.00",
            "result group_settled",
            "result insufficient_funds",
            "failed at leg 1",
            "nobody was paid");
  }

  @Test
  void followsGuideForReturns() throws IOException, InterruptedException {
    assertThat(Guide.runCommands("docs/returns.md", directory, Map.of()))
        .containsSubsequence(
            "60.00 EUR from account 11 to 1, result ok",
            "result return_exceeds_original",
            "nothing was paid",
            "60.00 of 100.00 EUR returned, 40.00 returnable");
  }

  @Test
  void followsGuideForAccountStates() throws IOException, InterruptedException {
    assertThat(Guide.runCommands("docs/account-states.md", directory, Map.of()))
        .containsSubsequence("result payer_account_frozen", "result ok", "closed");
  }

  @Test
  void followsGuideForOperators() throws IOException, InterruptedException {
    assertThat(runOnOwnAddress("docs/operations.md"))
        .contains(
            "4 of 4 voters answer",
            "5000.00 EUR from account 1001 to 7001, result ok",
            "lagos-1 has left",
            "The backup is valid",
            "kestrel_ready 1");
  }

  @Test
  void followsGuideForAuditors() throws IOException, InterruptedException {
    assertThat(Guide.runCommands("docs/auditors.md", directory, Map.of()))
        .containsSubsequence("checkpoints:     1 matched", "checkpoints:     1 matched", "Wrote ");
  }

  @Test
  void followsGuideForRotation() throws IOException, InterruptedException {
    assertThat(runOnOwnAddress("docs/rotation.md"))
        .containsSubsequence(
            "This machine may be switched off and wiped", "unreachable", "may be wiped");
  }

  @Test
  void followsRunbooks() throws IOException, InterruptedException {
    assertThat(runOnOwnAddress("docs/runbooks.md"))
        .containsSubsequence(
            "Restored ",
            "2 of 4 voters answer",
            "4 of 4 voters answer",
            "lagos-5 is a voter",
            "Audit passed",
            "KEY_REVOKED",
            "closing balance");
  }

  @Test
  void followsGuideForBankMoves() throws IOException, InterruptedException {
    String output = Guide.runCommands("docs/bank-moves.md", directory, Map.of());

    List<String> receipts = output.lines().filter(line -> line.startsWith("Saved at")).toList();
    assertThat(receipts.get(1)).isEqualTo(receipts.get(0));
    assertThat(output).contains("Valid: 2 voters of frankfurt");
  }

  @Test
  void followsGuideForIso20022() throws IOException, InterruptedException {
    try (PortReservations ports = new PortReservations()) {
      assertThat(
              Guide.runCommands(
                  "docs/iso20022.md", directory, Map.of("GATEWAY_ADDRESS", ports.reserveAddress())))
          .containsSubsequence(
              "<TxSts>ACSC",
              "<TxSts>ACSC",
              "<UETR>7a1c5e0d",
              "pacs.008.001.08: 1 ACSC",
              "pacs.004.001.10: 1 ACSC",
              "<TxSts>ACSP",
              "pacs.002.001.10: 1 ACSC");
    }
  }

  @Test
  void followsGuideForMessages() throws IOException, InterruptedException {
    try (PortReservations ports = new PortReservations()) {
      assertThat(
              Guide.runCommands(
                  "docs/messages.md",
                  directory,
                  Map.of(
                      "PAYER_ADDRESS",
                      ports.reserveAddress(),
                      "PAYEE_ADDRESS",
                      ports.reserveAddress())))
          .containsSubsequence(
              "<TxSts>ACSP",
              "\"reservation\",\"is_credit\":false",
              "Chidi Okafor",
              "<TxSts>ACSC",
              "\"payment\",\"is_credit\":true",
              "Chidi Okafor",
              "\"status\",\"is_credit\":false",
              "<TxSts>ACCP",
              "FUNDING-17",
              "\"reason_code\":\"AC04\"",
              "<GrpSts>ACTC",
              "\"notice\"",
              "RECALL-1",
              "\"return\",\"is_credit\":true",
              "\"FOCR\"",
              "return from bank 6, 6.00 EUR, ACSC FOCR, credit, message delivered");
    }
  }

  @Test
  void followsGuideForTheDirectory() throws IOException, InterruptedException {
    assertThat(Guide.runCommands("docs/directory.md", directory, Map.of()))
        .containsPattern("DEUTDEFFXXX DEBLZ:50070010 +EUR=1 USD=2");
  }

  @Test
  void followsGuideForTheLedgerStream() throws IOException, InterruptedException {
    Path wrapper = Path.of("/usr/bin/pg_virtualenv");
    Assumptions.assumeTrue(Files.exists(wrapper), "PostgreSQL is not installed");
    assertThat(
            Guide.runCommands(
                "docs/ledger-stream.md", directory, Map.of(), wrapper.toString(), "-t"))
        .containsSubsequence("\"amount\":\"12.50\"", "EUR|6000020.00");
  }

  @Test
  void followsDisasterRecovery() throws IOException, InterruptedException {
    String output = runOnOwnAddress("docs/disaster-recovery.md");

    assertThat(output)
        .containsSubsequence(
            "0 of 4 voters answer", "Valid: 2 voters of lagos", "nairobi is active");
    assertThat(
            output
                .lines()
                .filter(line -> line.contains("12.50 EUR from account"))
                .map(line -> line.replaceAll(".*position (\\d+).*", "$1")))
        .as("the position of the payment, of its retry and of its receipt")
        .hasSizeGreaterThanOrEqualTo(3)
        .satisfies(positions -> assertThat(Set.copyOf(positions)).hasSize(1));
  }

  @ParameterizedTest
  @CsvSource({"majority, Kept: payment.receipt", "all, Lost: payment.receipt"})
  void followsNetworkRecovery(String loss, String expectedVerdict)
      throws IOException, InterruptedException {
    assertThat(runOnOwnAddress("docs/network-recovery.md", Map.of("LOSS", loss)))
        .doesNotContain("Proved: the first 0 ")
        .containsSubsequence(
            expectedVerdict, "100000 of 100000 transfers are settled", "Audit passed");
  }

  @Test
  void followsGuideForGateway() throws IOException, InterruptedException {
    try (PortReservations ports = new PortReservations()) {
      assertThat(
              Guide.runCommands(
                  "docs/gateway.md", directory, Map.of("GATEWAY_ADDRESS", ports.reserveAddress())))
          .contains(
              "\"result\":\"ok\"",
              "\"settled_count\":2",
              "\"next_position\":",
              "Valid: 2 voters of frankfurt");
    }
  }

  /** Keeps the page's fixed ports apart from others' on Linux, where all of 127/8 is loopback. */
  private String runOnOwnAddress(String page) throws IOException, InterruptedException {
    return runOnOwnAddress(page, Map.of());
  }

  private String runOnOwnAddress(String page, Map<String, String> variables)
      throws IOException, InterruptedException {
    RandomGenerator random = RandomGenerator.getDefault();
    String host = "127.%d.%d.1".formatted(random.nextInt(1, 256), random.nextInt(256));
    Map<String, String> environment = new HashMap<>(variables);
    if (OS.LINUX.isCurrentOs()) {
      environment.put("IP", host);
    }
    return Guide.runCommands(page, directory, environment);
  }
}
