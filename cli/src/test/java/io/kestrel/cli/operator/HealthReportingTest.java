package io.kestrel.cli.operator;

import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.NetworkListener;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.server.ServerHooks;
import io.kestrel.storage.disk.Directory;
import io.kestrel.testkit.emulation.SyncDelay;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** What {@code kestrel status}, the metrics and the health checks report. */
class HealthReportingTest extends OperatorTestBase {
  @Test
  void hungDiskIsNamedAndCountsNeitherAsReadyNorTowardTheMargin() throws Exception {
    SyncDelay delay = new SyncDelay();
    network.stopReplica("lagos-2");
    network.startReplica(
        "lagos-2",
        new ServerHooks() {
          @Override
          public Directory decorateDirectory(Directory dataDirectory) {
            return delay.wrapDirectory(dataDirectory);
          }
        });
    runCommand(network.addProfile("status", "--wait=1m"));

    delay.setDelayNanos(SyncDelay.HUNG_NANOS);
    try {
      waitUntil(
          () ->
              fetchPage("/metrics")
                  .body()
                  .contains("kestrel_voter_problem{cause=\"hung_disk\",voter=\"lagos-2\"} 1"));
      waitUntil(() -> fetchPage("/metrics").body().contains("kestrel_quorum_margin 0"));
      assertThat(fetchPage("lagos-2", "/readyz").statusCode()).isEqualTo(503);
      assertThat(CommandResult.runCommand(network.addProfile("status")).output())
          .containsPattern("lagos-2 .* hung disk");
      assertFailure(1, "hung disk", network.addProfile("status", "--wait=1ms"));
    } finally {
      delay.setDelayNanos(0);
    }
    runCommand(network.addProfile("status", "--wait=1m"));
  }

  @Test
  void voterThatCannotFetchItsHistoryFailsReadinessAndStatusButNotServing() throws Exception {
    runCommand(network.addProfile("status", "--wait=1m"));
    network.stopReplica("lagos-2");
    Path dataDirectory = network.readConfiguration("lagos-2").dataDirectory();
    Files.move(dataDirectory, dataDirectory.resolveSibling("lost-data"));
    network.startReplica(
        "lagos-2",
        new ServerHooks() {
          @Override
          public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
            return environment.withNetwork(
                new Network() {
                  @Override
                  public void start(NetworkListener listener) {
                    environment.network().start(listener);
                  }

                  @Override
                  public void connectToSeed(String address) {}

                  @Override
                  public void send(PublicKey peer, Topic topic, byte[] message) {
                    if (topic == Topic.HEALTH) {
                      environment.network().send(peer, topic, message);
                    }
                  }
                });
          }
        });

    waitUntil(() -> fetchPage("/readyz").body().startsWith("HISTORY_AT_RISK"));
    assertThat(fetchPage("/readyz").statusCode()).isEqualTo(503);
    assertThat(fetchPage("/servingz").statusCode()).isEqualTo(200);
    assertThat(fetchPage("/metrics").body())
        .contains(
            "\nkestrel_ready 0.0\n",
            "\nkestrel_serving 1.0\n",
            "\nkestrel_quorum_margin 0.0\n",
            "\nkestrel_incomplete_voters 1.0\n");
    assertFailure(1, "keep every disk", network.addProfile("status"));

    restartReplica("lagos-2", ServerHooks.NONE);
    runCommand(network.addProfile("status", "--wait=1m"));
    waitUntil(() -> fetchPage("/readyz").statusCode() == 200);
  }

  @Test
  void statusNamesUnknownRegionAndUnregisteredKey() throws IOException {
    assertFailure(2, "region=lagoz is unknown", network.addProfile("status", "--region=lagoz"));
    network.createKey("unregistered");
    assertFailure(
        1,
        "error: UNKNOWN_KEY",
        "status",
        "--profile",
        network.writeProfile("unregistered", "lagos", ""));
  }

  @Test
  void lostQuorumFailsReadinessButNotLiveness() throws Exception {
    assertThat(runCommand(network.addProfile("status", "--wait=2m")))
        .contains("4 of 4 voters answer");

    network.stopReplica("lagos-1");
    network.stopReplica("lagos-2");

    waitUntil(() -> fetchPage("/servingz").statusCode() == 503);
    assertThat(fetchPage("/readyz").statusCode()).isEqualTo(503);
    assertThat(fetchPage("/livez").statusCode()).isEqualTo(200);
    assertThat(fetchPage("/metrics").body()).contains("\nkestrel_ready 0.0\n");
    assertFailure(1, "2 of 4 voters answer", network.addProfile("status", "--region=lagos"));

    network.startReplica("lagos-1");
    waitUntil(() -> fetchPage("/readyz").statusCode() == 200);
  }

  @Test
  void answersWithoutAQuorumAreNeitherCurrentNorComplete() throws Exception {

    runCommand(network.addProfile("status", "--wait=2m"));
    network.stopReplica("lagos-1");
    network.stopReplica("lagos-2");
    waitUntil(() -> fetchPage("/readyz").statusCode() == 503);

    assertFailure(0, "may be stale", network.addProfile("member", "list"));
    assertFailure(
        1,
        "voters=[lagos-1, lagos-2] may hold evidence",
        network.addProfile(
            "evidence", "export", "--output-directory", network.getFile("evidence")));
  }

  @Test
  void exportsEveryMetricThatDocsAlertsAndDashboardName() throws IOException, InterruptedException {
    // A metric without samples is omitted.
    network.stopReplica("lagos-2");
    waitUntil(() -> fetchPage("/metrics").body().contains("\",voter=\"lagos-2\"}"));
    String metrics = fetchPage("/metrics").body();

    for (String file :
        List.of("docs/operations.md", "deploy/alerts.yml", "deploy/grafana-dashboard.json")) {
      List<String> names =
          Pattern.compile("kestrel_[a-z_]+")
              .matcher(Files.readString(Path.of("..", file)))
              .results()
              .map(MatchResult::group)
              .toList();
      assertThat(names)
          .isNotEmpty()
          .allSatisfy(
              name -> assertThat(metrics).containsPattern("(?m)^(# TYPE )?" + name + "[ {]"));
    }
  }
}
