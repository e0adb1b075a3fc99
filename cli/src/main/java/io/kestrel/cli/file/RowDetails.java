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
 * @param legacyHash that of version 0.2.0, which lacks {@link FallbackDecoder#normalizeText}
 * @param fractionsHash from {@link FileTag#hashFractions}
 * @param text the hashed text if {@link ResendSearch} may need it, and otherwise empty
 */
record RowDetails(long hash, long legacyHash, long fractionsHash, String text)
    implements Encodable {
  static final RowDetails NONE = new RowDetails(FileTag.NO_DETAILS, FileTag.NO_DETAILS, 0, "");

  static RowDetails createForCsv(
      UUID salt, List<FileTag.Detail> details, List<FileTag.Detail> legacyDetails) {
    long hash = FileTag.hashDetails(salt, FileTag.normalizeDetails(details));
    long legacyHash =
        legacyDetails.equals(details)
            ? hash
            : FileTag.hashDetails(salt, FileTag.normalizeDetails(legacyDetails));
    return new RowDetails(hash, legacyHash, FileTag.hashFractions(details), "");
  }

  /** The schema makes {@code InstdAmt} a number, so its trailing zeros mean nothing. */
  static RowDetails createForPacs008(UUID salt, List<FileTag.Detail> details) {
    String text = FileTag.normalizeDetails(details);
    long hash = FileTag.hashDetails(salt, text);
    return new RowDetails(
        hash,
        hash,
        FileTag.hashFractions(
            details.stream().filter(detail -> !detail.name().equals("InstdAmt")).toList()),
        text);
  }

  static RowDetails decode(ByteReader reader) {
    return new RowDetails(
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        new String(reader.readBytes(reader.getRemaining()), UTF_8));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeLong(hash)
        .writeLong(legacyHash)
        .writeLong(fractionsHash)
        .writeBytes(text.getBytes(UTF_8));
  }
}
