package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StageLinks;
import io.kestrel.core.stage.StagePort;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.core.verification.IdIndexClient;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.testkit.simulator.EventQueue;
import io.kestrel.testkit.simulator.SimulatedProcess;
import io.kestrel.testkit.simulator.SimulationLog;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** The second stage of ordering's ID look-ups, across the port to execution. */
class IdIndexClientTest {
  private static final List<TransferKey> KEYS = List.of(new TransferKey(0, 1, 2));

  @SuppressWarnings("ArrayRecordComponent")
  private record Lookup(long[] positions, BooleanSupplier isNeeded, Runnable onFinished) {}

  private final EventQueue events = new EventQueue();
  private final StageLinks links = new StageLinks();
  private final List<Lookup> lookups = new ArrayList<>();
  private final IdIndexClient client = createClient();
  private final long[] positions = {TransferIdIndex.UNRESOLVED};
  private boolean isNeeded = true;
  private int finishCount;

  @Test
  void positionsChangeOnlyWithTheReply() {
    startLookup();
    links.deliverPending();
    lookups.getFirst().positions()[0] = 7;
    lookups.getFirst().onFinished().run();
    assertThat(positions).containsExactly(TransferIdIndex.UNRESOLVED);

    links.deliverPending();

    assertThat(positions).containsExactly(7);
    assertThat(finishCount).isEqualTo(1);
  }

  @Test
  void executionLearnsOfACancellationWithinATick() {
    startLookup();
    links.deliverPending();
    isNeeded = false;
    assertThat(lookups.getFirst().isNeeded().getAsBoolean()).isTrue();

    runEvents(2 * Scheduler.TICK_NANOS);

    assertThat(lookups.getFirst().isNeeded().getAsBoolean()).isFalse();
  }

  @Test
  void lookupStaysUnresolvedWhileThePortIsFull() {
    startLookup();
    startLookup();
    runEvents(Scheduler.TICK_NANOS / 2);

    assertThat(finishCount).isEqualTo(1);
    assertThat(positions).containsExactly(TransferIdIndex.UNRESOLVED);
    links.deliverPending();
    assertThat(lookups).hasSize(1);
  }

  private void startLookup() {
    client.resolvePositions(KEYS, positions, () -> isNeeded, () -> finishCount++);
  }

  private void runEvents(long endNanos) {
    while (events.runNext(endNanos)) {
      // Each event may schedule the next one.
    }
  }

  private IdIndexClient createClient() {
    StagePort<TransferIdIndex> port =
        links.createPort("id_lookups", StageId.ORDERING, StageId.EXECUTION, /* capacity= */ 1);
    TransferIdIndex index = new RecordingIndex();
    port.bind(index);
    return new IdIndexClient(
        index,
        port,
        new SimulatedProcess(
            events,
            new SplittableRandom(1),
            exception -> {
              throw exception;
            }),
        new SimulationLog(events).createDiagnostics("replica"));
  }

  private final class RecordingIndex implements TransferIdIndex {
    @Override
    public long[] findPositions(List<TransferKey> keys) {
      throw new AssertionError("the second stage repeats the first");
    }

    @Override
    public void resolvePositions(
        int queueId,
        List<TransferKey> keys,
        long[] positions,
        BooleanSupplier isNeeded,
        Runnable onFinished) {
      lookups.add(new Lookup(positions, isNeeded, onFinished));
    }
  }
}
