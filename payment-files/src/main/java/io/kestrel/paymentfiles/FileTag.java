package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;

import io.kestrel.paymentfiles.iso20022.Route;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.transfer.TransactionHashes;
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
 * @param rowsHash of the file's set of IDs, or of all rows of a {@code --batch}. For a transaction
 *     it is encoded by {@link TransactionHashes}.
 * @param variantHash tells details with one {@code detailsHash} apart. It is the {@link
 *     RowDetails#exactHash} of a transaction, and the {@link RowDetails#fractionsHash} of a CSV row
 *     or of a transaction that release 0.4.0 paid.
 */
record FileTag(@Nullable Hash detailsHash, long rowsHash, long variantHash) {
  static FileTag createForRow(Instruction row, long rowsHash) {
    return createForRow(row, rowsHash, /* runNumber= */ 0);
  }

  /** Only a transaction's tag has room for {@code runNumber}. */
  static FileTag createForRow(Instruction row, long rowsHash, int runNumber) {
    Route route = row.route();
    return route == null
        ? new FileTag(row.hashDetails(), rowsHash, row.details().fractionsHash())
        : new FileTag(
            row.hashDetails(),
            TransactionHashes.encodeUpperHalf(hashAgents(route), rowsHash, runNumber),
            row.details().exactHash());
  }

  private static long hashAgents(Route route) {
    return TransferIds.computeHash(
        "agent", route.payer().formatAgentIds() + ";" + route.payee().formatAgentIds());
  }

  /** Returns whether {@code recorded} shows that its message named a bank by other identifiers. */
  static boolean hasOtherAgents(Route route, Transfer recorded) {
    return TransactionHashes.hasOtherAgent(recorded, hashAgents(route));
  }

  /**
   * Returns whether {@code recorded} shows that its message named both banks as {@code route} does.
   */
  static boolean hasEqualAgents(Route route, Transfer recorded) {
    UUID fileHash = recorded.fileHash();
    return fileHash != null
        && TransactionHashes.hasMarker(fileHash)
        && !hasOtherAgents(route, recorded);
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
   * Returns whether {@code recorded} has the details of {@code row}, whatever {@link
   * Instruction#hashDetails} gives: the exact hash of a transaction, or the hash that release 0.4.0
   * gave a CSV row.
   */
  static boolean hasEquivalentDetails(Instruction row, Transfer recorded) {
    FileTag tag = findTag(recorded);
    return tag != null
        && (row.route() == null
            ? tag.detailsHash != null && tag.detailsHash.equals(row.hashFourthReleaseDetails())
            : tag.variantHash == row.details().exactHash());
  }

  /** Returns whether {@code recorded} has the details of {@code row}, which has its accounts. */
  static boolean hasEqualDetails(Instruction row, Transfer recorded) {
    FileTag tag = findTag(recorded);
    return hasEquivalentDetails(row, recorded)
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
    boolean hasEqualRows =
        row.route() == null
            ? tag.rowsHash == rowsHash
            : TransactionHashes.hasRowsHash(requireNonNull(recorded.fileHash()), rowsHash);
    return hasEqualRows && (row.route() != null || tag.variantHash == row.details().fractionsHash())
        ? Match.SAME_FILE
        : Match.OTHER_FILE;
  }
}
