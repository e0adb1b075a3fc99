package io.kestrel.server.api;

import static io.kestrel.server.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.grpc.SessionMethod;
import io.kestrel.server.RecordingDiagnostics;
import io.kestrel.server.runtime.EventLoops;
import io.kestrel.server.runtime.ReplicaThread;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SessionStreamTest {
  private final EventLoops loops = new EventLoops();
  private final ReplicaThread thread = new ReplicaThread(loops.getReplicaLoop());
  private final RecordingDiagnostics diagnostics = new RecordingDiagnostics();
  private final ConnectionLimiter limiter =
      new ConnectionLimiter(loops.getReplicaLoop(), diagnostics);
  private final EventLoop connectionLoop = loops.getBackgroundLoop();
  private final Channel channel = EventLoops.createSocketChannel();
  private final List<Boolean> ranOnConnectionLoop = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopLoops() {
    loops.close();
  }

  @Test
  void usesTheCallOnItsOwnThreadAndClosesOnlyTheConnectionIfItThrows() throws Exception {
    connectionLoop.register(channel).sync();
    new EmbeddedChannel(limiter).writeInbound(channel);
    SessionAcceptor refuseSession =
        sink -> {
          sink.send(ServerFrame.getDefaultInstance());
          sink.close();
          return null;
        };

    connectionLoop.execute(
        () ->
            SessionStream.open(
                new FailingCall(),
                refuseSession,
                new SessionEventQueue(loops.getReplicaLoop(), thread),
                limiter));

    waitUntil(() -> !channel.isOpen() || thread.getTermination().isDone());
    assertThat(thread.getTermination()).isNotDone();
    assertThat(ranOnConnectionLoop).containsExactly(true, true);
    assertThat(diagnostics.awaitEvent("api_connection_evicted")).contains("closed twice");
  }

  private final class FailingCall extends ServerCall<ClientFrame, ServerFrame> {
    @Override
    public void sendMessage(ServerFrame frame) {
      ranOnConnectionLoop.add(connectionLoop.inEventLoop());
    }

    @Override
    public void close(Status status, Metadata trailers) {
      ranOnConnectionLoop.add(connectionLoop.inEventLoop());
      throw new IllegalStateException("closed twice");
    }

    @Override
    public void request(int frameCount) {}

    @Override
    public void sendHeaders(Metadata headers) {}

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public MethodDescriptor<ClientFrame, ServerFrame> getMethodDescriptor() {
      return SessionMethod.DESCRIPTOR;
    }
  }
}
