package io.kestrel.server.transport;

import io.netty.channel.IoEvent;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.nio.NioIoOps;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectableChannel;
import java.nio.channels.UnsupportedAddressTypeException;

/** The socket for an NIO event loop, on platforms without epoll. */
final class NioUdpSocket implements UdpSocket, NioIoHandle {
  private final DatagramChannel channel = DatagramChannel.open();
  private final Runnable onReadable;

  NioUdpSocket(Runnable onReadable) throws IOException {
    this.onReadable = onReadable;
  }

  @Override
  public void bindAddress(InetSocketAddress address, int bufferBytes) throws IOException {
    channel.configureBlocking(false);
    channel.setOption(StandardSocketOptions.SO_RCVBUF, bufferBytes);
    channel.setOption(StandardSocketOptions.SO_SNDBUF, bufferBytes);
    channel.bind(address);
  }

  @Override
  public int getBufferBytes() throws IOException {
    return Math.min(
        channel.getOption(StandardSocketOptions.SO_RCVBUF),
        channel.getOption(StandardSocketOptions.SO_SNDBUF));
  }

  @Override
  public IoOps getReadOperations() {
    return NioIoOps.READ;
  }

  @Override
  public boolean trySendDatagram(ByteBuffer datagram, InetSocketAddress destination)
      throws IOException {
    try {
      return channel.send(datagram, destination) > 0;
    } catch (UnsupportedAddressTypeException exception) {
      throw new IOException("this host does not support the address family", exception);
    }
  }

  @Override
  public boolean tryReceiveDatagram(ByteBuffer buffer) throws IOException {
    return channel.receive(buffer) != null;
  }

  @Override
  public SelectableChannel selectableChannel() {
    return channel;
  }

  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    onReadable.run();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
