package io.kestrel.server.transport;

import io.kestrel.core.health.HostProbe;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.PublicKey;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated connection. It is created on the background loop when its handshake ends; from
 * {@link #start} on, only the event loop of its traffic class uses it.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  /** Receives the events of a started connection. */
  interface Owner {
    int getMaxMessageBytes();

    void onMessage(Connection connection, Topic topic, byte[] message);

    /** Reports input whose complete messages have been delivered. */
    default void onInput(Connection connection, int inputBytes, int frameCount) {}

    default void onWritable() {}

    /** Called once, unless the owner closed the connection itself. */
    void onClosed(Connection connection, @Nullable Throwable cause);
  }

  private final Channel channel;
  private final TlsStream stream;
  private final PublicKey peer;
  private final TrafficClass trafficClass;
  private final boolean outbound;
  private final FrameDecoder decoder;
  private final PacketCounter packets = new PacketCounter();
  private final Consumer<ByteBuf> plaintextConsumer = this::onPlaintext;

  /** Holds what arrived in the same read as the end of the handshake, until there is an owner. */
  private final ArrayDeque<byte[]> unreadBuffers = new ArrayDeque<>(2);

  private @Nullable Owner owner;
  private boolean closed;
  private int pauseCount;
  private int ticksSinceRead;
  private int ticksSinceWrite;

  Connection(
      Channel channel,
      SSLEngine engine,
      PublicKey peer,
      TrafficClass trafficClass,
      boolean outbound) {
    this.channel = channel;
    this.stream = new TlsStream(channel, engine);
    this.peer = peer;
    this.trafficClass = trafficClass;
    this.outbound = outbound;
    this.decoder = new FrameDecoder(trafficClass, this::deliverMessage);
  }

  Channel getChannel() {
    return channel;
  }

  PublicKey getPeer() {
    return peer;
  }

  TrafficClass getTrafficClass() {
    return trafficClass;
  }

  boolean isOutbound() {
    return outbound;
  }

  HostProbe.PacketCounts takePacketCounts() {
    return packets.takeCounts(channel);
  }

  /** Registers the channel with {@code loop}, and calls one of the callbacks there. Thread-safe. */
  void moveToLoop(EventLoop loop, Consumer<Connection> onRegistered, Consumer<String> onFailed) {
    loop.execute(
        () ->
            loop.register(channel)
                .addListener(
                    registration -> {
                      if (registration.isSuccess()) {
                        onRegistered.accept(this);
                      } else {
                        onFailed.accept("the peer closed the connection after the handshake");
                      }
                    }));
  }

  void start(Owner newOwner) {
    owner = newOwner;
    if (!channel.isActive()) {
      closeAndNotify(null);
      return;
    }
    channel.config().setAutoRead(true);
    try {
      while (!unreadBuffers.isEmpty()) {
        onPlaintext(Unpooled.wrappedBuffer(unreadBuffers.removeFirst()));
      }
    } catch (RuntimeException exception) {
      closeAndNotify(exception);
    }
  }

  /** Writes as much of {@code queue} as the socket takes. */
  void writeFrom(SendQueue queue) {
    while (!queue.isEmpty() && channel.isWritable()) {
      write(queue.takeChunk(stream.startOutput()));
    }
  }

  /** Writes one frame at once, or returns false if the socket's buffer is full. */
  boolean tryWriteFrame(Topic topic, byte[] message) {
    if (!channel.isWritable()) {
      return false;
    }
    ByteBuf frame = stream.startOutput();
    write(frame.writeInt(FrameFormat.encodeHeader(topic, message.length)).writeBytes(message));
    return true;
  }

  /** Counts a tick without input, and returns how many have passed. */
  int countReadTick() {
    return ++ticksSinceRead;
  }

  /** Counts a tick without output, and sends a keepalive after {@code keepaliveTicks} of them. */
  void countWriteTick(int keepaliveTicks) {
    if (++ticksSinceWrite >= keepaliveTicks && channel.isWritable()) {
      write(stream.startOutput().writeInt(FrameFormat.KEEPALIVE_HEADER));
    }
  }

  /** Stops reading until {@link #resumeReading} has been called as often as this method. */
  void pauseReading() {
    pauseCount++;
    channel.config().setAutoRead(false);
  }

  void resumeReading() {
    if (--pauseCount == 0) {
      channel.config().setAutoRead(true);
    }
  }

  void close() {
    closed = true;
    var _ = channel.close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object buffer) {
    ByteBuf ciphertext = (ByteBuf) buffer;
    try {
      stream.decryptInput(ciphertext, plaintextConsumer);
    } catch (SSLException exception) {
      throw new DecoderException(exception);
    } finally {
      ciphertext.release();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (owner != null && channel.isWritable()) {
      owner.onWritable();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeAndNotify(null);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeAndNotify(cause);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    stream.releaseEngine();
  }

  /** {@code output} is from {@link TlsStream#startOutput}. */
  private void write(ByteBuf output) {
    ticksSinceWrite = 0;
    packets.countWrite(output.readableBytes());
    try {
      stream.writeOutput();
    } catch (IOException exception) {
      closeAndNotify(exception);
    }
  }

  /** Consumes decrypted input, without keeping or releasing {@code plaintext}. */
  void onPlaintext(ByteBuf plaintext) {
    ticksSinceRead = 0;
    if (owner == null) {
      unreadBuffers.add(ByteBufUtil.getBytes(plaintext));
    } else if (!closed) {
      int inputBytes = plaintext.readableBytes();
      int frameCount = decoder.decode(plaintext, owner.getMaxMessageBytes());
      owner.onInput(this, inputBytes, frameCount);
    }
  }

  private void deliverMessage(Topic topic, byte[] message) {
    if (owner != null) {
      owner.onMessage(this, topic, message);
    }
  }

  private void closeAndNotify(@Nullable Throwable cause) {
    boolean mustNotify = !closed;
    close();
    if (mustNotify && owner != null) {
      owner.onClosed(this, cause);
    }
  }
}
