package io.kestrel.client;

import io.kestrel.client.internal.ConnectionCore;
import io.kestrel.client.internal.feed.FeedReader;
import io.kestrel.client.internal.session.CallContext;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * A bank's debits and credits in ledger order, verified and without gaps. To resume after a
 * restart, store the position of the last processed entry, and open the feed at the next one.
 *
 * <p>An entry leaves the feed only in the result of a call. So {@code cancel} or {@code orTimeout}
 * on a call's own future ends the call, and loses nothing. A timeout of {@code get}, or of a
 * dependent stage, leaves the call open.
 */
public final class Feed implements AutoCloseable {
  private final ConnectionCore core;
  private final PrincipalClient client;
  private final FeedReader reader;

  /** Has failed if the feed starts after a void entry. */
  private final CompletableFuture<Void> startCheck;

  Feed(
      ConnectionCore core,
      PrincipalClient client,
      FeedReader reader,
      CompletableFuture<Void> startCheck) {
    this.startCheck = startCheck;
    this.core = core;
    this.client = client;
    this.reader = reader;
  }

  /**
   * Waits for the next entries. At the client's timeout it completes with none if a current ledger
   * has no more, and otherwise fails; it may be called again either way. One call of the feed may
   * be open at a time.
   */
  public CompletableFuture<List<TransferReceipt>> readNext() {
    return readNext(client.getTimeout());
  }

  /** Does the same with another {@code timeout}. */
  public CompletableFuture<List<TransferReceipt>> readNext(Duration timeout) {
    ClientSettings.validateTimeout(timeout);
    return startCall(
        () ->
            core.runCall(
                new CallContext(client::getPrincipal),
                timeout,
                callContext -> reader.readNext(callContext, timeout.toNanos()),
                () -> reader.isUpToDate() ? Optional.of(List.of()) : Optional.empty()));
  }

  /**
   * Returns the next entries without waiting for new ones. An empty answer is the end of the feed
   * in the answer's ledger, which may be stale.
   */
  public CompletableFuture<Verified<List<TransferReceipt>>> readAvailable() {
    return startCall(
        () ->
            core.runCall(
                new CallContext(client::getPrincipal),
                client.getTimeout(),
                reader::readAvailable,
                Optional::empty));
  }

  /**
   * Like {@link #readAvailable}, but the timeout starts again whenever the feed has advanced
   * through other banks' entries during it.
   */
  public CompletableFuture<Verified<List<TransferReceipt>>> readAcrossGaps() {
    CallContext callContext = new CallContext(client::getPrincipal);
    AtomicInteger stepCount = new AtomicInteger(reader.getCompletedStepCount());
    callContext.extendTimeoutWhile(
        () -> stepCount.getAndSet(reader.getCompletedStepCount()) != stepCount.get());
    return startCall(
        () ->
            core.runCall(callContext, client.getTimeout(), reader::readAvailable, Optional::empty));
  }

  /** Returns the call's own future, since cancelling a dependent stage would not end the call. */
  private <T> CompletableFuture<T> startCall(Supplier<CompletableFuture<T>> call) {
    return startCheck.isCompletedExceptionally()
        ? startCheck.thenCompose(ignored -> call.get())
        : call.get();
  }

  @Override
  public void close() {
    core.execute(reader::close);
  }
}
