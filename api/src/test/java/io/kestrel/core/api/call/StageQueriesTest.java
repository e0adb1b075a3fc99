package io.kestrel.core.api.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StageLinks;
import io.kestrel.core.stage.StagePort;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class StageQueriesTest {
  private final StageLinks links = new StageLinks();
  private final StagePort<List<Integer>> port =
      links.createPort("queries", StageId.API, StageId.EXECUTION, 1);
  private final List<Integer> evaluated = new ArrayList<>();
  private final StageQueries<List<Integer>> queries =
      new StageQueries<>(StageId.EXECUTION, port, _ -> {}, new UnusedScheduler());

  StageQueriesTest() {
    port.bind(evaluated);
  }

  @Test
  void sendsOnlyItsLimitOfCostAndTheRestInOrder() {
    IntStream.range(0, 10).forEach(index -> submitQuery(index, StageQueries.MAX_COST / 4));

    assertThat(port.getPendingCost()).as("queries in flight").isEqualTo(4);
    links.deliverPending();
    assertThat(evaluated).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
  }

  @Test
  void neverSendsAQueryThatIsCancelledWhileItWaits() {
    submitQuery(0, StageQueries.MAX_COST);
    submitQuery(1, 0).cancel();
    submitQuery(2, 0);

    links.deliverPending();

    assertThat(evaluated).containsExactly(0, 2);
  }

  @Test
  void returnsTheExceptionOfAQueryToItsCaller() {
    List<Supplier<Integer>> replies = new ArrayList<>();
    queries.submitQuery(StageQueries.MAX_COST, List::getFirst, replies::add);
    submitQuery(1, 0);

    links.deliverPending();

    assertThatThrownBy(replies.getFirst()::get).isInstanceOf(NoSuchElementException.class);
    assertThat(evaluated).containsExactly(1);
  }

  private Cancellable submitQuery(int index, int cost) {
    return queries.submitQuery(cost, target -> target.add(index), _ -> {});
  }

  private static final class UnusedScheduler implements Scheduler {
    @Override
    public long getMonotonicNanos() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getWallClockMillis() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
      throw new UnsupportedOperationException();
    }
  }
}
