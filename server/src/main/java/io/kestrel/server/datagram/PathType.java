package io.kestrel.server.datagram;

/** What carries the packets between a {@link DatagramSender} and its {@link DatagramReceiver}. */
public enum PathType {
  UDP,

  /**
   * {@link #TUNNEL_CONNECTION_COUNT} TCP connections in round-robin order. A lost segment blocks
   * only its own connection, and the parity on the others recovers the blocked packets.
   */
  TUNNEL;

  public static final int TUNNEL_CONNECTION_COUNT = 16;
}
