package io.kestrel.testkit.ordering;

import io.kestrel.core.runtime.Workers;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Fails a test whose subject submits a task. */
final class UnusedWorkers implements Workers {
  @Override
  public <T> void submit(Pool pool, Supplier<T> task, Consumer<T> onResult) {
    throw new AssertionError("a task was submitted to pool=" + pool);
  }
}
