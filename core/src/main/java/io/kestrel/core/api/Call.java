package io.kestrel.core.api;

import com.google.protobuf.ByteString;
import io.kestrel.protocol.api.Acknowledgement;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.receipt.FrameBytes;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One client frame, from its arrival to its single answer. */
final class Call {
  private final ClientFrame frame;
  private final Outbox outbox;
  private Runnable onFinished = () -> {};
  private @Nullable ReadQuota quota;
  private boolean finished;

  Call(ClientFrame frame, Outbox outbox) {
    this.frame = frame;
    this.outbox = outbox;
  }

  /** Rejects an unsigned 64-bit field that is negative as a Java long. */
  static long requireNonNegative(String name, long value) {
    if (value < 0) {
      throw new CallException(
          ErrorCode.MALFORMED,
          "%s=%s, expected below 2^63".formatted(name, Long.toUnsignedString(value)));
    }
    return value;
  }

  /** Decodes a {@code bytes} field, naming it if it is malformed. */
  static <T> T decodeField(String name, ByteString field, Function<ByteReader, T> decoder) {
    try {
      return FrameBytes.decode(field, decoder);
    } catch (DecodeException exception) {
      throw new CallException(ErrorCode.MALFORMED, name + ": " + exception.getMessage());
    }
  }

  ClientFrame getFrame() {
    return frame;
  }

  ReadQuota getQuota() {
    return Objects.requireNonNull(quota, "the call was not admitted as a read");
  }

  void setQuota(ReadQuota quota) {
    this.quota = quota;
  }

  /** Runs {@code work} on a worker, in the turn of the call's quota. */
  void submitTask(Supplier<WorkerQueue.Result> work) {
    getQuota().workerQueue.addTask(outbox, work);
  }

  void setOnFinished(Runnable onFinished) {
    this.onFinished = onFinished;
  }

  /** Runs one step of the call, and answers with the failure that it throws. */
  void runStep(Runnable step) {
    if (finished || outbox.isClosed()) {
      return;
    }
    try {
      step.run();
    } catch (CallException exception) {
      fail(exception.getFailure());
    }
  }

  void reply(ServerFrame.Builder answer) {
    finish(() -> outbox.send(answer.setCallId(frame.getCallId())));
  }

  void acknowledge() {
    reply(ServerFrame.newBuilder().setAcknowledgement(Acknowledgement.getDefaultInstance()));
  }

  void fail(Failure failure) {
    finish(() -> outbox.sendFailure(frame.getCallId(), failure));
  }

  private void finish(Runnable sendAnswer) {
    if (!finished) {
      finished = true;
      sendAnswer.run();
      onFinished.run();
    }
  }
}
