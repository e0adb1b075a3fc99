package io.kestrel.core.pool;

import io.kestrel.core.admission.FairQuota;
import io.kestrel.core.verification.CheckCost;
import io.kestrel.protocol.transfer.Request;

/** Bounds the memory of waiting requests, and shares it among their owners. */
final class RequestQuota {
  private static final int MAX_TRANSFER_COUNT = 98_304;
  private static final int MAX_SIGNATURE_COUNT = 32_768;

  /** One owner alone can use a third. A group counts once for each leg. */
  final FairQuota transfers = new FairQuota(MAX_TRANSFER_COUNT, 2);

  /** Each return counts as a signature, since its check reads the disk. */
  final FairQuota signatures;

  /** One owner alone can use {@code 1 / signatureShareDivisor} of the signatures. */
  RequestQuota(int signatureShareDivisor) {
    signatures = new FairQuota(MAX_SIGNATURE_COUNT, signatureShareDivisor - 1);
  }

  /** What one request uses. */
  record Usage(int transferCount, int signatureCount) {
    static Usage measure(Request request) {
      return new Usage(
          request.getKeyCount() + request.getLegCount(),
          Math.max(request.countSignatures(), CheckCost.countReturns(request)));
    }
  }

  boolean isFull() {
    return transfers.isFull() || signatures.isFull();
  }

  boolean isExhaustedBy(FairQuota.Owner owner) {
    return transfers.isExhaustedBy(owner) || signatures.isExhaustedBy(owner);
  }

  void addUsage(FairQuota.Owner owner, Usage usage) {
    transfers.addUsage(owner, usage.transferCount());
    signatures.addUsage(owner, usage.signatureCount());
  }

  void removeUsage(FairQuota.Owner owner, Usage usage) {
    transfers.addUsage(owner, -usage.transferCount());
    signatures.addUsage(owner, -usage.signatureCount());
  }
}
