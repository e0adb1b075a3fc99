package io.kestrel.protocol.receipt;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.merkle.ParentHashCache;
import java.util.List;

/** Consecutive encoded entries with one Merkle proof. The caller must not change the arrays. */
public record ProvenRange(long firstPosition, List<byte[]> entries, MerkleProof proof)
    implements Encodable {
  public static final int VERSION = 1;
  public static final int MAX_ENTRY_COUNT = 8192;
  public static final int MAX_ENTRY_BYTES = 4 << 20;

  public ProvenRange {
    entries = List.copyOf(entries);
  }

  public static ProvenRange decode(ByteReader reader) {
    reader.expectVersion("proven range", VERSION);
    return new ProvenRange(
        reader.readNonNegativeLong("firstPosition"),
        reader.readList(MAX_ENTRY_COUNT, entry -> entry.readBytes(MAX_ENTRY_BYTES)),
        MerkleProof.decode(reader));
  }

  /**
   * Checks that the ledger of {@code checkpoint} holds these entries, at least one, at their
   * positions. The caller verifies the checkpoint's signatures, once for all its ranges.
   *
   * @throws VerificationException if not
   */
  public void verify(Checkpoint checkpoint) {
    verify(checkpoint, new ParentHashCache());
  }

  /** Does the same for one of several ranges that share {@code parents}. */
  public void verify(Checkpoint checkpoint, ParentHashCache parents) {
    proof.verifyRange(checkpoint.getTreeHead(), firstPosition, entries, parents);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).writeLong(firstPosition).writeInt(entries.size());
    entries.forEach(writer::writeBytes);
    writer.write(proof);
  }
}
