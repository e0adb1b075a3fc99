package io.kestrel.testkit.ordering;

import io.kestrel.core.admission.AdmissionPolicy;
import io.kestrel.core.admission.WriteAvailability;
import io.kestrel.core.chain.ClusterClock;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.VerificationBudgets;
import io.kestrel.core.deadline.MajorityClock;
import io.kestrel.core.deadline.PeerClockBounds;
import io.kestrel.core.deadline.RegionClocks;
import io.kestrel.core.pool.BundleContext;
import io.kestrel.core.pool.RequestBundle;
import io.kestrel.core.pool.RequestPool;
import io.kestrel.core.pool.SubmissionListener;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.NetworkListener;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.runtime.Workers.Pool;
import io.kestrel.core.stage.CutResult;
import io.kestrel.core.stage.Refusal;
import io.kestrel.core.stage.RefusalCode;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.core.verification.BundleAttestation;
import io.kestrel.core.verification.ClusterCoverage;
import io.kestrel.core.verification.RequestChecker;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.fixture.CommandSigner;
import io.kestrel.testkit.simulator.EventQueue;
import io.kestrel.testkit.simulator.FastSignatureScheme;
import io.kestrel.testkit.simulator.SimulatedProcess;
import io.kestrel.testkit.simulator.SimulationLog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The pool of voter 0 of a network's only cluster, which has four voters. The test decides when
 * workers run and batches execute, and acts for the other voters.
 */
abstract class PoolScenario {
  static final int BANK = 0;
  static final int OTHER_BANK = 1;
  static final int BANK_COUNT = 12;
  static final long EXPIRY_MILLIS = 60_000;

  final Genesis genesis = ChainHarness.createGenesis(1);
  final SigningContext signing =
      new SigningContext(FastSignatureScheme.INSTANCE, genesis.getNetworkId());
  final ChainHarness harness = new ChainHarness(genesis, 0, new SimulatedDisk());
  final EventQueue events = new EventQueue();
  final ManualWorkers workers = new ManualWorkers();
  final PublicKey peer = getVoterKey(1);
  final List<Message> sentMessages = new ArrayList<>();
  final SimulationLog log = new SimulationLog(events);
  final RequestPool pool = createPool();
  PublicKey leader = getVoterKey(0);

  private final CommandSigner signer = ChainHarness.KEYS.createCommandSigner(genesis);
  private long transferCount;

  @SuppressWarnings("ArrayRecordComponent")
  record Message(PublicKey receiver, Topic topic, byte[] bytes) {}

  PoolScenario() {
    List<Operation> admissions = new ArrayList<>();
    for (int bankId = 0; bankId < BANK_COUNT; bankId++) {
      PublicKey key = signing.scheme().derivePublicKey(ChainHarness.KEYS.getBankKey(bankId));
      admissions.add(new RegistryOperation.AdmitBank(bankId, "bank-" + bankId, 0, key));
    }
    executeCommand(admissions);
  }

  final void executeCommand(List<? extends Operation> operations) {
    certify(ChainHarness.createCommandPayload(signer.signCommand(Scope.NETWORK, operations)));
    harness.pipeline.executeAll();
  }

  Answer submit(Request request) {
    Answer answer = new Answer();
    pool.submit(request, answer);
    return answer;
  }

  void receiveFromPeer(Request request) {
    pool.onBundle(peer, new RequestBundle(List.of(request), true).toBytes());
  }

  /** Certifies and executes the checked requests, which may exceed one ordering window. */
  List<MarkedRequest> drainCheckedRequests() {
    List<MarkedRequest> drained = new ArrayList<>();
    for (var selected = selectRequests(); !selected.isEmpty(); selected = selectRequests()) {
      drained.addAll(selected);
      selected.forEach(marked -> certifyRequest(marked.request()));
      harness.pipeline.executeAll();
      finishChecks();
    }
    return drained;
  }

  /** Returns the next batch's requests, once the verifiers have attested what was sent to them. */
  List<MarkedRequest> selectRequests() {
    attestSentBundles();
    return pool.selectRequests(0, Integer.MAX_VALUE);
  }

  void attestSentBundles() {
    runFor(Duration.ofMillis(15));
    for (Message message : List.copyOf(sentMessages)) {
      if (message.topic() == Topic.REQUESTS) {
        RequestBundle bundle = ByteReader.decode(message.bytes(), RequestBundle::decode);
        if (bundle.verify()) {
          int voterIndex = getConfiguration().findVoterIndex(message.receiver());
          pool.onAttestation(message.receiver(), signAttestation(voterIndex, bundle).toBytes());
        }
      }
    }
    sentMessages.clear();
  }

  /** Returns a voter's attestation of all requests of {@code bundle} but {@code forgedIndexes}. */
  BundleAttestation signAttestation(int voterIndex, RequestBundle bundle, int... forgedIndexes) {
    BitSet validIndexes = new BitSet();
    validIndexes.set(0, bundle.requests().size());
    Arrays.stream(forgedIndexes).forEach(validIndexes::clear);
    return signVerdicts(
        voterIndex,
        List.of(
            new BundleAttestation.Verdicts(
                RequestBundle.computeDigest(bundle.toBytes()), validIndexes)));
  }

  BundleAttestation signVerdicts(int voterIndex, List<BundleAttestation.Verdicts> verdicts) {
    Signature signature =
        signing.sign(
            getEpochKey(voterIndex),
            Domain.BUNDLE_ATTESTATION,
            BundleAttestation.createSignedMessage(getConfiguration(), verdicts));
    return new BundleAttestation(
        getConfiguration().epoch(), verdicts, new VoterSignature(voterIndex, signature));
  }

  Configuration getConfiguration() {
    return harness.chains.getChain(0).getConfiguration();
  }

  private PrivateKey getEpochKey(int voterIndex) {
    return ChainHarness.KEYS
        .getEpochKeys(getConfiguration().voters().get(voterIndex).member().name())
        .getFirst();
  }

  /** Runs the timers of {@code duration}, but no worker. */
  void runFor(Duration duration) {
    long endNanos = events.getNowNanos() + duration.toNanos();
    events.schedule(duration.toNanos(), () -> {});
    while (events.runNext(endNanos)) {
      // Each event is a timer of the pool.
    }
  }

  void runLookups() {
    while (events.runNext(events.getNowNanos())) {
      // The pool hands a partial group to the workers in an event of its own.
    }
    workers.runTasks();
  }

  void finishChecks() {
    do {
      runLookups();
      workers.deliverResults();
    } while (!workers.tasks.isEmpty());
  }

  void certifyRequest(Request request) {
    certifyRequest(request, new BitSet());
  }

  void certifyRequest(Request request, BitSet duplicates) {
    certify(
        new Payload(
            List.of(new MarkedRequest(request, duplicates)),
            List.of(),
            List.of(),
            List.of(),
            null));
  }

  void certify(Payload payload) {
    harness.appendBatch(harness.createBatch(0, ChainHeights.EMPTY, 0, payload));
  }

  Transfer createTransfer() {
    return new Transfer(new UUID(0, ++transferCount), 1, 2, 1, "EUR", new byte[0]);
  }

  Request createRequest(int bankId, int count) {
    return signRequest(bankId, Stream.generate(this::createTransfer).limit(count).toList());
  }

  Request signRequest(int bankId, List<Transfer> transfers) {
    PrivateKey key = ChainHarness.KEYS.getBankKey(bankId);
    return Request.create(
        0,
        bankId,
        0,
        EXPIRY_MILLIS,
        transfers,
        message -> signing.sign(key, Domain.REQUEST, message));
  }

  Request forgeRequest(int bankId, int count) {
    return Request.create(
        0,
        bankId,
        0,
        EXPIRY_MILLIS,
        Stream.generate(this::createTransfer).limit(count).toList(),
        _ -> Signature.fromBytes(new byte[Signature.SIZE]));
  }

  PublicKey getVoterKey(int index) {
    return genesis.getConfigurations().getFirst().voters().get(index).getIdentityKey();
  }

  private RequestPool createPool() {
    RandomGenerator random = new SplittableRandom(1);
    Scheduler scheduler =
        new SimulatedProcess(
            events,
            random,
            exception -> {
              throw exception;
            });
    Environment environment =
        new Environment(
            scheduler,
            workers,
            new RecordingNetwork(),
            random,
            signing.scheme(),
            log.createDiagnostics("pool"));
    PeerDirectory directory =
        new PeerDirectory(getVoterKey(0), harness.chains, harness.views, scheduler);
    ReplicaSettings settings = ReplicaSettings.createDefault(0, List.of());

    RequestPool created =
        new RequestPool(
            new RequestChecker<>(
                signing, new LocalIndex(), harness.storage.entries(), () -> 0, environment),
            harness.chains,
            harness.views,
            new AdmissionPolicy(0, harness.views, scheduler),
            new WriteAvailability(
                harness.views,
                harness.chains,
                harness.dispatcher,
                directory,
                new ClusterCoverage(
                    harness.chains,
                    directory,
                    () -> harness.views.getCoverage().areAllBanksComplete(),
                    () -> harness.views.getCoverage().getFirstSkippedPosition(),
                    environment),
                () -> 0,
                settings,
                scheduler),
            new BundleContext(
                signing,
                directory,
                () -> leader,
                _ -> getEpochKey(0),
                new VerificationBudgets(directory, scheduler),
                settings::batchIntervalNanos,
                settings::batchIntervalNanos,
                environment),
            createMajorityClock(directory, scheduler),
            () -> 0,
            settings);
    harness.chains.addListener(created);
    harness.setResultListener(
        result -> {
          switch (result) {
            case CutResult.Executed executed -> created.onCutExecuted(executed);
            case CutResult.Restored _ -> created.onRestored();
          }
        });
    return created;
  }

  private MajorityClock createMajorityClock(PeerDirectory directory, Scheduler scheduler) {
    ClusterClock clock = new ClusterClock(directory, scheduler);
    RegionClocks regionClocks =
        new RegionClocks(
            harness.chains,
            harness.views,
            directory,
            clock,
            new PeerClockBounds(harness.chains, directory, new RecordingNetwork(), scheduler),
            new RecordingNetwork(),
            scheduler);
    return new MajorityClock(harness.chains, clock, regionClocks, scheduler);
  }

  private final class RecordingNetwork implements Network {
    @Override
    public void start(NetworkListener listener) {}

    @Override
    public void send(PublicKey receiver, Topic topic, byte[] message) {
      sentMessages.add(new Message(receiver, topic, message));
    }

    @Override
    public void connectToSeed(String address) {}
  }

  private final class LocalIndex implements TransferIdIndex {
    @Override
    public long[] findPositions(List<TransferKey> keys) {
      return harness.storage.idIndex().findPositions(keys);
    }

    @Override
    public void resolvePositions(
        int queueId,
        List<TransferKey> keys,
        long[] positions,
        BooleanSupplier isNeeded,
        Runnable onFinished) {
      throw new AssertionError("the index has a gap");
    }
  }

  static final class Answer implements SubmissionListener {
    @Nullable RefusalCode code;
    long @Nullable [] positions;

    @Override
    public void onRefused(Refusal refusal) {
      code = refusal.code();
    }

    @Override
    public void onAccepted(Map<TransferKey, Long> positionsByKey) {
      positions = positionsByKey.values().stream().mapToLong(Long::longValue).toArray();
    }
  }

  static final class ManualWorkers implements Workers {
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final Deque<Runnable> results = new ArrayDeque<>();

    @Override
    public <T> void submit(Pool pool, Supplier<T> task, Consumer<T> onResult) {
      tasks.add(
          () -> {
            T result = task.get();
            results.add(() -> onResult.accept(result));
          });
    }

    void runTasks() {
      runAll(tasks);
    }

    void deliverResults() {
      runAll(results);
    }

    static void runAll(Deque<Runnable> queue) {
      while (!queue.isEmpty()) {
        queue.removeFirst().run();
      }
    }
  }
}
