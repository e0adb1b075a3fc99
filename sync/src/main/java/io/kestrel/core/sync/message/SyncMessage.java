package io.kestrel.core.sync.message;

import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.codec.Encodable;

/** A message of {@link Topic#SYNC} or {@link Topic#BULK_SYNC}. {@link SyncFrame} carries it. */
public sealed interface SyncMessage extends Encodable permits SyncRequest, SyncResponse {
  /** The ordinal is part of the wire format. */
  enum Type {
    GET_PROOFS,
    GET_OFFER,
    GET_CHUNK,
    GET_ENTRIES,
    CONFIRM_STORED,
    CONFIRM_EPOCH_STORED,
    GET_TOPOLOGY,
    CONFIRM_UNLISTED,
    SIGN_ADDITION,
    GET_ADDITIONS,
    GET_RUN_MANIFEST,
    GET_RUN_FILTERS,
    GET_RUN_BLOCKS,
    SIGN_RUNS,
    SIGN_HISTORY,
    GET_RUN_PARTITION,
    GET_SEGMENT_ROOTS,
    GET_BALANCE_PART,
    PROOFS,
    OFFER,
    CHUNK,
    ENTRIES,
    STORED,
    UNAVAILABLE,
    TOPOLOGY,
    ADDITIONS,
    RUN_MANIFEST,
    RUN_FILTERS,
    RUN_BLOCKS,
    RUN_PARTITION,
    SEGMENT_ROOTS,
    RUN_SIGNATURE,
    READ_BACK_SIZE,
    GET_READ_BACK_SIZE,
    GET_SECOND_FILTERS,
    GET_ID_COVERAGE,
    ID_COVERAGE;

    public boolean isRequest() {
      return compareTo(PROOFS) < 0 || (compareTo(READ_BACK_SIZE) > 0 && this != ID_COVERAGE);
    }
  }

  Type getType();
}
