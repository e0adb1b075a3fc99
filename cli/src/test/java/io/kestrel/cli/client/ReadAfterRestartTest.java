package io.kestrel.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.kestrel.cli.BankNetwork;
import io.kestrel.cli.CommandResult;
import io.kestrel.server.local.Polling;
import io.kestrel.support.Json;
import io.kestrel.testkit.fixture.KestrelProcess;
import io.kestrel.testkit.network.LocalReplica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Restarted commands, each bank with its own state file, against the real processes of a region
 * that never received their last entry.
 */
class ReadAfterRestartTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int PAYER = 1;
  private static final int PAYEE = 2;
  private static final int UNINVOLVED_BANK = 3;

  @TempDir private Path directory;

  @Test
  void readsFailRatherThanOmitAReturnedReceiptOrFeedEntry() throws Exception {
    String home = BankNetwork.FIRST_REGION;
    try (BankNetwork network =
        new BankNetwork(directory, List.of(home, home, home, "lagos", "sydney"))) {
      for (int bankId : List.of(PAYER, PAYEE, UNINVOLVED_BANK)) {
        Path profile = network.getProfileFile(bankId);
        Files.writeString(
            profile, Files.readString(profile).replace("client.state", bankId + ".state"));
      }
      List<LocalReplica> lagos = network.getReplicas().subList(4, 8);
      waitUntilReadable(network, /* bankId= */ 4);
      waitUntilReadable(network, PAYER);
      long position = payWhileStopped(network, lagos);
      network.getReplicas().stream()
          .filter(replica -> !lagos.contains(replica))
          .forEach(LocalReplica::kill);
      for (LocalReplica replica : lagos) {
        replica.start();
      }

      // Lagos serves its shorter ledger to a client that has not seen the entry.
      waitUntilReadable(network, UNINVOLVED_BANK);
      List<CommandResult> reads =
          List.of(
              runRead(network, PAYER, "account", "balance", 100),
              runRead(network, PAYEE, "account", "balance", 200),
              runRead(network, PAYEE, "transfer", "get", "--position", position));

      assertSoftly(
          softly -> {
            for (CommandResult read : reads) {
              softly.assertThat(read.output()).isEmpty();
              softly.assertThat(read.errorOutput()).contains("BEHIND");
              softly.assertThat(read.exitCode()).isEqualTo(1);
            }
          });

      for (LocalReplica replica : network.getReplicas().subList(0, 4)) {
        replica.start();
      }
      waitUntilReadable(network, PAYER);
      assertThat(network.runAsBank(PAYER, "account", "balance", 100).output())
          .contains("has -12.50 EUR");
      assertThat(network.runAsBank(PAYEE, "account", "balance", 200).output())
          .contains("has 12.50 EUR");
    }
  }

  /** Returns the position that the payer has seen in a receipt, and the payee only in its feed. */
  private static long payWhileStopped(BankNetwork network, List<LocalReplica> stoppedReplicas)
      throws IOException, InterruptedException {
    Process feed =
        new ProcessBuilder(
                KestrelProcess.createCommand(
                    "feed", "--follow", "--profile", network.getProfileFile(PAYEE)))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      for (LocalReplica replica : stoppedReplicas) {
        replica.shutDown();
      }
      CommandResult payment =
          network.runAsBank(
              PAYER,
              "transfer",
              "submit",
              "--json",
              "--from=100",
              "--to=200",
              "--amount=12.50",
              "--currency=EUR");
      assertThat(payment.exitCode()).as("%s", payment).isZero();
      long position = Json.parseLeniently(payment.output()).at("/transfer/position").longValue();
      assertThat(feed.inputReader().readLine()).startsWith("position " + position + ":");
      return position;
    } finally {
      feed.destroyForcibly().waitFor();
    }
  }

  private static void waitUntilReadable(BankNetwork network, int bankId)
      throws InterruptedException {
    AtomicReference<CommandResult> lastResult = new AtomicReference<>();
    boolean isReadable =
        Polling.waitUntil(
            () -> {
              CommandResult result = runRead(network, bankId, "account", "balance", 100 * bankId);
              lastResult.set(result);
              return result.exitCode() == 0;
            },
            TIMEOUT);
    assertThat(isReadable).as("bankId=%d reads its balance: %s", bankId, lastResult).isTrue();
  }

  private static CommandResult runRead(BankNetwork network, int bankId, Object... arguments) {
    return network.runAsBank(
        bankId, Stream.concat(Stream.of(arguments), Stream.of("--timeout=10s")).toArray());
  }
}
