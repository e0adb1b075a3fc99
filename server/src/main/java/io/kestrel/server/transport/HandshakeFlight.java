package io.kestrel.server.transport;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;

/**
 * A message of {@link Topic#TRANSPORT}: DTLS handshake records of the session's client or server.
 */
record HandshakeFlight(long sessionId, boolean fromClient, byte[] records) implements Encodable {
  @Override
  public void encode(ByteWriter writer) {
    writer.writeLong(sessionId).writeBoolean(fromClient).writeBytes(records);
  }

  static HandshakeFlight decode(ByteReader reader) {
    return new HandshakeFlight(
        reader.readLong(), reader.readBoolean(), reader.readBytes(DtlsSession.MAX_FLIGHT_BYTES));
  }
}
