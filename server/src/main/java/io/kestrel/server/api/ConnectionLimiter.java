package io.kestrel.server.api;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.kestrel.core.api.session.HolderTable;
import io.kestrel.core.runtime.MemoryBudget;
import io.kestrel.protocol.grpc.EmptyFlushFilter;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.support.OpenFileLimit;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what clients take of the API stage's thread and of the process's direct memory: the rate
 * of handshakes, the number of connections, and the size of all their buffers. At a limit it closes
 * a connection of the principal that holds the most. It is a handler of the listening channel.
 */
final class ConnectionLimiter extends ChannelInboundHandlerAdapter {

  private static final int MAX_BUFFER_BYTES =
      new MemoryBudget(Runtime.getRuntime().maxMemory()).scaleLimit(96 << 20);

  // The delay after each accepted connection, by its thread. Further ones wait in the kernel's
  // backlog.
  private static final long STAGE_LOOP_ACCEPT_INTERVAL_MICROS = 2_000;
  private static final long SOCKET_LOOP_ACCEPT_INTERVAL_MICROS = 500;

  /** A connection that is closed without a handshake costs so little that many share one delay. */
  private static final int REFUSALS_PER_ACCEPT_INTERVAL = 32;

  private final EventLoop stageLoop;
  private final Diagnostics diagnostics;
  private final long maxConnectionCount = OpenFileLimit.computeClientConnectionLimit();
  private final PooledByteBufAllocator pool = new PooledByteBufAllocator(true);
  private final HandshakeQuota handshakeQuota = new HandshakeQuota();
  private final AtomicLong totalBufferBytes = new AtomicLong();
  private final Map<Addresses, Connection> connections = new ConcurrentHashMap<>();

  /** The connections that are not evicted. Guarded by itself. */
  private final HolderTable<Connection> holders = new HolderTable<>();

  /** Used on the accepting thread. */
  private long refusalCount;

  private record Addresses(@Nullable SocketAddress local, @Nullable SocketAddress remote) {}

  ConnectionLimiter(EventLoop stageLoop, Diagnostics diagnostics) {
    this.stageLoop = stageLoop;
    this.diagnostics = diagnostics;
  }

  /** Returns the connection of a stream with {@code attributes}, or null if it has closed. */
  @Nullable Connection findConnection(Attributes attributes) {
    return connections.get(
        new Addresses(
            attributes.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR),
            attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)));
  }

  int getConnectionCount() {
    return connections.size();
  }

  long getBufferBytes() {
    return totalBufferBytes.get();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel channel = (Channel) accepted;
    if (!handshakeQuota.admitHandshake(
        channel.remoteAddress(), context.executor().ticker().nanoTime())) {
      refuseConnection(context.channel(), channel);
      return;
    }
    ChannelConfig listenerConfig = context.channel().config().setAutoRead(false);
    synchronized (holders) {
      if (holders.getItemCount() >= maxConnectionCount) {
        holders
            .selectByCount()
            .evictConnection("connectionCount=" + maxConnectionCount + " is at its limit");
      }
    }
    new Connection(channel).register();
    context.fireChannelRead(channel);
    resumeAccepting(listenerConfig, channel.eventLoop());
  }

  private void refuseConnection(Channel listener, Channel channel) {
    diagnostics.recordRejection(
        "api_connection_evicted",
        "source=%s has exceeded the handshake quota of a host that has not authenticated",
        channel.remoteAddress());
    // The channel has no event loop yet.
    channel.unsafe().closeForcibly();
    if (++refusalCount % REFUSALS_PER_ACCEPT_INTERVAL == 0) {
      resumeAccepting(listener.config().setAutoRead(false), listener.eventLoop());
    }
  }

  /** Uses the timer of the loop that runs the handshake, so a busy loop gets fewer of them. */
  private void resumeAccepting(ChannelConfig listenerConfig, EventLoop loop) {
    long delayMicros =
        loop.equals(stageLoop)
            ? STAGE_LOOP_ACCEPT_INTERVAL_MICROS
            : SOCKET_LOOP_ACCEPT_INTERVAL_MICROS;
    var _ =
        loop.schedule(() -> listenerConfig.setAutoRead(true), delayMicros, TimeUnit.MICROSECONDS);
  }

  /** Evicts connections until the others' buffers are within the limit. Runs on any thread. */
  void enforceBufferLimit() {
    if (totalBufferBytes.get() <= MAX_BUFFER_BYTES) {
      return;
    }
    synchronized (holders) {
      Connection largest;
      while ((largest =
              holders.selectBySize(connection -> connection.bufferBytes.get(), MAX_BUFFER_BYTES))
          != null) {
        largest.evictConnection(
            "all clients have bufferBytes=%d, expected at most %d"
                .formatted(totalBufferBytes.get(), MAX_BUFFER_BYTES));
      }
    }
  }

  /** One client's connection, and the first handler of its channel. */
  final class Connection extends ChannelInboundHandlerAdapter {
    private final Channel channel;
    private final AtomicLong bufferBytes = new AtomicLong();
    private final InputMeter inputMeter = new InputMeter(this::addBufferBytes);

    /** One name per authenticated stream; the first holds the connection. Guarded by holders. */
    private final List<String> holderNames = new ArrayList<>(1);

    private volatile boolean isEvicted;
    private boolean hasInputMeter;

    private Connection(Channel channel) {
      this.channel = channel;
    }

    private void register() {
      Addresses addresses = new Addresses(channel.localAddress(), channel.remoteAddress());
      channel.config().setAllocator(new MeteredAllocator(pool, this::addBufferBytes));
      EmptyFlushFilter.installAboveTls(channel.pipeline());
      channel.pipeline().addFirst(this);
      connections.put(addresses, this);
      synchronized (holders) {
        holders.putItem(this, HolderTable.ANONYMOUS);
      }
      channel
          .closeFuture()
          .addListener(
              _ -> {
                connections.remove(addresses, this);
                synchronized (holders) {
                  holders.removeItem(this);
                }
              });
    }

    /** Runs {@code task} on the connection's thread: at once, if that is the caller's. */
    void runTask(Runnable task) {
      if (!channel.eventLoop().inEventLoop()) {
        queueTask(task);
        return;
      }
      try {
        task.run();
      } catch (RuntimeException exception) {
        evictConnection("a stream failed with " + exception);
      }
    }

    void queueTask(Runnable task) {
      try {
        channel.eventLoop().execute(() -> runTask(task));
      } catch (RejectedExecutionException _) {
        // The endpoint has shut down, and closed the connection.
      }
    }

    /** Runs on the connection's thread, after gRPC may have consumed input. */
    void measureInput() {
      inputMeter.measureStreams();
    }

    void addBufferBytes(long addedBytes) {
      bufferBytes.addAndGet(addedBytes);
      totalBufferBytes.addAndGet(addedBytes);
    }

    /** Notes that the holder of one of the connection's streams has changed. */
    void replaceHolder(String oldName, String newName) {
      synchronized (holders) {
        holderNames.remove(oldName);
        if (!newName.equals(HolderTable.ANONYMOUS)) {
          holderNames.add(newName);
          handshakeQuota.recordAuthentication(channel.remoteAddress());
        }
        if (holders.findHolder(this) != null) {
          holders.putItem(
              this, holderNames.isEmpty() ? HolderTable.ANONYMOUS : holderNames.getFirst());
        }
      }
    }

    /** Closes the socket, and drops what the client has not read. */
    void evictConnection(String reason) {
      synchronized (holders) {
        String holderName = holders.findHolder(this);
        if (holderName == null) {
          return;
        }
        diagnostics.recordRejection(
            "api_connection_evicted",
            "source=%s of holder %s with bufferBytes=%d: %s",
            channel.remoteAddress(),
            holderName,
            bufferBytes.get(),
            reason);
        holders.removeItem(this);
      }
      isEvicted = true;
      // Not through the pipeline, where TLS and gRPC would wait for the unsent data.
      queueTask(() -> channel.unsafe().close(channel.voidPromise()));
    }

    /** Inserts the meter between TLS and HTTP/2, unless it is there. */
    private void addInputMeter(ChannelPipeline pipeline) {
      if (!hasInputMeter) {
        hasInputMeter = true;
        String tlsName = pipeline.context(SslHandler.class).name();
        pipeline.addAfter(tlsName, null, inputMeter);
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object buffer) {
      enforceBufferLimit();
      if (isEvicted) {
        ReferenceCountUtil.release(buffer);
      } else {
        addInputMeter(context.pipeline());
        context.fireChannelRead(buffer);
      }
    }
  }
}
