package io.kestrel.cli.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.util.List;
import java.util.UUID;

/**
 * What a file says about a payment beyond its transfer.
 *
 * @param hash from {@link FileTag#hashDetails}
 * @param fractionsHash from {@link FileTag#hashFractions}
 * @param text the hashed text if {@link ResendSearch} may need it, and otherwise empty
 */
record RowDetails(long hash, long fractionsHash, String text) implements Encodable {
  static final RowDetails NONE = new RowDetails(FileTag.NO_DETAILS, 0, "");

  static RowDetails createForCsv(UUID salt, List<FileTag.Detail> details) {
    return new RowDetails(
        FileTag.hashDetails(salt, FileTag.normalizeDetails(details)),
        FileTag.hashFractions(details),
        "");
  }

  /** The schema makes {@code InstdAmt} a number, so its trailing zeros mean nothing. */
  static RowDetails createForPacs008(UUID salt, List<FileTag.Detail> details) {
    String text = FileTag.normalizeDetails(details);
    return new RowDetails(
        FileTag.hashDetails(salt, text),
        FileTag.hashFractions(
            details.stream().filter(detail -> !detail.name().equals("InstdAmt")).toList()),
        text);
  }

  static RowDetails decode(ByteReader reader) {
    return new RowDetails(
        reader.readLong(),
        reader.readLong(),
        new String(reader.readBytes(reader.getRemaining()), UTF_8));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeLong(hash).writeLong(fractionsHash).writeBytes(text.getBytes(UTF_8));
  }
}
