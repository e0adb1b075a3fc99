package io.kestrel.server.transport;

import javax.net.ssl.SSLException;

/** A replica of this network that offers none of this release's {@link TrafficClass} protocols. */
final class ProtocolMismatchException extends SSLException {
  private static final long serialVersionUID = 1;

  ProtocolMismatchException() {
    super(
        ("protocol mismatch: the peer lacks peer protocol version=%d, which began with Kestrel"
                + " 0.6.0; run the same release on every replica, and check that the address is a"
                + " peer address")
            .formatted(TrafficClass.PROTOCOL_VERSION));
  }
}
