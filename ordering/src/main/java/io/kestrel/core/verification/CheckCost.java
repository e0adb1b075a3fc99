package io.kestrel.core.verification;

import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestCost;
import io.kestrel.protocol.transfer.TransferKind;

/**
 * Estimates the time of checking a request: its signatures, a hash and look-up per ID, and the
 * reads of each return.
 */
public final class CheckCost {
  /** Bounds the reads that a vote waits for. The SDKs send each return in a request of its own. */
  public static final int MAX_RETURN_COUNT = 16;

  public static final int SIGNATURE_MICROS = RequestCost.SIGNATURE_COST;

  private CheckCost() {}

  /** Returns the part that attestations save: the signatures, and the hash of each transfer. */
  public static int estimateSignatureMicros(Request request) {
    return SIGNATURE_MICROS * request.countSignatures() + request.getTransferCount() / 4;
  }

  public static int estimateMicros(Request request) {
    return RequestCost.computeCost(request);
  }

  public static int countReturns(Request request) {
    return RequestCost.countTransfers(request, TransferKind.RETURN);
  }
}
