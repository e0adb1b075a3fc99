package io.kestrel.protocol.receipt;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Domain;
import java.time.LocalDate;

/**
 * States which entries belong to a day (UTC). The positions are final, and equal in every region.
 *
 * @param endPosition the closing position: exclusive, and the next day's {@code firstPosition}
 */
public record ClosedDay(
    int clusterId, long epoch, LocalDate date, long firstPosition, long endPosition)
    implements Statement {
  public static final int VERSION = 1;
  public static final LocalDate MIN_DATE = LocalDate.EPOCH;
  public static final LocalDate MAX_DATE = LocalDate.of(9999, 12, 31);

  public static ClosedDay decode(ByteReader reader) {
    reader.expectVersion("closed day", VERSION);
    return new ClosedDay(
        reader.readShort(),
        reader.readNonNegativeLong("epoch"),
        LocalDate.ofEpochDay(reader.readNonNegativeInt("epochDay")),
        reader.readNonNegativeLong("firstPosition"),
        reader.readNonNegativeLong("endPosition"));
  }

  public static boolean isValidDate(LocalDate date) {
    return !date.isBefore(MIN_DATE) && !date.isAfter(MAX_DATE);
  }

  @Override
  public Domain getDomain() {
    return Domain.CLOSED_DAY;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).writeShort(clusterId).writeLong(epoch);
    writer.writeInt(Math.toIntExact(date.toEpochDay()));
    writer.writeLong(firstPosition).writeLong(endPosition);
  }
}
