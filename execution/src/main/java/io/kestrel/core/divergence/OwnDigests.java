package io.kestrel.core.divergence;

import io.kestrel.core.execution.CutExecutor;
import io.kestrel.core.execution.ExecutionListener;
import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.sync.message.SnapshotManifest;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.codec.ByteReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This replica's recent digests, and the newest of its snapshots that its peers have certified. */
final class OwnDigests implements ExecutionListener {
  /** The first cut of each such period of chain time has a root digest, on every replica. */
  private static final long ROOT_PERIOD_MILLIS = 2_000;

  /** A snapshot of this replica. Sequence 0 is the genesis. */
  record SnapshotId(long sequence, CutId cut) {}

  private final CutExecutor executor;
  private final ReplicaStorage storage;
  private final Workers workers;
  private final Deque<StateDigest> roots = new ArrayDeque<>();
  private final NavigableMap<Long, StateDigest> snapshotsBySequence = new TreeMap<>();
  private long periodIndex = -1;
  private CutId restoredCut = CutId.GENESIS;
  private @Nullable SnapshotId certifiedSnapshot;

  OwnDigests(CutExecutor executor, ReplicaStorage storage, Workers workers) {
    this.executor = executor;
    this.storage = storage;
    this.workers = workers;
  }

  @Override
  public void onCutExecuted(BatchHeader cut, boolean endsNetworkEpoch) {
    if (cut.timestampMillis() / ROOT_PERIOD_MILLIS != periodIndex) {
      periodIndex = cut.timestampMillis() / ROOT_PERIOD_MILLIS;
      var subject = StateDigest.Subject.createForRoot(executor.getExecutedCut());
      storage.entries().computeTreeHead(head -> addRoot(new StateDigest(subject, head.root())));
    }
  }

  private void addRoot(StateDigest root) {
    if (root.getCut().isAfter(restoredCut)) {
      roots.addLast(root);
    }
    if (roots.size() > StateReport.MAX_ROOT_COUNT) {
      roots.removeFirst();
    }
  }

  /** The log may not reach back beyond a restored snapshot. */
  @Override
  public void onRestored() {
    restoredCut = executor.getExecutedCut();
    roots.clear();
    snapshotsBySequence.clear();
    boolean isGenesis =
        executor.getExecutedCut().equals(CutId.GENESIS) && storage.entries().getSize() == 0;
    certifiedSnapshot = isGenesis ? new SnapshotId(0, CutId.GENESIS) : null;
  }

  void onSnapshotStored(SnapshotManifest manifest, CutId cut) {
    workers.submit(
        Workers.Pool.MAINTENANCE,
        () ->
            Optional.ofNullable(
                storage.snapshots().readPart(manifest.sequence(), 0, Snapshot.FORMAT_PREFIX_BYTES)),
        prefix -> {
          if (prefix.isPresent()) {
            var subject = new StateDigest.Subject(cut, new ByteReader(prefix.get()).readShort());
            snapshotsBySequence.put(
                manifest.sequence(), new StateDigest(subject, manifest.computeHash()));
          }
          if (snapshotsBySequence.size() > StateReport.MAX_SNAPSHOT_COUNT) {
            snapshotsBySequence.pollFirstEntry();
          }
        });
  }

  List<StateDigest> listDigests() {
    return Stream.concat(roots.stream(), snapshotsBySequence.values().stream()).toList();
  }

  /** Advances to the newest snapshot that {@code isCertified}; returns null while none is known. */
  @Nullable SnapshotId updateCertifiedSnapshot(Predicate<StateDigest> isCertified) {
    long sequence = certifiedSnapshot == null ? 0 : certifiedSnapshot.sequence();
    snapshotsBySequence
        .tailMap(sequence, false)
        .forEach(
            (newSequence, digest) -> {
              if (isCertified.test(digest)) {
                certifiedSnapshot = new SnapshotId(newSequence, digest.getCut());
              }
            });
    return certifiedSnapshot;
  }
}
