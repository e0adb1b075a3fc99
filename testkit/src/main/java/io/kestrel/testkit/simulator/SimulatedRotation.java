package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.membership.RetirementStatus;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.FormerMember;
import io.kestrel.ledger.RotationPlan;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RotationOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.testkit.byzantine.RotationLiar;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The operators and the machines of one genesis cluster that rotates its voters. */
public final class SimulatedRotation {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final Simulation simulation;
  private final int clusterId;
  private final RotationChecker checker;
  private final SequencedMap<SimulatedReplica, RotationLiar> liars = new LinkedHashMap<>();
  private final Set<SimulatedReplica> retiringVoters = new LinkedHashSet<>();
  private final Set<PublicKey> releasedKeys = new HashSet<>();

  /** Takes a simulation that has not started. */
  public SimulatedRotation(Simulation simulation, int clusterId) {
    this.simulation = simulation;
    this.clusterId = clusterId;
    checker = new RotationChecker(simulation.getGenesis().getConfigurations().get(clusterId));
    simulation.getReplicas(clusterId).forEach(this::installLiar);
  }

  /** Creates a replica without starting or approving it. */
  public SimulatedReplica createSpare() {
    SimulatedReplica spare = simulation.createLearner(clusterId);
    installLiar(spare);
    return spare;
  }

  /** Creates, starts and approves spares. */
  public List<SimulatedReplica> addSpares(int spareCount) {
    List<SimulatedReplica> spares = Stream.generate(this::createSpare).limit(spareCount).toList();
    spares.forEach(SimulatedReplica::start);
    approveSpares(spares);
    return spares;
  }

  public void approveSpares(List<SimulatedReplica> spares) {
    runCommand(
        new RotationOperation.ApproveSpares(
            spares.stream().map(SimulatedReplica::getMember).toList(), Long.MAX_VALUE));
  }

  /** Runs a command of the region's operators, which must succeed. */
  public void runCommand(Operation operation) {
    ResultCode result = tryCommand(operation);
    SimulationFailure.check(result == ResultCode.OK, "P5", "%s has result=%s", operation, result);
  }

  public ResultCode tryCommand(Operation operation) {
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    Scope threshold = new Scope.RegionScope(clusterId);
    Scope scope =
        operation.isAllowedIn(threshold) ? threshold : new Scope.AnyOperatorScope(clusterId);
    CompletableFuture<ResultCode> result =
        simulation.getOperator().submit(scope, List.of(operation));
    waitUntil("the result of " + operation.getType(), result::isDone);
    return result.join();
  }

  /** Runs {@code kestrel member retire} on the machine, and wipes it as soon as that succeeds. */
  public void startRetirement(SimulatedReplica voter) {
    retiringVoters.add(voter);
  }

  public void retireVoter(SimulatedReplica voter) {
    startRetirement(voter);
    waitUntilRetired();
  }

  public void waitUntilRetired() {
    waitUntil("the release of each retiring machine", retiringVoters::isEmpty);
  }

  /** Allows the voters to find {@code replica} unreachable or stalled. */
  public void recordFault(SimulatedReplica replica) {
    checker.recordFault(replica.getMember().identityKey());
  }

  public void destroyMachine(SimulatedReplica replica) {
    recordFault(replica);
    replica.destroy();
  }

  public void startLie(SimulatedReplica replica, RotationLiar.Lie lie) {
    if (lie != RotationLiar.Lie.ACCUSE) {
      recordFault(replica);
    }
    requireNonNull(liars.get(replica)).startLie(lie);
  }

  public boolean isLying(SimulatedReplica replica) {
    return requireNonNull(liars.get(replica)).isLying();
  }

  public ClusterState getCluster() {
    return simulation.getNewestLedger().getClusters().get(clusterId);
  }

  /** Returns the machines of the unused spares, in the order of approval. */
  public List<SimulatedReplica> listSpares() {
    return getCluster().getRotation().getSpares().stream()
        .map(spare -> getReplica(spare.getIdentityKey()))
        .toList();
  }

  /** Returns how many spares have become voters. */
  public int getChangeCount() {
    checker.checkEntries(simulation.getOrderChecker().getEntries());
    return checker.getChangeCount();
  }

  public boolean isVoter(SimulatedReplica replica) {
    return simulation.getVoters(clusterId).contains(replica);
  }

  public boolean isListed(SimulatedReplica replica) {
    return getCluster().findMember(replica.getMember().identityKey()) != null;
  }

  public void waitUntilWarm(SimulatedReplica spare) {
    waitUntil(
        spare.getName() + " is warm",
        () -> new RotationPlan(getCluster(), 0).isWarm(spare.getMember().identityKey()));
  }

  public void runFor(Duration duration) {
    long endNanos = simulation.getEvents().getNowNanos() + duration.toNanos();
    waitUntil("the end of " + duration, () -> simulation.getEvents().getNowNanos() >= endNanos);
  }

  /** Runs the simulation with this class's checks and machines, and returns the time it took. */
  public Duration waitUntil(String description, BooleanSupplier condition) {
    return simulation.runUntil(
        description,
        () -> {
          runStep();
          return condition.getAsBoolean();
        },
        TIMEOUT);
  }

  private void runStep() {
    checker.checkEntries(simulation.getOrderChecker().getEntries());
    ClusterState cluster = getCluster();
    liars.values().forEach(liar -> liar.setCluster(cluster));
    retiringVoters.removeIf(this::tryWipeRetiree);
    for (FormerMember former : cluster.getRotation().getFormerVoters()) {
      if (former.isDiskReleased() && releasedKeys.add(former.identityKey())) {
        retiringVoters.remove(getReplica(former.identityKey()));
        getReplica(former.identityKey()).wipeDisk();
      }
    }
  }

  private boolean tryWipeRetiree(SimulatedReplica voter) {

    if (!voter.isRunning()) {
      return false;
    }
    RetirementStatus.Phase phase = voter.getReplica().followRetirement(true).phase();
    boolean isReleased =
        phase == RetirementStatus.Phase.RELEASED
            || (phase == RetirementStatus.Phase.RELEASING && !isListed(voter));
    if (isReleased) {
      voter.wipeDisk();
    }
    return isReleased;
  }

  private SimulatedReplica getReplica(PublicKey identityKey) {
    return liars.keySet().stream()
        .filter(replica -> replica.getMember().identityKey().equals(identityKey))
        .findFirst()
        .orElseThrow();
  }

  private void installLiar(SimulatedReplica replica) {
    var liar =
        new RotationLiar(
            simulation.getGenesis(), simulation.getKeys().getIdentityKey(replica.getName()));
    liars.put(replica, liar);
    replica.setHooks(liar);
  }
}
