package io.kestrel.client.internal.lookup;

import io.kestrel.client.internal.legacy.LegacyReferences;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.PaymentContent;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;

/** Decides whether two transfers that share a key order the same thing (docs/outcomes.md). */
public final class PaymentComparison {
  private PaymentComparison() {}

  /**
   * Compares everything but the keys and the file that ordered a transfer. Details or a derived
   * reference that only one side has make no difference. The relation is not transitive.
   *
   * @param left a transfer that passes {@link PaymentContent#hasContent}
   * @param mayBeLegacy whether {@code right} is an entry that a release before 0.4.0 may have made
   */
  public static boolean hasEqualContent(Transfer left, Transfer right, boolean mayBeLegacy) {
    return PaymentContent.hasEqualTerms(left, right)
        && (PaymentContent.hasEqualReference(left, right)
            || (mayBeLegacy && hasDerivedReference(right, left)))
        && (left.getKind() == TransferKind.CANCELLATION
            || areActionsEqual(left.action(), right.action()));
  }

  private static boolean hasDerivedReference(Transfer transfer, Transfer other) {
    return other.reference().length == 0
        ? LegacyReferences.mayBeDerived(transfer)
        : LegacyReferences.isDerived(transfer);
  }

  /** Ignores the fields that a retry computes again. */
  private static boolean areActionsEqual(Action left, Action right) {
    if (left instanceof Group group && right instanceof Group other) {
      return group.expiryMillis() == other.expiryMillis() && group.legs().equals(other.legs());
    }
    if (left instanceof Action.Return returned && right instanceof Action.Return other) {
      return returned.originalPosition() == other.originalPosition();
    }
    return left.equals(right)
        || (left instanceof Action.Reservation && right instanceof Action.Reservation);
  }
}
