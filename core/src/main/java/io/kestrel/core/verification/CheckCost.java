package io.kestrel.core.verification;

import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.transfer.Request;
import java.util.List;

/** Estimates the CPU time of checking a request: its signature, and a hash and look-up per ID. */
public final class CheckCost {
  private static final int SIGNATURE_MICROS = 45;
  private static final int TRANSFER_MICROS = 1;

  private CheckCost() {}

  public static long estimateMicros(List<MarkedRequest> requests) {
    return requests.stream().mapToLong(marked -> estimateMicros(marked.request())).sum();
  }

  public static int estimateMicros(Request request) {
    return SIGNATURE_MICROS * request.countSignatures()
        + TRANSFER_MICROS * (request.getTransferCount() + request.getLegCount());
  }
}
