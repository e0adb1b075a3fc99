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
    SIGN_ADDITION,
    GET_ADDITIONS,
    PROOFS,
    OFFER,
    CHUNK,
    ENTRIES,
    STORED,
    UNAVAILABLE,
    ADDITIONS;

    public boolean isRequest() {
      return compareTo(PROOFS) < 0;
    }
  }

  Type getType();
}
