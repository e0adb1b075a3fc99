package io.kestrel.core.sync.message;

import io.kestrel.core.runtime.Network;
import io.kestrel.core.store.EntryBlocks;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RunManifest;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.receipt.AdditionStatement;
import io.kestrel.protocol.receipt.Certified;
import java.util.List;

/** The answer to a {@link SyncRequest}. The requester verifies all of it and trusts no peer. */
public sealed interface SyncResponse extends SyncMessage {
  /** Returns this response as {@code expectedType}, or throws {@link VerificationException}. */
  default <T extends SyncResponse> T requireType(Class<T> expectedType) {
    if (!expectedType.isInstance(this)) {
      throw new VerificationException(
          "response has type=%s, expected %s".formatted(getType(), expectedType.getSimpleName()));
    }
    return expectedType.cast(this);
  }

  /**
   * Returns how far this response advances a transfer. Range proofs do not count, and all that
   * {@code request} asked for counts as at least one chunk, since its sender could do no more.
   */
  default int countUsefulBytes(SyncRequest request) {
    return SnapshotManifest.CHUNK_SIZE_BYTES;
  }

  /** One or more consecutive configuration proofs. */
  record Proofs(List<ConfigurationProof> proofs) implements SyncResponse {
    public static final int MAX_PROOF_COUNT = 256;

    static Proofs decode(ByteReader reader) {
      return new Proofs(reader.readList(MAX_PROOF_COUNT, ConfigurationProof::decode));
    }

    @Override
    public Type getType() {
      return Type.PROOFS;
    }

    @Override
    public int countUsefulBytes(SyncRequest request) {
      return proofs.stream().mapToInt(proof -> proof.toBytes().length).sum();
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeList(proofs);
    }
  }

  /** An offer with the signature of the voter that sends it. */
  record Offer(SnapshotOffer offer, Signature signature) implements SyncResponse {
    static Offer decode(ByteReader reader) {
      return new Offer(SnapshotOffer.decode(reader), Signature.decode(reader));
    }

    @Override
    public Type getType() {
      return Type.OFFER;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.write(offer).write(signature);
    }
  }

  /** Statements of one cluster's addition: the peer's proofs, or its own signature alone. */
  record Additions(List<Certified<AdditionStatement>> proofs) implements SyncResponse {
    static Additions decode(ByteReader reader) {
      return new Additions(
          reader.readList(
              ChainHeights.MAX_CLUSTER_COUNT,
              source -> Certified.decode(source, AdditionStatement::decode)));
    }

    @Override
    public Type getType() {
      return Type.ADDITIONS;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeList(proofs);
    }
  }

  /** One chunk of a snapshot. */
  record Chunk(byte[] bytes) implements SyncResponse {
    static Chunk decode(ByteReader reader) {
      return new Chunk(reader.readBytes(SnapshotManifest.CHUNK_SIZE_BYTES));
    }

    @Override
    public Type getType() {
      return Type.CHUNK;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeBytes(bytes);
    }
  }

  /** One or more consecutive entries with their range proof. */
  record Entries(EntryBlocks entries, MerkleProof proof) implements SyncResponse {
    public static final int MAX_ENTRY_COUNT = 1 << 16;

    public Entries(List<byte[]> entries, MerkleProof proof) {
      this(EntryBlocks.copyOf(entries), proof);
    }

    static Entries decode(ByteReader reader) {
      return new Entries(EntryBlocks.decode(reader, MAX_ENTRY_COUNT), MerkleProof.decode(reader));
    }

    int computeSizeBytes() {
      return entries.getEncodedSizeBytes() + proof.toBytes().length;
    }

    @Override
    public Type getType() {
      return Type.ENTRIES;
    }

    @Override
    public int countUsefulBytes(SyncRequest request) {
      int sizeBytes = entries.countPlainBytes();
      boolean whole =
          request instanceof SyncRequest.GetEntries(PositionRange range, _)
              && range.start() + entries.size() == range.end();
      return whole ? Math.max(sizeBytes, SnapshotManifest.CHUNK_SIZE_BYTES) : sizeBytes;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.write(entries).write(proof);
    }
  }

  /** The encoded manifest of an ID run. */
  record Manifest(byte[] bytes) implements SyncResponse {

    static Manifest decode(ByteReader reader) {
      return new Manifest(reader.readBytes(RunManifest.MAX_SIZE_BYTES));
    }

    @Override
    public Type getType() {
      return Type.RUN_MANIFEST;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeBytes(bytes);
    }
  }

  /** The requested filters of an ID run. */
  record RunFilters(byte[] bytes) implements SyncResponse {

    static RunFilters decode(ByteReader reader) {
      return new RunFilters(reader.readBytes(Network.MAX_MESSAGE_BYTES));
    }

    @Override
    public Type getType() {
      return Type.RUN_FILTERS;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeBytes(bytes);
    }
  }

  /** One block of an ID run per requested key. */
  record RunBlocks(List<RunManifest.ProvedBlock> blocks) implements SyncResponse {

    static RunBlocks decode(ByteReader reader) {
      return new RunBlocks(
          reader.readList(SyncRequest.GetRunBlocks.MAX_KEY_COUNT, RunManifest.ProvedBlock::decode));
    }

    @Override
    public Type getType() {
      return Type.RUN_BLOCKS;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeList(blocks);
    }
  }

  /** The filter, the directory and the rows of a partition. */
  record RunPartition(byte[] bytes) implements SyncResponse {

    static RunPartition decode(ByteReader reader) {
      return new RunPartition(reader.readBytes(Network.MAX_MESSAGE_BYTES));
    }

    @Override
    public Type getType() {
      return Type.RUN_PARTITION;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeBytes(bytes);
    }
  }

  /** The roots of consecutive segments, and the range proof of their entries. */
  record Roots(List<Hash> roots, MerkleProof proof) implements SyncResponse {

    static Roots decode(ByteReader reader) {
      return new Roots(
          reader.readList(SyncRequest.GetSegmentRoots.MAX_COUNT, Hash::decode),
          MerkleProof.decode(reader));
    }

    @Override
    public Type getType() {
      return Type.SEGMENT_ROOTS;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeList(roots).write(proof);
    }
  }

  /** The voter's signature on the requested statement about ID runs. */
  record RunSignature(Signature signature) implements SyncResponse {

    static RunSignature decode(ByteReader reader) {
      return new RunSignature(Signature.decode(reader));
    }

    @Override
    public Type getType() {
      return Type.RUN_SIGNATURE;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.write(signature);
    }
  }

  /** The voter durably stores the requested entries, and the configuration proofs among them. */
  record Stored() implements SyncResponse {
    @Override
    public Type getType() {
      return Type.STORED;
    }

    @Override
    public void encode(ByteWriter writer) {}
  }

  /** The archive's first {@code size} entries have been verified since the requested departure. */
  record ReadBackSize(long size) implements SyncResponse {
    @Override
    public Type getType() {
      return Type.READ_BACK_SIZE;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeLong(size);
    }
  }

  /** The peer's newest topology. */
  record ExecutedTopology(Topology topology) implements SyncResponse {
    @Override
    public Type getType() {
      return Type.TOPOLOGY;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.write(topology);
    }
  }

  /** Whether the peer knows the IDs of every bank. */
  record IdCoverage(boolean isComplete) implements SyncResponse {
    @Override
    public Type getType() {
      return Type.ID_COVERAGE;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeBoolean(isComplete);
    }
  }

  /** The peer lacks the data, does not know the requester, or is over its budget. */
  record Unavailable() implements SyncResponse {
    @Override
    public Type getType() {
      return Type.UNAVAILABLE;
    }

    @Override
    public void encode(ByteWriter writer) {}
  }
}
