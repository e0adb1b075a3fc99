package io.kestrel.storage.archive;

import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.protocol.VerificationException;
import io.kestrel.storage.disk.ByteRangeSource;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a timeout to a store without versions whose calls can block for ever, as on a lost mount.
 * Such a call cannot be interrupted, so it keeps a thread of its own.
 */
final class TimeLimitedObjectStore implements ObjectStore {
  /** With this many calls blocked beyond their timeout, further ones fail at once. */
  static final int MAX_OVERDUE_CALL_COUNT = 8;

  /** Applies to uploads and listings. */
  private static final int LONG_TIMEOUT_FACTOR = 6;

  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("archive-call-", 0).daemon().factory());

  private final ObjectStore store;
  private final String location;
  private final Duration timeout;
  private final LongSupplier clock;

  /** The blocked calls since the store's last success. */
  private final OverdueCalls overdueCalls = new OverdueCalls(MAX_OVERDUE_CALL_COUNT);

  /** The same for each name, since one object can hang in a store that responds. */
  private final Map<String, OverdueCalls> overdueCallsByName = new ConcurrentHashMap<>();

  TimeLimitedObjectStore(ObjectStore store, String location, Duration timeout) {
    this(store, location, timeout, System::nanoTime);
  }

  TimeLimitedObjectStore(ObjectStore store, String location, Duration timeout, LongSupplier clock) {
    this.clock = clock;
    this.store = store;
    this.location = location;
    this.timeout = timeout;
  }

  @Override
  public long getSize(String name) {
    return callStore(name, timeout, () -> store.getSize(name));
  }

  @Override
  public byte @Nullable [] readRange(String name, long offset, int length) {
    return callStore(
            name, timeout, () -> Optional.ofNullable(store.readRange(name, offset, length)))
        .orElse(null);
  }

  @Override
  public String createObject(String name, ByteRangeSource content) {
    return callStore(
        name, timeout.multipliedBy(LONG_TIMEOUT_FACTOR), () -> store.createObject(name, content));
  }

  @Override
  public boolean isWriteOnce() {
    return callStore("", timeout, store::isWriteOnce);
  }

  @Override
  public void requireDurable(String name) {
    var _ =
        callStore(
            name,
            timeout,
            () -> {
              store.requireDurable(name);
              return true;
            });
  }

  @Override
  public List<String> listNames(String prefix) {
    return callStore(
        prefix, timeout.multipliedBy(LONG_TIMEOUT_FACTOR), () -> store.listNames(prefix));
  }

  private <T> T callStore(String name, Duration callTimeout, Supplier<T> call) {
    OverdueCalls namedCalls = overdueCallsByName.get(name);
    if ((namedCalls != null && !namedCalls.admitCall(clock.getAsLong()))
        || !overdueCalls.admitCall(clock.getAsLong())) {
      throw createFailure("has not responded to earlier calls", null);
    }
    CompletableFuture<T> result = CompletableFuture.supplyAsync(call, EXECUTOR);
    try {
      T value = result.get(callTimeout.toNanos(), TimeUnit.NANOSECONDS);
      overdueCalls.forgetCalls();
      overdueCallsByName.remove(name);
      return value;
    } catch (TimeoutException exception) {
      overdueCalls.addCall(result, clock.getAsLong());
      overdueCallsByName
          .computeIfAbsent(name, _ -> new OverdueCalls(MAX_OVERDUE_CALL_COUNT))
          .addCall(result, clock.getAsLong());
      throw createFailure("has not responded within " + callTimeout.toSeconds() + " s", exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw createFailure("was interrupted", exception);
    } catch (ExecutionException exception) {
      throw switch (exception.getCause()) {
        case VerificationException damage -> damage;
        case ArchiveUnavailableException failure -> failure;
        case null, default -> createFailure("failed: " + exception.getCause(), exception);
      };
    }
  }

  private ArchiveUnavailableException createFailure(String problem, @Nullable Throwable cause) {
    return new ArchiveUnavailableException("location=" + location + " " + problem, cause);
  }
}
