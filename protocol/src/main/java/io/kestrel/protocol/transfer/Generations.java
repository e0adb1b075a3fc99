package io.kestrel.protocol.transfer;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;

/**
 * The state under which a request counts.
 *
 * @param home how often the bank has moved between active regions
 * @param recovery reserved, and always 0
 */
public record Generations(int home, int recovery) implements Encodable {
  public static final Generations INITIAL = new Generations(0, 0);

  /** Returns an instance that is shared if both values are 0, since each request holds one. */
  public static Generations create(int home, int recovery) {
    return home == 0 && recovery == 0 ? INITIAL : new Generations(home, recovery);
  }

  static Generations decode(ByteReader reader) {
    return create(
        reader.readNonNegativeInt("homeGeneration"),
        reader.readNonNegativeInt("recoveryGeneration"));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeInt(home).writeInt(recovery);
  }
}
