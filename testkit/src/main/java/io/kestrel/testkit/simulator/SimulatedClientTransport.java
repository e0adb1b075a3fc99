package io.kestrel.testkit.simulator;

import io.kestrel.client.transport.FrameListener;
import io.kestrel.client.transport.FrameStream;
import io.kestrel.client.transport.FrameTransport;
import io.kestrel.core.api.Session;
import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.core.api.call.FrameSink;
import io.kestrel.core.stage.StageId;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries a simulated client's frames to replicas' sessions. Like TCP, a cut link only delays them.
 */
final class SimulatedClientTransport implements FrameTransport {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int FRAMES_PER_READ = 16;

  private final Simulation simulation;
  private final Host host;
  private final SimulatedProcess process;

  SimulatedClientTransport(Simulation simulation, Host host, SimulatedProcess process) {
    this.simulation = simulation;
    this.host = host;
    this.process = process;
  }

  @Override
  public FrameStream connect(
      String address, @Nullable PublicKey identityKey, FrameListener listener) {
    List<SimulatedReplica> candidates =
        simulation.getReplicas().stream()
            .filter(
                replica -> replica.isRunning() && replica.getMember().apiAddress().equals(address))
            .filter(SimulatedReplica::isApiReachable)
            .toList();
    List<SimulatedReplica> targets = simulation.getBootstrap().listTargets(address);
    if (identityKey == null && !targets.isEmpty()) {
      candidates = targets;
    }
    SimulatedReplica replica =
        candidates.isEmpty()
            ? null
            : candidates.get(simulation.getRandom().nextInt(candidates.size()));
    Stream stream = new Stream(replica, listener);
    stream.open();
    return stream;
  }

  /** One direction of a stream. */
  private final class Pipe {
    private final Host sender;
    private final Host receiver;
    private final Consumer<Runnable> receiverThread;
    private final Deque<Runnable> arrived = new ArrayDeque<>();
    private long lastArrivalNanos;

    Pipe(Host sender, Host receiver, Consumer<Runnable> receiverThread) {
      this.sender = sender;
      this.receiver = receiver;
      this.receiverThread = receiverThread;
    }

    void send(Runnable delivery) {
      long nowNanos = simulation.getEvents().getNowNanos();
      lastArrivalNanos =
          Math.max(
              lastArrivalNanos, nowNanos + simulation.getLinks().drawDelayNanos(sender, receiver));
      simulation
          .getEvents()
          .schedule(
              lastArrivalNanos - nowNanos,
              () -> {
                arrived.add(delivery);
                drain();
              });
    }

    void drain() {
      while (!arrived.isEmpty() && !simulation.getLinks().isCut(sender, receiver)) {
        receiverThread.accept(arrived.removeFirst());
      }
    }
  }

  private final class Stream implements FrameStream {
    private final @Nullable SimulatedReplica replica;
    private final FrameListener listener;
    private @Nullable Pipe upstream;
    private @Nullable Session session;
    private boolean closed;

    // The replica's side: what it has received and not read.
    private final Deque<Consumer<Session>> unreadEvents = new ArrayDeque<>();
    private int readFrameCount;
    private @Nullable SimulatedStage apiStage;

    Stream(@Nullable SimulatedReplica replica, FrameListener listener) {
      this.replica = replica;
      this.listener = listener;
    }

    void open() {
      SimulatedProcess server = replica == null ? null : replica.findProcess();
      if (replica == null || server == null) {
        process.schedule(POLL_NANOS / 10, () -> reportClosed("connection refused"));
        return;
      }
      SessionAcceptor api = replica.getApi();
      Pipe downstream = new Pipe(replica.getHost(), host, process::runTask);
      apiStage = server.getStage(StageId.API);
      upstream = new Pipe(host, replica.getHost(), apiStage::runTask);
      upstream.send(() -> session = api.openSession(createSink(server, downstream)));
      poll(server, upstream, downstream);
    }

    @Override
    public PublicKey getPeerIdentityKey() {
      return Objects.requireNonNull(replica).getMember().identityKey();
    }

    @Override
    public void send(ClientFrame frame) {
      sendToSession(target -> target.onFrame(frame));
    }

    @Override
    public void close() {
      sendToSession(Session::close);
      closed = true;
    }

    private void sendToSession(Consumer<Session> delivery) {
      if (upstream != null && !closed) {
        upstream.send(
            () -> {
              unreadEvents.add(delivery);
              if (readFrameCount < FRAMES_PER_READ) {
                readEvents();
              }
            });
      }
    }

    /** Like the server's transport, it asks the session for a pause after each group of frames. */
    private void readEvents() {
      Session target = Objects.requireNonNull(session);
      while (!unreadEvents.isEmpty()) {
        unreadEvents.remove().accept(target);
        if (++readFrameCount == FRAMES_PER_READ) {
          long pauseNanos = target.getPauseNanos();
          if (pauseNanos > 0) {
            Objects.requireNonNull(apiStage).schedule(pauseNanos, this::endPause);
            return;
          }
          readFrameCount = 0;
        }
      }
    }

    private void endPause() {
      readFrameCount = 0;
      readEvents();
    }

    private void poll(SimulatedProcess server, Pipe up, Pipe down) {
      up.drain();
      down.drain();
      if (!server.isAlive()) {
        down.send(() -> reportClosed("connection reset"));
      }
      if (!closed || (server.isAlive() && !up.arrived.isEmpty())) {
        process.schedule(POLL_NANOS, () -> poll(server, up, down));
      }
    }

    private FrameSink createSink(SimulatedProcess server, Pipe downstream) {
      return new FrameSink() {
        @Override
        public void send(ServerFrame frame) {
          server.checkConfinement(StageId.API);
          downstream.send(
              () -> {
                if (!closed) {
                  listener.onFrame(frame);
                }
              });
        }

        @Override
        public boolean isWritable() {
          return true;
        }

        @Override
        public void close() {
          downstream.send(() -> reportClosed("the replica closed the stream"));
        }
      };
    }

    private void reportClosed(String reason) {
      if (!closed) {
        close();
        listener.onClosed(reason);
      }
    }
  }
}
