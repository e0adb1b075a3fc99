package io.kestrel.testkit.forwarding;

import io.kestrel.core.store.ArchiveStore;
import io.kestrel.core.store.EntryBlocks;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.EntryTask;
import io.kestrel.core.store.PackedEntries;
import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MerkleNodeSource;
import io.kestrel.protocol.merkle.TreeHead;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Passes every call to another entry store. A subclass overrides those that it observes. */
public abstract class ForwardingEntryStore implements EntryStore {
  private final EntryStore delegate;

  protected ForwardingEntryStore(EntryStore delegate) {
    this.delegate = delegate;
  }

  public EntryStore getDelegate() {
    return delegate;
  }

  @Override
  public void append(byte[] buffer, int offset, int length) {
    delegate.append(buffer, offset, length);
  }

  @Override
  public void appendAll(byte[] buffer, int[] offsets, int count) {
    delegate.appendAll(buffer, offsets, count);
  }

  @Override
  public Hash getNode(int level, long index) {
    return delegate.getNode(level, index);
  }

  @Override
  public void reset(MerkleFrontier frontier) {
    delegate.reset(frontier);
  }

  @Override
  public long getSize() {
    return delegate.getSize();
  }

  @Override
  public long getFirstRecentPosition() {
    return delegate.getFirstRecentPosition();
  }

  @Override
  public MerkleFrontier copyFrontier() {
    return delegate.copyFrontier();
  }

  @Override
  public void computeTreeHead(Consumer<TreeHead> callback) {
    delegate.computeTreeHead(callback);
  }

  @Override
  public long getPendingWritePosition() {
    return delegate.getPendingWritePosition();
  }

  @Override
  public boolean hasWriteBacklog() {
    return delegate.hasWriteBacklog();
  }

  @Override
  public void flush(Runnable onDurable) {
    delegate.flush(onDurable);
  }

  @Override
  public List<byte[]> readEntries(PositionRange range, int maxBytes) {
    return delegate.readEntries(range, maxBytes);
  }

  @Override
  public PackedEntries readPackedEntries(PositionRange range, int maxBytes) {
    return delegate.readPackedEntries(range, maxBytes);
  }

  @Override
  public List<PositionRange> getMissingRanges() {
    return delegate.getMissingRanges();
  }

  @Override
  public void fillMissingRange(
      long start, List<byte[]> entries, Consumer<MerkleNodeSource> verifier) {
    delegate.fillMissingRange(start, entries, verifier);
  }

  @Override
  public boolean quarantineConflicts(
      Consumer<MerkleFrontier.NodeVisitor> nodes, Runnable verifier) {
    return delegate.quarantineConflicts(nodes, verifier);
  }

  @Override
  public int getRevision() {
    return delegate.getRevision();
  }

  @Override
  public long checkFileEnds(long start, int maxFileCount) {
    return delegate.checkFileEnds(start, maxFileCount);
  }

  @Override
  public long scrubEntries(long start, int maxBytes) {
    return delegate.scrubEntries(start, maxBytes);
  }

  @Override
  public int getSegmentEntryCount() {
    return delegate.getSegmentEntryCount();
  }

  @Override
  public void addProvedNode(int level, long index, Hash node) {
    delegate.addProvedNode(level, index, node);
  }

  @Override
  public long quarantineUnverified(MerkleFrontier frontier, long trustedSize) {
    return delegate.quarantineUnverified(frontier, trustedSize);
  }

  @Override
  public void setRetentionFloor(long position) {
    delegate.setRetentionFloor(position);
  }

  @Override
  public void setDroppedSize(long size) {
    delegate.setDroppedSize(size);
  }

  @Override
  public long getDroppedSize() {
    return delegate.getDroppedSize();
  }

  @Override
  public void setPageLoader(EntryTask.Loader loader) {
    delegate.setPageLoader(loader);
  }

  @Override
  public long getRetentionFloor() {
    return delegate.getRetentionFloor();
  }

  @Override
  public long pinRootsBelowRetentionFloor(long start, int maxSegmentCount) {
    return delegate.pinRootsBelowRetentionFloor(start, maxSegmentCount);
  }

  @Override
  public long getFirstFilePosition() {
    return delegate.getFirstFilePosition();
  }

  @Override
  public void deleteFilesBelow(long end) {
    delegate.deleteFilesBelow(end);
  }

  @Override
  public EntryBlocks readCompressedEntries(PositionRange range, int maxBytes) {
    return delegate.readCompressedEntries(range, maxBytes);
  }

  @Override
  public boolean hasOnlyDamagedCopy(long position) {
    return delegate.hasOnlyDamagedCopy(position);
  }

  @Override
  public <T> T readDamagedSegment(long position, Function<ArchiveStore.Segment, T> reader) {
    return delegate.readDamagedSegment(position, reader);
  }
}
