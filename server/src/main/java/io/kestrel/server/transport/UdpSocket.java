package io.kestrel.server.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoOps;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;

/** A non-blocking UDP socket that an event loop polls. Its buffers must be direct. */
interface UdpSocket extends IoHandle {
  /** The kernel lowers {@code bufferBytes} to {@code net.core.rmem_max} and {@code wmem_max}. */
  void bindAddress(InetSocketAddress address, int bufferBytes) throws IOException;

  /** Returns the size that the kernel has granted to the smaller of the two buffers. */
  int getBufferBytes() throws IOException;

  /** Returns the operations that make the event loop report received datagrams. */
  IoOps getReadOperations();

  /** Returns false if the kernel's send buffer is full. {@code datagram} must not be empty. */
  boolean trySendDatagram(ByteBuffer datagram, InetSocketAddress destination) throws IOException;

  /** Appends a datagram to {@code buffer}, truncated to fit, or returns false if there is none. */
  boolean tryReceiveDatagram(ByteBuffer buffer) throws IOException;

  @Override
  void close() throws IOException;
}
