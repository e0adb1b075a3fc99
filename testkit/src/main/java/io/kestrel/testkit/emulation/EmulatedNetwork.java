package io.kestrel.testkit.emulation;

import io.kestrel.core.runtime.ForwardingListener;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.NetworkListener;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * Delays, throttles and cuts a replica's links. The sender holds a message for the one-way delay
 * and then passes it to the real transport, so emulation needs no proxy, copy or thread. It can
 * only add latency: when the ordering thread is busy, a message leaves late, and that error is
 * measured. A cut link loses messages silently. Used on the ordering thread.
 */
public final class EmulatedNetwork implements Network {
  private static final long MAX_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Network transport;
  private final Scheduler scheduler;
  private final SplittableRandom random = new SplittableRandom();
  private final Map<String, WideAreaLink> linksByRegion = new HashMap<>();
  private final Map<PublicKey, WideAreaLink> linksByPeer = new HashMap<>();
  private final Bottleneck uplink = new Bottleneck(MAX_BACKLOG_NANOS);
  private final Bottleneck downlink = new Bottleneck(MAX_BACKLOG_NANOS);
  private final DelayLine inboundLine;
  private final Histogram delayErrorMicros = Histograms.createEmpty();
  private LinkConditions conditions = LinkConditions.UNIMPAIRED;
  private long wideAreaBytesSent;

  private final class WideAreaLink {
    final DelayLine line =
        new DelayLine(scheduler, lateNanos -> delayErrorMicros.recordValue(lateNanos / 1000));
    long delayNanos;
    boolean isCut;
  }

  public EmulatedNetwork(Network transport, Scheduler scheduler) {
    this.transport = transport;
    this.scheduler = scheduler;
    inboundLine = new DelayLine(scheduler, _ -> {});
  }

  public void setConditions(LinkConditions newConditions) {
    conditions = newConditions;
    uplink.setRate(conditions.megabitsPerSecond());
    downlink.setRate(conditions.megabitsPerSecond());
    for (LinkConditions.Route route : conditions.routes()) {
      WideAreaLink link = linksByRegion.computeIfAbsent(route.region(), _ -> new WideAreaLink());
      link.delayNanos = route.delayNanos();
      link.isCut = route.cut();
      route.peerKeys().forEach(key -> linksByPeer.put(PublicKey.parseHex(key), link));
    }
  }

  /** Returns the size of the messages sent to other regions, without framing and TLS. */
  public long getWideAreaBytesSent() {
    return wideAreaBytesSent;
  }

  /** Returns how late each wide-area message left, since the previous call. */
  public Histogram takeDelayErrorMicros() {
    Histogram interval = delayErrorMicros.copy();
    delayErrorMicros.reset();
    return interval;
  }

  @Override
  public void start(NetworkListener listener) {
    transport.start(new InboundFilter(listener));
  }

  @Override
  public void send(PublicKey peer, Topic topic, byte[] message) {
    if (conditions.isolated()) {
      return;
    }
    WideAreaLink link = linksByPeer.get(peer);
    if (link == null) {
      transport.send(peer, topic, message);
      return;
    }
    long delayNanos =
        link.isCut
            ? Bottleneck.DROPPED
            : uplink.admitMessage(scheduler.getMonotonicNanos(), message.length);
    if (delayNanos == Bottleneck.DROPPED) {
      return;
    }
    wideAreaBytesSent += message.length;
    delayNanos += link.delayNanos + random.nextLong(conditions.jitterNanos() + 1);
    if (delayNanos == 0 && link.line.isEmpty()) {
      transport.send(peer, topic, message);
    } else {
      link.line.addDelivery(delayNanos, () -> transport.send(peer, topic, message));
    }
  }

  @Override
  public void connectToSeed(String address) {
    transport.connectToSeed(address);
  }

  private final class InboundFilter extends ForwardingListener {
    InboundFilter(NetworkListener listener) {
      super(listener);
    }

    @Override
    public void onMessage(PublicKey peer, Topic topic, byte[] message) {
      if (conditions.isolated()) {
        return;
      }
      boolean mayWait = conditions.megabitsPerSecond() > 0 || !inboundLine.isEmpty();
      if (!mayWait || !linksByPeer.containsKey(peer)) {
        super.onMessage(peer, topic, message);
        return;
      }
      long delayNanos = downlink.admitMessage(scheduler.getMonotonicNanos(), message.length);
      if (delayNanos != Bottleneck.DROPPED) {
        inboundLine.addDelivery(delayNanos, () -> super.onMessage(peer, topic, message));
      }
    }
  }
}
