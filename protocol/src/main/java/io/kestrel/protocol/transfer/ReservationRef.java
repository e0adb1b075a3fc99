package io.kestrel.protocol.transfer;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.util.UUID;

/**
 * Names a reservation.
 *
 * @param position the position of its entry
 * @param id its ID at the payer's bank
 * @param amount the amount that it holds
 */
public record ReservationRef(long position, UUID id, long amount) implements Encodable {
  static final int SIZE = 32;

  public ReservationRef {
    if (position < 0) {
      throw new IllegalArgumentException(
          "reservation position=%d, expected at least 0".formatted(position));
    }
  }

  static ReservationRef decode(ByteReader reader) {
    return new ReservationRef(reader.readLong(), reader.readUuid(), reader.readLong());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeLong(position).writeUuid(id).writeLong(amount);
  }
}
