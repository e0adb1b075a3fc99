package io.kestrel.protocol.transfer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Sha256;
import java.util.Arrays;

/**
 * Compares the accounts, amount, currency, details and reference of transfers that share a key
 * (docs/outcomes.md). A field that only one side states makes no difference, so the relation is not
 * transitive.
 *
 * <p>A cancellation has no such fields. Its details hash can be a <em>content digest</em> of the
 * payment that it cancels (docs/transfer-formats.md).
 */
public final class PaymentContent {
  private static final int DETAILS_OFFSET = 16;
  private static final int REFERENCE_OFFSET = 24;
  private static final byte[] UNSTATED = new byte[Hash.SIZE];

  private PaymentContent() {}

  /** Returns the cancellation of the keys of {@code payment}. */
  public static Transfer createCancellation(Transfer payment) {
    // The cancellation of a sole key is never a duplicate entry, so nothing compares it.
    return Transfer.createCancellation(payment.id(), payment.alternateId())
        .withDerivedId(payment.hasDerivedId())
        .withDetailsHash(
            payment.alternateId() == null || !hasContent(payment)
                ? null
                : Hash.fromBytes(computeDigest(payment)));
  }

  /** Returns false for a cancellation by keys alone. */
  public static boolean hasContent(Transfer transfer) {
    return !isCancellation(transfer) || transfer.detailsHash() != null;
  }

  /** Compares everything but the references. Both transfers must pass {@link #hasContent}. */
  public static boolean hasEqualTerms(Transfer left, Transfer right) {
    if (isCancellation(left) || isCancellation(right)) {
      return hasEqualDigestPart(left, right, 0, DETAILS_OFFSET)
          && hasEqualDigestPart(left, right, DETAILS_OFFSET, REFERENCE_OFFSET);
    }
    return left.payerAccount() == right.payerAccount()
        && left.payeeAccount() == right.payeeAccount()
        && left.amount() == right.amount()
        && left.currency().equals(right.currency())
        && hasEqualDetails(left, right);
  }

  /** Both transfers must pass {@link #hasContent}. */
  public static boolean hasEqualReference(Transfer left, Transfer right) {
    return (isCancellation(left) || isCancellation(right))
        ? hasEqualDigestPart(left, right, REFERENCE_OFFSET, Hash.SIZE)
        : Arrays.equals(left.reference(), right.reference())
            || statesNoReference(left)
            || statesNoReference(right);
  }

  private static boolean hasEqualDetails(Transfer left, Transfer right) {
    long leftHash = TransactionHashes.getExactHash(left);
    long rightHash = TransactionHashes.getExactHash(right);
    if (leftHash != 0 && rightHash != 0) {
      return leftHash == rightHash;
    }
    return left.detailsHash() == null
        || right.detailsHash() == null
        || left.detailsHash().equals(right.detailsHash());
  }

  /** A pacs.008 message has no element for a reference. */
  private static boolean statesNoReference(Transfer transfer) {
    return transfer.reference().length == 0 && transfer.fileHash() != null;
  }

  private static boolean isCancellation(Transfer transfer) {
    return transfer.getKind() == TransferKind.CANCELLATION;
  }

  private static boolean hasEqualDigestPart(Transfer left, Transfer right, int start, int end) {
    byte[] leftDigest = computeDigest(left);
    byte[] rightDigest = computeDigest(right);
    return Arrays.equals(leftDigest, start, end, rightDigest, start, end)
        || Arrays.equals(leftDigest, start, end, UNSTATED, start, end)
        || Arrays.equals(rightDigest, start, end, UNSTATED, start, end);
  }

  private static byte[] computeDigest(Transfer transfer) {
    Hash detailsHash = transfer.detailsHash();
    byte[] details = detailsHash == null ? UNSTATED : detailsHash.toBytes();
    if (isCancellation(transfer)) {
      return details;
    }
    byte[] digest =
        Sha256.getThreadDigest()
            .digest(
                new ByteWriter()
                    .writeLong(transfer.payerAccount())
                    .writeLong(transfer.payeeAccount())
                    .writeLong(transfer.amount())
                    .writeRaw(transfer.currency().getBytes(US_ASCII))
                    .toByteArray());
    byte[] reference =
        statesNoReference(transfer)
            ? UNSTATED
            : Sha256.getThreadDigest().digest(transfer.reference());
    System.arraycopy(details, 0, digest, DETAILS_OFFSET, REFERENCE_OFFSET - DETAILS_OFFSET);
    System.arraycopy(reference, 0, digest, REFERENCE_OFFSET, Hash.SIZE - REFERENCE_OFFSET);
    return digest;
  }
}
