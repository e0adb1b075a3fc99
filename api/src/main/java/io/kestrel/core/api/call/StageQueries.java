package io.kestrel.core.api.call;

import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StagePort;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The API's queries of one other stage. Their total cost in flight is bounded, so that they delay
 * that stage's own work by about a millisecond. The others wait here, oldest first, each for an
 * open call that a quota counts.
 *
 * <p>A query's function runs on the other stage. It may use only its argument and immutable values.
 */
public final class StageQueries<T> {
  /** In look-ups of one account or key, which take up to 0.25 µs each. */
  public static final int MAX_COST = 4_096;

  /** What every query costs, beyond the cost that its caller names. */
  private static final int MESSAGE_COST = 16;

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Compared by identity. */
  private static final class WaitingQuery {
    final int cost;
    final Runnable send;

    WaitingQuery(int cost, Runnable send) {
      this.cost = cost;
      this.send = send;
    }
  }

  private record Evaluation<R extends @Nullable Object>(Supplier<R> check, R result) {}

  private final StageId stage;
  private final StagePort<T> port;
  private final Consumer<T> beforeQuery;
  private final Scheduler scheduler;
  private final SequencedSet<WaitingQuery> waitingQueries = new LinkedHashSet<>();
  private int inFlightCost;

  /** {@code beforeQuery} runs on {@code stage}, in the same task as each query. */
  public StageQueries(
      StageId stage, StagePort<T> port, Consumer<T> beforeQuery, Scheduler scheduler) {
    this.stage = stage;
    this.port = port;
    this.beforeQuery = beforeQuery;
    this.scheduler = scheduler;
  }

  /** Returns the port, for a request that follows a query's reply and is answered later. */
  public StagePort<T> getPort() {
    return port;
  }

  /** Continues {@code call} with the result of {@code query}, or fails it after a timeout. */
  public <R extends @Nullable Object> void ask(
      Call call, int cost, Function<T, R> query, Consumer<R> step) {
    Cancellable timer = scheduler.schedule(TIMEOUT_NANOS, () -> call.fail(createTimeout()));
    Cancellable waiting =
        this.<R>submitQuery(
            cost,
            query,
            result -> {
              // The timer ends the call of a closed session, which releases its memory.
              if (call.isOpen()) {
                timer.cancel();
                call.runStep(() -> step.accept(result.get()));
              }
            });
    call.setCurrentWait(
        () -> {
          timer.cancel();
          waiting.cancel();
        });
  }

  /**
   * Evaluates the check that {@code startCheck} returns on the other stage, once per tick, while
   * {@code call} is open and {@code onResult} returns true. The caller provides the timeout.
   */
  public <R extends @Nullable Object> void pollCheck(
      Call call, Function<T, Supplier<R>> startCheck, Predicate<R> onResult) {
    var _ =
        this.<Evaluation<R>>submitQuery(
            MAX_COST / 16,
            target -> {
              Supplier<R> check = startCheck.apply(target);
              return new Evaluation<R>(check, check.get());
            },
            reply ->
                call.runStep(
                    () -> {
                      Evaluation<R> evaluation = reply.get();
                      if (onResult.test(evaluation.result())) {
                        scheduler.schedule(
                            Scheduler.TICK_NANOS,
                            () -> this.<R>pollCheck(call, _ -> evaluation.check(), onResult));
                      }
                    }));
  }

  /**
   * Queues {@code query}. The argument of {@code onReply} returns its result or throws its
   * exception. Cancelling has an effect only until the query is sent.
   */
  public <R extends @Nullable Object> Cancellable submitQuery(
      int cost, Function<T, R> query, Consumer<Supplier<R>> onReply) {
    int totalCost = Math.min(MESSAGE_COST + cost, MAX_COST);
    WaitingQuery waiting =
        new WaitingQuery(
            totalCost,
            () ->
                port.<Supplier<R>>ask(
                    target -> this.<R>evaluateQuery(target, query),
                    result -> {
                      inFlightCost -= totalCost;
                      sendWaitingQueries();
                      onReply.accept(result);
                    }));
    waitingQueries.add(waiting);
    sendWaitingQueries();
    return () -> waitingQueries.remove(waiting);
  }

  private void sendWaitingQueries() {
    while (!waitingQueries.isEmpty() && inFlightCost < MAX_COST) {
      WaitingQuery next = waitingQueries.removeFirst();
      inFlightCost += next.cost;
      next.send.run();
    }
  }

  /** Runs on the other stage. {@link Call#failWithException} decides what an exception ends. */
  private <R extends @Nullable Object> Supplier<R> evaluateQuery(T target, Function<T, R> query) {
    beforeQuery.accept(target);
    try {
      R result = query.apply(target);
      return () -> result;
    } catch (InvariantViolation violation) {
      throw violation;
    } catch (RuntimeException exception) {
      return () -> {
        throw exception;
      };
    }
  }

  private Failure createTimeout() {
    return Failures.create(
        ErrorCode.BEHIND,
        "this replica's stage=%s has not answered within %d ms; use another replica"
            .formatted(stage.getLabel(), TimeUnit.NANOSECONDS.toMillis(TIMEOUT_NANOS)));
  }
}
