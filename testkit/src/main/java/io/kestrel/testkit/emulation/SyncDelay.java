package io.kestrel.testkit.emulation;

import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Blocks each thread that syncs a file or a directory, as a slow disk does. Thread-safe. */
public final class SyncDelay {
  /** The delay of a disk that completes no sync. */
  public static final long HUNG_NANOS = Long.MAX_VALUE;

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private volatile long delayNanos;

  /** Sets the delay, also of the syncs that are in progress. */
  public void setDelayNanos(long delayNanos) {
    this.delayNanos = delayNanos;
  }

  public boolean isActive() {
    return delayNanos > 0;
  }

  /** Returns {@code directory} with the delay on it and on everything that it opens. */
  public Directory wrapDirectory(Directory directory) {
    return createProxy(Directory.class, directory);
  }

  private <T> T createProxy(Class<T> type, T target) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("sync")) {
            awaitDelay();
          }
          try {
            Object result = method.invoke(target, arguments);
            return switch (result) {
              case Directory directory -> wrapDirectory(directory);
              case DiskFile file -> createProxy(DiskFile.class, file);
              case null, default -> result;
            };
          } catch (InvocationTargetException exception) {
            throw exception.getTargetException();
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private void awaitDelay() {
    long startNanos = System.nanoTime();
    for (long remainingNanos = delayNanos;
        remainingNanos > 0;
        remainingNanos = delayNanos - (System.nanoTime() - startNanos)) {
      LockSupport.parkNanos(Math.min(remainingNanos, POLL_INTERVAL_NANOS));
    }
  }
}
