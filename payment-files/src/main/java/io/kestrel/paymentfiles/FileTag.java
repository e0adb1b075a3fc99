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
 * @param fractionsHash from {@link RowDetails}
 */
record FileTag(@Nullable Hash detailsHash, long rowsHash, long fractionsHash) {
  static FileTag createForRow(Instruction row, long rowsHash) {
    return new FileTag(row.hashDetails(), rowsHash, row.details().fractionsHash());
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
    return transfer.withDetailsHash(detailsHash).withFileHash(new UUID(rowsHash, fractionsHash));
  }

  /** Compares the transfer of this tag's row with one that does not conflict with it. */
  Match matchTransfer(Transfer stated, Transfer recorded) {
    if (!Objects.equals(detailsHash, recorded.detailsHash())
        || !Arrays.equals(stated.reference(), recorded.reference())) {
      return Match.UNVERIFIED;
    }
    FileTag recordedTag = findTag(recorded);
    if (recordedTag == null) {
      return Match.UNTAGGED;
    }
    return equals(recordedTag) ? Match.SAME_FILE : Match.OTHER_FILE;
  }
}
