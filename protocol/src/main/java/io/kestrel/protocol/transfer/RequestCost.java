package io.kestrel.protocol.transfer;

/**
 * The unit of a bank's share: an estimate of the microseconds that one voter needs to check a
 * request. Clients and replicas must compute it alike, and only the ratios matter.
 */
public final class RequestCost {
  public static final int SIGNATURE_COST = 45;

  /**
   * A bank's answers to reservations may use this many shares, besides the one of its other
   * requests. They follow from the admitted reservations of all banks, and have deadlines.
   */
  public static final int ANSWER_SHARE_COUNT = 32;

  private static final int RETURN_COST = 100;

  private RequestCost() {}

  public static int computeCost(Request request) {
    return SIGNATURE_COST * request.countSignatures()
        + request.getTransferCount()
        + request.getLegCount()
        + RETURN_COST * countTransfers(request, TransferKind.RETURN);
  }

  /** Returns whether {@code request} holds only commits and rejections of reservations. */
  public static boolean answersReservations(Request request) {
    return request.getKind(0).isSubmittedByPayee()
        && countTransfers(request, TransferKind.COMMIT)
                + countTransfers(request, TransferKind.REJECTION)
            == request.getTransferCount();
  }

  public static int countTransfers(Request request, TransferKind kind) {
    int count = 0;
    for (int index = 0; index < request.getTransferCount(); index++) {
      count += request.getKind(index) == kind ? 1 : 0;
    }
    return count;
  }
}
