package io.kestrel.client.internal.session;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.state.ClusterRecord;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which cluster serves the connection, and drives the sessions' timers.
 *
 * <p>Writes go to the home cluster: the configured region or, once its retirement is verified, its
 * successor. While the home is unavailable, a second session tries the other clusters in turn. That
 * fallback serves reads, newer configurations of the home, and the proof of a retirement. To be
 * able to reach it then, the router follows every cluster's configurations beforehand. A new
 * connection takes its first fallback from a {@link RegionSearch}, and refuses no write before that
 * has finished.
 */
public final class Router {
  public static final long TICK_MILLIS = 100;
  public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS);

  private static final int REFRESH_TICK_COUNT = 50;
  private static final int OUTAGE_REFRESH_TICK_COUNT = 5;
  private static final int SEED_DELAY_TICK_COUNT = 10;
  private static final int MIN_FALLBACK_TICK_COUNT = 30;
  private static final int FALLBACK_IDLE_TICK_COUNT = 100;
  private static final int MAX_START_TICK_COUNT = 80;

  /** How long an unproved hint of newer voters, or a pending source of them, delays a refusal. */
  private static final int SEARCH_TICK_COUNT = 38;

  /** A longer time between two ticks shows that this process or its machine was suspended. */
  private static final long SUSPENSION_MILLIS = 2_000;

  /** A home that has not proved a change of topology by then has probably been retired by it. */
  private static final int MAX_UNSETTLED_TICK_COUNT = 3;

  private static final Failure RETIRED =
      Failures.create(ErrorCode.NOT_ORDERED, "the region is retired");

  private final SessionEnvironment environment;
  private final TrustedState trustedState;
  private final String regionName;
  private final ConfigurationFollower configurationFollower;
  private final TopologyFollower topologyFollower;
  private final BankHomes bankHomes;
  private final SeedLinks seeds;
  private final SuccessorSearch successorSearch;
  private final RegionSearch regionSearch = new RegionSearch(this::openSession);
  private final List<Runnable> changeListeners = new ArrayList<>();

  /** By cluster ID: the homes of the banks that read through this connection from other regions. */
  private final Map<Integer, ClusterSession> remoteSessions = new TreeMap<>();

  /** Null while no verified cluster has the configured name. */
  private @Nullable ClusterSession home;

  private @Nullable ClusterSession fallback;
  private int fallbackIndex;
  private long fallbackOpenTick;
  private long lastOutageTick;
  private long tick;
  private long lastTickMillis;

  /** When the connection started or resumed, or last learned newer voters while it had none. */
  private long searchStartTick;

  private int unsettledTickCount;
  private boolean isClosed;

  public Router(
      SessionEnvironment environment,
      TrustedState trustedState,
      Genesis genesis,
      String regionName,
      List<String> seedAddresses,
      Executor workerExecutor,
      Executor connectionExecutor) {
    this.environment = environment;
    this.trustedState = trustedState;
    this.regionName = regionName;
    this.configurationFollower =
        new ConfigurationFollower(
            environment,
            trustedState,
            workerExecutor,
            connectionExecutor,
            this::onConfigurationAdvanced);
    this.topologyFollower =
        new TopologyFollower(
            environment, trustedState, genesis, this::findTopologySession, this::updateHome);
    this.bankHomes =
        new BankHomes(
            environment,
            trustedState,
            genesis.findRecovery() != null,
            () -> listSessions().stream().anyMatch(ClusterSession::isReadable),
            this::reportChange);
    this.seeds = new SeedLinks(environment, seedAddresses);
    this.successorSearch =
        new SuccessorSearch(
            environment,
            trustedState,
            seeds,
            genesis,
            configurationFollower,
            () -> listSessions().stream().allMatch(ClusterSession::isUnavailable),
            this::onSuccessorProgress);
  }

  public void start() {
    updateHome();
    lastTickMillis = environment.scheduler().getWallClockMillis();
  }

  /** Registers a listener that runs whenever a session may have become usable. */
  public void addChangeListener(Runnable listener) {
    changeListeners.add(listener);
  }

  public @Nullable ClusterSession findHomeSession() {
    return home;
  }

  /**
   * Returns the home session, or null while a change of the set of clusters is unverified. The
   * change may be the home's retirement, and its voters would then answer WRONG_REGION.
   */
  public @Nullable ClusterSession findSettledHomeSession() {
    return home == null || topologyFollower.isBehind(home) ? null : home;
  }

  /**
   * Returns the session with a bank's home, which is the connection's unless the bank has moved.
   */
  public @Nullable ClusterSession findBankSession(int bankId) {
    BankHomes.Home moved = bankHomes.findHome(bankId);
    if (moved == null) {
      return home;
    }
    ClusterRecord cluster =
        findActiveSuccessor(trustedState.getState().findCluster(moved.clusterId()));
    if (cluster == null) {
      return null;
    }
    return home != null && home.getClusterId() == cluster.getClusterId()
        ? home
        : findRemoteSession(cluster.getClusterId());
  }

  /** Does the same, but returns null while a move is unverified. */
  public @Nullable ClusterSession findLocatedBankSession(int bankId) {
    return bankHomes.isLocating(bankId) ? null : findBankSession(bankId);
  }

  /** Does the same, but returns null while a move or a change of the clusters is unverified. */
  public @Nullable ClusterSession findSettledBankSession(int bankId) {
    ClusterSession session = findLocatedBankSession(bankId);
    return session == null || topologyFollower.isBehind(session) ? null : session;
  }

  public int getHomeGeneration(int bankId) {
    BankHomes.Home moved = bankHomes.findHome(bankId);
    return moved == null ? 0 : moved.generation();
  }

  /** Returns why a bank's new writes must be refused, or null if they may be sent or may wait. */
  public @Nullable Failure findBankWriteRefusal(int bankId) {
    if (bankHomes.isLocating(bankId)) {
      return null;
    }
    ClusterSession session = findBankSession(bankId);
    if (Objects.equals(session, home)) {
      return findWriteRefusal();
    }
    return session != null && isRefusing(session) ? session.describeOutage() : null;
  }

  /** Returns why the home session is not with the configured region, or null if it is. */
  public @Nullable Failure findRetirement() {
    ClusterRecord cluster = findHomeCluster();
    return cluster == null || cluster.name().equals(regionName)
        ? null
        : Failures.create(
            ErrorCode.WRONG_REGION,
            "region=%s is retired; its successor is %s".formatted(regionName, cluster.name()));
  }

  /**
   * Returns a session to a verified cluster, which opens at the first call; null once it is
   * retired.
   */
  public @Nullable ClusterSession findRemoteSession(int clusterId) {
    return isClosed || getCluster(clusterId).isRetired()
        ? null
        : remoteSessions.computeIfAbsent(clusterId, this::openSession);
  }

  /** Returns the session that should serve a read now. */
  public @Nullable ClusterSession findReadSession() {
    if (home == null || fallback == null) {
      return home != null ? home : fallback;
    }
    if (!home.isUnavailable() || !fallback.isReadable()) {
      return home;
    }
    boolean isFallbackAhead =
        fallback.computeLowerBound(ReplicaState::getLedgerSize)
            > home.computeLowerBound(ReplicaState::getLedgerSize);
    return isFallbackAhead || !home.isReadable() ? fallback : home;
  }

  /**
   * A retired cluster may still answer, but it takes no writes and cannot certify its retirement.
   */
  private @Nullable ClusterSession findTopologySession() {
    if (home != null && home.isWritable() && (fallback == null || !fallback.isWritable())) {
      return home;
    }
    return fallback != null && fallback.isReadable() && topologyFollower.isBehind(fallback)
        ? fallback
        : home;
  }

  /** Returns why new writes must be refused, or null if they may be sent or may wait. */
  public @Nullable Failure findWriteRefusal() {
    if (home != null) {
      return isRefusing(home) && !isLocatingHome() ? home.describeOutage() : null;
    }
    if (isLocatingHome()) {
      return null;
    }
    if (fallback != null && fallback.isWritable() && !topologyFollower.isBehind(fallback)) {
      return Failures.create(
          ErrorCode.NOT_FOUND,
          "region=%s, expected one of %s"
              .formatted(
                  regionName, listActiveClusters().stream().map(ClusterRecord::name).toList()));
    }
    return fallback != null && isRefusing(fallback) ? fallback.describeOutage() : null;
  }

  /**
   * Pending connections may be the fault of this process or its machine, so they refuse a write
   * only once another region has answered, or after a longer timeout.
   */
  private boolean isRefusing(ClusterSession session) {
    return session.isUnavailable() && !isStarting(session);
  }

  /** Returns whether the session's silence may be due to its first connections. */
  public boolean isStarting(ClusterSession session) {
    // The session with a moved bank's home may open long after the connection.
    long ageTickCount = remoteSessions.containsValue(session) ? session.getTickCount() : tick;
    return session.isConnecting()
        && ageTickCount < MAX_START_TICK_COUNT
        && (fallback == null || !fallback.isReadable());
  }

  /**
   * Returns whether the search for the home's successor, or for its newer voters, has not ended.
   * After a start or a suspension the known voters may have been replaced, which is no outage.
   */
  public boolean isLocatingHome() {
    if (isSearchingRegions()
        || (tick - searchStartTick < SEARCH_TICK_COUNT && isSearchingSuccessor())) {
      return true;
    }
    ClusterSession session = home != null ? home : fallback;
    if (session == null || session.isReadable()) {
      return false;
    }
    Configuration known = session.getConfiguration();
    if (configurationFollower.isCatchingUp(known.clusterId())
        || (fallback != null && fallback.hasEpochAfter(known))) {
      return true;
    }
    if (fallback != null && fallback.isWritable()) {
      return false;
    }
    boolean isFallbackPending =
        home != null
            && listActiveClusters().size() > 1
            && (fallback == null || !(fallback.isReadable() || fallback.lacksLiveQuorum()));
    return tick - searchStartTick < SEARCH_TICK_COUNT
        && (isFallbackPending || seeds.mayHaveEpochAfter(known));
  }

  private void onConfigurationAdvanced() {
    if (listSessions().stream().noneMatch(ClusterSession::isReadable)) {
      searchStartTick = tick;
      seeds.onConfigurationAdvanced();
    }
    listSessions().forEach(ClusterSession::updateLinks);
  }

  private void onSuccessorProgress() {
    searchStartTick = tick;
    seeds.onConfigurationAdvanced();
    updateHome();
  }

  private boolean isSearchingSuccessor() {
    return successorSearch.hasCandidates()
        && listSessions().stream().noneMatch(ClusterSession::isWritable);
  }

  /** A home that has never accepted writes may be retired, even if it answers. */
  private boolean isSearchingRegions() {
    return !regionSearch.isFinished()
        && (home == null || !home.isWritable())
        && !listOtherClusterIds().isEmpty();
  }

  /** Returns whether a read should not wait for a quorum of the home to confirm its progress. */
  public boolean isHomeQuorumLost() {
    return findWriteRefusal() != null
        || (home != null && home.isWritable() && home.lacksLiveQuorum());
  }

  /** Describes the state of the home cluster, for a call that missed its deadline. */
  public String describeProblem() {
    return home != null
        ? home.describeOutage().getMessage()
        : "no verified region is named " + regionName;
  }

  /**
   * Returns why a read has no answer. In an outage, one replica's {@code lastFailure} shows only a
   * symptom, unless it says why another region cannot answer in place of the unavailable one.
   */
  public @Nullable Failure explainFailedRead(@Nullable Failure lastFailure) {
    ClusterSession session = findReadSession();
    if (session == null || !session.isUnavailable() || session.isReadable()) {
      return lastFailure;
    }
    Failure outage = session.describeOutage();
    return lastFailure == null || listActiveClusters().size() == 1
        ? outage
        : Failures.create(
            outage.getCode(),
            "%s; the last failure was %s: %s"
                .formatted(outage.getMessage(), lastFailure.getCode(), lastFailure.getMessage()));
  }

  /** Fetches any new configurations of a verified cluster from the open sessions. */
  public void refreshConfiguration(int clusterId) {
    configurationFollower.fetchProofs(clusterId, () -> listProofSources(clusterId));
  }

  /** Runs every {@link #TICK_NANOS}. */
  public void onTick() {
    tick++;
    environment.retryBudget().onTick();
    long nowMillis = environment.scheduler().getWallClockMillis();
    searchStartTick = nowMillis - lastTickMillis > SUSPENSION_MILLIS ? tick : searchStartTick;
    lastTickMillis = nowMillis;
    listSessions().forEach(ClusterSession::onTick);
    updateFallback();
    topologyFollower.onTick();
    bankHomes.startPolls(listSessions());
    ClusterSession needsSeeds = null;
    for (ClusterSession session : listSessions()) {
      // Its known voters may all be gone, and then only other replicas can name the new ones.
      if (!session.isConfirmed() || session.isUnavailable() || startsWithoutQuorum(session)) {
        // A start that needs no seed should not pay for their handshakes.
        if (needsSeeds == null
            && (session.lacksLiveQuorum()
                || tick >= SEED_DELAY_TICK_COUNT
                || !seeds.getLinks().isEmpty())) {
          needsSeeds = session;
        }
        if (!session.isConfirmed() || tick % OUTAGE_REFRESH_TICK_COUNT == 0) {
          refreshConfiguration(session.getClusterId());
        }
      }
    }
    if (needsSeeds != null) {
      seeds.keepOpen();
      seeds.reconnectIfIdle(needsSeeds.getConfiguration());
    } else {
      seeds.close();
    }
    if (isSearchingSuccessor()) {
      successorSearch.onTick();
    }
    if (tick % REFRESH_TICK_COUNT == 0) {
      listActiveClusters().forEach(this::refreshIfBehind);
    }
    reportChange();
  }

  /**
   * Such a cluster may have missed a change of topology, which a seed proves before any refusal.
   */
  private boolean startsWithoutQuorum(ClusterSession session) {
    return tick - searchStartTick < SEARCH_TICK_COUNT
        && !session.isWritable()
        && session.lacksLiveQuorum();
  }

  /** Asks only the replicas whose state does not rule out that they have a newer configuration. */
  private void refreshIfBehind(ClusterRecord cluster) {
    int clusterId = cluster.getClusterId();
    configurationFollower.fetchProofs(
        clusterId,
        () ->
            listProofSources(clusterId).stream()
                .filter(link -> link.mayHaveEpochAfter(trustedState.getConfiguration(clusterId)))
                .toList());
  }

  /** A session fetches its own cluster's proofs from its own links, so those are left out. */
  private List<ReplicaLink> listProofSources(int clusterId) {
    List<ReplicaLink> sources = new ArrayList<>(seeds.getLinks());
    for (ClusterSession session : listSessions()) {
      if (session.getClusterId() != clusterId) {
        sources.addAll(session.getLinks());
      }
    }
    return sources;
  }

  private void updateFallback() {
    unsettledTickCount = findSettledHomeSession() == null ? unsettledTickCount + 1 : 0;
    if (!regionSearch.isFinished()) {
      advanceRegionSearch();
      return;
    }
    if (home != null && !home.isUnavailable() && unsettledTickCount < MAX_UNSETTLED_TICK_COUNT) {
      if (tick - lastOutageTick >= FALLBACK_IDLE_TICK_COUNT) {
        closeFallback();
      }
      return;
    }
    lastOutageTick = tick;
    if (fallback != null
        && (!fallback.isUnavailable() || tick - fallbackOpenTick < MIN_FALLBACK_TICK_COUNT)) {
      return;
    }
    List<Integer> others = listOtherClusterIds();
    if (others.isEmpty()) {
      return;
    }
    int clusterId = others.get(Math.floorMod(fallbackIndex++, others.size()));
    fallbackOpenTick = tick;
    if (fallback == null || fallback.getClusterId() != clusterId) {
      closeFallback();
      fallback = openSession(clusterId);
    }
  }

  private void advanceRegionSearch() {
    if (isSearchingRegions()
        && (regionSearch.getTickCount() > 0
            || home == null
            || home.lacksLiveQuorum()
            || home.isUnavailable()
            || unsettledTickCount >= MAX_UNSETTLED_TICK_COUNT)) {
      lastOutageTick = tick;
      regionSearch.keepOpen(listOtherClusterIds());
      fallback = regionSearch.findBestSession();
    }
    if (!isSearchingRegions() || (fallback != null && isRegionSearchComplete(fallback))) {
      if (fallback != null) {
        regionSearch.releaseSession(fallback.getClusterId());
        fallbackOpenTick = tick;
      }
      regionSearch.finish();
    }
  }

  /** Returns whether a region that commits has no more to prove, or all regions have failed. */
  private boolean isRegionSearchComplete(ClusterSession best) {
    if (best.isWritable()) {
      return !topologyFollower.isBehind(best);
    }
    return regionSearch.getTickCount() >= MAX_START_TICK_COUNT
        || regionSearch.getSessions().stream().noneMatch(this::mayProveTopology);
  }

  private boolean mayProveTopology(ClusterSession session) {
    if (!session.isUnavailable()) {
      return true;
    }
    return session.isReadable()
        ? topologyFollower.isBehind(session)
        : tick - searchStartTick < SEARCH_TICK_COUNT
            && seeds.mayHaveEpochAfter(session.getConfiguration());
  }

  /** Applies the verified topology: drops retired clusters, and opens the current home. */
  private void updateHome() {
    if (isClosed) {
      return;
    }
    for (ClusterSession remote : List.copyOf(remoteSessions.values())) {
      if (getCluster(remote.getClusterId()).isRetired()) {
        remoteSessions.remove(remote.getClusterId());
        remote.close(RETIRED);
      }
    }
    if (fallback != null && getCluster(fallback.getClusterId()).isRetired()) {
      closeFallback();
    }
    ClusterRecord cluster = findHomeCluster();
    if (cluster == null || (home != null && home.getClusterId() == cluster.getClusterId())) {
      return;
    }
    ClusterSession retired = home;
    ClusterSession searched = regionSearch.releaseSession(cluster.getClusterId());
    if (fallback != null && fallback.getClusterId() == cluster.getClusterId()) {
      home = fallback;
      fallback = null;
    } else {
      home = searched != null ? searched : openSession(cluster.getClusterId());
    }
    if (retired != null) {
      environment.diagnostics().recordEvent("home_moved", "new home region=%s", cluster.name());
      retired.close(RETIRED);
    }
    reportChange();
  }

  /**
   * A pinned cluster takes the configured name too, so the newest cluster with that name counts.
   */
  private @Nullable ClusterRecord findHomeCluster() {
    List<ClusterRecord> named =
        trustedState.getState().clusters().stream()
            .filter(cluster -> cluster.name().equals(regionName))
            .toList();
    return named.isEmpty() ? null : findActiveSuccessor(named.get(named.size() - 1));
  }

  private @Nullable ClusterRecord findActiveSuccessor(@Nullable ClusterRecord first) {
    ClusterRecord cluster = first;
    while (cluster != null && cluster.isRetired()) {
      cluster = getCluster(cluster.successorId());
    }
    return cluster;
  }

  private ClusterRecord getCluster(int clusterId) {
    return requireNonNull(trustedState.getState().findCluster(clusterId));
  }

  private List<ClusterRecord> listActiveClusters() {
    return trustedState.getState().clusters().stream()
        .filter(cluster -> !cluster.isRetired())
        .toList();
  }

  private List<Integer> listOtherClusterIds() {
    return listActiveClusters().stream()
        .map(ClusterRecord::getClusterId)
        .filter(clusterId -> home == null || clusterId != home.getClusterId())
        .toList();
  }

  private List<ClusterSession> listSessions() {
    List<ClusterSession> sessions = new ArrayList<>(2);
    Consumer<@Nullable ClusterSession> addDistinct =
        session -> {
          if (session != null && !sessions.contains(session)) {
            sessions.add(session);
          }
        };
    addDistinct.accept(home);
    addDistinct.accept(fallback);
    regionSearch.getSessions().forEach(addDistinct);
    remoteSessions.values().forEach(addDistinct);
    return sessions;
  }

  private ClusterSession openSession(int clusterId) {
    return new ClusterSession(
        environment, trustedState, configurationFollower, bankHomes, clusterId, this::reportChange);
  }

  private void reportChange() {
    changeListeners.forEach(Runnable::run);
  }

  private void closeFallback() {
    ClusterSession closed = fallback;
    fallback = null;
    if (closed != null) {
      regionSearch.releaseSession(closed.getClusterId());
      closed.close(Failures.create(ErrorCode.UNREACHABLE, "the fallback region was closed"));
    }
  }

  public void close() {
    isClosed = true;
    List<ClusterSession> sessions = listSessions();
    home = null;
    fallback = null;
    sessions.forEach(session -> session.close(Failures.CLOSED));
    seeds.close();
  }
}
