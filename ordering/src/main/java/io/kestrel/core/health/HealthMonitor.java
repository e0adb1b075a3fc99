package io.kestrel.core.health;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.ReplicaLog;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.proposal.OrderingStatus;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.TimedStep;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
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

  /** Execution that finishes no cut for this many ticks has stopped, and is not only behind. */
  private static final int STALLED_EXECUTION_TICK_COUNT = 3;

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
  private final PeerReports peers;
  private final SpeedComparison speed;
  private final ImpairmentTracker machine;
  private final ImpairmentTracker backlog;
  private HostProbe hostProbe = HostProbe.NONE;
  private long cpuPressurePercent;
  private long medianPressurePercent;
  private long startNanos;
  private long sampleStartNanos;
  private long sampleCount;
  private long collectorPauseNanos;
  private long stalledWriteNumber;
  private long syncStallNanos;
  private CutId executedCut = CutId.GENESIS;
  private int executionStallTickCount;
  private Impairment reportedImpairment = Impairment.NONE;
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
    this.peers = new PeerReports(chains, directory);
    this.speed = new SpeedComparison(peers, environment.scheduler());
    this.machine =
        new ImpairmentTracker(environment.scheduler(), () -> isShared(Impairment.MACHINE));
    this.backlog =
        new ImpairmentTracker(environment.scheduler(), () -> isShared(Impairment.BACKLOG));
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
    peers
        .getPeer(sender)
        .recordReport(
            ByteReader.decode(message, HealthReport::decode),
            window.listSamples(LAG_SAMPLE_COUNT).getLast().progress,
            getNowNanos());
  }

  public void onPeerDisconnected(PublicKey key) {
    peers.recordDisconnection(key);
  }

  /** Returns the worst impairment of this replica that at least half of the voters do not have. */
  public Impairment getUnsharedImpairment() {
    return selectImpairment(ImpairmentTracker::shouldDrain);
  }

  private Impairment selectImpairment(Predicate<ImpairmentTracker> isActive) {
    if (isActive.test(machine)) {
      return Impairment.MACHINE;
    }
    return isActive.test(backlog) ? Impairment.BACKLOG : Impairment.NONE;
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
    PeerHealth peer = peers.getPeer(key);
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
    stores.onTick();
    speed.recordLostTime(hostProbe.lostNanos().getAsLong());
    detectSymptoms(lagNanos, isCatchingUp);
    hasReachedPeers = hasReachedPeers || reachesFirstLedgerSizes();
    measureSyncStall(sample);
    measureChainStalls(sample);
    if (sampleCount == 0 || getNowNanos() - sampleStartNanos >= SAMPLE_NANOS) {
      closeSample(sample);
      cpuPressurePercent = environment.workers().sampleCpuPressurePercent();
      // A voter without a recent report counts as 0, so f liars cannot exceed a correct value.
      medianPressurePercent =
          peers.computeMedian(
              cpuPressurePercent, peer -> peer.getCpuPressurePercent(getNowNanos()));
      pressureListener.accept(medianPressurePercent);
      updateDiagnosis();
    }
    scheduleTick();
  }

  /** These delay receipts already, so the roles should not wait for the diagnosis. */
  private void detectSymptoms(long lagNanos, boolean isCatchingUp) {
    long cutWaitNanos = executionLagNanos.getAsLong();
    boolean isWaiting = cutWaitNanos > 0 && executedCut.equals(views.getExecutedCut());
    executionStallTickCount = isWaiting ? executionStallTickCount + 1 : 0;
    executedCut = views.getExecutedCut();

    long reportDelayNanos = Scheduler.TICK_NANOS + 2 * directory.getEventLoopLagNanos();
    long maxDelayNanos = directory.scaleInterval(PAUSED_SAMPLE_LAG_NANOS);
    if (stores.isExecutionBlocked()
        || (!isCatchingUp && Math.max(lagNanos, cutWaitNanos) >= maxDelayNanos)) {
      backlog.recordSymptom(reportDelayNanos);
    }
    boolean isExecutionStalled =
        executionStallTickCount > directory.scaleInterval(STALLED_EXECUTION_TICK_COUNT);
    if ((isExecutionStalled && (!isCatchingUp || stores.isExecutionBlocked()))
        || speed.losesMoreTime(machine.isImpaired())) {
      machine.recordSymptom(reportDelayNanos);
    }
    if (speed.isReportDue()
        || selectImpairment(ImpairmentTracker::isImpaired).compareTo(reportedImpairment) > 0) {
      sendReports(diagnoseReplica());
    }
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
    peers.removeFormerPeers();
    boolean hadLoss =
        peers.hasMatchingPeer(peer -> peer.getLossPerMillion(getNowNanos()) > MAX_LOSS_PER_MILLION);
    for (PublicKey key : directory.getLocalPeers()) {
      peers.getPeer(key).recordPackets(hostProbe.packetCounter().apply(key));
    }
    Diagnosis diagnosis = diagnoseReplica();
    if (diagnosis.cause() != reportedCause) {
      reportedCause = diagnosis.cause();
      environment.diagnostics().recordEvent("diagnosis_changed", "%s", diagnosis);
    }
    if (diagnosis.cause() == Cause.PACKET_LOSS && hadLoss && !machine.isImpaired()) {
      // The loss preceded this sample, so the voters that share it have had time to report it.
      machine.recordSymptom(Scheduler.TICK_NANOS);
    } else if (DEVICE_CAUSES.contains(diagnosis.cause())
        || (areSyncsComparable() && speed.syncsSlower(diagnosis.syncMicros()))) {
      machine.recordSymptom(SAMPLE_NANOS + Scheduler.TICK_NANOS);
    }
    sendReports(diagnosis);
  }

  private void sendReports(Diagnosis diagnosis) {
    Progress progress = window.listSamples(1).getFirst().progress;
    reportedImpairment = selectImpairment(ImpairmentTracker::isImpaired);
    long lostNanos = speed.takeLostNanos();
    for (PublicKey key : directory.getLocalPeers()) {
      HealthReport report =
          peers
              .getPeer(key)
              .createReport(
                  diagnosis,
                  reportedImpairment,
                  lostNanos,
                  progress,
                  cpuPressurePercent,
                  getNowNanos());
      environment.network().send(key, Topic.HEALTH, report.toBytes());
    }
  }

  private boolean areSyncsComparable() {
    long syncCount =
        window.listSamples(MEDIAN_SAMPLE_COUNT).stream()
            .mapToLong(sample -> sample.getCount(TimedStep.LOG_SYNC))
            .sum();
    return syncCount >= MIN_COMPARED_SYNC_COUNT
        && cpuPressurePercent <= MAX_COMPARED_PRESSURE_PERCENT;
  }

  private boolean isShared(Impairment impairment) {
    boolean isBlockedByDisk = syncStallNanos >= HUNG_SYNC_NANOS || stores.isExecutionBlocked();
    return (medianPressurePercent >= SATURATED_PRESSURE_PERCENT && !isBlockedByDisk)
        || peers.isSharedByMajority(peer -> peer.hasImpairment(impairment, getNowNanos()));
  }

  private Diagnosis diagnoseReplica() {
    List<Sample> samples = window.listSamples(SampleWindow.SAMPLE_COUNT);
    long syncMicros = computeMedianMicros(Sample::getSyncNanos);
    long lossPerMillion = peers.findWeakQuorumValue(peer -> peer.getLossPerMillion(getNowNanos()));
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
    return peers.isSharedByQuorum(peer -> peer.getFirstLedgerSize() <= views.getLedger().getSize());
  }

  private boolean mayVote() {
    OrderingStatus status = orderingStatus.get();
    return status != null && status.voting();
  }

  private boolean isLagging() {
    return peers.findWeakQuorumValue(peer -> peer.isAhead(getNowNanos()) ? 1 : 0) > 0;
  }

  private long computeMedianMicros(ToLongFunction<Sample> getNanos) {
    long[] nanos =
        window.listSamples(MEDIAN_SAMPLE_COUNT).stream().mapToLong(getNanos).sorted().toArray();
    return TimeUnit.NANOSECONDS.toMicros(nanos[nanos.length / 2]);
  }

  private long getNowNanos() {
    return environment.scheduler().getMonotonicNanos();
  }
}
