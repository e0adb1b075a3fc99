package io.kestrel.server.transport;

import io.netty.channel.IoEvent;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;

/** The socket for an epoll event loop. */
final class EpollUdpSocket implements UdpSocket, EpollIoHandle {
  private final Socket socket = Socket.newSocketDgram();
  private final Runnable onReadable;

  EpollUdpSocket(Runnable onReadable) {
    this.onReadable = onReadable;
  }

  @Override
  public void bindAddress(InetSocketAddress address, int bufferBytes) throws IOException {
    socket.setReceiveBufferSize(bufferBytes);
    socket.setSendBufferSize(bufferBytes);
    socket.bind(address);
  }

  @Override
  public int getBufferBytes() throws IOException {
    // Linux reports twice the granted size, which includes its own bookkeeping.
    return Math.min(socket.getReceiveBufferSize(), socket.getSendBufferSize()) / 2;
  }

  @Override
  public IoOps getReadOperations() {
    return EpollIoOps.EPOLLIN;
  }

  @Override
  public boolean trySendDatagram(ByteBuffer datagram, InetSocketAddress destination)
      throws IOException {
    int sentBytes =
        socket.sendTo(
            datagram,
            datagram.position(),
            datagram.limit(),
            destination.getAddress(),
            destination.getPort());
    return sentBytes > 0;
  }

  @Override
  public boolean tryReceiveDatagram(ByteBuffer buffer) throws IOException {
    // Netty returns 0 for EAGAIN, and -1 for an empty datagram.
    int result = socket.recv(buffer, buffer.position(), buffer.limit());
    buffer.position(buffer.position() + Math.max(0, result));
    return result != 0;
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    onReadable.run();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
