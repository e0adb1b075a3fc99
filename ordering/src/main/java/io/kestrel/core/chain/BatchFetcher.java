package io.kestrel.core.chain;

import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.crypto.PublicKey;

/** Fetches certified batches that this replica lacks. */
public interface BatchFetcher {
  /**
   * Notes that {@code peer} claims to hold a chain up to {@code height}. The claim may be false.
   */
  void recordClaim(PublicKey peer, int clusterId, long height);

  /**
   * Notes that this replica needs the imports of {@code proposal} to vote, and that {@code leader}
   * claims them.
   */
  void requireImports(BatchHeader proposal, PublicKey leader);
}
