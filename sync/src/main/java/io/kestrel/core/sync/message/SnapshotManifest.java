package io.kestrel.core.sync.message;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import java.util.ArrayList;
import java.util.List;

/**
 * Identifies an encoded snapshot, so that each of its chunks can be verified alone.
 *
 * @param sequence counts the network's snapshots from 1
 */
public record SnapshotManifest(
    long sequence, long ledgerSize, int sizeBytes, List<Hash> chunkHashes) implements Encodable {
  public static final int CHUNK_SIZE_BYTES = 256 << 10;
  private static final int MAX_CHUNK_COUNT = 4096;

  public SnapshotManifest {
    chunkHashes = List.copyOf(chunkHashes);
  }

  public static SnapshotManifest compute(
      long sequence, long ledgerSize, byte[] buffer, int sizeBytes) {
    List<Hash> chunkHashes = new ArrayList<>();
    for (int offset = 0; offset < sizeBytes; offset += CHUNK_SIZE_BYTES) {
      int length = Math.min(CHUNK_SIZE_BYTES, sizeBytes - offset);
      chunkHashes.add(Hash.compute(Domain.SNAPSHOT_CHUNK, buffer, offset, length));
    }
    return new SnapshotManifest(sequence, ledgerSize, sizeBytes, chunkHashes);
  }

  public static SnapshotManifest decode(ByteReader reader) {
    return new SnapshotManifest(
        reader.readNonNegativeLong("sequence"),
        reader.readNonNegativeLong("ledgerSize"),
        reader.readNonNegativeInt("sizeBytes"),
        reader.readList(MAX_CHUNK_COUNT, Hash::decode));
  }

  public Hash computeHash() {
    return Hash.compute(Domain.SNAPSHOT_MANIFEST, toBytes());
  }

  public int getChunkOffset(int chunkIndex) {
    return chunkIndex * CHUNK_SIZE_BYTES;
  }

  public int getChunkLength(int chunkIndex) {
    return Math.min(CHUNK_SIZE_BYTES, sizeBytes - getChunkOffset(chunkIndex));
  }

  public boolean isValidChunk(int chunkIndex, byte[] chunk) {
    return Hash.compute(Domain.SNAPSHOT_CHUNK, chunk).equals(chunkHashes.get(chunkIndex));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeLong(sequence).writeLong(ledgerSize).writeInt(sizeBytes).writeList(chunkHashes);
  }
}
