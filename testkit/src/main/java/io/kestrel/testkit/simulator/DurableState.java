package io.kestrel.testkit.simulator;

import io.kestrel.core.chain.LogRecord;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.store.SnapshotStore;
import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.core.store.WriteAheadLog.RecordVisitor;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.testkit.forwarding.ForwardingEntryStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The ledger positions that one replica could restore after a power loss: its flushed entries, and
 * those of the cuts that its synced log holds above its newest snapshot. It observes the calls to
 * the stores, and relies on nothing that the replica reports.
 */
final class DurableState {
  private final DurabilityChecker checker;
  private final int clusterId;

  /** Flushed entries, and all that an injected disk fault took, since that counts toward f. */
  private final BitSet storedPositions = new BitSet();

  /** In ascending order. The log has several copies of a stalled chain's batch. */
  private Map<Hash, List<Long>> addressesByHeaderHash = new HashMap<>();

  private long syncedAddress;
  private DurabilityChecker.SnapshotPoint snapshot = DurabilityChecker.SnapshotPoint.GENESIS;

  /** By cluster ID, how far the synced log is known to continue the snapshot without a gap. */
  private Map<Integer, Long> heldHeights = new HashMap<>();

  /** The ledger size that the snapshot and those batches give. */
  private int executableSize;

  DurableState(DurabilityChecker checker, int clusterId) {
    this.clusterId = clusterId;
    this.checker = checker;
  }

  /** Returns {@code storage}, which a new process has just opened, with its calls observed. */
  ReplicaStorage observeStorage(ReplicaStorage storage) {
    ObservedSnapshots snapshots = new ObservedSnapshots(storage.snapshots());
    return new ReplicaStorage(
        new ObservedLog(storage.log(), snapshots),
        new ObservedEntries(storage.entries()),
        storage.idIndex(),
        storage.balanceIndex(),
        snapshots,
        storage.proofs(),
        storage.epochKeys(),
        storage.evidence(),
        storage.archives());
  }

  /** Returns the current state, which later calls to the stores do not change. */
  DurableState copyState() {
    DurableState copy = new DurableState(checker, clusterId);
    copy.storedPositions.or(storedPositions);
    addressesByHeaderHash.forEach(
        (hash, addresses) -> copy.addressesByHeaderHash.put(hash, new ArrayList<>(addresses)));
    copy.syncedAddress = syncedAddress;
    copy.snapshot = snapshot;
    copy.heldHeights.putAll(heldHeights);
    copy.executableSize = executableSize;
    return copy;
  }

  void recordDiskFault() {
    advanceExecutableSize();
    storedPositions.set(snapshot.ledgerSize(), executableSize);
  }

  boolean holdsPosition(int position) {
    if (position >= executableSize) {
      advanceExecutableSize();
    }
    return storedPositions.get(position)
        || (position >= snapshot.ledgerSize() && position < executableSize);
  }

  private void advanceExecutableSize() {
    for (DurabilityChecker.ExecutedCut cut = checker.findCut(executableSize);
        cut != null && holdsBatches(cut);
        cut = checker.findCut(executableSize)) {
      executableSize = cut.ledgerSize();
    }
  }

  private boolean holdsBatches(DurabilityChecker.ExecutedCut cut) {
    for (int clusterId : cut.topology().clusterIds()) {
      for (long height = heldHeights.getOrDefault(clusterId, 0L) + 1;
          height <= cut.header().getCoveredHeight(clusterId);
          height++) {
        List<Long> addresses =
            addressesByHeaderHash.getOrDefault(
                checker.findHeaderHash(clusterId, height), List.of());
        if (addresses.isEmpty() || addresses.getFirst() > syncedAddress) {
          return false;
        }
        heldHeights.put(clusterId, height);
      }
    }
    return true;
  }

  /** Applies a change of the snapshot or of the log, and checks the positions that it drops. */
  private void applyChange(Runnable change) {
    advanceExecutableSize();
    BitSet dropped = new BitSet();
    dropped.set(snapshot.ledgerSize(), executableSize);
    change.run();
    heldHeights = new HashMap<>(snapshot.heights());
    executableSize = snapshot.ledgerSize();
    dropped.andNot(storedPositions);
    dropped.stream().filter(position -> !holdsPosition(position)).forEach(checker::checkPosition);
  }

  private final class ObservedEntries extends ForwardingEntryStore {
    ObservedEntries(EntryStore delegate) {
      super(delegate);
    }

    /** The floor also lets the replica drop ID runs, and confirm a history without them. */
    @Override
    public void setRetentionFloor(long position) {
      checker.checkDrop(clusterId, position);
      storedPositions.clear(0, (int) position);
      super.setRetentionFloor(position);
    }

    @Override
    public void flush(Runnable onDurable) {
      BitSet flushed = new BitSet();
      flushed.set((int) getRetentionFloor(), (int) getSize());
      getMissingRanges().forEach(range -> flushed.clear((int) range.start(), (int) range.end()));
      super.flush(
          () -> {
            flushed.clear(0, (int) getRetentionFloor());
            storedPositions.or(flushed);
            onDurable.run();
          });
    }
  }

  private final class ObservedSnapshots implements SnapshotStore {
    private final SnapshotStore delegate;
    private DurabilityChecker.SnapshotPoint restored = DurabilityChecker.SnapshotPoint.GENESIS;

    ObservedSnapshots(SnapshotStore delegate) {
      this.delegate = delegate;
    }

    @Override
    public void write(long sequence, byte[] buffer, int length) {
      delegate.write(sequence, buffer, length);
      if (sequence > snapshot.sequence()) {
        applyChange(() -> snapshot = checker.decodeSnapshot(sequence, buffer, length));
      }
    }

    @Override
    public void writeCertificate(long sequence, Encodable certificate) {
      delegate.writeCertificate(sequence, certificate);
    }

    @Override
    public List<Long> listSequences() {
      return delegate.listSequences();
    }

    @Override
    public byte @Nullable [] read(long sequence) {
      byte[] bytes = delegate.read(sequence);
      // A start restores the newest intact snapshot, and may then read an older one to prune the
      // log.
      if (bytes != null && sequence >= restored.sequence()) {
        try {
          restored = checker.decodeSnapshot(sequence, bytes, bytes.length);
        } catch (DecodeException _) {
          // The replica cannot restore it either, so it does not count as a copy.
        }
      }
      return bytes;
    }

    @Override
    public byte @Nullable [] readPart(long sequence, int offset, int length) {
      return delegate.readPart(sequence, offset, length);
    }

    /** The replay that follows a repair records the snapshot that remains. */
    @Override
    public void quarantineSnapshots(LongPredicate isSelected) {
      delegate.quarantineSnapshots(isSelected);
      restored = DurabilityChecker.SnapshotPoint.GENESIS;
    }

    @Override
    public void deleteBelow(long sequence) {
      delegate.deleteBelow(sequence);
      if (sequence > snapshot.sequence()) {
        applyChange(() -> snapshot = DurabilityChecker.SnapshotPoint.GENESIS);
      }
    }
  }

  private final class ObservedLog implements WriteAheadLog {
    private final WriteAheadLog delegate;
    private final ObservedSnapshots snapshots;
    private long lastAddress;

    ObservedLog(WriteAheadLog delegate, ObservedSnapshots snapshots) {
      this.delegate = delegate;
      this.snapshots = snapshots;
    }

    /** What the restart finds on the disk replaces what the previous process was seen to write. */
    @Override
    public boolean replay(RecordVisitor visitor) {
      Map<Hash, List<Long>> replayed = new HashMap<>();
      boolean intact =
          delegate.replay(
              (address, bytes) -> {
                indexRecord(replayed, address, ByteReader.decode(bytes, LogRecord::decode));
                visitor.visitRecord(address, bytes);
              });
      applyChange(
          () -> {
            snapshot = snapshots.restored;
            addressesByHeaderHash = replayed;
            syncedAddress = lastAddress;
          });
      return intact;
    }

    @Override
    public boolean hasWriteBacklog() {
      return delegate.hasWriteBacklog();
    }

    @Override
    public void acknowledgeDamage() {
      delegate.acknowledgeDamage();
    }

    @Override
    public long append(Encodable record) {
      long address = delegate.append(record);
      indexRecord(addressesByHeaderHash, address, record);
      return address;
    }

    @Override
    public void sync(Runnable onDurable) {
      long address = lastAddress;
      delegate.sync(
          () -> {
            syncedAddress = address;
            onDurable.run();
          });
    }

    @Override
    public byte @Nullable [] read(long address) {
      return delegate.read(address);
    }

    @Override
    public void prune(long address) {
      delegate.prune(address);
      applyChange(
          () ->
              addressesByHeaderHash
                  .values()
                  .forEach(addresses -> addresses.removeIf(stored -> stored < address)));
    }

    private void indexRecord(Map<Hash, List<Long>> addresses, long address, Encodable record) {
      lastAddress = address;
      if (record instanceof LogRecord.ReceivedBatch(CertifiedBatch certified)) {
        addresses
            .computeIfAbsent(certified.batch().getHeaderHash(), _ -> new ArrayList<>(1))
            .add(address);
      } else if (record instanceof LogRecord.ProposedBatch(Batch batch)) {
        addresses.computeIfAbsent(batch.getHeaderHash(), _ -> new ArrayList<>(1)).add(address);
      }
    }
  }
}
