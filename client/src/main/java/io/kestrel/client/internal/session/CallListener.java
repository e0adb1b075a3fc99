package io.kestrel.client.internal.session;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.receipt.Receipt;

/**
 * Receives the answers to one call on one link. The two methods that take an answer may throw
 * DecodeException or VerificationException, which disconnects the replica, or {@link
 * CallFailedException}; either ends the call through {@link #onFailure}.
 */
public interface CallListener {
  /** Handles the frame that ends the call. */
  default void onReply(ServerFrame frame) {
    throw new VerificationException("reply has body=" + frame.getBodyCase() + ", expected a push");
  }

  /** Handles pushed entries whose inclusion is verified. The call stays open until cancelled. */
  default void onEntries(Receipt receipt) {
    throw new VerificationException("entries were pushed for a call that expects a reply");
  }

  void onFailure(Failure failure);
}
