package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.scripted.ScriptedReplica;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A status reports no outage of voters that are only slow to connect or to answer. */
class StatusTest extends ScriptedTestBase {
  @ParameterizedTest
  @ValueSource(ints = {3_500, 7_000})
  void waitsForSlowFirstConnections(int delayMillis) {
    network = createNetwork(4);
    getHome().getVoters().forEach(voter -> voter.delaySessions(Duration.ofMillis(delayMillis)));

    assertThat(await(getStatus())).allMatch(report -> report.status() != null);
  }

  @Test
  void waitsForSlowRepliesOfVotersThatAcceptWrites() {
    getHome().getVoters().forEach(voter -> voter.delayLookups(Duration.ofSeconds(3)));

    assertThat(await(getStatus())).allMatch(report -> report.status() != null);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void reportsAHungRegionAsSoonAsATransferIsRefused(int regionCount) {
    network = regionCount == 1 ? createNetwork(4) : createNetwork(4, 4);
    getHome().getVoters().forEach(ScriptedReplica::hang);

    assertThat(await(getStatus(), Duration.ofSeconds(regionCount == 1 ? 9 : 4)))
        .allMatch(report -> report.status() == null);
  }

  private CompletableFuture<List<ReplicaReport>> getStatus() {
    return openConnection(createBuilder()).openOperator(network.getBankSigner(9, 0)).getStatus();
  }
}
