package io.kestrel.server.transport;

import io.kestrel.protocol.runtime.Diagnostics;
import io.netty.channel.ChannelException;
import io.netty.channel.IoEventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends and receives datagrams through two fixed buffers. A Netty channel's allocations, queues and
 * pipeline cost more than the system calls (journal/cpu-at-peak.md). Used on its event loop.
 */
final class DatagramPort {
  static final int MAX_UNSENT_DATAGRAM_COUNT = 3_000;

  private static final int SOCKET_BUFFER_BYTES = 4 << 20;

  /** Exceeds every valid datagram, so that a truncated one is rejected for its size. */
  private static final int DATAGRAM_BUFFER_BYTES = 2_048;

  private static final int MAX_READS_PER_ITERATION = 256;
  private static final long SEND_RETRY_DELAY_MICROS = 500;
  private static final int IP_AND_UDP_HEADER_BYTES = 28;

  /** Creates a socket that reports input to {@code onReadable}. */
  interface SocketFactory {
    UdpSocket createSocket(Runnable onReadable) throws IOException;
  }

  private record UnsentDatagram(byte[] bytes, InetSocketAddress destination) {}

  private final IoEventLoop loop;
  private final SocketFactory socketFactory;
  private final Diagnostics diagnostics;
  private final Consumer<byte[]> datagramSink;
  private final ByteBuffer receiveBuffer = ByteBuffer.allocateDirect(DATAGRAM_BUFFER_BYTES);
  private final ByteBuffer sendBuffer = ByteBuffer.allocateDirect(DATAGRAM_BUFFER_BYTES);

  /** What the kernel's send buffer has no room for. A retry is scheduled unless this is empty. */
  private final Queue<UnsentDatagram> unsentDatagrams = new ArrayDeque<>();

  private final AtomicLong sentBytes = new AtomicLong();
  private volatile @Nullable UdpSocket boundSocket;

  DatagramPort(
      IoEventLoop loop,
      SocketFactory socketFactory,
      Diagnostics diagnostics,
      Consumer<byte[]> datagramSink) {
    this.loop = loop;
    this.socketFactory = socketFactory;
    this.diagnostics = diagnostics;
    this.datagramSink = datagramSink;
  }

  /**
   * Called once, on another thread. If it fails, the port drops every datagram. The loop closes the
   * socket when it shuts down.
   */
  void bind(InetSocketAddress address) {
    try {
      UdpSocket socket = socketFactory.createSocket(this::receiveDatagrams);
      try {
        socket.bindAddress(address, SOCKET_BUFFER_BYTES);
        reportSmallBuffer(socket.getBufferBytes());
      } catch (IOException exception) {
        socket.close();
        throw exception;
      }
      boundSocket = socket;
      var registration = loop.register(socket).syncUninterruptibly().getNow();
      loop.execute(() -> registration.submit(socket.getReadOperations()));
    } catch (IOException | ChannelException exception) {
      diagnostics.recordEvent(
          "datagram_bind_failed",
          "address=%s: %s; other regions are reached over TCP until a restart",
          address,
          exception);
    }
  }

  /** Linux lowers the size silently, and an overflow looks like loss on the link. */
  private void reportSmallBuffer(int bufferBytes) {
    if (bufferBytes < SOCKET_BUFFER_BYTES) {
      diagnostics.recordRejection(
          "datagram_buffer_too_small",
          "bufferBytes=%d, expected %d; set net.core.rmem_max and net.core.wmem_max to that, and"
              + " restart the replica",
          bufferBytes,
          SOCKET_BUFFER_BYTES);
    }
  }

  /** Returns the size of all sent IP packets. Thread-safe. */
  long getSentBytes() {
    return sentBytes.get();
  }

  void sendDatagram(byte[] datagram, InetSocketAddress destination) {
    UdpSocket socket = boundSocket;
    if (socket == null
        || (unsentDatagrams.isEmpty() && trySendDatagram(socket, datagram, destination))) {
      return;
    }
    if (unsentDatagrams.size() == MAX_UNSENT_DATAGRAM_COUNT) {
      diagnostics.countEvent("peer_send_queue_full");
      return;
    }
    unsentDatagrams.add(new UnsentDatagram(datagram, destination));
    if (unsentDatagrams.size() == 1) {
      scheduleRetry(socket);
    }
  }

  private void scheduleRetry(UdpSocket socket) {
    var _ =
        loop.schedule(() -> sendBacklog(socket), SEND_RETRY_DELAY_MICROS, TimeUnit.MICROSECONDS);
  }

  private void sendBacklog(UdpSocket socket) {
    for (; !unsentDatagrams.isEmpty(); unsentDatagrams.remove()) {
      UnsentDatagram next = unsentDatagrams.element();
      if (!trySendDatagram(socket, next.bytes(), next.destination())) {
        scheduleRetry(socket);
        return;
      }
    }
  }

  /** Returns false if {@code datagram} needs another attempt. An error drops it. */
  private boolean trySendDatagram(
      UdpSocket socket, byte[] datagram, InetSocketAddress destination) {
    try {
      if (!socket.trySendDatagram(sendBuffer.clear().put(datagram).flip(), destination)) {
        return false;
      }
      sentBytes.addAndGet(IP_AND_UDP_HEADER_BYTES + datagram.length);
    } catch (IOException exception) {
      diagnostics.recordRejection(
          "datagram_socket_error", "destination=%s: %s", destination, exception);
    }
    return true;
  }

  private void receiveDatagrams() {
    UdpSocket socket = Objects.requireNonNull(boundSocket);
    try {
      for (int count = 0;
          count < MAX_READS_PER_ITERATION && socket.tryReceiveDatagram(receiveBuffer.clear());
          count++) {
        byte[] datagram = new byte[receiveBuffer.position()];
        receiveBuffer.get(0, datagram);
        datagramSink.accept(datagram);
      }
    } catch (IOException exception) {
      diagnostics.recordRejection("datagram_socket_error", "%s", exception);
    }
  }
}
