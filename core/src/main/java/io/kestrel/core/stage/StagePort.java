package io.kestrel.core.stage;

import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One stage's only access to a {@code T} of another. Used on the sending stage.
 *
 * <p>A message runs on the receiving stage, after any delay, and never inside the call that sends
 * it. Each stage has one inbox for all senders, so delivery is causal: a message never overtakes
 * one that was sent to the same stage before it. Messages and replies may hold only immutable or
 * thread-safe objects, or objects that their sender no longer uses.
 *
 * <p>A port drops nothing. The sender keeps it bounded: it waits, merges or refuses its work while
 * {@link #isFull} holds.
 */
public final class StagePort<T> {
  private final String name;
  private final Executor senderInbox;
  private final Executor receiverInbox;
  private final long capacity;
  private final AtomicLong pendingCost = new AtomicLong();
  private @Nullable T receiver;

  StagePort(String name, Executor senderInbox, Executor receiverInbox, long capacity) {
    this.name = name;
    this.senderInbox = senderInbox;
    this.receiverInbox = receiverInbox;
    this.capacity = capacity;
  }

  /** Sets the receiver. The composition root calls it before the first delivery. */
  public void bind(T newReceiver) {
    receiver = newReceiver;
  }

  /** Sends a message with a cost of 1. */
  public void send(Consumer<? super T> message) {
    send(1, message);
  }

  /** Sends a message with a {@code cost} in the unit of the port's capacity, such as bytes. */
  public void send(long cost, Consumer<? super T> message) {
    pendingCost.addAndGet(cost);
    receiverInbox.execute(
        () -> {
          pendingCost.addAndGet(-cost);
          message.accept(Objects.requireNonNull(receiver, name));
        });
  }

  /** Evaluates {@code query} on the receiving stage, then {@code onReply} on the sending one. */
  public <R extends @Nullable Object> void ask(Function<? super T, R> query, Consumer<R> onReply) {
    this.<R>request((target, reply) -> reply.accept(query.apply(target)), onReply);
  }

  /**
   * Runs {@code call} on the receiving stage. Each value that it passes to its second argument, at
   * once or later, reaches {@code onReply} on the sending stage.
   */
  public <R extends @Nullable Object> void request(
      BiConsumer<? super T, Consumer<R>> call, Consumer<R> onReply) {
    request(1, call, onReply);
  }

  /** Does the same with a {@code cost} in the unit of the port's capacity. */
  public <R extends @Nullable Object> void request(
      long cost, BiConsumer<? super T, Consumer<R>> call, Consumer<R> onReply) {
    send(
        cost,
        target -> call.accept(target, reply -> senderInbox.execute(() -> onReply.accept(reply))));
  }

  /**
   * Runs {@code call} on the receiving stage, and {@code onDone} here once that reports its end.
   */
  public void call(BiConsumer<? super T, Runnable> call, Runnable onDone) {
    send(target -> call.accept(target, () -> senderInbox.execute(onDone)));
  }

  /** Runs {@code onDelivered} on the sending stage once all earlier messages have run. */
  public void awaitDelivery(Runnable onDelivered) {
    receiverInbox.execute(() -> senderInbox.execute(onDelivered));
  }

  /** Returns whether the undelivered messages have reached the capacity. */
  public boolean isFull() {
    return getPendingCost() >= capacity;
  }

  public long getPendingCost() {
    return pendingCost.get();
  }

  String getName() {
    return name;
  }
}
