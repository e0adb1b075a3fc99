package io.kestrel.core.api.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.runtime.Diagnostics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class CallTest implements FrameSink, Diagnostics {
  private final List<ServerFrame> frames = new ArrayList<>();
  private final List<String> rejections = new ArrayList<>();
  private final Call call =
      new Call(ClientFrame.newBuilder().setCallId(1).build(), new Outbox(this, this));

  @Test
  void defectInAReadFailsOnlyTheCall() {
    call.runStep(CallTest::throwDefect);

    assertThat(frames).singleElement().matches(ServerFrame::hasFailure);
    assertThat(rejections).containsExactly("call_defect");
  }

  @Test
  void defectInAChangeOfStateStopsTheReplica() {
    assertThatThrownBy(() -> call.runStep(() -> Call.changeReplicaState(CallTest::throwDefect)))
        .isInstanceOf(InvariantViolation.class);
  }

  @Test
  void storageErrorStopsTheReplica() {
    RuntimeException error =
        new CompletionException(new UncheckedIOException(new IOException("EIO")));

    assertThatThrownBy(() -> call.failWithException(error)).isSameAs(error);
  }

  private static boolean throwDefect() {
    throw new IllegalArgumentException("a defect");
  }

  @Override
  public void send(ServerFrame frame) {
    frames.add(frame);
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void close() {}

  @Override
  public void countEvent(String name) {}

  @Override
  public void recordEvent(String name, String detailFormat, Object... arguments) {}

  @Override
  public void recordRejection(String name, String detailFormat, Object... arguments) {
    rejections.add(name);
  }
}
