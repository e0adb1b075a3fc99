package io.kestrel.core.api.checkpoint;

import io.kestrel.protocol.runtime.Cancellable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Callbacks that each wait for a value that meets a condition. Callers bound their number. */
public final class WaitList<T> {
  /** Compared by identity. */
  private final class Wait {
    final Predicate<T> condition;
    final Consumer<T> callback;

    Wait(Predicate<T> condition, Consumer<T> callback) {
      this.condition = condition;
      this.callback = callback;
    }
  }

  private final Set<Wait> waits = new LinkedHashSet<>();

  public Cancellable add(Predicate<T> condition, Consumer<T> callback) {
    Wait wait = new Wait(condition, callback);
    waits.add(wait);
    return () -> waits.remove(wait);
  }

  public boolean isEmpty() {
    return waits.isEmpty();
  }

  boolean isAwaited(T value) {
    for (Wait wait : waits) {
      if (wait.condition.test(value)) {
        return true;
      }
    }
    return false;
  }

  /** Runs and removes the callbacks that {@code value} satisfies. They may add and cancel waits. */
  public void release(T value) {
    for (Wait wait : List.copyOf(waits)) {
      if (wait.condition.test(value) && waits.remove(wait)) {
        wait.callback.accept(value);
      }
    }
  }
}
