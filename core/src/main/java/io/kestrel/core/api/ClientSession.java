package io.kestrel.core.api;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.store.EntryStore;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.ServerFrame;
import java.util.function.Function;

/** The state of one client stream. {@link CallRouter} gives its frames their meaning. */
final class ClientSession {
  static final int MAX_UNAUTHENTICATED_TICKS = 240;

  final Outbox outbox;
  final SessionCredentials credentials;
  final ReadQueue reads;

  /** The receipts of transfers that execute while their Submit is open. */
  final ProofQueue newReceipts;

  /** The receipts of retries, which may need the disk and so must not delay the new ones. */
  final ProofQueue earlierReceipts;

  final ProofQueue feed;

  private int unauthenticatedTicks;
  private int elapsedTicks;
  private int intervalTicks;

  ClientSession(
      Outbox outbox,
      SessionCredentials credentials,
      CheckpointCertifier certifier,
      EntryStore store,
      Environment environment) {
    this.outbox = outbox;
    this.credentials = credentials;
    this.reads = new ReadQueue(outbox);
    Function<ProvenEntries, ServerFrame.Builder> receiptFrame =
        entries -> ServerFrame.newBuilder().setReceipts(entries);
    Function<ProvenEntries, ServerFrame.Builder> feedFrame =
        entries -> ServerFrame.newBuilder().setFeed(entries);
    this.newReceipts = new ProofQueue(outbox, receiptFrame, certifier, store, environment);
    this.earlierReceipts = new ProofQueue(outbox, receiptFrame, certifier, store, environment);
    this.feed = new ProofQueue(outbox, feedFrame, certifier, store, environment);
  }

  Permissions getPermissions() {
    return credentials.getPermissions();
  }

  int getIntervalTicks() {
    return intervalTicks;
  }

  void onWritable() {
    outbox.onWritable();
    resumeQueues();
  }

  /** Counts a tick, and returns whether the interval that the last state announced has ended. */
  boolean countTick() {
    return ++elapsedTicks >= intervalTicks;
  }

  /** Applies the timeouts to the ticks that have elapsed, and starts the next interval. */
  void startInterval(int tickCount) {
    outbox.onTicks(elapsedTicks);
    resumeQueues();
    unauthenticatedTicks = credentials.isEmpty() ? unauthenticatedTicks + elapsedTicks : 0;
    elapsedTicks = 0;
    intervalTicks = tickCount;
    if (unauthenticatedTicks > MAX_UNAUTHENTICATED_TICKS) {
      outbox.closeWithFailure(
          ErrorCode.UNAUTHENTICATED, "the session has had no valid principal for 60 s");
    }
  }

  private void resumeQueues() {
    newReceipts.resume();
    earlierReceipts.resume();
    feed.resume();
    reads.resume();
  }
}
