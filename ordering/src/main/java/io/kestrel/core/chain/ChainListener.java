package io.kestrel.core.chain;

import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.Payload;

/** Observes a {@link ChainStore}. A listener must not append from inside the call. */
public interface ChainListener {
  void onBatchAppended(Chain chain, CertifiedBatch batch, Payload payload);
}
