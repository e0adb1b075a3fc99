package io.kestrel.core.pool;

import io.kestrel.core.admission.FairQuota;
import io.kestrel.core.pool.Bundle.Signed;
import io.kestrel.core.runtime.MemoryBudget;
import java.util.HashMap;
import java.util.Map;

/**
 * Charges each attestation that bundles keep from a proof to the peer that has relayed it: once,
 * however many bundles refer to it.
 */
final class RelayedAttestationQuota {
  private static final int MAX_MEMORY_BYTES = 12 << 20;
  private static final int ATTESTATION_OVERHEAD_BYTES = 400;
  private static final int VERDICTS_BYTES = 160;

  private final FairQuota quota;
  private final Map<Signed, Charge> chargesByAttestation = new HashMap<>();

  private static final class Charge {
    final FairQuota.PeerOwner payer;
    int referenceCount;

    Charge(FairQuota.PeerOwner payer) {
      this.payer = payer;
    }
  }

  RelayedAttestationQuota(MemoryBudget budget) {
    quota = new FairQuota(budget.scaleLimit(MAX_MEMORY_BYTES), 2);
  }

  int getMemoryBytes() {
    return quota.getTotalUsage();
  }

  /** Adds a reference to {@code signed}, or returns false if it is new and exceeds the quota. */
  boolean tryRetain(Signed signed, FairQuota.PeerOwner payer) {
    Charge charge = chargesByAttestation.get(signed);
    if (charge == null) {
      if (quota.isExhaustedBy(payer)) {
        return false;
      }
      charge = new Charge(payer);
      chargesByAttestation.put(signed, charge);
      quota.addUsage(payer, estimateMemoryBytes(signed));
    }
    charge.referenceCount++;
    return true;
  }

  void releaseReference(Signed signed) {
    Charge charge = chargesByAttestation.get(signed);
    if (charge != null && --charge.referenceCount == 0) {
      chargesByAttestation.remove(signed);
      quota.addUsage(charge.payer, -estimateMemoryBytes(signed));
    }
  }

  private static int estimateMemoryBytes(Signed signed) {
    return ATTESTATION_OVERHEAD_BYTES + VERDICTS_BYTES * signed.attestation.bundles().size();
  }
}
