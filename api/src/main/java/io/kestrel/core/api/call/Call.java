package io.kestrel.core.api.call;

import com.google.protobuf.ByteString;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.api.Acknowledgement;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.runtime.Cancellable;
import java.io.IOException;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One client frame, from its arrival to its single answer. */
public final class Call {
  private final ClientFrame frame;
  private final Outbox outbox;
  private Runnable onFinished = () -> {};
  private Cancellable currentWait = () -> {};
  private BooleanSupplier isAnswerObsolete = () -> false;
  private Runnable restart = () -> {};
  private @Nullable ReadQuota quota;
  private int chargedBytes;
  private boolean finished;

  public Call(ClientFrame frame, Outbox outbox) {
    this.frame = frame;
    this.outbox = outbox;
  }

  /** Rejects an unsigned 64-bit field that is negative as a Java long. */
  public static long requireNonNegative(String name, long value) {
    if (value < 0) {
      throw new CallException(
          ErrorCode.MALFORMED,
          "%s=%s, expected below 2^63".formatted(name, Long.toUnsignedString(value)));
    }
    return value;
  }

  /** Decodes a {@code bytes} field, naming it if it is malformed. */
  public static <T> T decodeField(String name, ByteString field, Function<ByteReader, T> decoder) {
    try {
      return FrameBytes.decode(field, decoder);
    } catch (DecodeException exception) {
      throw new CallException(ErrorCode.MALFORMED, name + ": " + exception.getMessage());
    }
  }

  public ClientFrame getFrame() {
    return frame;
  }

  public ReadQuota getQuota() {
    return Objects.requireNonNull(quota, "the call was not admitted as a read");
  }

  public void setQuota(ReadQuota quota) {
    this.quota = quota;
  }

  /** Runs {@code work} on a worker, in the turn of the call's quota. */
  public void submitTask(Supplier<WorkerQueue.Result> work) {
    getQuota().workerQueue.addTask(outbox, work, this::failArchiveWait);
  }

  private void failArchiveWait() {
    fail(
        Failures.create(
            ErrorCode.OVERLOADED,
            "the call has waited too long behind other reads of the archive; repeat it later"));
  }

  /** Records that the {@link WorkerQueue} has counted this much of the answer. */
  public void addChargedBytes(int sizeBytes) {
    chargedBytes += sizeBytes;
  }

  /**
   * Sets the wait that the end of the call cancels, so that it retains no uncharged memory. It
   * cancels the previous one.
   */
  public void setCurrentWait(Cancellable wait) {
    currentWait.cancel();
    currentWait = wait;
  }

  /** Makes {@link #reply} run {@code firstStep} instead, if {@code condition} holds by then. */
  public void setRestart(BooleanSupplier condition, Runnable firstStep) {
    isAnswerObsolete = condition;
    restart = firstStep;
  }

  public void setOnFinished(Runnable onFinished) {
    this.onFinished = onFinished;
  }

  public boolean isOpen() {
    return !finished && !outbox.isClosed();
  }

  /** Runs one step of the call, and answers with the failure that it throws. */
  public void runStep(Runnable step) {
    if (!isOpen()) {
      return;
    }
    try {
      step.run();
    } catch (RuntimeException exception) {
      failWithException(exception);
    }
  }

  /**
   * Answers with the failure of a step. A step only reads the replica's state, except in {@link
   * #changeReplicaState}, so a defect in it ends this call alone. A violated invariant or a storage
   * error is thrown again, and stops the replica.
   */
  public void failWithException(RuntimeException exception) {
    if (exception instanceof CallException expected) {
      fail(expected.getFailure());
      return;
    }
    for (Throwable cause = exception; cause != null; cause = cause.getCause()) {
      if (cause instanceof InvariantViolation || cause instanceof IOException) {
        throw exception;
      }
    }
    outbox.recordDefect(frame.getCallCase(), exception);
    fail(
        Failures.create(
            ErrorCode.OVERLOADED,
            "the call failed with an internal error, which this replica has logged; use another"
                + " replica"));
  }

  /**
   * Runs a part of a step that changes more than the call's own state. Its exception stops the
   * replica.
   */
  public static <R> R changeReplicaState(Supplier<R> change) {
    try {
      return change.get();
    } catch (RuntimeException exception) {
      throw new InvariantViolation(
          "a call left the replica's state incomplete: " + exception, exception);
    }
  }

  public void reply(ServerFrame.Builder answer) {
    if (isAnswerObsolete.getAsBoolean()) {
      runStep(restart);
    } else {
      finish(() -> sendAnswer(answer.setCallId(frame.getCallId())));
    }
  }

  private void sendAnswer(ServerFrame.Builder answer) {
    if (quota != null) {
      quota.workerQueue.chargeBytes(Math.max(0, answer.build().getSerializedSize() - chargedBytes));
    }
    outbox.send(answer);
  }

  public void acknowledge() {
    reply(ServerFrame.newBuilder().setAcknowledgement(Acknowledgement.getDefaultInstance()));
  }

  public void fail(Failure failure) {
    finish(() -> outbox.sendFailure(frame.getCallId(), failure));
  }

  private void finish(Runnable sendFrame) {
    if (!finished) {
      finished = true;
      currentWait.cancel();
      sendFrame.run();
      onFinished.run();
    }
  }
}
