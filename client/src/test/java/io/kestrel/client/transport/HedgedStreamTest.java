package io.kestrel.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.scripted.VirtualScheduler;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.crypto.PublicKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HedgedStreamTest implements FrameListener {
  private static final class FakeStream implements FrameStream {
    final FrameListener listener;
    int sentCount;
    boolean isClosed;

    FakeStream(FrameListener listener) {
      this.listener = listener;
    }

    @Override
    public PublicKey getPeerIdentityKey() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void send(ClientFrame frame) {
      sentCount++;
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final List<FakeStream> dials = new ArrayList<>();
  private final List<String> events = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsOnlyTheDialThatAnswersFirst(int answeringIndex) {
    HedgedStream stream = openStream();
    scheduler.advance(Duration.ofSeconds(2));

    dials.get(answeringIndex).listener.onFrame(ServerFrame.getDefaultInstance());
    stream.send(ClientFrame.getDefaultInstance());
    scheduler.advance(Duration.ofSeconds(10));

    assertThat(dials).hasSize(2);
    assertThat(dials.get(answeringIndex).sentCount).isEqualTo(1);
    assertThat(dials.get(answeringIndex).isClosed).isFalse();
    assertThat(dials.get(1 - answeringIndex).isClosed).isTrue();
    dials.get(answeringIndex).listener.onClosed("reset");
    assertThat(events).containsExactly("frame", "reset");
  }

  @Test
  void repeatsAFailedHedgeUntilTheStreamIsClosed() {
    HedgedStream stream = openStream();
    scheduler.advance(Duration.ofSeconds(2));
    dials.get(1).listener.onClosed("timed out");
    scheduler.advance(Duration.ofSeconds(2));

    stream.close();
    scheduler.advance(Duration.ofSeconds(10));

    assertThat(dials).extracting(dial -> dial.isClosed).containsExactly(true, false, true);
    assertThat(events).isEmpty();
  }

  @Test
  void startsNoHedgeAfterARefusedConnection() {
    openStream();

    dials.get(0).listener.onClosed("refused");
    scheduler.advance(Duration.ofSeconds(10));

    assertThat(dials).hasSize(1);
    assertThat(events).containsExactly("refused");
  }

  private HedgedStream openStream() {
    return new HedgedStream(scheduler, this, this::addDial, this::addDial);
  }

  private FrameStream addDial(FrameListener listener) {
    FakeStream dial = new FakeStream(listener);
    dials.add(dial);
    return dial;
  }

  @Override
  public void onFrame(ServerFrame frame) {
    events.add("frame");
  }

  @Override
  public void onClosed(String reason) {
    events.add(reason);
  }
}
