package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.admission.AdmissionPolicy;
import io.kestrel.core.admission.WriteAvailability;
import io.kestrel.core.chain.ClusterClock;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.deadline.MajorityClock;
import io.kestrel.core.deadline.PeerClockBounds;
import io.kestrel.core.deadline.RegionClocks;
import io.kestrel.core.pool.RequestBundle;
import io.kestrel.core.pool.RequestPool;
import io.kestrel.core.pool.RequestRouter;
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
import io.kestrel.core.stage.StageId;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.core.verification.CheckerSelection;
import io.kestrel.core.verification.ClusterCoverage;
import io.kestrel.core.verification.RequestChecker;
import io.kestrel.protocol.batch.Batch;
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
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.simulator.EventQueue;
import io.kestrel.testkit.simulator.FastSignatureScheme;
import io.kestrel.testkit.simulator.SimulatedProcess;
import io.kestrel.testkit.simulator.SimulationLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The pool of a network's only cluster. The test decides when look-ups run and batches execute. */
class RequestPoolTest {
  private static final int BANK = 0;
  private static final int OTHER_BANK = 1;
  private static final int BANK_COUNT = 12;
  private static final long EXPIRY_MILLIS = 60_000;

  private final Genesis genesis = ChainHarness.createGenesis(1);
  private final SigningContext signing =
      new SigningContext(FastSignatureScheme.INSTANCE, genesis.getNetworkId());
  private final ChainHarness harness = new ChainHarness(genesis, 0, new SimulatedDisk());
  private final EventQueue events = new EventQueue();
  private final ManualWorkers workers = new ManualWorkers();
  private final PublicKey peer = getVoterKey(1);
  private final List<RequestBundle> sentBundles = new ArrayList<>();
  private final RequestPool pool = createPool();
  private @Nullable PublicKey leader;

  private long transferCount;

  /** When a batch with the same ID executes, relative to the look-up of a request. */
  enum Race {
    BEFORE_SUBMISSION,
    BEFORE_LOOKUP,
    BEFORE_RESULT,
    AFTER_RESULT
  }

  RequestPoolTest() {
    List<Operation> admissions = new ArrayList<>();
    for (int bankId = 0; bankId < BANK_COUNT; bankId++) {
      PublicKey key = signing.scheme().derivePublicKey(ChainHarness.KEYS.getBankKey(bankId));
      admissions.add(new RegistryOperation.AdmitBank(bankId, "bank-" + bankId, 0, key));
    }
    certify(
        ChainHarness.createCommandPayload(
            ChainHarness.KEYS.createCommandSigner(genesis).signCommand(Scope.NETWORK, admissions)));
    harness.pipeline.executeAll();
  }

  @ParameterizedTest
  @EnumSource
  void marksAnIdAsDuplicateWheneverItsBatchExecutes(Race race) {
    Transfer recorded = createTransfer();
    Request request = signRequest(BANK, List.of(createTransfer(), recorded));
    List<Runnable> steps =
        new ArrayList<>(List.of(() -> submit(request), this::runLookups, workers::deliverResults));
    steps.add(
        race.ordinal(),
        () -> {
          certifyRequest(signRequest(BANK, List.of(recorded)));
          // Later batches let the pool forget the ID, if it wrongly may.
          certify(Payload.EMPTY);
          harness.pipeline.executeAll();
        });

    steps.forEach(Runnable::run);

    assertThat(selectRequests())
        .containsExactly(new MarkedRequest(request, BitSet.valueOf(new long[] {0b10})));
    assertThat(submit(request).positions).containsExactly(harness.ledger.getSize() - 1);
  }

  /** Interleaves a batch's certification, execution and result with the steps of a check. */
  @ParameterizedTest
  @CsvSource({
    "0,0,1", "0,0,2", "0,0,3", "0,1,1", "0,1,2", "0,1,3", "0,2,2", "0,2,3", "0,3,3", "1,1,2",
    "1,1,3", "1,2,2", "1,2,3", "1,3,3", "2,2,3", "2,3,3"
  })
  void marksAnIdAsDuplicateHoweverExecutionLags(
      int certificationIndex, int executionIndex, int resultIndex) {
    Deque<Runnable> executionInbox = new ArrayDeque<>();
    Deque<Runnable> orderingInbox = new ArrayDeque<>();
    harness.links.start(
        stage -> (stage == StageId.EXECUTION ? executionInbox : orderingInbox)::add);
    Transfer recorded = createTransfer();
    Request request = signRequest(BANK, List.of(createTransfer(), recorded));
    List<Runnable> steps =
        new ArrayList<>(List.of(() -> submit(request), this::runLookups, workers::deliverResults));
    steps.add(resultIndex, () -> ManualWorkers.runAll(orderingInbox));
    steps.add(executionIndex, () -> ManualWorkers.runAll(executionInbox));
    steps.add(
        certificationIndex,
        () -> {
          certifyRequest(signRequest(BANK, List.of(recorded)));
          certify(Payload.EMPTY);
          harness.dispatcher.dispatchCuts();
        });

    steps.forEach(Runnable::run);

    assertThat(harness.views.getExecutedHeight(0)).isEqualTo(harness.chains.getHeight(0));
    assertThat(selectRequests())
        .as("the marks of the resent ID")
        .containsExactly(new MarkedRequest(request, BitSet.valueOf(new long[] {0b10})));
  }

  @ParameterizedTest
  @CsvSource({"0, true", "300, false"})
  void unexecutedBytesCountAgainstTheLeaderOnlyWithoutOwnLag(long lagMillis, boolean isViolation) {
    IntStream.range(0, 160).forEach(_ -> certifyRequest(createRequest(BANK, 512)));
    long delayNanos = TimeUnit.MILLISECONDS.toNanos(300);
    events.schedule(delayNanos, () -> {});
    while (events.runNext(delayNanos)) {
      // The excess must outlast its grace period.
    }
    certifyRequest(createRequest(BANK, 512));

    assertThat(pool.takeWindowViolation(TimeUnit.MILLISECONDS.toNanos(lagMillis)))
        .as("the violation")
        .isEqualTo(isViolation);
  }

  @Test
  void boundsTheUnorderedBytesOfManyBanksButAdmitsAnIdleBank() {
    int certifiedBytes = 0;
    for (int index = 0; certifiedBytes < 2 << 20; index++) {
      Request request = createRequest(1 + index % (BANK_COUNT - 1), 512);
      certifyRequest(request);
      certifiedBytes += request.getSizeBytes();
    }
    Request throttled = createRequest(OTHER_BANK, 1);
    Request admitted = createRequest(BANK, 1);
    submit(throttled);
    finishChecks();
    assertThat(pool.getOldestArrivalNanos()).isEqualTo(Long.MAX_VALUE);
    submit(admitted);
    finishChecks();

    assertThat(selectRequests()).map(MarkedRequest::request).containsExactly(admitted);

    harness.pipeline.executeAll();

    assertThat(selectRequests()).map(MarkedRequest::request).containsExactly(throttled, admitted);
  }

  @Test
  void backlogOfOneBankLeavesCapacityForOthersInEachBatch() {
    List<Request> backlog = Stream.generate(() -> createRequest(BANK, 100)).limit(20).toList();
    backlog.forEach(this::submit);
    Request last = createRequest(OTHER_BANK, 1);
    submit(last);
    finishChecks();

    assertThat(pool.selectRequests(0, 8 * backlog.getFirst().getSizeBytes(), false))
        .map(MarkedRequest::request)
        .contains(last);
  }

  @Test
  void proposesAnIdOnceAcrossUnexecutedBatchesAndItsOwnRecords() {
    Transfer certified = createTransfer();
    Transfer repeated = createTransfer();
    Request first = signRequest(BANK, List.of(certified, repeated, repeated));
    Request sameIdOfOtherBank = signRequest(OTHER_BANK, List.of(repeated));
    certifyRequest(signRequest(BANK, List.of(certified)));

    List.of(first, signRequest(BANK, List.of(repeated)), sameIdOfOtherBank).forEach(this::submit);
    finishChecks();

    assertThat(pool.isCertifiedUnexecuted(first.getTransferKey(0))).isTrue();
    assertThat(selectRequests())
        .containsExactly(
            new MarkedRequest(first, BitSet.valueOf(new long[] {0b101})),
            new MarkedRequest(sameIdOfOtherBank, new BitSet()));
  }

  @Test
  void checksNoExpiredRequestOfAPeer() {
    Batch next = harness.createBatch(0, ChainHeights.EMPTY, 0, Payload.EMPTY);
    harness.appendBatch(ChainHarness.replaceTimestamp(next, EXPIRY_MILLIS + 1));

    receiveFromPeer(createRequest(BANK, 1));

    assertThat(pool.measureQueueDepths()).containsEntry("pool_requests", 0L);
  }

  @Test
  void dropsLookupsFromBeforeASnapshot() {
    submit(createRequest(BANK, 1));
    runLookups();

    pool.onRestored();
    workers.deliverResults();

    assertThat(selectRequests()).isEmpty();
  }

  @Test
  void proposesNoForgedExpiredOrPartlyCheckedRequest() {
    Answer forged = submit(forgeRequest(BANK, 1));
    harness.setIndexComplete(false);
    receiveFromPeer(createRequest(BANK, 1));
    harness.setIndexComplete(true);
    Request valid = createRequest(BANK, 1);
    submit(valid);
    assertThat(selectRequests()).isEmpty();

    finishChecks();

    assertThat(forged.code).isEqualTo(RefusalCode.INVALID_SIGNATURE);
    assertThat(selectRequests()).extracting(MarkedRequest::request).containsExactly(valid);
    assertThat(pool.selectRequests(EXPIRY_MILLIS + 1, Integer.MAX_VALUE, false)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, RequestHeader.MAX_TRANSFER_COUNT})
  void floodingBanksLeaveCapacityForAnother(int transfersPerRequest) {
    for (int bankId = OTHER_BANK + 1; bankId < BANK_COUNT; bankId++) {
      assertThat(floodUntilRefused(bankId, transfersPerRequest))
          .isEqualTo(RefusalCode.QUOTA_EXCEEDED);
    }

    assertThat(submit(createRequest(BANK, transfersPerRequest)).code).isNull();
  }

  @ParameterizedTest
  @CsvSource({"1024, 0, 32", "1, 256, 8"})
  void groupsUseTheQuotaOfTheirLegsAndSignatures(int legCount, int signerCount, int expectedCount) {
    Signature signature = signing.sign(ChainHarness.KEYS.getBankKey(BANK), Domain.GROUP, peer);
    Group group =
        new Group(
            EXPIRY_MILLIS,
            Collections.nCopies(legCount, new Group.Leg(1, 2, 3, "EUR", new byte[0])),
            IntStream.range(0, signerCount)
                .mapToObj(bankId -> new Group.CoSignature(bankId, peer, signature))
                .toList());

    long acceptedCount =
        Stream.generate(
                () ->
                    signRequest(BANK, List.of(Transfer.createGroup(createTransfer().id(), group))))
            .takeWhile(request -> submit(request).code == null)
            .count();

    assertThat(acceptedCount).isEqualTo(expectedCount);
  }

  @Test
  void certifiedRequestsReturnTheirQuota() {
    floodUntilRefused(BANK, RequestHeader.MAX_TRANSFER_COUNT);
    finishChecks();

    certifyRequest(selectRequests().getFirst().request());

    assertThat(submit(createRequest(BANK, 1)).code).isNull();
    assertThat(drainCheckedRequests()).hasSize(32);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lyingPeerCannotUseUpABanksQuota(boolean isChecked) {
    for (int count = 0; count < 200; count++) {
      receiveFromPeer(forgeRequest(BANK, RequestHeader.MAX_TRANSFER_COUNT));
    }
    if (isChecked) {
      finishChecks();
    }

    assertThat(submit(createRequest(BANK, 1)).code).isNull();
  }

  @Test
  void bankCannotExceedItsQuotaThroughAPeer() {
    for (int count = 0; count < 40; count++) {
      receiveFromPeer(createRequest(BANK, RequestHeader.MAX_TRANSFER_COUNT));
      finishChecks();
    }

    assertThat(submit(createRequest(BANK, 1)).code).isEqualTo(RefusalCode.QUOTA_EXCEEDED);
    assertThat(drainCheckedRequests()).hasSize(32);
  }

  @Test
  void followerForwardsUncheckedAndLooksUpOnlyForADuplicate() {
    leader = peer;
    Transfer recorded = createTransfer();
    Request first = signRequest(BANK, List.of(recorded));
    Request second = signRequest(BANK, List.of(recorded, createTransfer()));

    Answer firstAnswer = submit(first);
    Answer secondAnswer = submit(second);
    finishChecks();
    certifyRequest(first);
    harness.pipeline.executeAll();
    long position = harness.ledger.getSize() - 1;
    certifyRequest(second, BitSet.valueOf(new long[] {0b01}));
    finishChecks();

    assertThat(sentBundles).containsExactly(new RequestBundle(List.of(first, second), false));
    assertThat(firstAnswer.positions).isNull();
    assertThat(secondAnswer.positions).containsExactly(position);
  }

  @Test
  void followerChecksWhatTheLeaderLeavesOutAndRepeatsOnlyTheValid() {
    leader = peer;
    Request valid = createRequest(BANK, 1);
    Answer forged = submit(forgeRequest(BANK, 1));
    submit(valid);
    finishChecks();
    sentBundles.clear();

    events.schedule(TimeUnit.MILLISECONDS.toNanos(130), pool::onTick);
    events.runNext(Long.MAX_VALUE);
    finishChecks();

    assertThat(forged.code).isEqualTo(RefusalCode.INVALID_SIGNATURE);
    assertThat(sentBundles).containsExactly(new RequestBundle(List.of(valid), true));
  }

  @Test
  void newLeaderProposesNoRequestThatItForwardedUnchecked() {
    leader = peer;
    Request valid = createRequest(BANK, 1);
    List.of(forgeRequest(BANK, 1), valid).forEach(this::submit);

    leader = getVoterKey(0);
    pool.onLeaderChanged();
    assertThat(selectRequests()).isEmpty();
    finishChecks();

    assertThat(selectRequests()).extracting(MarkedRequest::request).containsExactly(valid);
  }

  @Test
  void forgeriesInUncheckedBundlesDoNotBlockAPeersCheckedOnes() {
    for (int count = 0; count < 200; count++) {
      pool.onMessage(peer, new RequestBundle(List.of(forgeRequest(BANK, 1)), false).toBytes());
    }
    while (!workers.tasks.isEmpty()) {
      finishChecks();
    }
    Request checked = createRequest(OTHER_BANK, 1);

    pool.onMessage(peer, new RequestBundle(List.of(createRequest(BANK, 1)), false).toBytes());
    receiveFromPeer(checked);
    finishChecks();

    assertThat(selectRequests()).extracting(MarkedRequest::request).containsExactly(checked);
  }

  @Test
  void largeCutLeavesOutRequestsUntilTheCheckersHaveHadTime() {
    Stream.generate(() -> createRequest(BANK, 1)).limit(20).forEach(this::submit);
    finishChecks();
    assertThat(pool.selectRequests(0, Integer.MAX_VALUE, true)).hasSize(8);

    events.schedule(
        ReplicaSettings.createDefault(0, List.of()).batchIntervalNanos() * 7 / 10, () -> {});
    events.runNext(Long.MAX_VALUE);

    assertThat(pool.selectRequests(0, Integer.MAX_VALUE, true)).hasSize(20);
  }

  @Test
  void requestOfAPeerRetainsNoOtherPartOfItsBundle() {
    Request request = createRequest(BANK, 1);
    Request ofUnknownBank = createRequest(BANK_COUNT, 1_024);

    pool.onMessage(peer, new RequestBundle(List.of(ofUnknownBank, request), true).toBytes());
    finishChecks();

    Request pooled = pool.selectRequests(0, 1 << 20, false).getFirst().request();
    assertThat(pooled).isEqualTo(request);
    assertThat(pooled.getTransferKey(0)).isEqualTo(request.getTransferKey(0));
    assertThat(pooled.getBuffer().length).isEqualTo(request.getSizeBytes());
  }

  private RefusalCode floodUntilRefused(int bankId, int transfersPerRequest) {
    return Stream.generate(() -> submit(createRequest(bankId, transfersPerRequest)))
        .limit(10_000)
        .map(answer -> answer.code)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }

  private Answer submit(Request request) {
    Answer answer = new Answer();
    pool.submit(request, answer);
    return answer;
  }

  private void receiveFromPeer(Request request) {
    pool.onMessage(peer, new RequestBundle(List.of(request), true).toBytes());
  }

  /** Certifies and executes the checked requests, which may exceed one ordering window. */
  private List<MarkedRequest> drainCheckedRequests() {
    List<MarkedRequest> drained = new ArrayList<>();
    for (var selected = selectRequests(); !selected.isEmpty(); selected = selectRequests()) {
      drained.addAll(selected);
      selected.forEach(marked -> certifyRequest(marked.request()));
      harness.pipeline.executeAll();
      finishChecks();
    }
    return drained;
  }

  private List<MarkedRequest> selectRequests() {
    return pool.selectRequests(0, Integer.MAX_VALUE, false);
  }

  private void runLookups() {
    while (events.runNext(events.getNowNanos())) {
      // The pool hands a partial group to the workers in an event of its own.
    }
    workers.runTasks();
  }

  private void finishChecks() {
    runLookups();
    workers.deliverResults();
  }

  private void certifyRequest(Request request) {
    certifyRequest(request, new BitSet());
  }

  private void certifyRequest(Request request, BitSet duplicates) {
    certify(
        new Payload(
            List.of(new MarkedRequest(request, duplicates)),
            List.of(),
            List.of(),
            List.of(),
            null));
  }

  private void certify(Payload payload) {
    harness.appendBatch(harness.createBatch(0, ChainHeights.EMPTY, 0, payload));
  }

  private Transfer createTransfer() {
    return new Transfer(new UUID(0, ++transferCount), 1, 2, 1, "EUR", new byte[0]);
  }

  private Request createRequest(int bankId, int count) {
    return signRequest(bankId, Stream.generate(this::createTransfer).limit(count).toList());
  }

  private Request signRequest(int bankId, List<Transfer> transfers) {
    PrivateKey key = ChainHarness.KEYS.getBankKey(bankId);
    return Request.create(
        0,
        bankId,
        0,
        EXPIRY_MILLIS,
        transfers,
        message -> signing.sign(key, Domain.REQUEST, message));
  }

  private Request forgeRequest(int bankId, int count) {
    return Request.create(
        0,
        bankId,
        0,
        EXPIRY_MILLIS,
        Stream.generate(this::createTransfer).limit(count).toList(),
        _ -> Signature.fromBytes(new byte[Signature.SIZE]));
  }

  private PublicKey getVoterKey(int index) {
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
            null,
            random,
            signing.scheme(),
            new SimulationLog(events).createDiagnostics("pool"));
    PeerDirectory directory =
        new PeerDirectory(getVoterKey(0), harness.chains, harness.views, scheduler);
    ReplicaSettings settings = ReplicaSettings.createDefault(0, List.of());

    RequestPool created =
        new RequestPool(
            getVoterKey(0),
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
            new RequestRouter(
                directory,
                () -> leader,
                new CheckerSelection(harness.chains, directory, settings, workers),
                settings::batchIntervalNanos,
                settings::batchIntervalNanos,
                settings,
                new RecordingNetwork(),
                scheduler),
            createMajorityClock(directory, scheduler),
            () -> 0,
            settings,
            environment);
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
      sentBundles.add(ByteReader.decode(message, RequestBundle::decode));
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

  private static final class Answer implements SubmissionListener {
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

  private static final class ManualWorkers implements Workers {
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

    private static void runAll(Deque<Runnable> queue) {
      while (!queue.isEmpty()) {
        queue.removeFirst().run();
      }
    }
  }
}
