package io.kestrel.server.transport;

import io.kestrel.core.runtime.Topic;

/**
 * What a connection carries. The dialer names it in the TLS handshake (ALPN), together with the
 * version of the peer protocol, so neither costs a round trip.
 *
 * <p>A replica offers one version, so peers with different message formats never exchange one.
 */
enum TrafficClass {
  ORDERING("kestrel-ordering"),
  BULK("kestrel-bulk"),
  TUNNEL("kestrel-tunnel");

  /** Increment this in a release that changes any peer message. */
  static final int PROTOCOL_VERSION = 4;

  private final String protocolName;

  TrafficClass(String name) {
    this.protocolName = name + "/" + PROTOCOL_VERSION;
  }

  static TrafficClass forTopic(Topic topic) {
    return topic.isBulk() ? BULK : ORDERING;
  }

  boolean carriesTopic(Topic topic) {
    return this == TUNNEL ? topic == Topic.TRANSPORT : this == forTopic(topic);
  }

  String getProtocolName() {
    return protocolName;
  }
}
