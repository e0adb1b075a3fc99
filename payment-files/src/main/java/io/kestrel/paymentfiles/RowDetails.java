package io.kestrel.paymentfiles;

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
 * @param unsaltedHash compares CSV rows that have different salts, and is never recorded
 * @param hasTrailingZeros whether a fraction of a CSV row ends in 0
 * @param text the hashed text if {@link ResendSearch} may need it, and otherwise empty
 */
record RowDetails(
    long hash,
    long legacyHash,
    long fractionsHash,
    long unsaltedHash,
    boolean hasTrailingZeros,
    String text)
    implements Encodable {
  static final RowDetails NONE =
      new RowDetails(FileTag.NO_DETAILS, FileTag.NO_DETAILS, 0, 0, false, "");

  static RowDetails createForCsv(
      UUID salt, List<FileTag.Detail> details, List<FileTag.Detail> legacyDetails) {
    String text = FileTag.normalizeDetails(details);
    long hash = FileTag.hashDetails(salt, text);
    long legacyHash =
        legacyDetails.equals(details)
            ? hash
            : FileTag.hashDetails(salt, FileTag.normalizeDetails(legacyDetails));
    return new RowDetails(
        hash,
        legacyHash,
        FileTag.hashFractions(details),
        text.isEmpty() ? FileTag.NO_DETAILS : FileTag.computeHash("details", text),
        FileTag.hasTrailingZeros(details),
        "");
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
        0,
        false,
        text);
  }

  RowDetails withoutText() {
    return new RowDetails(hash, legacyHash, fractionsHash, unsaltedHash, hasTrailingZeros, "");
  }

  static RowDetails decode(ByteReader reader) {
    return new RowDetails(
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readBoolean(),
        new String(reader.readBytes(reader.getRemaining()), UTF_8));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeLong(hash)
        .writeLong(legacyHash)
        .writeLong(fractionsHash)
        .writeLong(unsaltedHash)
        .writeBoolean(hasTrailingZeros)
        .writeBytes(text.getBytes(UTF_8));
  }
}
