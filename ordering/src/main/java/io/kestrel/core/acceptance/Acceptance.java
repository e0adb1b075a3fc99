package io.kestrel.core.acceptance;

import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;

/**
 * What a voter signs to accept a cut: the cut and its imports are on its disk, and it prepares the
 * barrier after {@code barrierHeight} only if that imports the cut. See {@link AcceptanceGate}.
 */
public record Acceptance(int clusterId, long epoch, long barrierHeight, CutId cut)
    implements Encodable {
  public static final int VERSION = 1;

  static Acceptance decode(ByteReader reader) {
    reader.expectVersion("acceptance", VERSION);
    return new Acceptance(
        reader.readShort(),
        reader.readNonNegativeLong("epoch"),
        reader.readNonNegativeLong("barrierHeight"),
        CutId.decode(reader));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).writeShort(clusterId).writeLong(epoch).writeLong(barrierHeight);
    writer.write(cut);
  }
}
