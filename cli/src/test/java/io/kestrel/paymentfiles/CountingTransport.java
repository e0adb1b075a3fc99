package io.kestrel.paymentfiles;

import io.kestrel.client.ClientRuntime;
import io.kestrel.client.transport.FrameListener;
import io.kestrel.client.transport.FrameStream;
import io.kestrel.client.transport.FrameTransport;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Observes the two calls that wait for other regions. It counts the confirmations of current reads,
 * and can delay submissions.
 */
final class CountingTransport implements FrameTransport {
  private final ClientRuntime runtime;
  private final AtomicInteger confirmationCount = new AtomicInteger();

  /** Null unless submissions are delayed. Accessed on the connection's thread. */
  private @Nullable List<Runnable> delayedSends;

  CountingTransport(ClientRuntime runtime) {
    this.runtime = runtime;
  }

  ClientRuntime createRuntime() {
    return new ClientRuntime(
        runtime.scheduler(),
        runtime.connectionExecutor(),
        runtime.workerExecutor(),
        runtime.signatureScheme(),
        runtime.random(),
        this,
        runtime.diagnostics());
  }

  int getConfirmationCount() {
    return confirmationCount.get();
  }

  void pauseSubmissions() {
    runtime.connectionExecutor().execute(() -> delayedSends = new ArrayList<>());
  }

  void resumeSubmissions() {
    runtime
        .connectionExecutor()
        .execute(
            () -> {
              if (delayedSends != null) {
                delayedSends.forEach(Runnable::run);
                delayedSends = null;
              }
            });
  }

  @Override
  public FrameStream connect(
      String address, @Nullable PublicKey identityKey, FrameListener listener) {
    FrameStream stream = runtime.transport().connect(address, identityKey, listener);
    return new FrameStream() {
      @Override
      public PublicKey getPeerIdentityKey() {
        return stream.getPeerIdentityKey();
      }

      @Override
      public void send(ClientFrame frame) {
        if (frame.hasConfirmProgress()) {
          confirmationCount.incrementAndGet();
        }
        if (frame.hasSubmit() && delayedSends != null) {
          delayedSends.add(() -> stream.send(frame));
        } else {
          stream.send(frame);
        }
      }

      @Override
      public void close() {
        stream.close();
      }
    };
  }
}
