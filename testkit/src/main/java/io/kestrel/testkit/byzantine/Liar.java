package io.kestrel.testkit.byzantine;

import static io.kestrel.testkit.workload.Action.Behavior.CENSOR;
import static io.kestrel.testkit.workload.Action.Behavior.CORRUPT_SYNC;
import static io.kestrel.testkit.workload.Action.Behavior.DELAY;
import static io.kestrel.testkit.workload.Action.Behavior.EQUIVOCATE;
import static io.kestrel.testkit.workload.Action.Behavior.FALSE_REPLY;
import static io.kestrel.testkit.workload.Action.Behavior.FORGE;
import static io.kestrel.testkit.workload.Action.Behavior.STALE_EPOCH;
import static io.kestrel.testkit.workload.Action.Behavior.WITHHOLD;
import static java.util.Objects.requireNonNull;

import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.core.replica.Replica;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.server.ServerHooks;
import io.kestrel.testkit.workload.Action.Behavior;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Wraps a real replica in every Byzantine behavior, each of which is off until it is switched on.
 * The switches and counters are thread-safe, since ordering and the API both use them.
 */
public final class Liar implements ServerHooks {
  private final Genesis genesis;
  private final int clusterId;
  private final KeptEpochKeys keptKeys;
  private final Map<Behavior, Long> attemptCounts = new ConcurrentHashMap<>();
  private volatile Set<Behavior> activeBehaviors = Set.of();
  private volatile boolean forgesEveryStatus;
  private boolean hasInsertedRequest;

  // Replaced at each start of the replica.
  private @Nullable Diagnostics diagnostics;
  private @Nullable ReplicaObserver observer;
  private @Nullable CensoringNetwork censor;
  private @Nullable FalseReplies falseReplies;
  private @Nullable InsertingNetwork inserter;

  public Liar(Genesis genesis, int clusterId) {
    this(genesis, clusterId, new KeptEpochKeys());
  }

  /**
   * Creates a liar that pools its ended epochs' keys with the others that share {@code keptKeys}.
   */
  public Liar(Genesis genesis, int clusterId, KeptEpochKeys keptKeys) {
    this.genesis = genesis;
    this.clusterId = clusterId;
    this.keptKeys = keptKeys;
  }

  public void setBehaviors(Set<Behavior> behaviors) {
    activeBehaviors = behaviors;
    behaviors.forEach(behavior -> attemptCounts.putIfAbsent(behavior, 0L));
  }

  /** Makes {@code FORGE} falsify every status, instead of one in four. */
  public void enableForgeryOfEveryStatus() {
    forgesEveryStatus = true;
  }

  /** Adds a request to this process's next proposal, whose timestamp {@code factory} takes. */
  public void insertRequest(LongFunction<Request> factory) {
    hasInsertedRequest = true;
    requireNonNull(inserter).insertRequest(factory);
  }

  /** Returns the number of lies for each behavior that has ever been on. */
  public Map<Behavior, Long> getAttemptCounts() {
    return Map.copyOf(attemptCounts);
  }

  /** Stacks the behaviors, with those that only delay or drop next to the wire. */
  @Override
  public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
    SigningContext signing =
        new SigningContext(environment.signatureScheme(), genesis.getNetworkId());
    diagnostics = environment.diagnostics();
    observer = new ReplicaObserver(genesis, clusterId, signing, storage.epochKeys());
    Network network = environment.network();
    network =
        new DelayingNetwork(
            network, createSwitch(DELAY), createCounter(DELAY), environment.scheduler());
    network =
        new WithholdingNetwork(
            network, createSwitch(WITHHOLD), createCounter(WITHHOLD), environment);
    network =
        new ForgingNetwork(
            network,
            createSwitch(FORGE),
            () -> forgesEveryStatus,
            createCounter(FORGE),
            observer,
            environment.random());
    network =
        new EquivocatingNetwork(
            network, createSwitch(EQUIVOCATE), createCounter(EQUIVOCATE), observer);
    censor = new CensoringNetwork(network, createSwitch(CENSOR), createCounter(CENSOR));
    falseReplies =
        new FalseReplies(
            signing,
            storage.epochKeys(),
            environment.random(),
            createSwitch(FALSE_REPLY),
            createCounter(FALSE_REPLY));
    network = falseReplies.decorateNetwork(censor);
    network =
        new CorruptSyncNetwork(
            genesis,
            environment.withNetwork(network),
            storage,
            createSwitch(CORRUPT_SYNC),
            createCounter(CORRUPT_SYNC));
    network =
        new StaleEpochNetwork(
            genesis,
            clusterId,
            environment.withNetwork(network),
            storage,
            keptKeys,
            createSwitch(STALE_EPOCH),
            createCounter(STALE_EPOCH));
    inserter = new InsertingNetwork(network, () -> hasInsertedRequest, observer);
    return environment.withNetwork(inserter);
  }

  @Override
  public void onReplicaCreated(Replica replica) {
    replica.addChainListener(requireNonNull(observer));
  }

  @Override
  public SessionAcceptor decorateApi(SessionAcceptor api) {
    return requireNonNull(falseReplies).decorateApi(requireNonNull(censor).decorateApi(api));
  }

  private BooleanSupplier createSwitch(Behavior behavior) {
    return () -> activeBehaviors.contains(behavior);
  }

  private Runnable createCounter(Behavior behavior) {
    String eventName = "lie_" + behavior.name().toLowerCase(Locale.ROOT);
    return () -> {
      attemptCounts.merge(behavior, 1L, Long::sum);
      requireNonNull(diagnostics).countEvent(eventName);
    };
  }
}
