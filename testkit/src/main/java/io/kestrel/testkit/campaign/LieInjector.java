package io.kestrel.testkit.campaign;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.testkit.byzantine.KeptEpochKeys;
import io.kestrel.testkit.byzantine.Liar;
import io.kestrel.testkit.simulator.Host;
import io.kestrel.testkit.simulator.LyingBank;
import io.kestrel.testkit.simulator.SimulatedBanks;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.workload.Action.Behavior;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Makes banks lie, and the replicas that the scenario has counted toward f. */
final class LieInjector {
  private static final long TWIN_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

  private final Simulation simulation;
  private final FaultTimeline timeline;
  private final RandomGenerator random;
  private final List<SimulatedReplica> faultyReplicas;
  private final Map<SimulatedReplica, Liar> liarByReplica = new HashMap<>();
  private final Map<Integer, LyingBank> lyingBankById = new HashMap<>();

  /** Installs the liars, which must precede the start of the replicas. */
  LieInjector(
      Simulation simulation, FaultTimeline timeline, List<SimulatedReplica> faultyReplicas) {
    this.simulation = simulation;
    this.timeline = timeline;
    this.random = simulation.splitRandom();
    this.faultyReplicas = faultyReplicas;
    KeptEpochKeys keptKeys = new KeptEpochKeys();
    for (SimulatedReplica replica : faultyReplicas) {
      Liar liar = new Liar(simulation.getGenesis(), replica.getClusterId(), keptKeys);
      liarByReplica.put(replica, liar);
      replica.setHooks(liar);
    }
  }

  /** Gives one replica up to three behaviors for a time. */
  void startLie() {
    SimulatedReplica replica = selectFaultyReplica();
    Set<Behavior> behaviors = EnumSet.noneOf(Behavior.class);
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      behaviors.add(selectBehavior());
    }
    setBehaviors(replica, behaviors);
    timeline.addFault(
        FaultKind.LIE, replica.getName() + " " + behaviors, () -> setBehaviors(replica, Set.of()));
  }

  /** Gives all faulty voters of a cluster one behavior, which outlasts the other faults. */
  void startCollusion() {
    List<SimulatedReplica> liars = selectFaultyReplicasOfOneCluster();
    Behavior behavior = selectBehavior();
    liars.forEach(replica -> setBehaviors(replica, Set.of(behavior)));
    timeline.recordFault(
        FaultKind.COLLUSION,
        liars.stream().map(SimulatedReplica::getName).toList() + " " + behavior);
  }

  /**
   * Starts a second instance of each faulty voter of a cluster (Bano and others, "Twins: BFT
   * Systems Made Robust", 2021). Each other host reaches either the originals or the twins, drawn
   * again for each period, and in every second period the cluster's two sides cannot reach each
   * other.
   */
  void startTwins() {
    List<SimulatedReplica> originals = selectFaultyReplicasOfOneCluster();
    List<SimulatedReplica> twins = originals.stream().map(simulation::createTwin).toList();
    Map<Host, Boolean> fixedSides = new HashMap<>();
    originals.forEach(replica -> fixedSides.put(replica.getHost(), false));
    twins.forEach(replica -> fixedSides.put(replica.getHost(), true));
    String region = originals.getFirst().getHost().region();
    long salt = random.nextLong();
    Cancellable cut =
        simulation
            .getLinks()
            .cutLinks(
                (sender, receiver) -> {
                  long period = simulation.getEvents().getNowNanos() / TWIN_PERIOD_NANOS;
                  boolean separated =
                      fixedSides.containsKey(sender)
                          || fixedSides.containsKey(receiver)
                          || (period % 2 == 0
                              && sender.region().equals(region)
                              && receiver.region().equals(region));
                  return separated
                      && getSide(sender, fixedSides, salt + period)
                          != getSide(receiver, fixedSides, salt + period);
                });
    twins.forEach(SimulatedReplica::start);
    timeline.addFault(
        FaultKind.TWINS,
        twins.stream().map(SimulatedReplica::getName).toList().toString(),
        () -> {
          twins.forEach(SimulatedReplica::destroy);
          cut.cancel();
        });
  }

  void sendConflictingRequests() {
    int bankId =
        SimulatedBanks.getFirstBankId(random.nextInt(simulation.getGenesis().getClusters().size()));
    timeline.recordFault(FaultKind.LYING_BANK, "bankId=" + bankId);
    lyingBankById
        .computeIfAbsent(bankId, _ -> new LyingBank(simulation, bankId))
        .sendConflictingRequests();
  }

  /** Returns the liar that leads {@code clusterId}, or null if a correct voter does. */
  @Nullable Liar findLyingLeader(int clusterId) {
    return liarByReplica.get(simulation.findLeader(clusterId));
  }

  void stopLies() {
    faultyReplicas.forEach(replica -> setBehaviors(replica, Set.of()));
  }

  private static boolean getSide(Host host, Map<Host, Boolean> fixedSides, long seed) {
    Boolean side = fixedSides.get(host);
    return side != null
        ? side
        : new SplittableRandom(seed * 1_000_003 + host.name().hashCode()).nextBoolean();
  }

  private void setBehaviors(SimulatedReplica replica, Set<Behavior> behaviors) {
    requireNonNull(liarByReplica.get(replica)).setBehaviors(behaviors);
  }

  private Behavior selectBehavior() {
    return Behavior.values()[random.nextInt(Behavior.values().length)];
  }

  private SimulatedReplica selectFaultyReplica() {
    return faultyReplicas.get(random.nextInt(faultyReplicas.size()));
  }

  private List<SimulatedReplica> selectFaultyReplicasOfOneCluster() {
    int clusterId = selectFaultyReplica().getClusterId();
    return faultyReplicas.stream().filter(replica -> replica.getClusterId() == clusterId).toList();
  }
}
