package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;

/** Decides which batches a later one may prove, so that their own certificates are not verified. */
final class VerificationPolicy {
  /**
   * With {@link #MAX_DEFERRED_PAYLOAD_BYTES}, this bounds what a replica buffers between two valid
   * certificates in a correct peer's log. All replicas must use the same two values.
   */
  private static final int CERTIFICATE_INTERVAL = 16;

  private static final int MAX_DEFERRED_PAYLOAD_BYTES = 128 << 10;

  private final ChainStore chains;

  VerificationPolicy(ChainStore chains) {
    this.chains = chains;
  }

  /** Returns whether {@code batch} may be appended only with a valid certificate of its own. */
  boolean requiresCertificate(Batch batch) {
    BatchHeader header = batch.getHeader();
    return header.clusterId() == chains.getOwnClusterId()
        || header.isCut()
        || header.nextConfigurationHash() != null
        || header.height() % CERTIFICATE_INTERVAL == 0
        || batch.getPayloadBytes().length > MAX_DEFERRED_PAYLOAD_BYTES;
  }

  /**
   * Returns whether a cut's hash may prove a batch. A peer may never get that cut, so the own
   * cluster must have imported the batch already: some of its voters then hold a proof in the
   * batch's own chain.
   */
  boolean acceptsProofByCut(int clusterId, long height) {
    Chain ownChain = chains.findOwnChain();
    return ownChain == null || height <= ownChain.getTip().header().imports().getHeight(clusterId);
  }
}
