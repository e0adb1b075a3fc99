package io.kestrel.core.deadline;

import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * The own region's voters' bounds on the other regions' clocks, for a replica that lacks readings
 * of its own. Of f + 1 bounds, one is a correct voter's. A voter answers only from its own
 * readings, and after the query was sent, so no delay makes a bound too low.
 */
public final class PeerClockBounds {
  private static final long QUERY_INTERVAL_MILLIS = 1_000;

  /** An answer counts for this many query intervals. */
  private static final int MAX_MISSED_ANSWER_COUNT = 12;

  /** Keeps sums with a bound from overflowing. */
  private static final long MAX_BOUND_MILLIS = Long.MAX_VALUE / 2;

  private record Bound(int clusterId, long maxTimeMillis) implements Encodable {
    static Bound decode(ByteReader reader) {
      // A correct peer can pass on any reading of a liar.
      return new Bound(reader.readShort(), Math.clamp(reader.readLong(), 0, MAX_BOUND_MILLIS));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeShort(clusterId).writeLong(maxTimeMillis);
    }
  }

  /**
   * The message of {@link Topic#CLOCK_BOUNDS}.
   *
   * @param queryMillis the monotonic time of the replica that sent the query
   * @param bounds empty in a query
   */
  private record Message(boolean isQuery, long queryMillis, List<Bound> bounds)
      implements Encodable {
    static Message decode(ByteReader reader) {
      return new Message(
          reader.readBoolean(),
          reader.readLong(),
          reader.readList(ChainHeights.MAX_CLUSTER_COUNT, Bound::decode));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeBoolean(isQuery).writeLong(queryMillis).writeList(bounds);
    }
  }

  private record Answer(long queryMillis, Map<Integer, Long> offsetsMillisByClusterId) {}

  private final ChainStore chains;
  private final PeerDirectory directory;
  private final Network network;
  private final Scheduler scheduler;
  private final Map<PublicKey, Answer> answersByPeer = new HashMap<>();
  private Map<Integer, Long> ownOffsetsMillisByClusterId = Map.of();
  private long firstQueryMillis = Long.MAX_VALUE;
  private long nextQueryMillis = Long.MIN_VALUE;

  public PeerClockBounds(
      ChainStore chains, PeerDirectory directory, Network network, Scheduler scheduler) {
    this.chains = chains;
    this.directory = directory;
    this.network = network;
    this.scheduler = scheduler;
  }

  public void onMessage(PublicKey sender, byte[] bytes) {
    Message message = ByteReader.decode(bytes, Message::decode);
    long queryMillis = message.queryMillis();
    long nowMillis = getMonotonicMillis();
    if (message.isQuery()) {
      List<Bound> bounds = new ArrayList<>();
      ownOffsetsMillisByClusterId.forEach(
          (clusterId, offsetMillis) -> bounds.add(new Bound(clusterId, offsetMillis + nowMillis)));
      network.send(sender, Topic.CLOCK_BOUNDS, new Message(false, queryMillis, bounds).toBytes());
    } else if (queryMillis >= firstQueryMillis && queryMillis <= nowMillis) {
      // Any other message answers a query of an earlier process.
      Map<Integer, Long> offsetsMillis = new HashMap<>();
      for (Bound bound : message.bounds()) {
        offsetsMillis.put(bound.clusterId(), bound.maxTimeMillis() - queryMillis);
      }
      answersByPeer.put(sender, new Answer(queryMillis, offsetsMillis));
    }
  }

  /** Sets the most by which the own readings show each region ahead of the monotonic clock. */
  void setOwnOffsets(Map<Integer, Long> offsetsMillisByClusterId) {
    ownOffsetsMillisByClusterId = offsetsMillisByClusterId;
  }

  /** Queries the other voters of the own region, at most once in each interval. */
  void queryVoters() {
    long nowMillis = getMonotonicMillis();
    if (nowMillis < nextQueryMillis) {
      return;
    }
    firstQueryMillis = Math.min(firstQueryMillis, nowMillis);
    nextQueryMillis = nowMillis + directory.scaleInterval(QUERY_INTERVAL_MILLIS);
    answersByPeer.keySet().removeIf(peer -> !directory.isLocalPeer(peer));
    byte[] query = new Message(true, nowMillis, List.of()).toBytes();
    for (PublicKey voter : directory.getVoters(chains.getOwnClusterId())) {
      if (!voter.equals(directory.getIdentityKey())) {
        network.send(voter, Topic.CLOCK_BOUNDS, query);
      }
    }
  }

  /**
   * Returns the (f + 1)-th lowest bound on a region's clocks, or {@link MajorityClock#UNBOUNDED}.
   */
  long computeMaxTimeMillis(int clusterId) {
    long nowMillis = getMonotonicMillis();
    long minQueryMillis =
        nowMillis - MAX_MISSED_ANSWER_COUNT * directory.scaleInterval(QUERY_INTERVAL_MILLIS);
    List<Voter> voters = chains.getChain(chains.getOwnClusterId()).getConfiguration().voters();
    return voters.stream()
        .map(voter -> answersByPeer.get(voter.getIdentityKey()))
        .filter(answer -> answer != null && answer.queryMillis() >= minQueryMillis)
        .map(answer -> answer.offsetsMillisByClusterId().get(clusterId))
        .filter(Objects::nonNull)
        .mapToLong(offsetMillis -> offsetMillis + nowMillis)
        .sorted()
        .skip(Configuration.computeFaultTolerance(voters.size()))
        .findFirst()
        .orElse(MajorityClock.UNBOUNDED);
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getMonotonicNanos());
  }
}
