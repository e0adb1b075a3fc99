package io.kestrel.core.stage;

import io.kestrel.protocol.InvariantViolation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Creates the ports between one replica's stages.
 *
 * <p>A replica is constructed and recovered on one thread, while no stage runs. Until {@link
 * #start}, all messages therefore wait in one queue, which that thread can deliver itself.
 */
public final class StageLinks {
  private record Message(StageId receiver, Runnable task) {}

  private final Deque<Message> startupMessages = new ArrayDeque<>();
  private final List<StagePort<?>> ports = new ArrayList<>();
  private final Map<StageId, Executor> inboxes = new TreeMap<>();

  /**
   * Returns an unbound port. Called before {@link #start}.
   *
   * @param name a snake_case constant, which becomes a metric label
   * @param capacity the total cost of the undelivered messages at which the port is full
   */
  public <T> StagePort<T> createPort(String name, StageId sender, StageId receiver, long capacity) {
    InvariantViolation.check(inboxes.isEmpty(), "port=%s is created after the start", name);
    StagePort<T> port =
        new StagePort<>(
            name, task -> enqueue(sender, task), task -> enqueue(receiver, task), capacity);
    ports.add(port);
    return port;
  }

  /** Runs the waiting messages, and those that they send, inside this call. Before the start. */
  public void deliverPending() {
    while (!startupMessages.isEmpty()) {
      startupMessages.removeFirst().task().run();
    }
  }

  /** Passes the waiting and all later messages to the inboxes. The stages run after this call. */
  public void start(Function<StageId, Executor> inboxFactory) {
    for (StageId stage : StageId.values()) {
      inboxes.put(stage, inboxFactory.apply(stage));
    }
    while (!startupMessages.isEmpty()) {
      Message message = startupMessages.removeFirst();
      enqueue(message.receiver(), message.task());
    }
  }

  /** Returns the cost of each port's undelivered messages, by its name. Thread-safe. */
  public Map<String, Long> measureQueueDepths() {
    Map<String, Long> depths = new TreeMap<>();
    ports.forEach(port -> depths.merge(port.getName(), port.getPendingCost(), Long::sum));
    return depths;
  }

  private void enqueue(StageId receiver, Runnable task) {
    Executor inbox = inboxes.get(receiver);
    if (inbox == null) {
      startupMessages.addLast(new Message(receiver, task));
    } else {
      inbox.execute(task);
    }
  }
}
