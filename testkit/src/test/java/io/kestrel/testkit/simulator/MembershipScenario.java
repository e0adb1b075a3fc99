package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.core.execution.sync.SyncStatus;
import io.kestrel.core.proposal.OrderingStatus;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.server.ServerHooks;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** The steps that the tests of membership changes and of state transfer share. */
abstract class MembershipScenario {
  static final Duration TIMEOUT = Duration.ofSeconds(90);
  static final Duration TIME_TO_VOTE = Duration.ofSeconds(10);

  /** Longer than peers keep their log. */
  static final Duration LONG_OUTAGE = Duration.ofSeconds(35);

  static final long CAPPED_BYTES_PER_SECOND = 20_000;
  static final int FRANKFURT = 0;
  static final int SINGAPORE = 1;
  static final int SAO_PAULO = 2;
  static final int LAGOS = 3;

  /** Set this system property to run the scenarios with another seed. */
  private static final long SEED = Long.getLong("kestrel.seed", 3);

  static final int CALLS_PER_SECOND = 20;
  private static final int HISTORY_ENTRY_COUNT = 1_500;

  final SyncInterceptor interceptor = new SyncInterceptor();
  final Map<SimulatedReplica, BiFunction<Environment, ReplicaStorage, Network>> liars =
      new HashMap<>();
  Simulation simulation;
  int genesisRulesVersion = Rules.LATEST;

  /** The acceptors of the genesis; all regions if it is empty. */
  List<Integer> genesisAcceptorIds = List.of();

  /**
   * Creates a network whose sync messages pass through {@link #interceptor}, without starting it.
   */
  void createNetwork(UnaryOperator<SimulationSettings> adjustment, int... voterCounts) {
    SimulationSettings settings = adjustment.apply(SimulationSettings.create(SEED, voterCounts));
    simulation =
        genesisAcceptorIds.isEmpty()
            ? new Simulation(settings, genesisRulesVersion)
            : new Simulation(settings, genesisAcceptorIds, null);
    simulation.getReplicas().forEach(this::installHooks);
  }

  /** Starts a network under load. A liar in {@link #liars} lies from its next start on. */
  void startNetwork(int... voterCounts) {
    createNetwork(UnaryOperator.identity(), voterCounts);
    simulation.start();
    simulation.getBanks().startTraffic(CALLS_PER_SECOND);
  }

  /** Starts a network whose ledger spans many segments, and whose first batches are pruned. */
  void startNetworkWithHistory(int... voterCounts) {
    startNetwork(voterCounts);
    simulation.getBanks().startTraffic(HISTORY_ENTRY_COUNT / 2.0);
    runUntil("history", () -> simulation.getNewestLedger().getSize() >= HISTORY_ENTRY_COUNT);
    simulation.getBanks().startTraffic(CALLS_PER_SECOND);
    simulation.runFor(LONG_OUTAGE);
  }

  SimulatedReplica addMember(int clusterId) {
    return admitLearner(clusterId, MemberOperation.AddMember::new);
  }

  SimulatedReplica replaceMember(SimulatedReplica voter) {
    return admitLearner(
        voter.getClusterId(), member -> new MemberOperation.ReplaceMember(voter.getName(), member));
  }

  SimulatedReplica getLeader(int clusterId) {
    runUntil("a leader", () -> simulation.findLeader(clusterId) != null);
    return requireNonNull(simulation.findLeader(clusterId));
  }

  /** Returns the running voters that do not lead. */
  List<SimulatedReplica> listFollowers(int clusterId) {
    SimulatedReplica leader = getLeader(clusterId);
    return simulation.getVoters(clusterId).stream()
        .filter(voter -> voter.isRunning() && !voter.equals(leader))
        .toList();
  }

  void restartReplica(SimulatedReplica replica) {
    replica.kill();
    replica.start();
  }

  Duration runUntil(String description, BooleanSupplier condition) {
    return simulation.runUntil(description, condition, TIMEOUT);
  }

  Duration waitUntilVoting(SimulatedReplica replica) {
    return runUntil(replica.getName() + " votes", () -> isVoting(replica));
  }

  void waitUntilComplete(SimulatedReplica replica) {
    runUntil(replica.getName() + " is complete", () -> getSyncStatus(replica).historyComplete());
  }

  /** Destroys a removed replica as soon as it says that this is safe. */
  void switchOff(SimulatedReplica replica) {
    runUntil(
        replica.getName() + " can be switched off",
        () -> replica.getReplica().getStatus().membership().canBeSwitchedOff());
    assertThat(replica.getStorage().epochKeys().listPublicKeys()).isEmpty();
    replica.losePower();
  }

  /** Makes {@code replicas} install a snapshot, and leaves every backfill blocked. */
  void createGaps(List<SimulatedReplica> replicas) {
    replicas.forEach(SimulatedReplica::kill);
    simulation.runFor(LONG_OUTAGE);
    simulation.getBanks().stopTraffic();
    interceptor.blockBackfill();
    replicas.forEach(SimulatedReplica::start);
    runUntil(
        "the replicas have gaps",
        () ->
            replicas.stream()
                .allMatch(
                    replica ->
                        isVoting(replica) && getSyncStatus(replica).missingEntryCount() > 0));
    simulation.runFor(TIME_TO_VOTE);
  }

  Duration measureTimeToReceipt(int clusterId) {
    return simulation.getBanks().awaitReceipts(List.of(clusterId), TIMEOUT);
  }

  /** Saves a new transfer of the first bank of a genesis region. */
  TransferReceipt saveTransfer(int clusterId) {
    int bankId = SimulatedBanks.getFirstBankId(clusterId);
    return submitUntilSaved(bankId, simulation.getBanks().createTransfer(bankId));
  }

  /** Submits the transfer of {@code original} again, and checks that its position is the same. */
  TransferReceipt assertRetryKeepsPosition(TransferReceipt original) {
    TransferReceipt retried = submitUntilSaved(original.getBankId(), original.getTransfer());
    assertThat(retried.getPosition()).isEqualTo(original.getPosition());
    return retried;
  }

  long getEventCount(String name) {
    return simulation.getLog().getCount(name);
  }

  static void assertIndexed(SimulatedReplica replica, TransferReceipt receipt) {
    TransferKey key = TransferKey.create(receipt.getBankId(), receipt.getTransfer().id());
    assertThat(replica.getStorage().idIndex().findPositions(List.of(key)))
        .containsExactly(receipt.getPosition());
  }

  static boolean isVoting(SimulatedReplica replica) {
    OrderingStatus ordering = replica.getReplica().getStatus().ordering();
    return ordering != null && ordering.voting();
  }

  static SyncStatus getSyncStatus(SimulatedReplica replica) {
    return replica.getReplica().getStatus().sync();
  }

  TransferReceipt submitUntilSaved(int bankId, Transfer transfer) {
    AtomicReference<CompletableFuture<Outcome>> outcome =
        new AtomicReference<>(simulation.getBanks().submit(bankId, transfer));
    runUntil(
        "a receipt",
        () -> {
          if (outcome.get().getNow(null) instanceof Outcome.Refused) {
            outcome.set(simulation.getBanks().submit(bankId, transfer));
          }
          return outcome.get().getNow(null) instanceof Outcome.Saved;
        });
    return ((Outcome.Saved) outcome.get().join()).receipt();
  }

  private SimulatedReplica admitLearner(int clusterId, Function<Member, MemberOperation> change) {
    SimulatedReplica learner = simulation.createLearner(clusterId);
    installHooks(learner);
    learner.start();
    var _ =
        simulation
            .getOperator()
            .submit(new Scope.RegionScope(clusterId), List.of(change.apply(learner.getMember())));
    return learner;
  }

  void installHooks(SimulatedReplica replica) {
    replica.setHooks(
        new ServerHooks() {
          @Override
          public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
            Environment intercepted = interceptor.decorateEnvironment(replica, environment);
            var liar = liars.get(replica);
            return liar == null
                ? intercepted
                : intercepted.withNetwork(liar.apply(intercepted, storage));
          }
        });
  }
}
