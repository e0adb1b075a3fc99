package io.kestrel.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The other end of the session is Netty's own TLS handler. */
class TlsStreamTest {
  private final byte[] plaintext = new byte[LoopBuffers.MAX_WRITE_BYTES];
  private final ByteArrayOutputStream decrypted = new ByteArrayOutputStream();
  private EmbeddedChannel local;
  private EmbeddedChannel remote;
  private TlsStream stream;

  @BeforeEach
  void completeHandshake() throws SSLException {
    new SplittableRandom(1).nextBytes(plaintext);
    TlsContexts tls =
        new TlsContexts(
            new SigningContext(Ed25519.INSTANCE, Hash.fromBytes(new byte[32])),
            PrivateKey.generate(new SecureRandom()));
    SslHandler handler = tls.createAcceptorHandler(ByteBufAllocator.DEFAULT);
    local = new EmbeddedChannel(handler);
    remote =
        new EmbeddedChannel(
            tls.createDialerHandler(TrafficClass.ORDERING, ByteBufAllocator.DEFAULT));
    for (int flight = 0; flight < 3; flight++) {
      local.writeInbound(Unpooled.wrappedBuffer(takeOutput(remote)));
      remote.writeInbound(Unpooled.wrappedBuffer(takeOutput(local)));
    }
    assertThat(handler.handshakeFuture().isSuccess()).isTrue();
    stream = new TlsStream(local, handler.engine());
    local.pipeline().remove(handler);
  }

  @AfterEach
  void releaseResources() {
    stream.releaseEngine();
    local.finishAndReleaseAll();
    remote.finishAndReleaseAll();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 16_405, 16_407, 32_768, 49_000, 200_000})
  void decryptsInputThatIsSplitAtAnyOffset(int readBytes) throws SSLException {
    remote.writeOutbound(Unpooled.wrappedBuffer(plaintext));
    ByteBuf ciphertext = Unpooled.wrappedBuffer(takeOutput(remote));

    while (ciphertext.isReadable()) {
      decryptInput(ciphertext.readSlice(Math.min(readBytes, ciphertext.readableBytes())));
    }

    assertThat(decrypted.toByteArray()).isEqualTo(plaintext);
  }

  @Test
  void encryptsTheLargestWrite() throws IOException {
    stream.startOutput().writeBytes(plaintext);
    stream.writeOutput();

    remote.writeInbound(Unpooled.wrappedBuffer(takeOutput(local)));
    remote
        .inboundMessages()
        .forEach(buffer -> decrypted.writeBytes(ByteBufUtil.getBytes((ByteBuf) buffer)));
    assertThat(decrypted.toByteArray()).isEqualTo(plaintext);
  }

  @Test
  void rejectsAModifiedRecord() {
    remote.writeOutbound(Unpooled.copyLong(1));
    byte[] ciphertext = takeOutput(remote);
    ciphertext[ciphertext.length - 1] ^= 1;

    assertThatThrownBy(() -> decryptInput(Unpooled.wrappedBuffer(ciphertext)))
        .isInstanceOf(SSLException.class);
    assertThat(decrypted.size()).isZero();
  }

  @Test
  void closesTheChannelAfterThePeersLastRecord() throws SSLException {
    remote.writeOutbound(Unpooled.copyLong(1));
    var _ = remote.pipeline().get(SslHandler.class).closeOutbound();

    decryptInput(Unpooled.wrappedBuffer(takeOutput(remote)));

    assertThat(decrypted.size()).isEqualTo(Long.BYTES);
    assertThat(local.isOpen()).isFalse();
  }

  private void decryptInput(ByteBuf ciphertext) throws SSLException {
    stream.decryptInput(ciphertext, buffer -> decrypted.writeBytes(ByteBufUtil.getBytes(buffer)));
  }

  private static byte[] takeOutput(EmbeddedChannel channel) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (ByteBuf buffer = channel.readOutbound(); buffer != null; buffer = channel.readOutbound()) {
      output.writeBytes(ByteBufUtil.getBytes(buffer));
      buffer.release();
    }
    return output.toByteArray();
  }
}
