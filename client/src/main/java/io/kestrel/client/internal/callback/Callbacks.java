package io.kestrel.client.internal.callback;

import java.util.List;
import java.util.function.Consumer;

/** Keeps an exception in one step of a background loop from ending the loop. */
public final class Callbacks {
  private Callbacks() {}

  /** Runs {@code task}, and logs its exception. */
  public static void runLogged(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException exception) {
      logException(exception);
    }
  }

  /** Runs {@code action} for all {@code items}, also after it has thrown for one. */
  public static <T> void runForEach(List<T> items, Consumer<T> action) {
    items.forEach(item -> runLogged(() -> action.accept(item)));
  }

  public static void logException(RuntimeException exception) {
    System.getLogger("io.kestrel.client").log(System.Logger.Level.ERROR, "task failed", exception);
  }
}
