package io.kestrel.testkit.simulator;

import io.kestrel.client.ClientRuntime;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.transport.FrameTransport;
import io.kestrel.core.proposal.OrderingStatus;
import io.kestrel.core.replica.ReplicaStatus;
import io.kestrel.core.runtime.PinnedConfiguration;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.runtime.ShareMechanism;
import io.kestrel.ledger.EntryReplayer;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryKeys;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.GenesisVoter;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.storage.index.RunLayout;
import io.kestrel.testkit.disk.SimulatedStorage;
import io.kestrel.testkit.fixture.SeededNetwork;
import io.kestrel.testkit.workload.RoundTrips;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A whole network on virtual time: replicas, banks and an operator, with checkers that watch every
 * step. All randomness comes from the seed. A broken promise throws {@link SimulationFailure}.
 */
public final class Simulation {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final SimulationSettings settings;
  private final SplittableRandom random;
  private final EventQueue events = new EventQueue();
  private final SimulationLog log = new SimulationLog(events);
  private final List<String> regions = new ArrayList<>();
  private final List<SimulatedReplica> replicas = new ArrayList<>();
  private final ActivationChecker activationChecker = new ActivationChecker(this);
  private final SimulatedBootstrap bootstrap = new SimulatedBootstrap(this);
  private final LinkModel links;
  private final SimulatedNetwork network;
  private final SeededNetwork keys;
  private final Genesis genesis;
  private final EntryChecker entryChecker;
  private final OrderChecker orderChecker = new OrderChecker(this::checkEntry);
  private final SimulatedArchives archives = new SimulatedArchives(this);
  private final DurabilityChecker durabilityChecker =
      new DurabilityChecker(orderChecker, new ArchiveRecords(archives::getStore));
  private final SimulatedOperator operator;
  private final SimulatedBanks banks;
  private double[][] roundTripsMillis = {};
  private @Nullable Duration failoverTimeout;
  private ShareMechanism shareMechanism = ShareMechanism.CREDITS;
  private int checkCostFactor = 1;
  private RunLayout runLayout = SimulatedStorage.SETTINGS.runLayout();

  /** Creates the genesis and the formatted disks. Nothing runs until {@link #start}. */
  public Simulation(SimulationSettings settings) {
    this(settings, Rules.LATEST);
  }

  /** Creates a network whose genesis has {@code rulesVersion}. */
  public Simulation(SimulationSettings settings, int rulesVersion) {
    this(settings, rulesVersion, List.of(), null);
  }

  /**
   * Creates a network in which only {@code acceptorIds} are acceptors, or all if that is empty.
   *
   * @param previous the finished network whose ledger it recovers, if any
   */
  public Simulation(
      SimulationSettings settings, List<Integer> acceptorIds, @Nullable Simulation previous) {
    this(settings, Rules.LATEST, acceptorIds, previous);
  }

  /** Creates a network that recovers the ledger of {@code previous}, which must have finished. */
  public Simulation(SimulationSettings settings, Simulation previous) {
    this(settings, List.of(), previous);
  }

  private Simulation(
      SimulationSettings settings,
      int rulesVersion,
      List<Integer> acceptorIds,
      @Nullable Simulation previous) {
    this.settings = settings;
    random = new SplittableRandom(settings.seed());
    keys = new SeededNetwork(FastSignatureScheme.INSTANCE, settings.seed());
    links = new LinkModel(random.split(), this::getOneWayNanos);
    network = new SimulatedNetwork(events, links);
    SequencedMap<String, List<GenesisVoter>> votersByRegion = new LinkedHashMap<>();
    settings
        .voterCounts()
        .forEach(
            (region, voterCount) ->
                votersByRegion.put(
                    region,
                    createRegion(region, voterCount).stream()
                        .map(replica -> keys.createVoter(replica.getMember()))
                        .toList()));
    Genesis regionsGenesis =
        keys.createGenesis(
            votersByRegion, settings::getEngineName, settings.snapshotInterval(), rulesVersion);
    if (!acceptorIds.isEmpty()) {
      regionsGenesis =
          regionsGenesis.withAcceptors(acceptorIds.stream().map(regions::get).toList());
    }
    if (previous == null) {
      genesis = regionsGenesis;
      entryChecker = new EntryChecker(genesis);
    } else {
      RecoveredPrefix prefix = new RecoveredPrefix(previous, regionsGenesis);
      genesis = prefix.getGenesis();
      entryChecker = previous.entryChecker;
      entryChecker.recordRecovery(genesis);
      prefix.getEntries().forEach(entry -> orderChecker.appendEntry(entry.toBytes()));
      durabilityChecker.skipPrefix(prefix.getEntries().size());
      replicas.forEach(replica -> replica.writeOffline(prefix::installLedger));
    }
    operator = new SimulatedOperator(this);
    banks =
        new SimulatedBanks(
            this, entryChecker, previous == null ? List.of() : previous.banks.getSubmissions());
  }

  /** Replaces the leader timeout and the ordering timeout of the replicas that start later. */
  public Simulation setFailoverTimeout(Duration timeout) {
    failoverTimeout = timeout;
    return this;
  }

  /** Makes replicas estimate each request's check at {@code factor} times its cost, from now on. */
  public Simulation setCheckCostFactor(int factor) {
    checkCostFactor = factor;
    return this;
  }

  /** Sets the ranges of the ID runs. Called before {@link #start}. */
  public void setRunLayout(RunLayout layout) {
    runLayout = layout;
  }

  RunLayout getRunLayout() {
    return runLayout;
  }

  int getCheckCostFactor() {
    return checkCostFactor;
  }

  /** Starts every replica, and runs until every replica knows the banks. */
  public Simulation start() {
    replicas.forEach(SimulatedReplica::start);
    banks.admitBanks();
    return this;
  }

  public void runFor(Duration duration) {
    long endNanos = events.getNowNanos() + duration.toNanos();
    try {
      while (events.runNext(endNanos)) {
        // Each event is one step of one process.
      }
    } catch (SimulationFailure failure) {
      throw createFailure(String.valueOf(failure.getMessage()), failure);
    }
  }

  /** Runs until {@code condition} holds, and returns the virtual time that it took. */
  public Duration runUntil(String description, BooleanSupplier condition, Duration timeout) {
    Duration elapsed = Duration.ZERO;
    while (!condition.getAsBoolean()) {
      if (elapsed.compareTo(timeout) >= 0) {
        String message = "timeout=%s passed before: %s".formatted(timeout, description);
        throw createFailure(message, new SimulationFailure(message));
      }
      runFor(POLL_INTERVAL);
      elapsed = elapsed.plus(POLL_INTERVAL);
    }
    return elapsed;
  }

  /** A replica checks a command against its own state, and refuses one that it is too old for. */
  public void runUntilVotersAreCurrent(Duration timeout) {
    long size = getNewestLedger().getSize();
    runUntil(
        "every running voter has ledgerSize=" + size,
        () ->
            listRunningVoters().stream()
                .allMatch(replica -> replica.getReplica().getLedger().getSize() >= size),
        timeout);
  }

  /** Runs until {@code future} completes, and returns its value. */
  public <T> T await(String description, CompletableFuture<T> future, Duration timeout) {
    runUntil(description, future::isDone, timeout);
    return future.join();
  }

  /**
   * Stops the traffic, and checks that every submission ends, that every running voter reaches the
   * end of the ledger with its whole history, and that their balances are the expected ones.
   */
  public void finish(Duration timeout) {
    banks.stopTraffic();
    runUntil("every submission has an outcome", () -> banks.getOpenSubmissionCount() == 0, timeout);
    runUntil(
        "every voter has the whole ledger",
        () -> listRunningVoters().stream().allMatch(this::hasWholeLedger),
        timeout);
    banks.checkFinalState(listRunningVoters());
  }

  /** Executes the canonical ledger again from its entries alone, as an auditor does. */
  public void auditLedger() {
    EntryReplayer replayer = new EntryReplayer(genesis, FastSignatureScheme.INSTANCE);
    Set<TransferKey> recordedKeys = new HashSet<>();
    for (Entry entry : orderChecker.getEntries()) {
      byte[] bytes = entry.toBytes();
      replayer.replayEntry(bytes);
      for (TransferKey key : EntryKeys.listKeys(bytes)) {
        SimulationFailure.check(recordedKeys.add(key), "P4", "key=%s has two entries", key);
      }
    }
    SimulationFailure.check(!replayer.isInsideRequest(), "P7", "the ledger ends inside a request");
  }

  /** Creates and formats the first voters of a new cluster, without starting them. */
  public List<SimulatedReplica> createRegion(String region, int voterCount) {
    regions.add(region);
    List<SimulatedReplica> voters = new ArrayList<>();
    for (int index = 0; index < voterCount; index++) {
      voters.add(createReplica(regions.size() - 1, true));
    }
    return voters;
  }

  /** Creates a replica that is not a member yet, without starting it. */
  public SimulatedReplica createLearner(int clusterId) {
    return createReplica(clusterId, false);
  }

  /**
   * Creates a second machine with the keys, the address and a copy of the disk of {@code original}.
   */
  public SimulatedReplica createTwin(SimulatedReplica original) {
    Host host =
        new Host(original.getName() + "-twin-" + replicas.size(), original.getHost().region());
    SimulatedReplica twin =
        new SimulatedReplica(this, host, original.getClusterId(), original.getMember());
    twin.replaceDisk(original.getDisk().copy());
    replicas.add(twin);
    return twin;
  }

  /** Opens a client connection from a machine in the region of {@code clusterId}. */
  public RegionConnection openConnection(String name, int clusterId) {
    return openConnection(name, clusterId, ClientSettings.DEFAULT);
  }

  public RegionConnection openConnection(
      String name, int clusterId, ClientSettings clientSettings) {
    return openCustomConnection(name, clusterId, builder -> builder.settings(clientSettings));
  }

  RegionConnection openCustomConnection(
      String name, int clusterId, UnaryOperator<RegionConnection.Builder> configure) {
    return openCustomConnection(name, clusterId, configure, transport -> transport);
  }

  RegionConnection openCustomConnection(
      String name,
      int clusterId,
      UnaryOperator<RegionConnection.Builder> configure,
      UnaryOperator<FrameTransport> wrapTransport) {
    Host host = new Host(name, regions.get(clusterId));
    SimulatedProcess process =
        new SimulatedProcess(
            events,
            splitRandom(),
            exception -> {
              throw new SimulationFailure(name + " failed: " + exception, exception);
            });
    ClientRuntime runtime =
        new ClientRuntime(
            process,
            task -> process.schedule(0, task),
            Runnable::run,
            FastSignatureScheme.INSTANCE,
            splitRandom(),
            wrapTransport.apply(new SimulatedClientTransport(this, host, process)),
            log.createDiagnostics(name));
    List<String> seeds =
        getReplicas(clusterId).stream().map(replica -> replica.getMember().apiAddress()).toList();
    return configure
        .apply(RegionConnection.builder(genesis, regions.get(clusterId)).seedAddresses(seeds))
        .open(runtime);
  }

  public List<SimulatedReplica> getReplicas() {
    return List.copyOf(replicas);
  }

  /** Returns every replica that was ever created for the cluster. */
  public List<SimulatedReplica> getReplicas(int clusterId) {
    return replicas.stream().filter(replica -> replica.getClusterId() == clusterId).toList();
  }

  /** Returns the ledger of the running replica that has executed the most. */
  public Ledger getNewestLedger() {
    return replicas.stream()
        .filter(SimulatedReplica::isRunning)
        .map(replica -> replica.getReplica().getLedger())
        .max(Comparator.comparingLong(Ledger::getSize))
        .orElseThrow();
  }

  /** Returns the cluster's voters by {@link #getNewestLedger}, running or not. */
  public List<SimulatedReplica> getVoters(int clusterId) {
    Ledger ledger = getNewestLedger();
    return getReplicas(clusterId).stream().filter(replica -> isVoter(ledger, replica)).toList();
  }

  /** Returns the running replica that leads the cluster's latest view, or null. */
  public @Nullable SimulatedReplica findLeader(int clusterId) {
    SimulatedReplica leader = null;
    OrderingStatus latest = null;
    for (SimulatedReplica replica : getReplicas(clusterId)) {
      OrderingStatus status =
          replica.isRunning() ? replica.getReplica().getStatus().ordering() : null;
      if (status != null
          && status.leading()
          && (latest == null || status.height() > latest.height())) {
        leader = replica;
        latest = status;
      }
    }
    return leader;
  }

  public SimulationSettings getSettings() {
    return settings;
  }

  /** Returns the regions' names, indexed by cluster ID. */
  public List<String> getRegions() {
    return List.copyOf(regions);
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public RandomGenerator splitRandom() {
    return random.split();
  }

  public EventQueue getEvents() {
    return events;
  }

  public SimulationLog getLog() {
    return log;
  }

  public LinkModel getLinks() {
    return links;
  }

  public BackfillFaults getBackfillFaults() {
    return network.getBackfillFaults();
  }

  public SimulatedArchives getArchives() {
    return archives;
  }

  public SimulatedBootstrap getBootstrap() {
    return bootstrap;
  }

  public SeededNetwork getKeys() {
    return keys;
  }

  public Genesis getGenesis() {
    return genesis;
  }

  public OrderChecker getOrderChecker() {
    return orderChecker;
  }

  public SimulatedOperator getOperator() {
    return operator;
  }

  public SimulatedBanks getBanks() {
    return banks;
  }

  DurabilityChecker getDurabilityChecker() {
    return durabilityChecker;
  }

  ActivationChecker getActivationChecker() {
    return activationChecker;
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  /** An operator would list the current members' addresses as seeds. */
  ReplicaSettings createReplicaSettings(
      int clusterId, @Nullable PinnedConfiguration pin, @Nullable Duration batchInterval) {
    List<String> seeds =
        replicas.stream()
            .filter(
                replica ->
                    replica.getClusterId() == clusterId
                        || replica.getClusterId() == 0
                        || (replica.getClusterId() >= genesis.getClusters().size()
                            && replica.getClusterId() < clusterId))
            .map(replica -> replica.getMember().peerAddress())
            .distinct()
            .toList();
    ReplicaSettings defaults = ReplicaSettings.createDefault(clusterId, seeds);
    return new ReplicaSettings(
        clusterId,
        seeds,
        List.of(),
        pin,
        (batchInterval == null ? settings.batchInterval() : batchInterval).toNanos(),
        defaults.heartbeatIntervalNanos(),
        failoverTimeout == null ? defaults.leaderTimeoutNanos() : failoverTimeout.toNanos(),
        failoverTimeout == null ? defaults.orderingTimeoutNanos() : failoverTimeout.toNanos(),
        defaults.backfillBytesPerSecond(),
        shareMechanism,
        settings.getPayloads(clusterId));
  }

  /** Applies to the replicas that start afterwards. */
  public void setShareMechanism(ShareMechanism mechanism) {
    shareMechanism = mechanism;
  }

  private SimulatedReplica createReplica(int clusterId, boolean firstVoter) {
    String region = regions.get(clusterId);
    String name = region + "-" + getReplicas(clusterId).size();
    Member member = keys.createMember(name, name + ":7000", name + ":7001");
    SimulatedReplica replica =
        new SimulatedReplica(this, new Host(name, region), clusterId, member);
    replica.format(keys.getEpochKeys(name), firstVoter);
    replicas.add(replica);
    return replica;
  }

  private void checkEntry(long position, Entry entry) {
    entryChecker.checkEntry(position, entry);
  }

  private List<SimulatedReplica> listRunningVoters() {
    Ledger ledger = getNewestLedger();
    return replicas.stream()
        .filter(SimulatedReplica::isRunning)
        .filter(replica -> ledger.getTopology().clusterIds().contains(replica.getClusterId()))
        .filter(replica -> isVoter(ledger, replica))
        .toList();
  }

  private static boolean isVoter(Ledger ledger, SimulatedReplica replica) {
    Configuration configuration = ledger.getConfiguration(replica.getClusterId());
    return configuration.findVoter(replica.getMember().identityKey()) != null;
  }

  private boolean hasWholeLedger(SimulatedReplica replica) {
    ReplicaStatus status = replica.getReplica().getStatus();
    return status.ledgerSize() == orderChecker.getEntries().size()
        && status.sync().historyComplete()
        && status.ordering() != null
        && status.ordering().voting();
  }

  private long getOneWayNanos(String from, String to) {
    if (roundTripsMillis.length < regions.size()) {
      roundTripsMillis = RoundTrips.computeMatrixMillis(regions, 1);
    }
    return (long) (roundTripsMillis[regions.indexOf(from)][regions.indexOf(to)] * 1e6 / 2);
  }

  private SimulationFailure createFailure(String message, Throwable cause) {
    StringBuilder report = new StringBuilder();
    report.append(
        "seed=%d at %.3f s: %s%n".formatted(settings.seed(), events.getNowNanos() / 1e9, message));
    report.append(log.formatRecentLines()).append('\n');
    for (SimulatedReplica replica : replicas) {
      report.append(replica.getName()).append(": ");
      report
          .append(replica.isRunning() ? replica.getReplica().getStatus() : "stopped")
          .append('\n');
    }
    return new SimulationFailure(report.toString(), cause);
  }
}
