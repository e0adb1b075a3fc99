package io.kestrel.server.transport;

import io.kestrel.core.runtime.Topic;

/**
 * What a connection carries. The dialer names it in the TLS handshake (ALPN), together with the
 * version of the peer protocol, so neither costs a round trip.
 *
 * <p>Kestrel 0.1.0 has version 1. A release that adds a version keeps offering the one before, so
 * that replicas can be upgraded one at a time.
 */
enum TrafficClass {
  ORDERING("kestrel-ordering/2"),
  BULK("kestrel-bulk/2"),
  TUNNEL("kestrel-tunnel/2");

  private final String protocolName;

  TrafficClass(String protocolName) {
    this.protocolName = protocolName;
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
