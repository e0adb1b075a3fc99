package io.kestrel.client.mailbox;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.Contacts;
import io.kestrel.client.PrincipalClient;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the latest {@link Contacts}, and refreshes them from its first use on. They stay in use
 * through an outage of the ledger. Thread-safe.
 */
public final class ContactCache implements AutoCloseable {
  private static final Executor REFRESH_TIMER =
      CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS);

  /** Limits the reads that callers with unknown keys can cause. */
  private static final Executor RETRY_TIMER =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

  private final PrincipalClient client;
  private volatile @Nullable Contacts latest;
  private volatile boolean isClosed;

  // Guarded by this.
  private @Nullable CompletableFuture<Contacts> currentRead;
  private @Nullable CompletableFuture<Contacts> nextRead;

  public ContactCache(PrincipalClient client) {
    this.client = client;
  }

  /** Waits only until the first read has succeeded. */
  public CompletableFuture<Contacts> getContacts() {
    Contacts contacts = latest;
    return contacts != null ? CompletableFuture.completedFuture(contacts) : shareRead().copy();
  }

  /** Returns the result of a read that starts after this call. */
  public synchronized CompletableFuture<Contacts> refreshContacts() {
    if (nextRead == null) {
      nextRead =
          (currentRead == null ? CompletableFuture.completedFuture(Contacts.EMPTY) : currentRead)
              .handle((contacts, failure) -> true)
              .thenComposeAsync(ignored -> startNextRead(), RETRY_TIMER);
    }
    return nextRead.copy();
  }

  private synchronized CompletableFuture<Contacts> startNextRead() {
    nextRead = null;
    return shareRead();
  }

  private synchronized CompletableFuture<Contacts> shareRead() {
    if (currentRead == null) {
      REFRESH_TIMER.execute(this::refreshPeriodically);
    }
    if (currentRead == null || currentRead.isDone()) {
      currentRead =
          client
              .getContacts(requireNonNullElse(latest, Contacts.EMPTY))
              .thenApply(
                  answer -> {
                    latest = answer.value();
                    return answer.value();
                  });
    }
    return currentRead;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void refreshPeriodically() {
    if (!isClosed) {
      REFRESH_TIMER.execute(this::refreshPeriodically);
      shareRead();
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
