package io.kestrel.server.datagram;

/** Carries the packets of a {@link DatagramSender}. */
public interface PacketSink {
  void sendPacket(byte[] packet);

  /** Returns whether the next packet would wait in a send buffer, where none can overtake it. */
  default boolean isFull() {
    return false;
  }

  /** Returns how many segments TCP has retransmitted so far. */
  default long countRetransmissions() {
    return 0;
  }
}
