package io.kestrel.core.sync.message;

import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.command.HistoryStatement;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.command.IdRunStatement;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a replica that is behind asks of a peer. */
public sealed interface SyncRequest extends SyncMessage {
  /** Asks for the proofs that end {@code firstEpoch} and later epochs. Anyone may ask. */
  record GetProofs(int clusterId, long firstEpoch) implements SyncRequest {
    static GetProofs decode(ByteReader reader) {
      return new GetProofs(reader.readShort(), reader.readNonNegativeLong("firstEpoch"));
    }

    @Override
    public Type getType() {
      return Type.GET_PROOFS;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeShort(clusterId).writeLong(firstEpoch);
    }
  }

  /** Asks a voter for its signature on the addition of {@code clusterId}. */
  record SignAddition(int clusterId) implements SyncRequest {
    @Override
    public Type getType() {
      return Type.SIGN_ADDITION;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeShort(clusterId);
    }
  }

  /**
   * Asks for the proofs of the first added cluster from {@code firstClusterId} on. Anyone may ask.
   */
  record GetAdditions(int firstClusterId) implements SyncRequest {
    @Override
    public Type getType() {
      return Type.GET_ADDITIONS;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeShort(firstClusterId);
    }
  }

  /** Asks a voter to sign the manifests of its snapshots after {@code afterSequence}. */
  record GetOffer(long afterSequence) implements SyncRequest {
    static GetOffer decode(ByteReader reader) {
      return new GetOffer(reader.readNonNegativeLong("afterSequence"));
    }

    @Override
    public Type getType() {
      return Type.GET_OFFER;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeLong(afterSequence);
    }
  }

  /** Asks for one chunk of the snapshot {@code sequence}. */
  record GetChunk(long sequence, int chunkIndex) implements SyncRequest {
    static GetChunk decode(ByteReader reader) {
      return new GetChunk(
          reader.readNonNegativeLong("sequence"), reader.readNonNegativeInt("chunkIndex"));
    }

    @Override
    public Type getType() {
      return Type.GET_CHUNK;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeLong(sequence).writeInt(chunkIndex);
    }
  }

  /** Asks for the manifest of an ID run. */
  record GetRunManifest(IdRun run) implements SyncRequest {

    static GetRunManifest decode(ByteReader reader) {
      return new GetRunManifest(IdRun.decode(reader));
    }

    @Override
    public Type getType() {
      return Type.GET_RUN_MANIFEST;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.write(run);
    }
  }

  /** Asks for the filters of consecutive partitions of an ID run. */
  record GetRunFilters(IdRun run, int firstPartition, int partitionCount) implements SyncRequest {
    public static final int MAX_PARTITION_COUNT = 8;

    static GetRunFilters decode(ByteReader reader) {
      return new GetRunFilters(
          IdRun.decode(reader),
          reader.readShort(),
          Math.min(reader.readByte(), MAX_PARTITION_COUNT));
    }

    @Override
    public Type getType() {
      return Type.GET_RUN_FILTERS;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.write(run).writeShort(firstPartition).writeByte(partitionCount);
    }
  }

  /** Asks for the blocks of an ID run in which {@code keys} belong. */
  record GetRunBlocks(IdRun run, List<TransferKey> keys) implements SyncRequest {
    public static final int MAX_KEY_COUNT = 16;

    static GetRunBlocks decode(ByteReader reader) {
      return new GetRunBlocks(
          IdRun.decode(reader), reader.readList(MAX_KEY_COUNT, TransferKey::decode));
    }

    @Override
    public Type getType() {
      return Type.GET_RUN_BLOCKS;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.write(run).writeList(keys);
    }
  }

  /** Asks for the filter, the directory and the rows of one partition of an ID run. */
  record GetRunPartition(IdRun run, int partition) implements SyncRequest {

    static GetRunPartition decode(ByteReader reader) {
      return new GetRunPartition(IdRun.decode(reader), reader.readShort());
    }

    @Override
    public Type getType() {
      return Type.GET_RUN_PARTITION;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.write(run).writeShort(partition);
    }
  }

  /** Asks a voter to verify the range of {@code statement}, and to sign it. */
  record SignHistory(HistoryStatement statement) implements SyncRequest {

    static SignHistory decode(ByteReader reader) {
      return new SignHistory(HistoryStatement.decode(reader));
    }

    @Override
    public Type getType() {
      return Type.SIGN_HISTORY;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.write(statement);
    }
  }

  /** Asks for the roots of consecutive segments, with their proof in a tree of whole segments. */
  record GetSegmentRoots(long firstIndex, int count, long treeSegmentCount) implements SyncRequest {
    public static final int MAX_COUNT = 512;

    static GetSegmentRoots decode(ByteReader reader) {
      long firstIndex = reader.readNonNegativeLong("firstIndex");
      int count = reader.readShort();
      long treeSegmentCount = reader.readNonNegativeLong("treeSegmentCount");
      if (count < 1 || count > Math.min(MAX_COUNT, treeSegmentCount - firstIndex)) {
        throw new DecodeException(
            "root request has count=%d, expected 1 to %d within the tree"
                .formatted(count, MAX_COUNT));
      }
      return new GetSegmentRoots(firstIndex, count, treeSegmentCount);
    }

    @Override
    public Type getType() {
      return Type.GET_SEGMENT_ROOTS;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeLong(firstIndex).writeShort(count).writeLong(treeSegmentCount);
    }
  }

  /** Asks for bytes of the balance index's saved state or of its samples, or for their hash. */
  record GetBalancePart(boolean isState, long offset, int length, boolean isHashOnly)
      implements SyncRequest {

    static GetBalancePart decode(ByteReader reader) {
      return new GetBalancePart(
          reader.readBoolean(),
          reader.readNonNegativeLong("offset"),
          Math.clamp(reader.readInt(), 0, SnapshotManifest.CHUNK_SIZE_BYTES),
          reader.readBoolean());
    }

    @Override
    public Type getType() {
      return Type.GET_BALANCE_PART;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeBoolean(isState).writeLong(offset).writeInt(length).writeBoolean(isHashOnly);
    }
  }

  /** Asks a voter for its signature on {@code statement}. */
  record SignRuns(IdRunStatement statement) implements SyncRequest {

    static SignRuns decode(ByteReader reader) {
      return new SignRuns(IdRunStatement.decode(reader));
    }

    @Override
    public Type getType() {
      return Type.SIGN_RUNS;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.write(statement);
    }
  }

  /** Asks for a prefix of {@code range}, with its proof in the tree of {@code treeSize}. */
  record GetEntries(PositionRange range, long treeSize) implements SyncRequest {
    static GetEntries decode(ByteReader reader) {
      long start = reader.readNonNegativeLong("start");
      long end = reader.readLong();
      long treeSize = reader.readLong();
      if (start >= end || end > treeSize) {
        throw new DecodeException(
            "entry request has start=%d end=%d treeSize=%d, expected start < end <= treeSize"
                .formatted(start, end, treeSize));
      }
      return new GetEntries(new PositionRange(start, end), treeSize);
    }

    @Override
    public Type getType() {
      return Type.GET_ENTRIES;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeLong(range.start()).writeLong(range.end()).writeLong(treeSize);
    }
  }

  /**
   * Asks a voter to confirm that it durably stores the history up to the start of its cluster's
   * {@code epoch}. Anyone may ask, since the answer reveals no ledger size.
   */
  record ConfirmEpochStored(long epoch) implements SyncRequest {
    static ConfirmEpochStored decode(ByteReader reader) {
      return new ConfirmEpochStored(reader.readNonNegativeLong("epoch"));
    }

    @Override
    public Type getType() {
      return Type.CONFIRM_EPOCH_STORED;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeLong(epoch);
    }
  }

  /** Asks a voter to confirm that it durably stores the first {@code ledgerSize} entries. */
  record ConfirmStored(long ledgerSize) implements SyncRequest {
    static ConfirmStored decode(ByteReader reader) {
      return new ConfirmStored(reader.readNonNegativeLong("ledgerSize"));
    }

    @Override
    public Type getType() {
      return Type.CONFIRM_STORED;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeLong(ledgerSize);
    }
  }

  /**
   * Asks a voter to confirm that it no longer lists the requester, and that its region has verified
   * all that the requester's disk may hold.
   *
   * @param executedHeight how far the requester has executed their cluster's chain. A voter that is
   *     beyond it has executed the requester's admission.
   */
  record ConfirmUnlisted(long executedHeight) implements SyncRequest {
    static ConfirmUnlisted decode(ByteReader reader) {
      return new ConfirmUnlisted(reader.readNonNegativeLong("executedHeight"));
    }

    @Override
    public Type getType() {
      return Type.CONFIRM_UNLISTED;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeLong(executedHeight);
    }
  }

  /** Asks a replica for the topology that it has executed. Anyone may ask. */
  record GetTopology() implements SyncRequest {
    @Override
    public Type getType() {
      return Type.GET_TOPOLOGY;
    }

    @Override
    public void encode(ByteWriter writer) {}
  }

  /**
   * Asks a voter how much of its region's archive it has verified since a departure.
   *
   * @param memberKey the removed member; null for a retirement
   * @param sequence that member's next sequence number, or the position of the retirement
   */
  record GetReadBackSize(@Nullable PublicKey memberKey, long sequence) implements SyncRequest {
    static GetReadBackSize decode(ByteReader reader) {
      return new GetReadBackSize(
          reader.readOptional(PublicKey::decode), reader.readNonNegativeLong("sequence"));
    }

    @Override
    public Type getType() {
      return Type.GET_READ_BACK_SIZE;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeOptional(memberKey).writeLong(sequence);
    }
  }

  /** Asks for the second filters of up to 8 partitions of an archived ID run, or for their hash. */
  record GetSecondFilters(IdRun run, int firstPartition, boolean isHashOnly)
      implements SyncRequest {
    static GetSecondFilters decode(ByteReader reader) {
      return new GetSecondFilters(IdRun.decode(reader), reader.readShort(), reader.readBoolean());
    }

    @Override
    public Type getType() {
      return Type.GET_SECOND_FILTERS;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.write(run).writeShort(firstPartition).writeBoolean(isHashOnly);
    }
  }

  /** Asks a voter whether it could check the IDs of a bank that moves to its cluster now. */
  record GetIdCoverage() implements SyncRequest {
    @Override
    public Type getType() {
      return Type.GET_ID_COVERAGE;
    }

    @Override
    public void encode(ByteWriter writer) {}
  }
}
