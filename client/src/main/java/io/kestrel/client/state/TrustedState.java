package io.kestrel.client.state;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.MerkleHashes;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.receipt.Receipt;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The client's current {@link ClientState} and its saving. One save runs at a time, on a worker,
 * and covers every change made before it started. Runs on the connection's thread.
 */
public final class TrustedState {
  private final @Nullable ClientStateStore store;
  private final Executor workerExecutor;
  private final Executor connectionExecutor;

  private ClientState state;

  /** The ledger that the next read must provably extend. Receipts carry no such proof. */
  private TreeHead lastReadHead;

  /** A size whose consistency proof needs archived entries that no replica can read; 0 if none. */
  private long unprovableSize;

  /** Null after a failed save. */
  private @Nullable ClientState savedState;

  // The running save, and the state that it covers.
  private @Nullable CompletableFuture<Void> runningSave;
  private @Nullable ClientState savingState;

  /** Completes with the save that has not started yet, if anybody has asked for one. */
  private @Nullable CompletableFuture<Void> nextSave;

  public TrustedState(
      ClientState state,
      @Nullable ClientStateStore store,
      Executor workerExecutor,
      Executor connectionExecutor) {
    this.state = state;
    this.savedState = state;
    this.lastReadHead = state.readHead();
    this.store = store;
    this.workerExecutor = workerExecutor;
    this.connectionExecutor = connectionExecutor;
  }

  public ClientState getState() {
    return state;
  }

  /** Returns the newest verified configuration of a known cluster. */
  public Configuration getConfiguration(int clusterId) {
    return requireNonNull(state.findCluster(clusterId)).configuration();
  }

  public long getVerifiedSize() {
    return state.readHead().size();
  }

  public void advanceVerifiedHead(TreeHead head) {
    state = state.withReadHead(head);
  }

  public TreeHead getLastReadHead() {
    return lastReadHead;
  }

  /** Lets the next read omit its consistency proof. It must still reach the verified size. */
  public void clearReadHead() {
    lastReadHead = new TreeHead(0, MerkleHashes.EMPTY_ROOT);
  }

  /** Called once f + 1 current voters have said that they cannot prove to extend {@code size}. */
  public void recordUnprovableSize(long size) {
    unprovableSize = size;
  }

  public boolean isUnprovable(long size) {
    return size == unprovableSize;
  }

  public void advanceReadHead(TreeHead head) {
    lastReadHead = head.size() > lastReadHead.size() ? head : lastReadHead;
  }

  public void advanceConfiguration(Configuration configuration) {
    state = state.withClusters(List.of(ClusterRecord.createActive("", configuration)));
    saveInBackground();
  }

  /**
   * Applies the verified entry that ends the current network epoch, which {@code receipt} proves.
   */
  public void applyTopologyChange(TopologyEntry entry, Receipt receipt) {
    for (TopologyEntry.Addition addition : entry.additions()) {
      // A pinned cluster may have signed the receipt itself, which would prove nothing to others.
      boolean isPinned = state.findCluster(addition.configuration().clusterId()) != null;
      ClusterRecord added =
          new ClusterRecord(
              addition.name(),
              addition.configuration(),
              ClusterRecord.NO_SUCCESSOR,
              isPinned ? null : receipt);
      state = state.withClusters(List.of(added));
    }
    for (TopologyEntry.Retirement retirement : entry.retirements()) {
      // A cluster that is retired before its addition completes has no record and no banks.
      ClusterRecord cluster = state.findCluster(retirement.clusterId());
      if (cluster != null) {
        ClusterRecord retired =
            new ClusterRecord(
                cluster.name(),
                cluster.configuration(),
                retirement.successorId(),
                cluster.additionReceipt());
        state = state.withClusters(List.of(retired));
      }
    }
    state = state.withNetworkEpoch(entry.topology().networkEpoch());
    saveInBackground();
  }

  /** Completes, on the connection's thread, once the current state is durable. */
  public CompletableFuture<Void> save() {
    if (store == null || isSaved()) {
      return CompletableFuture.completedFuture(null);
    }
    if (runningSave != null && state.equals(savingState)) {
      return runningSave;
    }
    CompletableFuture<Void> result = nextSave != null ? nextSave : new CompletableFuture<>();
    nextSave = result;
    startNextSave(store);
    return result;
  }

  /** Returns whether {@link #save} has nothing to write. */
  public boolean isSaved() {
    return store == null || state.equals(savedState);
  }

  /** Like {@link #save}, but waits for no other change than one of the set of clusters. */
  public CompletableFuture<Void> saveTopology() {
    return savedState != null && savedState.networkEpoch() == state.networkEpoch()
        ? CompletableFuture.completedFuture(null)
        : save();
  }

  /**
   * Advances both heads to the one that any process has saved by now. Completes on the connection's
   * thread.
   */
  public CompletableFuture<Void> loadSharedHead() {
    ClientStateStore source = store;
    if (source == null) {
      return CompletableFuture.completedFuture(null);
    }
    ClientState known = state;
    return CompletableFuture.supplyAsync(() -> loadHead(source, known), workerExecutor)
        .whenCompleteAsync((head, failure) -> {}, connectionExecutor)
        .thenAccept(
            head -> {
              if (head.size() > getVerifiedSize()) {
                advanceVerifiedHead(head);
                advanceReadHead(head);
              }
            });
  }

  private static TreeHead loadHead(ClientStateStore source, ClientState known) {
    try {
      ClientState stored = source.load();
      return (stored == null ? known : known.merge(stored)).readHead();
    } catch (IOException exception) {
      throw new CompletionException(exception);
    }
  }

  public boolean hasStore() {
    return store != null;
  }

  /** Adds a key of {@link SentIds#computeHomeKey} to the state's {@link SentIdFilter}. */
  public void addHomeKey(long homeKey) {
    // The check saves a copy of the filter per request.
    if (state.sentIdFilter().findExpiryMillis(homeKey) == 0) {
      state = state.withSentIds(state.sentIdFilter().withKeys(new long[] {homeKey}, 1));
    }
  }

  /** Adds {@code ids} to the state's {@link SentIdFilter}, and completes like {@link #save}. */
  public CompletableFuture<Void> saveSentIds(int bankId, List<UUID> ids, long expiryMillis) {
    state =
        state.withSentIds(
            state.sentIdFilter().withKeys(SentIds.computeKeys(bankId, ids), expiryMillis));
    return save();
  }

  /** Completes the open saves on this thread, since a closed connection runs no further task. */
  public void close() {
    List<CompletableFuture<Void>> saves =
        Stream.of(runningSave, nextSave).filter(Objects::nonNull).toList();
    if (store != null && !saves.isEmpty()) {
      Exception failure = trySave(store, state);
      saves.forEach(save -> completeSave(save, failure));
    }
  }

  private static void completeSave(CompletableFuture<Void> save, @Nullable Exception failure) {
    if (failure == null) {
      save.complete(null);
    } else {
      save.completeExceptionally(failure);
    }
  }

  /** If this save fails, the next read repeats it and reports the failure. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void saveInBackground() {
    save();
  }

  private void startNextSave(ClientStateStore target) {
    CompletableFuture<Void> result = nextSave;
    if (runningSave != null || result == null) {
      return;
    }
    runningSave = result;
    savingState = state;
    nextSave = null;
    ClientState snapshot = state;
    workerExecutor.execute(
        () -> {
          Exception failure = trySave(target, snapshot);
          connectionExecutor.execute(
              () -> {
                runningSave = null;
                savedState = failure == null ? savingState : null;
                completeSave(result, failure);
                startNextSave(target);
              });
        });
  }

  private static @Nullable Exception trySave(ClientStateStore target, ClientState snapshot) {
    try {
      target.save(snapshot);
      return null;
    } catch (IOException | RuntimeException exception) {
      return exception;
    }
  }
}
