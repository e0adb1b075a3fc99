package io.kestrel.server.transport;

import io.kestrel.core.health.HostProbe;
import io.kestrel.core.runtime.Backoff;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.DecoderException;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The send queue and the connections to one peer, for one traffic class. Used on that class's event
 * loop.
 *
 * <p>A link dials only when it has a message and no connection. If both ends dial at once, both
 * read from both connections and send on the one that the lower identity key dialed. The other gets
 * no keepalives and times out, so nothing in flight on it is lost.
 */
final class Link implements Connection.Owner {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final PublicKey peer;
  private final boolean prefersOutbound;
  private final LinkTable table;
  private final EventLoop loop;
  private final TransportLimits limits;
  private final Diagnostics diagnostics;
  private final SendQueue queue = new SendQueue();
  private final Runnable flushTask = this::flush;
  private final Backoff dialBackoff = new Backoff(MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);

  /** Null for a peer that is not a known replica, which only its own connection reaches. */
  private @Nullable String address;

  private @Nullable Connection inbound;
  private @Nullable Connection outbound;
  private boolean dialing;
  private boolean backingOff;
  private boolean flushScheduled;

  private int connectedTicks;
  private int idleTicks;

  /** The ticks since the queue was last empty. */
  private int backlogTicks;

  private String lastDialError = "";

  Link(
      PublicKey peer,
      boolean prefersOutbound,
      LinkTable table,
      EventLoop loop,
      TransportLimits limits,
      Diagnostics diagnostics) {
    this.peer = peer;
    this.prefersOutbound = prefersOutbound;
    this.table = table;
    this.loop = loop;
    this.limits = limits;
    this.diagnostics = diagnostics;
  }

  /** Records the peer's address. Null keeps the last one, which a seed connection may have set. */
  void updateAddress(@Nullable String newAddress) {
    if (newAddress != null) {
      address = newAddress;
    }
  }

  @Nullable String getAddress() {
    return address;
  }

  boolean isKnownPeer() {
    return address != null;
  }

  boolean isConnected() {
    return inbound != null || outbound != null;
  }

  /** Returns whether the link holds nothing that a new link to the same peer would lack. */
  boolean isDisposable() {
    return !isConnected() && !dialing && (!isKnownPeer() || idleTicks >= limits.idleTimeoutTicks());
  }

  HostProbe.PacketCounts takePacketCounts() {
    Connection connection = findSendingConnection();
    return connection == null ? HostProbe.PacketCounts.ZERO : connection.takePacketCounts();
  }

  int getQueuedBytes() {
    return queue.getMemoryBytes();
  }

  /** Returns the size of the queue, weighted by how long the peer has been behind. */
  long computeBacklogWeight() {
    return (backlogTicks + 1L) * getQueuedBytes();
  }

  long measureUnsharedBytes(Set<byte[]> countedMessages) {
    return queue.measureUnsharedBytes(countedMessages);
  }

  void send(Topic topic, byte[] message, int maxQueuedBytes) {
    idleTicks = 0;
    if (queue.isEmpty()) {
      backlogTicks = 0;
    }
    if (!queue.offer(topic, message, maxQueuedBytes)) {
      diagnostics.countEvent("peer_send_queue_full");
    } else if (isConnected()) {
      scheduleFlush();
    } else {
      dialIfNeeded();
    }
  }

  /** Keeps the connection open for the fallback, fetches and the next handshake. */
  void recordDatagramTraffic() {
    idleTicks = 0;
  }

  /** Adopts {@code connection}. It replaces one of the same direction, which the peer has lost. */
  void attach(Connection connection) {
    boolean wasConnected = isConnected();
    Connection replaced = connection.isOutbound() ? outbound : inbound;
    if (replaced != null) {
      replaced.close();
    }
    setConnection(connection.isOutbound(), connection);
    idleTicks = 0;
    lastDialError = "";
    if (!wasConnected) {
      connectedTicks = 0;
      table.getListener().onConnected(peer);
    }
    connection.start(this);
  }

  void onTick() {
    backlogTicks = queue.isEmpty() ? 0 : backlogTicks + 1;
    if (++idleTicks >= limits.idleTimeoutTicks()) {
      disconnect();
      return;
    }
    checkReadTimeout(inbound);
    checkReadTimeout(outbound);
    Connection connection = findSendingConnection();
    if (connection == null) {
      return;
    }
    // A keepalive inside a partly written frame would corrupt the stream.
    if (queue.isEmpty()) {
      connection.countWriteTick(limits.keepaliveTicks());
    }
    if (++connectedTicks >= limits.keepaliveTicks()) {
      dialBackoff.reset();
    }
  }

  /** Also disconnects, because the first frame may be partly written. */
  void dropQueue() {
    queue.clear();
    disconnect();
  }

  void disconnect() {
    closeConnection(inbound);
    closeConnection(outbound);
  }

  @Override
  public int getMaxMessageBytes() {
    return isKnownPeer() ? Network.MAX_MESSAGE_BYTES : limits.maxUnknownPeerMessageBytes();
  }

  @Override
  public void onMessage(Connection connection, Topic topic, byte[] message) {
    idleTicks = 0;
    if (isKnownPeer() || table.getUnknownPeerThrottle().tryAdmitMessage()) {
      table.getListener().onMessage(connection, topic, message);
    }
  }

  @Override
  public void onInput(Connection connection, int inputBytes, int frameCount) {
    if (isKnownPeer()) {
      table.getKnownPeerThrottle().countInput(connection, inputBytes, frameCount);
    } else {
      table.getUnknownPeerThrottle().countInput(connection, inputBytes);
    }
  }

  @Override
  public void onWritable() {
    scheduleFlush();
  }

  @Override
  public void onClosed(Connection connection, @Nullable Throwable cause) {
    if (cause instanceof DecoderException) {
      diagnostics.recordRejection(
          "peer_frame_invalid", "peer=%s: %s", peer, String.valueOf(cause.getMessage()));
    }
    setConnection(connection.isOutbound(), null);
    if (!isConnected()) {
      diagnostics.countEvent("peer_disconnected");
      handleOutage();
    }
  }

  private @Nullable Connection findSendingConnection() {
    return inbound == null || (prefersOutbound && outbound != null) ? outbound : inbound;
  }

  @SuppressWarnings("ReferenceEquality")
  private void setConnection(boolean isOutbound, @Nullable Connection connection) {
    Connection previous = findSendingConnection();
    if (isOutbound) {
      outbound = connection;
    } else {
      inbound = connection;
    }
    if (findSendingConnection() != previous) {
      queue.rewindFirstFrame();
      scheduleFlush();
    }
  }

  private void checkReadTimeout(@Nullable Connection connection) {
    if (connection != null && connection.countReadTick() > limits.readTimeoutTicks()) {
      closeConnection(connection);
    }
  }

  private void closeConnection(@Nullable Connection connection) {
    if (connection != null) {
      connection.close();
      onClosed(connection, null);
    }
  }

  /** Defers the write until the loop has handled its ready sockets, so messages share it. */
  private void scheduleFlush() {
    if (!flushScheduled && !queue.isEmpty()) {
      flushScheduled = true;
      loop.execute(flushTask);
    }
  }

  private void flush() {
    flushScheduled = false;
    Connection connection = findSendingConnection();
    if (connection != null) {
      connection.writeFrom(queue);
    }
  }

  private void dialIfNeeded() {
    if (address == null || dialing || backingOff || isConnected() || queue.isEmpty()) {
      return;
    }
    dialing = true;
    String dialedAddress = address;
    table.dial(
        dialedAddress,
        peer,
        connection -> {
          dialing = false;
          attach(connection);
        },
        error -> onDialFailed(dialedAddress, error));
  }

  private void onDialFailed(String dialedAddress, String error) {
    dialing = false;
    if (error.equals(lastDialError)) {
      diagnostics.countEvent("peer_dial_failed");
    } else {
      diagnostics.recordEvent("peer_dial_failed", "address=%s: %s", dialedAddress, error);
    }
    lastDialError = error;
    if (!isConnected()) {
      handleOutage();
    }
  }

  /**
   * Drops the queue, which would be stale by the time the peer returns, and delays the next dial.
   */
  private void handleOutage() {
    queue.clear();
    if (!backingOff) {
      backingOff = true;
      long maxDelayNanos = dialBackoff.recordFailure(System.nanoTime());
      long delayNanos = ThreadLocalRandom.current().nextLong(maxDelayNanos / 2, maxDelayNanos);
      var _ = loop.schedule(this::endBackoff, delayNanos, TimeUnit.NANOSECONDS);
    }
    table.getListener().onDisconnected(peer);
  }

  private void endBackoff() {
    backingOff = false;
    dialIfNeeded();
  }
}
