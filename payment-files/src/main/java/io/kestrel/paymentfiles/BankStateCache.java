package io.kestrel.paymentfiles;

import io.kestrel.client.BankClient;
import io.kestrel.client.BankIdentity;
import io.kestrel.client.Directory;
import io.kestrel.client.Verified;
import io.kestrel.client.message.Messenger;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the directory and the bank's identity, so that a payment waits for no read. From its first
 * use on, a thread refreshes them. Thread-safe.
 */
final class BankStateCache implements AutoCloseable {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(2);

  /** No payment is routed by a directory that was replaced longer ago. */
  private static final Duration MAX_AGE = Duration.ofSeconds(5);

  /** {@code startNanos} is when the reads began. */
  record Snapshot(Verified<Directory> directory, BankIdentity identity, long startNanos) {
    boolean isStale() {
      return directory.freshness().isStale();
    }

    boolean isRecent() {
      return System.nanoTime() - startNanos < MAX_AGE.toNanos() && !isStale();
    }

    boolean isUsable() {
      return isRecent() && identity.isMigrated();
    }
  }

  private final BankClient bank;
  private final Messenger messenger;
  private final AtomicReference<@Nullable Snapshot> latest = new AtomicReference<>();
  private final Thread refresher =
      Thread.ofVirtual().name("directory-refresh").unstarted(this::refreshPeriodically);

  /** The read that callers without a usable snapshot share. Guarded by this. */
  private @Nullable CompletableFuture<Snapshot> sharedRead;

  BankStateCache(BankClient bank) {
    this.bank = bank;
    this.messenger = new Messenger(bank);
  }

  Messenger getMessenger() {
    return messenger;
  }

  /** Reads only if the latest snapshot is not usable. */
  CompletableFuture<Snapshot> getSnapshot() {
    Snapshot snapshot = latest.get();
    return snapshot != null && snapshot.isUsable()
        ? CompletableFuture.completedFuture(snapshot)
        : shareRead();
  }

  /** Returns the directory by which money may be routed now, or null. Does not block. */
  @Nullable Directory findRecentDirectory() {
    Snapshot snapshot = latest.get();
    return snapshot != null && snapshot.isRecent() ? snapshot.directory().value() : null;
  }

  /** Returns a snapshot that includes everything committed before this call, unless it is stale. */
  CompletableFuture<Snapshot> readSnapshot() {
    return startRead();
  }

  /** Starts a read, unless one is running. */
  synchronized CompletableFuture<Snapshot> shareRead() {
    if (sharedRead == null) {
      refresher.start();
      // The first payment then waits for both reads at once.
      var _ = messenger.getContacts();
    }
    if (sharedRead == null || sharedRead.isDone()) {
      sharedRead = startRead();
    }
    return sharedRead;
  }

  private CompletableFuture<Snapshot> startRead() {
    long startNanos = System.nanoTime();
    Snapshot previous = latest.get();
    // An identity with a key policy never changes.
    CompletableFuture<BankIdentity> identity =
        previous != null && previous.identity.keyPolicy() != null
            ? CompletableFuture.completedFuture(previous.identity)
            : bank.getIdentity().thenApply(Verified::value);
    return bank.getDirectory()
        .thenCombine(
            identity,
            (directory, bankIdentity) -> {
              Snapshot snapshot = new Snapshot(directory, bankIdentity, startNanos);
              latest.updateAndGet(
                  known -> known == null || startNanos - known.startNanos > 0 ? snapshot : known);
              return snapshot;
            });
  }

  private void refreshPeriodically() {
    try {
      while (true) {
        Thread.sleep(REFRESH_INTERVAL);
        // After a failure the snapshot expires, and the next caller gets the error.
        var _ = shareRead();
      }
    } catch (InterruptedException _) {
      // The cache is closed.
    }
  }

  @Override
  public void close() {
    refresher.interrupt();
    messenger.close();
  }
}
