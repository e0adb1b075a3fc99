package io.kestrel.server.api;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ServerFrame;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs the methods of one {@link ServerCall} on its connection's thread, in order. A call is not
 * thread-safe, and gRPC itself closes it on that thread after an invalid frame. An exception closes
 * the connection.
 */
final class CallWriter {
  private static final int MAX_UNSENT_BYTES = 256 << 10;

  /** Stands for a frame's objects and its task. */
  private static final int FRAME_OVERHEAD_BYTES = 256;

  private final ServerCall<ClientFrame, ServerFrame> call;
  private final ConnectionLimiter.Connection connection;
  private final Runnable onWritable;

  /** The size of the frames that wait for the connection's thread. */
  private final AtomicLong queuedBytes = new AtomicLong();

  private volatile boolean isCallReady;

  /** Runs on the connection's thread, as {@code onWritable} does. */
  CallWriter(
      ServerCall<ClientFrame, ServerFrame> call,
      ConnectionLimiter.Connection connection,
      Runnable onWritable) {
    this.call = call;
    this.connection = connection;
    this.onWritable = onWritable;
    call.setOnReadyThreshold(MAX_UNSENT_BYTES);
    call.sendHeaders(new Metadata());
    isCallReady = true;
  }

  boolean isWritable() {
    return queuedBytes.get() < MAX_UNSENT_BYTES && isCallReady;
  }

  /** Runs on the connection's thread. */
  void onCallReady() {
    isCallReady = call.isReady();
    onWritable.run();
  }

  void sendFrame(ServerFrame frame) {
    long sizeBytes = (long) frame.getSerializedSize() + FRAME_OVERHEAD_BYTES;
    queuedBytes.addAndGet(sizeBytes);
    connection.addBufferBytes(sizeBytes);
    connection.runTask(
        () -> {
          connection.addBufferBytes(-sizeBytes);
          call.sendMessage(frame);
          isCallReady = call.isReady();
          long remainingBytes = queuedBytes.addAndGet(-sizeBytes);
          if (isCallReady
              && remainingBytes < MAX_UNSENT_BYTES
              && remainingBytes + sizeBytes >= MAX_UNSENT_BYTES) {
            // Not inline: on the API stage's thread, the session is still inside its send.
            connection.queueTask(onWritable);
          }
        });
  }

  void requestFrames(int frameCount) {
    connection.runTask(
        () -> {
          call.request(frameCount);
          connection.measureInput();
        });
  }

  void closeCall() {
    connection.runTask(() -> call.close(Status.OK, new Metadata()));
  }
}
