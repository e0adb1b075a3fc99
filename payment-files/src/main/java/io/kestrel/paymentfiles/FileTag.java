package io.kestrel.paymentfiles;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.transfer.Transfer;
import java.util.Arrays;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The hashes that a file adds to a row's transfer. With them, a later run on any machine can tell a
 * repeated payment from another one under a reused ID, and a resumed file from an overlapping one.
 *
 * @param detailsHash null if the row has no details
 * @param rowsHash of the file's set of IDs, or of all rows of a {@code --batch}
 * @param variantHash tells details with one {@code detailsHash} apart. It is the {@link
 *     RowDetails#exactHash} of a transaction, and the {@link RowDetails#fractionsHash} of a CSV row
 *     or of a transaction that release 0.4.0 paid.
 */
record FileTag(@Nullable Hash detailsHash, long rowsHash, long variantHash) {
  static FileTag createForRow(Instruction row, long rowsHash) {
    return new FileTag(
        row.hashDetails(),
        rowsHash,
        row.route() == null ? row.details().fractionsHash() : row.details().exactHash());
  }

  /** Returns null for a transfer that is not from a file. */
  static @Nullable FileTag findTag(Transfer recorded) {
    UUID fileHash = recorded.fileHash();
    return fileHash == null
        ? null
        : new FileTag(
            recorded.detailsHash(),
            fileHash.getMostSignificantBits(),
            fileHash.getLeastSignificantBits());
  }

  Transfer attachTo(Transfer transfer) {
    return transfer.withDetailsHash(detailsHash).withFileHash(new UUID(rowsHash, variantHash));
  }

  /**
   * Returns whether {@code recorded} has the exact hash of the transaction {@code row}. Its details
   * hash may then still differ, by the spelling of {@code EndToEndId} or by punctuation.
   */
  static boolean hasExactDetails(Instruction row, Transfer recorded) {
    FileTag tag = findTag(recorded);
    return row.route() != null && tag != null && tag.variantHash == row.details().exactHash();
  }

  /** Returns whether {@code recorded} has the details of {@code row}, which has its accounts. */
  static boolean hasEqualDetails(Instruction row, Transfer recorded) {
    FileTag tag = findTag(recorded);
    return hasExactDetails(row, recorded)
        || (Objects.equals(row.hashDetails(), recorded.detailsHash())
            && (row.route() == null
                || tag == null
                || tag.variantHash == row.details().fractionsHash()));
  }

  /** Compares {@code row} with a transfer that the SDK finds not to conflict with it. */
  static Match matchTransfer(Instruction row, long rowsHash, Transfer recorded) {
    if (!hasEqualDetails(row, recorded)) {
      return Objects.equals(row.hashDetails(), recorded.detailsHash())
          ? Match.OTHER_PAYMENT
          : Match.UNVERIFIED;
    }
    if (!Arrays.equals(row.transfer().reference(), recorded.reference())) {
      return Match.UNVERIFIED;
    }
    FileTag tag = findTag(recorded);
    if (tag == null) {
      return Match.UNTAGGED;
    }
    return tag.rowsHash == rowsHash
            && (row.route() != null || tag.variantHash == row.details().fractionsHash())
        ? Match.SAME_FILE
        : Match.OTHER_FILE;
  }
}
