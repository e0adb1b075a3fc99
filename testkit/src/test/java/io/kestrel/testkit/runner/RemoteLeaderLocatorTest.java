package io.kestrel.testkit.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.ReplicaReport;
import io.kestrel.protocol.api.OperatorStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RemoteLeaderLocatorTest {
  private static final CompletableFuture<List<ReplicaReport>> UNANSWERED_POLL =
      CompletableFuture.completedFuture(
          List.of(new ReplicaReport(null, null, "it did not answer")));

  @Test
  void usesTheLatestPollThatWasAnswered() {
    var polls = List.of(UNANSWERED_POLL, createPoll(1, "lagos-2"), createPoll(0, "lagos-1"));

    assertThat(RemoteLeaderLocator.selectLeaderName(polls)).isEqualTo("lagos-2");
  }

  @Test
  void failsIfNoPollWasAnswered() {
    assertThatThrownBy(() -> RemoteLeaderLocator.selectLeaderName(List.of(UNANSWERED_POLL)))
        .hasMessage("no running voter reports a leader");
  }

  private static CompletableFuture<List<ReplicaReport>> createPoll(long view, String leader) {
    String json =
        "{\"ordering\": {\"epoch\": 0, \"view\": %d, \"leader\": \"%s\"}}".formatted(view, leader);
    OperatorStatus status = OperatorStatus.newBuilder().setDetailsJson(json).build();
    return CompletableFuture.completedFuture(List.of(new ReplicaReport(null, status, "")));
  }
}
