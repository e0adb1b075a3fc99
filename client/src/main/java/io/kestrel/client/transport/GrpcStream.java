package io.kestrel.client.transport;

import static java.util.Objects.requireNonNull;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.grpc.SessionMethod;
import io.kestrel.protocol.tls.TlsIdentity;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * One OpenSession call with its channel. gRPC may call back on a resolver thread, or from inside
 * {@link #send}, so each callback goes through the event loop's task queue.
 */
final class GrpcStream extends ClientCall.Listener<ServerFrame> implements FrameStream {
  /** Netty's native transport puts the system call and its number before the system's message. */
  private static final Pattern SYSTEM_CALL_PREFIX =
      Pattern.compile("^\\w+\\(\\.\\.\\) failed[^:]*: ");

  /** gRPC buffers without limit, so a replica that stops reading is disconnected at this size. */
  private static final long MAX_BUFFERED_BYTES = 64 << 20;

  private final ManagedChannel channel;
  private final ClientCall<ClientFrame, ServerFrame> call;
  private final Executor eventLoop;
  private final SigningContext signing;
  private final FrameListener listener;
  private long bufferedBytes;
  private boolean isClosed;

  private GrpcStream(
      ManagedChannel channel, Executor eventLoop, SigningContext signing, FrameListener listener) {
    this.channel = channel;
    this.call = channel.newCall(SessionMethod.DESCRIPTOR, CallOptions.DEFAULT);
    this.eventLoop = eventLoop;
    this.signing = signing;
    this.listener = listener;
  }

  static GrpcStream open(
      ManagedChannel channel, Executor eventLoop, SigningContext signing, FrameListener listener) {
    GrpcStream stream = new GrpcStream(channel, eventLoop, signing, listener);
    stream.call.start(stream, new Metadata());
    stream.call.request(Integer.MAX_VALUE);
    return stream;
  }

  @Override
  public PublicKey getPeerIdentityKey() {
    SSLSession session = call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
    try {
      return TlsIdentity.verifyPeer(signing, requireNonNull(session));
    } catch (SSLPeerUnverifiedException exception) {
      throw new VerificationException("TLS identity is invalid: " + exception.getMessage());
    }
  }

  @Override
  public void send(ClientFrame frame) {
    if (isClosed) {
      return;
    }
    bufferedBytes = call.isReady() ? 0 : bufferedBytes + frame.getSerializedSize();
    if (bufferedBytes <= MAX_BUFFERED_BYTES) {
      call.sendMessage(frame);
    } else {
      reportClosed("the replica has not read the last %d bytes".formatted(bufferedBytes));
    }
  }

  @Override
  public void close() {
    isClosed = true;
    channel.shutdownNow();
  }

  @Override
  public void onMessage(ServerFrame frame) {
    dispatch(() -> listener.onFrame(frame));
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    Throwable cause = status.getCause();
    while (cause != null && cause.getCause() != null) {
      cause = cause.getCause();
    }
    String description = cause != null ? cause.getMessage() : status.getDescription();
    reportClosed(
        description != null
            ? SYSTEM_CALL_PREFIX.matcher(description).replaceFirst("")
            : "the stream ended with " + status.getCode());
  }

  private void reportClosed(String reason) {
    dispatch(
        () -> {
          close();
          listener.onClosed(reason);
        });
  }

  private void dispatch(Runnable event) {
    try {
      eventLoop.execute(
          () -> {
            if (!isClosed) {
              event.run();
            }
          });
    } catch (RejectedExecutionException transportClosed) {
      channel.shutdownNow();
    }
  }
}
