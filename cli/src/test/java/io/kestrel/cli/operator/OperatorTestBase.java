package io.kestrel.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.cli.training.EmbeddedNetwork;
import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.server.ServerHooks;
import io.kestrel.server.local.Polling;
import io.kestrel.testkit.forwarding.ForwardingSink;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** One region on real sockets and disks, for the procedures of docs/operations.md. */
@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
abstract class OperatorTestBase {
  EmbeddedNetwork network;

  @BeforeEach
  void startNetwork(@TempDir Path directory) throws Exception {
    network = new EmbeddedNetwork(directory);
    network.start("lagos");
  }

  @AfterEach
  void stopNetwork() {
    network.close();
  }

  Path admitBank(String region) throws IOException {
    return network.admitBank(7, "bank", region, "--account=1", "--count=2", "--credit-limit=100");
  }

  /**
   * Makes a region's first voters deny that they store the history, while the returned flag is set.
   */
  AtomicBoolean restartAsBackfilling(String region) throws IOException {
    AtomicBoolean isBackfilling = new AtomicBoolean();
    restartWithEditedReplies(
        region,
        frame -> {
          if (frame.hasMembership() && isBackfilling.get()) {
            frame.getMembershipBuilder().clearStoresHistory().clearAwaitedMembers();
          }
          if (frame.hasOperatorStatus() && isBackfilling.get()) {
            frame.getOperatorStatusBuilder().setDetailsJson("{}");
          }
        });
    EmbeddedNetwork.runCommand(network.addProfile("status", "--wait=2m"));
    isBackfilling.set(true);
    return isBackfilling;
  }

  void restartWithEditedReplies(String region, Consumer<ServerFrame.Builder> edit)
      throws IOException {
    restartRegion(region, createEditingHooks(edit));
  }

  void restartReplica(String name, ServerHooks hooks) throws IOException {
    network.stopReplica(name);
    network.startReplica(name, hooks);
  }

  static ServerHooks createEditingHooks(Consumer<ServerFrame.Builder> edit) {
    return new ServerHooks() {
      @Override
      public SessionAcceptor decorateApi(SessionAcceptor api) {
        return sink ->
            api.openSession(
                new ForwardingSink(sink) {
                  @Override
                  public void send(ServerFrame frame) {
                    ServerFrame.Builder edited = frame.toBuilder();
                    edit.accept(edited);
                    super.send(edited.build());
                  }
                });
      }
    };
  }

  void restartRegion(String region, ServerHooks hooks) throws IOException {
    for (int number = 1; number <= 4; number++) {
      restartReplica(region + "-" + number, hooks);
    }
  }

  static String submitTransfer(Path profile, String amount) {
    CommandResult result =
        CommandResult.runCommand(
            "transfer",
            "submit",
            "--from=1",
            "--to=2",
            "--currency=EUR",
            "--amount",
            amount,
            "--profile",
            profile);
    return result.output() + result.errorOutput();
  }

  static void assertFailure(int expectedExitCode, String expectedText, Object... arguments) {
    CommandResult result = CommandResult.runCommand(arguments);
    assertThat(result.output() + result.errorOutput())
        .contains(expectedText)
        .doesNotContain("\tat ");
    assertThat(result.exitCode()).isEqualTo(expectedExitCode);
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    assertThat(Polling.waitUntil(condition, Duration.ofMinutes(1))).isTrue();
  }

  HttpResponse<String> fetchPage(String path) {
    return fetchPage("lagos-4", path);
  }

  HttpResponse<String> fetchPage(String replicaName, String path) {
    URI uri =
        URI.create(
            "http://" + network.readConfiguration(replicaName).metricsListenAddress() + path);
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .sendAsync(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
          .join();
    }
  }
}
