package io.kestrel.core.divergence;

import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;

/** The hash of a part of a replica's derived state. Correct replicas agree on each subject. */
public record StateDigest(Subject subject, Hash hash) implements Encodable {
  /**
   * What is hashed. A cut, and not a ledger size, gives the position: a diverged replica may have
   * another size.
   *
   * @param snapshotFormat the format versions of a snapshot, since two formats encode one state
   *     differently; 0 for the Merkle root
   */
  public record Subject(CutId cut, int snapshotFormat) {
    static Subject createForRoot(CutId cut) {
      return new Subject(cut, 0);
    }

    boolean isSnapshot() {
      return snapshotFormat != 0;
    }

    @Override
    public String toString() {
      return (isSnapshot() ? "the snapshot" : "the Merkle root") + " after " + cut;
    }
  }

  static StateDigest decode(ByteReader reader) {
    return new StateDigest(
        new Subject(CutId.decode(reader), reader.readShort()), Hash.decode(reader));
  }

  CutId getCut() {
    return subject.cut();
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(subject.cut()).writeShort(subject.snapshotFormat()).write(hash);
  }
}
