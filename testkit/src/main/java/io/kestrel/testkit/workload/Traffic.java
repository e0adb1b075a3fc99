package io.kestrel.testkit.workload;

import java.util.List;
import java.util.OptionalDouble;

/**
 * The offered load. Retries and conflicts are extra submissions on top of {@code rate}.
 *
 * @param regionShares each genesis region's share of the rate, in topology order; the sum is 1
 * @param readShares the same for {@code readsPerSecond}
 * @param feedShare the share of each region's banks that read their feed; 1 if payees answer
 * @param connectionPerBank whether each bank has its own SDK connection
 */
public record Traffic(
    RateCurve rate,
    List<Double> regionShares,
    double crossRegionShare,
    Range referenceBytes,
    int maxTransfersPerRequest,
    IdKind idKind,
    double retryShare,
    Range retryAgeSeconds,
    double conflictShare,
    double overdraftShare,
    double readsPerSecond,
    List<Double> readShares,
    double feedShare,
    boolean connectionPerBank,
    OperationShares operations) {

  public Traffic {
    feedShare = operations.requiresFeeds() ? 1 : feedShare;
  }

  /** The layout of transfer IDs. */
  public enum IdKind {
    /** UUID version 4. */
    RANDOM,
    /** UUID version 7. */
    TIME
  }

  /**
   * The shares of the new transfers that are reservations and groups, and of the settled payments
   * that are returned.
   *
   * @param massExpirySeconds if present, each new transfer of the warm-up is a reservation, and all
   *     reservations stay unanswered until this common deadline
   */
  public record OperationShares(
      double reservationShare,
      double groupShare,
      double returnShare,
      OptionalDouble massExpirySeconds) {
    public boolean answersReservations() {
      return reservationShare > 0 && massExpirySeconds.isEmpty();
    }

    /** Returns whether payees act on what they receive, which only their feeds tell them. */
    boolean requiresFeeds() {
      return answersReservations() || returnShare > 0;
    }
  }

  /** A closed interval. */
  public record Range(double min, double max) {}

  Traffic replaceRate(RateCurve newRate) {
    return new Traffic(
        newRate,
        regionShares,
        crossRegionShare,
        referenceBytes,
        maxTransfersPerRequest,
        idKind,
        retryShare,
        retryAgeSeconds,
        conflictShare,
        overdraftShare,
        readsPerSecond,
        readShares,
        feedShare,
        connectionPerBank,
        operations);
  }

  /** Returns whether the bank of this rank in its region reads its feed. Rank 0 is the busiest. */
  public boolean hasFeed(int bankRank) {
    return Math.ceil((bankRank + 1) * feedShare) > Math.ceil(bankRank * feedShare);
  }
}
