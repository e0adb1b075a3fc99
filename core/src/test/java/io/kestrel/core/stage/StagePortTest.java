package io.kestrel.core.stage;

import static io.kestrel.core.stage.StageId.API;
import static io.kestrel.core.stage.StageId.EXECUTION;
import static io.kestrel.core.stage.StageId.ORDERING;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StagePortTest {
  private final Map<StageId, Deque<Runnable>> inboxes =
      Map.of(ORDERING, new ArrayDeque<>(), EXECUTION, new ArrayDeque<>(), API, new ArrayDeque<>());
  private final StageLinks links = new StageLinks();
  private final StagePort<List<String>> port = links.createPort("cuts", ORDERING, EXECUTION, 10);
  private final List<String> received = new ArrayList<>();
  private final List<Integer> replies = new ArrayList<>();

  @BeforeEach
  void bindPort() {
    port.bind(received);
  }

  @Test
  void queryRunsOnTheReceiverAndItsReplyOnTheSender() {
    startLinks();
    port.send(list -> list.add("first"));
    port.ask(List::size, replies::add);
    runStage(ORDERING);
    assertThat(received).isEmpty();

    runStage(EXECUTION);
    assertThat(replies).isEmpty();

    runStage(ORDERING);
    assertThat(replies).containsExactly(1);
  }

  @Test
  void isFullUntilTheReceiverHasRunItsMessages() {
    startLinks();
    port.send(9, list -> list.add("large"));
    assertThat(port.isFull()).isFalse();
    port.send(list -> list.add("small"));
    port.awaitDelivery(() -> replies.add(received.size()));
    assertThat(port.isFull()).isTrue();
    assertThat(links.measureQueueDepths()).containsEntry("cuts", 10L);

    runStage(EXECUTION);
    runStage(ORDERING);

    assertThat(port.isFull()).isFalse();
    assertThat(replies).containsExactly(2);
  }

  @Test
  void deliversInlineBeforeTheStartAndKeepsTheOrderAcrossIt() {
    port.ask(List::size, replies::add);
    links.deliverPending();
    assertThat(replies).containsExactly(0);

    port.send(list -> list.add("before"));
    startLinks();
    port.send(list -> list.add("after"));
    runStage(EXECUTION);

    assertThat(received).containsExactly("before", "after");
  }

  private void startLinks() {
    links.start(stage -> inboxes.get(stage)::add);
  }

  private void runStage(StageId stage) {
    Deque<Runnable> inbox = inboxes.get(stage);
    while (!inbox.isEmpty()) {
      inbox.remove().run();
    }
  }
}
