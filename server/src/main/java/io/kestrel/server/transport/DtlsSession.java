package io.kestrel.server.transport;

import io.kestrel.protocol.codec.ByteWriter;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One end of a DTLS 1.2 session of the JDK. A datagram is the session's ID and one record. The
 * handshake travels on the peers' TLS connection, so it needs no retransmission, and the UDP port
 * parses nothing but encrypted records. One thread runs the handshake, and then another the rest.
 */
final class DtlsSession {
  static final int MAX_DATAGRAM_BYTES = 1_400;

  private static final int RECORD_HEADER_BYTES = 13;

  /** The session ID, the record header, and AES-GCM's explicit nonce and tag. */
  static final int OVERHEAD_BYTES = Long.BYTES + RECORD_HEADER_BYTES + 8 + 16;

  static final int MAX_FLIGHT_BYTES = 8_192;

  /** Application data, DTLS 1.2, epoch 1. The engine would buffer other records unauthenticated. */
  private static final byte[] RECORD_PREFIX = {23, (byte) 0xfe, (byte) 0xfd, 0, 1};

  /** The engine demands room for a record of 16 KiB, whatever it writes. */
  private static final int BUFFER_BYTES = 18 << 10;

  private final long id;
  private final SSLEngine engine;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
  private long recordCount;

  DtlsSession(long id, SSLEngine engine) throws SSLException {
    this.id = id;
    this.engine = engine;

    engine.beginHandshake();
  }

  long getId() {
    return id;
  }

  boolean isEstablished() {
    return engine.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING;
  }

  long getRecordCount() {
    return recordCount;
  }

  /** Consumes the peer's {@code flight} of handshake records, and returns the records to answer. */
  byte[] continueHandshake(byte[] flight) throws SSLException {
    ByteBuffer input = ByteBuffer.wrap(flight);
    ByteWriter answer = new ByteWriter();
    while (true) {
      switch (engine.getHandshakeStatus()) {
        case NEED_TASK -> engine.getDelegatedTask().run();
        case NEED_WRAP -> {
          requireOk(engine.wrap(ByteBuffer.allocate(0), buffer.clear()));
          answer.writeRaw(copyOutput());
          if (answer.getSize() > MAX_FLIGHT_BYTES) {
            throw new SSLException(
                "flightBytes=%d, expected at most %d"
                    .formatted(answer.getSize(), MAX_FLIGHT_BYTES));
          }
        }
        case NEED_UNWRAP_AGAIN -> requireOk(engine.unwrap(ByteBuffer.allocate(0), buffer.clear()));
        case NEED_UNWRAP, FINISHED, NOT_HANDSHAKING -> {
          if (isEstablished() || !input.hasRemaining()) {
            return answer.toByteArray();
          }
          requireOk(engine.unwrap(input, buffer.clear()));
        }
      }
    }
  }

  byte[] encryptPacket(byte[] packet) throws SSLException {
    recordCount++;
    requireOk(engine.wrap(ByteBuffer.wrap(packet), buffer.clear()));
    byte[] datagram = new byte[Long.BYTES + buffer.position()];
    ByteBuffer.wrap(datagram).putLong(id).put(buffer.flip());
    return datagram;
  }

  /** Returns the packet in {@code datagram}, or null unless it is authentic. It may be a replay. */
  byte @Nullable [] decryptDatagram(byte[] datagram) throws SSLException {
    ByteBuffer input = ByteBuffer.wrap(datagram);
    int contentOffset = Long.BYTES + RECORD_HEADER_BYTES;
    if (datagram.length <= OVERHEAD_BYTES
        || datagram.length > MAX_DATAGRAM_BYTES
        || !input.slice(Long.BYTES, RECORD_PREFIX.length).equals(ByteBuffer.wrap(RECORD_PREFIX))
        || input.getShort(contentOffset - Short.BYTES) != datagram.length - contentOffset) {
      return null;
    }
    engine.unwrap(input.position(Long.BYTES), buffer.clear());
    return buffer.position() == 0 ? null : copyOutput();
  }

  private byte[] copyOutput() {
    byte[] output = new byte[buffer.position()];
    buffer.get(0, output);
    return output;
  }

  private static void requireOk(SSLEngineResult result) throws SSLException {
    if (result.getStatus() != SSLEngineResult.Status.OK) {
      throw new SSLException("status=" + result.getStatus() + ", expected OK");
    }
  }
}
