package io.kestrel.core.health;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.ReplicaLog;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.merge.MergeRules;
import io.kestrel.core.proposal.OrderingStatus;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.TimedStep;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Samples this replica's disk, event loop and connections, and exchanges the diagnosis with its
 * cluster. A peer's claim about this replica counts only if f + 1 voters make it. The thresholds
 * are explained in journal/gray-failure-diagnosis.md.
 */
public final class HealthMonitor {
  private static final long SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long HUNG_SYNC_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long SLOW_SYNC_MICROS = 50_000;
  private static final long PAUSED_SAMPLE_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MIN_PAUSED_SAMPLE_COUNT = 2;
  private static final long MAX_LOSS_PER_MILLION = 5_000;
  private static final int MEDIAN_SAMPLE_COUNT = 5;
  private static final Set<Cause> DEVICE_CAUSES =
      Set.of(Cause.HUNG_DISK, Cause.SLOW_DISK, Cause.PACKET_LOSS);

  /** A peer lags if it lacks what this replica had this many samples ago: 2 to 3 s. */
  private static final int LAG_SAMPLE_COUNT = 3;

  // A machine that other tenants slow down shows it in its syncs; see journal/tail-at-peak.md.
  private static final double MAX_FOLLOWER_SYNC_RATIO = 1.7;
  private static final double MAX_LEADER_SYNC_RATIO = 2.2;
  private static final long MIN_SYNC_EXCESS_MICROS = 1_200;
  private static final int MIN_COMPARED_SYNC_COUNT = 150;

  /** Above this, the time of a sync is mostly that of waiting for a core. */
  private static final int MAX_COMPARED_PRESSURE_PERCENT = 50;

  /**
   * From this median, every voter has pauses and slow syncs at times, and a role would move to one
   * that has yet to compile its code.
   */
  private static final int SATURATED_PRESSURE_PERCENT = 150;

  private final SampleWindow window;
  private final ReplicaLog log;
  private final StoreStalls stores;
  private final ChainStore chains;
  private final ViewHolder views;
  private final LongSupplier executionLagNanos;
  private final PeerDirectory directory;
  private final Supplier<@Nullable OrderingStatus> orderingStatus;
  private final LongConsumer pressureListener;
  private final Environment environment;
  private final Map<PublicKey, PeerHealth> peers = new HashMap<>();
  private final ImpairmentTracker impairment;
  private HostProbe hostProbe = HostProbe.NONE;
  private long cpuPressurePercent;
  private long medianPressurePercent;
  private long startNanos;
  private long sampleStartNanos;
  private long sampleCount;
  private long collectorPauseNanos;
  private long stalledWriteNumber;
  private long syncStallNanos;
  private boolean hasCaughtUp;
  private boolean hasReachedPeers;
  private Cause reportedCause = Cause.NONE;
  private String lastSlowSecond = "";

  public HealthMonitor(
      SampleWindow window,
      ReplicaLog log,
      StoreStalls stores,
      ChainStore chains,
      ViewHolder views,
      LongSupplier executionLagNanos,
      PeerDirectory directory,
      Supplier<@Nullable OrderingStatus> orderingStatus,
      LongConsumer pressureListener,
      Environment environment) {
    this.pressureListener = pressureListener;
    this.window = window;
    this.log = log;
    this.stores = stores;
    this.chains = chains;
    this.views = views;
    this.executionLagNanos = executionLagNanos;
    this.directory = directory;
    this.orderingStatus = orderingStatus;
    this.environment = environment;
    this.impairment = new ImpairmentTracker(environment.scheduler(), this::isMajorityImpaired);
  }

  public void setHostProbe(HostProbe probe) {
    hostProbe = probe;
  }

  public void start() {
    startNanos = getNowNanos();
    collectorPauseNanos = hostProbe.collectorPauseNanos().getAsLong();
    scheduleTick();
  }

  public void onMessage(PublicKey sender, byte[] message) {
    getPeer(sender)
        .recordReport(
            ByteReader.decode(message, HealthReport::decode),
            window.listSamples(LAG_SAMPLE_COUNT).getLast().progress,
            getNowNanos());
  }

  public void onPeerDisconnected(PublicKey key) {
    PeerHealth peer = peers.get(key);
    if (peer != null) {
      peer.recordDisconnection();
    }
  }

  /** Returns whether this replica is impaired, and at least half of the voters are not. */
  public boolean shouldDrain() {
    return impairment.shouldDrain();
  }

  public HealthStatus getStatus() {
    Diagnosis own = diagnoseReplica();
    Chain chain = chains.findOwnChain();
    List<Voter> voters = chain == null ? List.of() : chain.getConfiguration().voters();
    return new HealthStatus(
        own,
        voters.stream().map(voter -> describeVoter(voter.member(), own)).toList(),
        lastSlowSecond,
        hostProbe.mismatchedPeers().get().stream()
            .flatMap(key -> Stream.ofNullable(directory.findPeer(key)))
            .map(peer -> peer.member().name())
            .sorted()
            .toList());
  }

  private HealthStatus.VoterHealth describeVoter(Member member, Diagnosis own) {
    PublicKey key = member.identityKey();
    if (key.equals(directory.getIdentityKey())) {
      return new HealthStatus.VoterHealth(member.name(), own, 0, 0);
    }
    PeerHealth peer = getPeer(key);
    return new HealthStatus.VoterHealth(
        member.name(),
        peer.getDiagnosis(directory.isResponsive(key), getNowNanos()),
        peer.getRoundTripMicros(),
        peer.getLossPerMillion(getNowNanos()));
  }

  private void scheduleTick() {
    long dueNanos = getNowNanos() + Scheduler.TICK_NANOS;
    environment.scheduler().schedule(Scheduler.TICK_NANOS, () -> onTick(getNowNanos() - dueNanos));
  }

  private void onTick(long lagNanos) {
    directory.recordEventLoopLag(lagNanos);
    Sample sample = window.getOpenSample();
    sample.maxLagNanos = Math.max(sample.maxLagNanos, lagNanos);
    // A process that has just started loads classes and catches up, which is no fault.
    // Neither is the backlog of a region that returns.
    boolean isCatchingUp = sampleCount < SampleWindow.SAMPLE_COUNT || chains.isOwnRegionReturning();
    sample.totalLagNanos += isCatchingUp ? 0 : lagNanos;
    long delayNanos = isCatchingUp ? 0 : Math.max(lagNanos, executionLagNanos.getAsLong());
    stores.onTick();
    // These delay receipts already, so the roles should not wait for the diagnosis.
    if (delayNanos >= directory.scaleInterval(PAUSED_SAMPLE_LAG_NANOS)
        || stores.isExecutionBlocked()) {
      boolean isReported = impairment.isImpaired();
      impairment.recordSymptom(Scheduler.TICK_NANOS + 2 * directory.getEventLoopLagNanos());
      if (!isReported) {
        sendReports(diagnoseReplica());
      }
    }
    hasReachedPeers = hasReachedPeers || reachesFirstLedgerSizes();
    measureSyncStall(sample);
    measureChainStalls(sample);
    if (sampleCount == 0 || getNowNanos() - sampleStartNanos >= SAMPLE_NANOS) {
      closeSample(sample);
      cpuPressurePercent = environment.workers().sampleCpuPressurePercent();
      medianPressurePercent = computeMedianPressurePercent();
      pressureListener.accept(medianPressurePercent);
      updateDiagnosis();
    }
    scheduleTick();
  }

  /** Counts ticks instead of time, so that a pause of the process is not blamed on the disk. */
  private void measureSyncStall(Sample sample) {
    long writeNumber = log.getOldestPendingVoteWrite();
    boolean isStalled = writeNumber != 0 && writeNumber == stalledWriteNumber;
    syncStallNanos = isStalled ? syncStallNanos + Scheduler.TICK_NANOS : 0;
    stalledWriteNumber = writeNumber;
    sample.syncStallNanos = Math.max(sample.syncStallNanos, syncStallNanos);
  }

  /**
   * The order needs the own chain, the coordinator's and a majority of all. A chain that is not
   * among those delays nothing, however long it is silent.
   */
  private void measureChainStalls(Sample sample) {
    OrderingStatus ordering = orderingStatus.get();
    if (ordering == null) {
      return;
    }
    Topology topology = views.getLedger().getTopology();
    List<Chain> newestFirst = new ArrayList<>(chains.getChains());
    newestFirst.removeIf(chain -> !topology.clusterIds().contains(chain.getClusterId()));
    newestFirst.removeIf(
        chain ->
            !topology.isAcceptor(chain.getClusterId())
                && chain.getClusterId() != chains.getOwnClusterId());
    newestFirst.sort(
        (first, second) ->
            Long.compare(
                second.getLastLink().getArrivalNanos(), first.getLastLink().getArrivalNanos()));
    int acceptorCount = 0;
    for (Chain chain : newestFirst) {
      acceptorCount += topology.isAcceptor(chain.getClusterId()) ? 1 : 0;
      boolean isNeeded =
          acceptorCount <= topology.getMajoritySize()
              || chain.getClusterId() == chains.getOwnClusterId()
              || chain.getClusterId() == topology.getCoordinatorId(ordering.term());
      long stallNanos = getNowNanos() - Math.max(startNanos, chain.getLastLink().getArrivalNanos());
      if (isNeeded && stallNanos > sample.chainStallNanos) {
        sample.chainStallNanos = stallNanos;
        sample.stalledChain = views.getLedger().getClusters().get(chain.getClusterId()).getName();
      }
    }
  }

  private void closeSample(Sample sample) {
    long totalPauseNanos = hostProbe.collectorPauseNanos().getAsLong();
    sample.collectorPauseNanos = totalPauseNanos - collectorPauseNanos;
    collectorPauseNanos = totalPauseNanos;
    sample.progress =
        new Progress(chains.getHeight(chains.getOwnClusterId()), views.getLedger().getSize());
    window.closeSample();
    sampleStartNanos = getNowNanos();
    sampleCount++;
    hasCaughtUp |= sampleCount > LAG_SAMPLE_COUNT && mayVote() && !isLagging();
    String explanation = SlowSeconds.explainSecond(window.listSamples(2));
    if (explanation != null) {
      lastSlowSecond = explanation;
      environment.diagnostics().recordEvent("slow_second", "%s", explanation);
    }
  }

  private void updateDiagnosis() {
    peers.keySet().removeIf(key -> !directory.isLocalPeer(key));
    boolean hadLoss =
        peers.values().stream()
            .anyMatch(peer -> peer.getLossPerMillion(getNowNanos()) > MAX_LOSS_PER_MILLION);
    for (PublicKey key : directory.getLocalPeers()) {
      getPeer(key).recordPackets(hostProbe.packetCounter().apply(key));
    }
    Diagnosis diagnosis = diagnoseReplica();
    if (diagnosis.cause() != reportedCause) {
      reportedCause = diagnosis.cause();
      environment.diagnostics().recordEvent("diagnosis_changed", "%s", diagnosis);
    }
    if (diagnosis.cause() == Cause.PACKET_LOSS && hadLoss && !impairment.isImpaired()) {
      // The loss preceded this sample, so the voters that share it have had time to report it.
      impairment.recordSymptom(Scheduler.TICK_NANOS);
    } else if (DEVICE_CAUSES.contains(diagnosis.cause())
        || isSlowerThanPeers(diagnosis.syncMicros())) {
      impairment.recordSymptom(SAMPLE_NANOS + Scheduler.TICK_NANOS);
    }
    sendReports(diagnosis);
  }

  private void sendReports(Diagnosis diagnosis) {
    Progress progress = window.listSamples(1).getFirst().progress;
    for (PublicKey key : directory.getLocalPeers()) {
      HealthReport report =
          getPeer(key)
              .createReport(
                  diagnosis, impairment.isImpaired(), progress, cpuPressurePercent, getNowNanos());
      environment.network().send(key, Topic.HEALTH, report.toBytes());
    }
  }

  /** Returns whether at least half of the voters sync much faster than {@code syncMicros}. */
  private boolean isSlowerThanPeers(long syncMicros) {
    OrderingStatus status = orderingStatus.get();
    long syncCount =
        window.listSamples(MEDIAN_SAMPLE_COUNT).stream()
            .mapToLong(sample -> sample.getCount(TimedStep.LOG_SYNC))
            .sum();
    if (status == null
        || syncCount < MIN_COMPARED_SYNC_COUNT
        || cpuPressurePercent > MAX_COMPARED_PRESSURE_PERCENT) {
      return false;
    }
    double maxRatio = status.leading() ? MAX_LEADER_SYNC_RATIO : MAX_FOLLOWER_SYNC_RATIO;
    double fastMicros =
        Math.min(syncMicros / maxRatio, (double) (syncMicros - MIN_SYNC_EXCESS_MICROS));
    return !isSharedByMajority(peer -> peer.getSyncMicros(getNowNanos()) > fastMicros);
  }

  /**
   * A voter without a recent report counts as 0, so f liars cannot exceed a correct voter's value.
   */
  private long computeMedianPressurePercent() {
    List<PublicKey> voters = directory.getVoters(chains.getOwnClusterId());
    return MergeRules.findHighestReachedBy(
        voters.size() / 2 + 1,
        voters.stream()
            .mapToLong(
                key ->
                    key.equals(directory.getIdentityKey())
                        ? cpuPressurePercent
                        : getPeer(key).getCpuPressurePercent(getNowNanos()))
            .toArray());
  }

  private boolean isMajorityImpaired() {
    boolean isBlockedByDisk = syncStallNanos >= HUNG_SYNC_NANOS || stores.isExecutionBlocked();
    return (medianPressurePercent >= SATURATED_PRESSURE_PERCENT && !isBlockedByDisk)
        || isSharedByMajority(peer -> peer.isImpaired(getNowNanos()));
  }

  /** Returns whether this replica and the peers with {@code hasSymptom} are most of the voters. */
  private boolean isSharedByMajority(Predicate<PeerHealth> hasSymptom) {
    List<PublicKey> voters = directory.getVoters(chains.getOwnClusterId());
    return voters.stream()
            .filter(key -> key.equals(directory.getIdentityKey()) || hasSymptom.test(getPeer(key)))
            .count()
        > voters.size() / 2;
  }

  private Diagnosis diagnoseReplica() {
    List<Sample> samples = window.listSamples(SampleWindow.SAMPLE_COUNT);
    long syncMicros = computeMedianMicros(Sample::getSyncNanos);
    long lossPerMillion = findWeakQuorumValue(peer -> peer.getLossPerMillion(getNowNanos()));
    boolean isHung = syncStallNanos >= HUNG_SYNC_NANOS;
    boolean isLagging = isLagging();
    Cause cause;
    if (isHung) {
      cause = Cause.HUNG_DISK;
    } else if (!mayVote() || (isLagging && !hasCaughtUp)) {
      cause = Cause.RECOVERING;
    } else if (samples.stream()
            .filter(sample -> sample.totalLagNanos >= PAUSED_SAMPLE_LAG_NANOS)
            .count()
        >= MIN_PAUSED_SAMPLE_COUNT) {
      cause = Cause.PAUSES;
    } else if (syncMicros >= SLOW_SYNC_MICROS || stores.getWriteStallNanos() >= HUNG_SYNC_NANOS) {
      cause = Cause.SLOW_DISK;
    } else if (lossPerMillion > MAX_LOSS_PER_MILLION) {
      cause = Cause.PACKET_LOSS;
    } else {
      cause = isLagging ? Cause.LAGGING : Cause.NONE;
    }
    return new Diagnosis(
        cause,
        mayVote() && !isHung && !isLagging,
        !hasReachedPeers || !views.getHistory().historyDurable(),
        syncMicros,
        TimeUnit.NANOSECONDS.toMicros(
            samples.stream().mapToLong(sample -> sample.maxLagNanos).max().orElseThrow()),
        computeMedianMicros(
            sample -> sample.getMeanNanos(TimedStep.VALIDATION) + sample.getSyncNanos()),
        lossPerMillion);
  }

  /**
   * Returns whether the ledger is as long as those of a quorum were after this replica's start. An
   * empty or old disk has no gap until it installs a snapshot, so only the peers show what it
   * lacks.
   */
  private boolean reachesFirstLedgerSizes() {
    List<PublicKey> voters = directory.getVoters(chains.getOwnClusterId());
    long reachedCount =
        voters.stream()
            .filter(
                key ->
                    key.equals(directory.getIdentityKey())
                        || getPeer(key).getFirstLedgerSize() <= views.getLedger().getSize())
            .count();
    return !voters.isEmpty()
        && reachedCount >= voters.size() - Configuration.computeFaultTolerance(voters.size());
  }

  private boolean mayVote() {
    OrderingStatus status = orderingStatus.get();
    return status != null && status.voting();
  }

  private boolean isLagging() {
    return findWeakQuorumValue(peer -> peer.isAhead(getNowNanos()) ? 1 : 0) > 0;
  }

  /** Returns the highest value that f + 1 of the other voters reach. */
  private long findWeakQuorumValue(ToLongFunction<PeerHealth> getValue) {
    List<PublicKey> voters = directory.getVoters(chains.getOwnClusterId());
    return MergeRules.findHighestReachedBy(
        Configuration.computeFaultTolerance(voters.size()) + 1,
        voters.stream()
            .filter(key -> !key.equals(directory.getIdentityKey()))
            .map(this::getPeer)
            .mapToLong(getValue)
            .toArray());
  }

  private long computeMedianMicros(ToLongFunction<Sample> getNanos) {
    long[] nanos =
        window.listSamples(MEDIAN_SAMPLE_COUNT).stream().mapToLong(getNanos).sorted().toArray();
    return TimeUnit.NANOSECONDS.toMicros(nanos[nanos.length / 2]);
  }

  private PeerHealth getPeer(PublicKey key) {
    return peers.computeIfAbsent(key, _ -> new PeerHealth());
  }

  private long getNowNanos() {
    return environment.scheduler().getMonotonicNanos();
  }
}
