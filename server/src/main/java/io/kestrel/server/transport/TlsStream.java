package io.kestrel.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Moves the application data of an established TLS session between its engine and its socket,
 * through {@link LoopBuffers}. It replaces Netty's {@code SslHandler} after the handshake, whose
 * queues, promises and allocations cost more than the encryption (journal/cold-code.md). Used on
 * the channel's event loop.
 */
final class TlsStream {
  private final Channel channel;
  private final SSLEngine engine;
  private final @Nullable FileDescriptor socket;

  /** The newest write that Netty has queued, until it is known to be complete. */
  private @Nullable ChannelFuture queuedWrite;

  /** {@code engine} buffers incomplete records, as that of {@code SslContext.newHandler} does. */
  TlsStream(Channel channel, SSLEngine engine) {
    this.channel = channel;
    this.engine = ReferenceCountUtil.retain(engine);
    socket = channel instanceof UnixChannel unixChannel ? unixChannel.fd() : null;
  }

  /** Consumes {@code ciphertext}. {@code consumer} must not keep or release its argument. */
  void decryptInput(ByteBuf ciphertext, Consumer<ByteBuf> consumer) throws SSLException {
    ByteBuffer input = ciphertext.nioBuffer();
    LoopBuffers.Buffer plaintext = LoopBuffers.getForCurrentThread().inboundPlaintext;
    do {
      SSLEngineResult result = engine.unwrap(input, plaintext.nioView().clear());
      if (result.bytesProduced() > 0) {
        consumer.accept(plaintext.nettyView().setIndex(0, result.bytesProduced()));
      }
      if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
        var _ = channel.close();
        return;
      }
      // The engine reports an invalid record only as an alert that it wants to send.
      if (result.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NEED_WRAP) {
        throw new SSLException("a TLS record is invalid, expected authentic application data");
      }
      if (input.hasRemaining()) {
        requireProgress(result);
      }
    } while (input.hasRemaining() || !plaintext.nioView().hasRemaining());
  }

  /** Returns an empty buffer for the next {@link #writeOutput}. */
  ByteBuf startOutput() {
    return LoopBuffers.getForCurrentThread().outboundPlaintext.nettyView().clear();
  }

  /** Encrypts and sends that buffer. Netty queues what the socket does not take at once. */
  void writeOutput() throws IOException {
    LoopBuffers buffers = LoopBuffers.getForCurrentThread();
    ByteBuffer plaintext = buffers.outboundPlaintext.nioView().clear();
    plaintext.limit(buffers.outboundPlaintext.nettyView().writerIndex());
    ByteBuffer ciphertext = buffers.outboundCiphertext.clear();
    while (plaintext.hasRemaining()) {
      requireProgress(engine.wrap(plaintext, ciphertext));
    }
    ciphertext.flip();

    // The descriptor of a closed channel may already belong to another file.
    if (socket != null && channel.isOpen() && (queuedWrite == null || queuedWrite.isSuccess())) {
      queuedWrite = null;
      ciphertext.position(socket.write(ciphertext, 0, ciphertext.limit()));
    }
    if (ciphertext.hasRemaining()) {
      ByteBuf remainder =
          channel.alloc().directBuffer(ciphertext.remaining()).writeBytes(ciphertext);
      queuedWrite =
          channel
              .writeAndFlush(remainder)
              .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    }
  }

  void releaseEngine() {
    ReferenceCountUtil.release(engine);
  }

  private static void requireProgress(SSLEngineResult result) throws SSLException {
    if (result.bytesConsumed() == 0 && result.bytesProduced() == 0) {
      throw new SSLException("the TLS engine processed no byte, with status=" + result.getStatus());
    }
  }
}
