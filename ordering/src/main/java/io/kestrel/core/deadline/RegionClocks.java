package io.kestrel.core.deadline;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ClusterClock;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Upper bounds on the other regions' clocks, from readings that this replica requests from their
 * voters. A header's timestamp is only its leader's claim, which voters accept although it is
 * seconds early. Of f + 1 readings, one is a correct voter's.
 *
 * <p>A reading was taken after its query was sent, so no delay makes a bound too low. The queries
 * start with the first deadline that this replica sees.
 */
public final class RegionClocks {
  /** Exceeds the time by which {@link ClusterClock} lets a leader date a batch early. */
  private static final long MAX_BACKDATING_MILLIS = 15_000;

  private static final long QUERY_INTERVAL_MILLIS = 5_000;

  /**
   * Applies until a voter's second reading, since the first has waited for a handshake, and to an
   * unanswered query while the voter's chain returns.
   */
  private static final long INITIAL_QUERY_INTERVAL_MILLIS = 1_000;

  /** Spreads the handshakes of a large network. */
  private static final int MAX_QUERIES_PER_TICK = 16;

  /** A reading counts until its region's chain has gone on for this many query intervals. */
  private static final int MAX_MISSED_READING_COUNT = 12;

  /** Two clocks drift apart by at most one part in this many. */
  private static final long DRIFT_DIVISOR = 1_000;

  /**
   * The message of {@link Topic#CLOCK_READINGS}.
   *
   * @param queryMillis the monotonic time of the replica that sent the query
   * @param clockMillis the voter's reading, or 0 in a query
   */
  private record Message(boolean isQuery, long queryMillis, long clockMillis) implements Encodable {
    static Message decode(ByteReader reader) {
      return new Message(
          reader.readBoolean(), reader.readLong(), reader.readNonNegativeLong("clockMillis"));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeBoolean(isQuery).writeLong(queryMillis).writeLong(clockMillis);
    }
  }

  /** The offsets of one region's voters, in ascending order. */
  private record Readings(List<Long> offsetsMillis, int faultTolerance) {
    boolean hasBound() {
      return offsetsMillis.size() > faultTolerance;
    }

    /** Returns whether liars cannot make the bound late either. */
    boolean isSufficient() {
      return offsetsMillis.size() > 2 * faultTolerance;
    }

    long getMaxOffsetMillis() {
      return offsetsMillis.get(faultTolerance);
    }
  }

  /** All times are by this replica's monotonic clock. */
  private static final class VoterClock {
    final long firstQueryMillis;
    long lastQueryMillis;
    long nextQueryMillis;
    long readingCount;
    long lastReadingMillis;

    /** The most by which the voter's clock is ahead of the monotonic clock. */
    long maxOffsetMillis;

    VoterClock(long nowMillis) {
      firstQueryMillis = nowMillis;
      lastQueryMillis = nowMillis;
      nextQueryMillis = nowMillis;
    }

    void expediteUnansweredQuery() {
      if (lastReadingMillis < lastQueryMillis) {
        nextQueryMillis =
            Math.min(nextQueryMillis, lastQueryMillis + INITIAL_QUERY_INTERVAL_MILLIS);
      }
    }

    /** Keeps the earlier bound if it is tighter, unless the reading shows that it is too low. */
    void recordReading(Message reading, long nowMillis) {
      long earlierMillis = maxOffsetMillis + (nowMillis - lastReadingMillis) / DRIFT_DIVISOR;
      maxOffsetMillis = reading.clockMillis() - reading.queryMillis();
      if (readingCount++ > 0 && earlierMillis >= reading.clockMillis() - nowMillis) {
        maxOffsetMillis = Math.min(maxOffsetMillis, earlierMillis);
      }
      lastReadingMillis = nowMillis;
    }
  }

  private final ChainStore chains;
  private final ViewHolder views;
  private final PeerDirectory directory;
  private final ClusterClock clusterClock;
  private final PeerClockBounds peerBounds;
  private final Network network;
  private final Scheduler scheduler;
  private Map<PublicKey, VoterClock> clocksByVoter = new LinkedHashMap<>();
  private boolean isQuerying;

  public RegionClocks(
      ChainStore chains,
      ViewHolder views,
      PeerDirectory directory,
      ClusterClock clusterClock,
      PeerClockBounds peerBounds,
      Network network,
      Scheduler scheduler) {
    this.chains = chains;
    this.views = views;
    this.directory = directory;
    this.clusterClock = clusterClock;
    this.peerBounds = peerBounds;
    this.network = network;
    this.scheduler = scheduler;
  }

  public void start() {
    scheduler.schedulePeriodically(
        Scheduler.TICK_NANOS,
        () -> {
          if (isQuerying || views.getLedger().getReservationCount() > 0) {
            sendQueries();
          }
        });
  }

  public void onMessage(PublicKey sender, byte[] bytes) {
    Message message = ByteReader.decode(bytes, Message::decode);
    if (message.isQuery()) {
      Message reading = new Message(false, message.queryMillis(), readOwnClockMillis());
      network.send(sender, Topic.CLOCK_READINGS, reading.toBytes());
      return;
    }
    if (message.clockMillis() > Long.MAX_VALUE / 2) {
      throw new VerificationException(
          "clockMillis=%d, expected at most %d"
              .formatted(message.clockMillis(), Long.MAX_VALUE / 2));
    }
    VoterClock clock = clocksByVoter.get(sender);
    long nowMillis = getMonotonicMillis();
    // Any other reading answers a query of an earlier process.
    if (clock != null
        && message.queryMillis() >= clock.firstQueryMillis
        && message.queryMillis() <= nowMillis) {
      clock.recordReading(message, nowMillis);
    }
  }

  /**
   * Returns an upper bound on the clocks of another region, even if its leader lies.
   *
   * @param headerTimeMillis the bound if the timestamps of its headers are true
   */
  long computeMaxTimeMillis(Chain foreign, long headerTimeMillis) {
    if (!views.getLedger().getRules().hasDeadlineVotes()) {
      return headerTimeMillis;
    }
    if (!isQuerying) {
      sendQueries();
    }
    if (headerTimeMillis == MajorityClock.UNBOUNDED) {
      return headerTimeMillis;
    }
    Readings readings = collectReadings(foreign);
    long timeMillis =
        readings.hasBound()
            ? readings.getMaxOffsetMillis() + getMonotonicMillis()
            : MajorityClock.UNBOUNDED;
    if (!readings.isSufficient()) {
      // The selected reading, if any, may be a liar's and arbitrarily late.
      timeMillis = Math.min(timeMillis, headerTimeMillis + MAX_BACKDATING_MILLIS);
      timeMillis = Math.min(timeMillis, peerBounds.computeMaxTimeMillis(foreign.getClusterId()));
    }
    return Math.max(headerTimeMillis, timeMillis);
  }

  private Readings collectReadings(Chain foreign) {
    long minReadingMillis =
        TimeUnit.NANOSECONDS.toMillis(foreign.getLastLink().getArrivalNanos())
            - MAX_MISSED_READING_COUNT * directory.scaleInterval(QUERY_INTERVAL_MILLIS);
    Configuration configuration = foreign.getConfiguration();
    List<Long> offsetsMillis =
        configuration.voters().stream()
            .map(voter -> clocksByVoter.get(voter.getIdentityKey()))
            .filter(Objects::nonNull)
            .filter(clock -> clock.readingCount > 0 && clock.lastReadingMillis >= minReadingMillis)
            .map(clock -> clock.maxOffsetMillis)
            .sorted()
            .toList();
    return new Readings(
        offsetsMillis, Configuration.computeFaultTolerance(configuration.voters().size()));
  }

  /** The median corrects a slow clock, but is too early if the peers' reports were delayed. */
  private long readOwnClockMillis() {
    Chain own = chains.findOwnChain();
    return Math.max(
        scheduler.getWallClockMillis(), own == null ? 0 : clusterClock.computeMedianMillis(own));
  }

  /** A replica of an earlier release does not know the topic, and cannot run these rules. */
  private void sendQueries() {
    if (!views.getLedger().getRules().hasDeadlineVotes()) {
      return;
    }
    isQuerying = true;
    long nowMillis = getMonotonicMillis();
    updateVoters(nowMillis);
    updatePeerBounds();
    byte[] query = new Message(true, nowMillis, 0).toBytes();
    clocksByVoter.entrySet().stream()
        .filter(entry -> entry.getValue().nextQueryMillis <= nowMillis)
        .sorted(Comparator.comparingLong(entry -> entry.getValue().nextQueryMillis))
        .limit(MAX_QUERIES_PER_TICK)
        .forEachOrdered(
            entry -> {
              VoterClock clock = entry.getValue();
              clock.lastQueryMillis = nowMillis;
              clock.nextQueryMillis =
                  nowMillis
                      + (clock.readingCount < 2
                          ? INITIAL_QUERY_INTERVAL_MILLIS
                          : directory.scaleInterval(QUERY_INTERVAL_MILLIS));
              network.send(entry.getKey(), Topic.CLOCK_READINGS, query);
            });
  }

  private void updateVoters(long nowMillis) {
    Map<PublicKey, VoterClock> clocks = new LinkedHashMap<>();
    for (Chain chain : listForeignChains()) {
      // The first batch after a long absence makes all readings of its region too old.
      boolean isReturning = chain.isReturning(scheduler.getMonotonicNanos());
      for (Voter voter : chain.getConfiguration().voters()) {
        VoterClock clock = clocksByVoter.get(voter.getIdentityKey());
        if (clock != null && isReturning) {
          clock.expediteUnansweredQuery();
        }
        clocks.put(voter.getIdentityKey(), clock == null ? new VoterClock(nowMillis) : clock);
      }
    }
    clocksByVoter = clocks;
  }

  private void updatePeerBounds() {
    Map<Integer, Long> offsetsMillis = new LinkedHashMap<>();
    for (Chain chain : listForeignChains()) {
      Readings readings = collectReadings(chain);
      if (readings.hasBound()) {
        offsetsMillis.put(chain.getClusterId(), readings.getMaxOffsetMillis());
      }
      if (!readings.isSufficient()) {
        peerBounds.queryVoters();
      }
    }
    peerBounds.setOwnOffsets(offsetsMillis);
  }

  private List<Chain> listForeignChains() {
    return views.getLedger().getTopology().acceptorIds().stream()
        .filter(clusterId -> clusterId != chains.getOwnClusterId())
        .map(chains::findChain)
        .filter(Objects::nonNull)
        .toList();
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getMonotonicNanos());
  }
}
