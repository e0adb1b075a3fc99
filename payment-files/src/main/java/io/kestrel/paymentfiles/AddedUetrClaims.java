package io.kestrel.paymentfiles;

import io.kestrel.client.TransferReceipt;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The chain of claims by which resends compete for the one UETR of a payment under a TxId.
 *
 * @param previousId the winner of the preceding claim, whose UETR belongs to another payment
 */
record AddedUetrClaims(UUID paymentId, UUID previousId) {
  /** Returns the chain of the rows that have the payment's details. */
  static AddedUetrClaims createForPayment(UUID paymentId) {
    return new AddedUetrClaims(paymentId, paymentId);
  }

  /**
   * Returns the chain in which {@code row} competes, or null. A loser is paid, so a row competes
   * only with those that have its details.
   */
  static @Nullable AddedUetrClaims findForRow(
      Instruction row, UUID paymentId, PaymentMatcher.Match match) {
    if (match.hasEqualDetails()) {
      return createForPayment(paymentId);
    }
    // The details hash has the TxId as its salt.
    return match == PaymentMatcher.Match.OTHER_PAYMENT
            || row.isCsvRow()
            || row.alias() == null
            || !row.alias().id().equals(paymentId)
        ? null
        : new AddedUetrClaims(paymentId, new UUID(0, row.details().hash()));
  }

  /** Reads the entries that {@link #findWinnerId} needs for {@code chains}. */
  static void readChains(List<AddedUetrClaims> chains, PaymentLookup lookup) {
    List<UUID> ids = List.of();
    List<UUID> previousIds;
    do {
      previousIds = ids;
      ids = chains.stream().map(chain -> chain.followClaims(lookup)).toList();
      lookup.readEntries(ids.stream());
    } while (!ids.equals(previousIds));
  }

  UUID deriveClaimId() {
    return TransferIds.deriveId("added", paymentId + "," + previousId);
  }

  /** Returns the payment's UETR, or null if it is undecided or could not be read. */
  @Nullable UUID findWinnerId(PaymentLookup lookup) {
    UUID id = followClaims(lookup);
    return lookup.findEntry(id) == null ? null : id;
  }

  /** Returns the payment's UETR, or the first ID of the chain for which no entry has been read. */
  private UUID followClaims(PaymentLookup lookup) {
    TransferReceipt claim = lookup.findEntry(deriveClaimId());
    UUID winnerId = claim == null ? null : RowSubmitter.findClaimantId(claim);
    if (winnerId == null) {
      return deriveClaimId();
    }
    TransferReceipt winner = lookup.findEntry(winnerId);
    return winner == null || paymentId.equals(RowSubmitter.findClaimantId(winner))
        ? winnerId
        : new AddedUetrClaims(paymentId, winnerId).followClaims(lookup);
  }
}
