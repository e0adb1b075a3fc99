package io.kestrel.testkit.baseline;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.store.ArchiveStore;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MerkleHashes;
import io.kestrel.protocol.merkle.MerkleNodeSource;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.TransferLayout;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.Frames;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Stores each entry without its transfer and its signature, which it reads from the log. The log
 * can then never be pruned, which breaks the limits of bytes per entry and of idle disk use; see
 * journal/writing-payloads-twice.md. It has no recovery, no backfill and no cache of recent
 * entries, so it shows the most that writing a payload once could save. Not thread-safe.
 */
public final class WriteOnceEntryStore implements EntryStore {
  private static final int BLOCK_LEVEL = 7;
  private static final int BLOCK_SIZE = 1 << BLOCK_LEVEL;

  // The flags that start a stored entry.
  private static final int HAS_LOGGED_TRANSFER = 1;
  private static final int HAS_LOGGED_SIGNATURE = 2;
  private static final int HAS_NEW_ADDRESS = 4;

  /** A transfer whose request is at {@code recordOffset} plus its own offsets in a log record. */
  private record LoggedTransfer(long address, int recordOffset, Request request, int index) {}

  private record NodeId(int level, long index) {}

  private final WriteAheadLog log;
  private final DiskFile file;
  private final MerkleFrontier frontier = new MerkleFrontier();
  private final Queue<LoggedTransfer> expectedTransfers = new ArrayDeque<>();
  private final Map<NodeId, Hash> upperNodes = new HashMap<>();
  private final List<Long> blockOffsets = new ArrayList<>();
  private final ByteWriter openBlock = new ByteWriter();
  private final ByteWriter unwrittenFrames = new ByteWriter();
  private long writtenBytes;
  private long previousAddress = -1;
  private List<byte[]> cachedBlock = List.of();
  private long cachedBlockIndex = -1;

  public WriteOnceEntryStore(WriteAheadLog log, DiskFile file) {
    this.log = log;
    this.file = file;
  }

  /**
   * Announces the requests that execute next. They were decoded from a payload that starts at
   * {@code payloadOffset} of the log record at {@code address}.
   */
  public void expectRequests(long address, int payloadOffset, List<MarkedRequest> requests) {
    for (MarkedRequest marked : requests) {
      for (int index = 0; index < marked.request().getTransferCount(); index++) {
        if (!marked.duplicates().get(index)) {
          expectedTransfers.add(
              new LoggedTransfer(address, payloadOffset, marked.request(), index));
        }
      }
    }
  }

  @Override
  public void append(byte[] buffer, int offset, int length) {
    byte[] entry = Arrays.copyOfRange(buffer, offset, offset + length);
    if (EntryLayout.getKind(entry) == EntryKind.TRANSFER) {
      encodeByReference(entry, expectedTransfers.remove());
    } else {
      openBlock.writeByte(0).writeVarLong(length).writeRaw(entry);
    }
    frontier.append(buffer, offset, length, this::storeNode);
    if (frontier.getSize() % BLOCK_SIZE == 0) {
      closeBlock();
    }
  }

  @Override
  public void reset(MerkleFrontier newFrontier) {
    if (newFrontier.getSize() != frontier.getSize()) {
      throw new UnsupportedOperationException(
          "size=%d, expected %d: this store cannot restore a snapshot"
              .formatted(newFrontier.getSize(), frontier.getSize()));
    }
  }

  @Override
  public boolean quarantineConflicts(
      Consumer<MerkleFrontier.NodeVisitor> nodes, Runnable verifier) {
    throw new UnsupportedOperationException("this baseline only appends and reads");
  }

  @Override
  public void setRetentionFloor(long position) {
    throw new UnsupportedOperationException("this baseline only appends and reads");
  }

  @Override
  public long getRetentionFloor() {
    return 0;
  }

  @Override
  public long pinRootsBelowRetentionFloor(long start, int maxSegmentCount) {
    return 0;
  }

  @Override
  public long getFirstFilePosition() {
    return 0;
  }

  @Override
  public void deleteFilesBelow(long end) {}

  /** This store never replaces an entry. */
  @Override
  public int getRevision() {
    return 0;
  }

  @Override
  public int getSegmentEntryCount() {
    return Integer.MAX_VALUE;
  }

  /** No segment is ever missing. */
  @Override
  public void addProvedNode(int level, long index, Hash node) {}

  @Override
  public long quarantineUnverified(MerkleFrontier certified, long trustedSize) {
    throw new UnsupportedOperationException("this baseline only appends and reads");
  }

  @Override
  public long getSize() {
    return frontier.getSize();
  }

  @Override
  public long getFirstRecentPosition() {
    return getSize();
  }

  @Override
  public MerkleFrontier copyFrontier() {
    return frontier.copy();
  }

  /** Blocks. The entries of the open block remain in the log alone. */
  @Override
  public void flush(Runnable onDurable) {
    writeFrames();
    file.sync();
    onDurable.run();
  }

  @Override
  public List<byte[]> readEntries(PositionRange range, int maxBytes) {
    List<byte[]> entries = new ArrayList<>();
    long end = Math.min(range.end(), getSize());
    long totalBytes = 0;
    for (long position = range.start(); position < end && totalBytes < maxBytes; position++) {
      entries.add(readEntry(position));
      totalBytes += entries.getLast().length;
    }
    return entries;
  }

  @Override
  public Hash getNode(int level, long index) {
    if (level >= BLOCK_LEVEL) {
      return requireNonNull(upperNodes.get(new NodeId(level, index)));
    }
    return level == 0
        ? MerkleHashes.hashLeaf(readEntry(index))
        : MerkleHashes.hashChildren(
            getNode(level - 1, 2 * index), getNode(level - 1, 2 * index + 1));
  }

  @Override
  public List<PositionRange> getMissingRanges() {
    return List.of();
  }

  @Override
  public void fillMissingRange(
      long start, List<byte[]> entries, Consumer<MerkleNodeSource> verifier) {
    throw new IllegalArgumentException("start=" + start + ", expected a missing position");
  }

  private void encodeByReference(byte[] entry, LoggedTransfer logged) {
    Request request = logged.request();
    int transferStart = EntryLayout.getTransferOffset(entry);
    int transferEnd = transferStart + TransferLayout.getSize(entry, transferStart);
    int signatureOffset = request.getSignatureOffset();
    int signatureStart = entry.length - Signature.SIZE;
    boolean endsWithSignature =
        signatureStart >= transferEnd
            && Arrays.equals(
                entry,
                signatureStart,
                entry.length,
                request.getBuffer(),
                signatureOffset,
                signatureOffset + Signature.SIZE);
    boolean hasNewAddress = logged.address() != previousAddress;
    previousAddress = logged.address();

    openBlock.writeByte(
        HAS_LOGGED_TRANSFER
            | (endsWithSignature ? HAS_LOGGED_SIGNATURE : 0)
            | (hasNewAddress ? HAS_NEW_ADDRESS : 0));
    openBlock.writeVarLong(transferStart).writeRaw(entry, 0, transferStart);
    if (hasNewAddress) {
      openBlock.writeVarLong(logged.address());
    }
    openBlock.writeVarLong(
        logged.recordOffset() + (long) request.getTransferOffset(logged.index()));
    int tailLength = (endsWithSignature ? signatureStart : entry.length) - transferEnd;
    openBlock.writeVarLong(tailLength).writeRaw(entry, transferEnd, tailLength);
    if (endsWithSignature) {
      openBlock.writeVarLong(logged.recordOffset() + (long) signatureOffset);
    }
  }

  /** The nodes of a block follow its entries, so that a recovery would not have to hash them. */
  private void storeNode(int level, long index, byte[] buffer, int offset) {
    if (level >= BLOCK_LEVEL) {
      upperNodes.put(new NodeId(level, index), Hash.copyFrom(buffer, offset));
      openBlock.writeRaw(buffer, offset, Hash.SIZE);
    }
  }

  private void closeBlock() {
    int offset = unwrittenFrames.getSize();
    blockOffsets.add(writtenBytes + offset);
    Frames.append(
        unwrittenFrames, writer -> writer.writeRaw(openBlock.getBuffer(), 0, openBlock.getSize()));
    Frames.writeChecksum(unwrittenFrames.getBuffer(), offset, writtenBytes + offset);
    openBlock.reset();
    previousAddress = -1;
    if (unwrittenFrames.getSize() >= DiskFile.WRITEBACK_BYTES) {
      writeFrames();
      file.startWriteback();
    }
  }

  private void writeFrames() {
    file.write(writtenBytes, unwrittenFrames);
    writtenBytes += unwrittenFrames.getSize();
    unwrittenFrames.reset();
  }

  private byte[] readEntry(long position) {
    int blockIndex = (int) (position / BLOCK_SIZE);
    int entryIndex = (int) (position % BLOCK_SIZE);
    if (blockIndex != cachedBlockIndex || entryIndex >= cachedBlock.size()) {
      cachedBlock =
          decodeBlock(
              readBlock(blockIndex), Math.min(BLOCK_SIZE, getSize() - (position - entryIndex)));
      cachedBlockIndex = blockIndex;
    }
    return cachedBlock.get(entryIndex);
  }

  private ByteReader readBlock(int blockIndex) {
    if (blockIndex == blockOffsets.size()) {
      return new ByteReader(openBlock.getBuffer(), 0, openBlock.getSize());
    }
    long offset = blockOffsets.get(blockIndex);
    if (offset >= writtenBytes) {
      writeFrames();
    }
    return requireNonNull(Frames.read(file, offset, Integer.MAX_VALUE, offset));
  }

  private List<byte[]> decodeBlock(ByteReader block, long entryCount) {
    List<byte[]> entries = new ArrayList<>();
    byte[] record = new byte[0];
    ByteWriter entry = new ByteWriter();
    while (entries.size() < entryCount) {
      int flags = block.readByte();
      entry.reset().writeRaw(block.readRaw((int) block.readVarLong()));
      if ((flags & HAS_NEW_ADDRESS) != 0) {
        record = requireNonNull(log.read(block.readVarLong()));
      }
      if ((flags & HAS_LOGGED_TRANSFER) != 0) {
        int offset = (int) block.readVarLong();
        entry.writeRaw(record, offset, TransferLayout.getSize(record, offset));
        entry.writeRaw(block.readRaw((int) block.readVarLong()));
      }
      if ((flags & HAS_LOGGED_SIGNATURE) != 0) {
        entry.writeRaw(record, (int) block.readVarLong(), Signature.SIZE);
      }
      entries.add(entry.toByteArray());
    }
    return entries;
  }

  @Override
  public boolean hasOnlyDamagedCopy(long position) {
    return false;
  }

  @Override
  public <T> T readDamagedSegment(long position, Function<ArchiveStore.Segment, T> reader) {
    throw new VerificationException("no damaged file has position=" + position);
  }
}
