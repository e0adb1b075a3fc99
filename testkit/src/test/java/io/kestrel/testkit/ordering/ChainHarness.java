package io.kestrel.testkit.ordering;

import io.kestrel.consensus.AgreementEngines;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ReplicaLog;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.execution.CutExecutor;
import io.kestrel.core.execution.CutResultPublisher;
import io.kestrel.core.merge.CutDispatcher;
import io.kestrel.core.merge.CutMerge;
import io.kestrel.core.merge.ImportRules;
import io.kestrel.core.merge.MergeRules;
import io.kestrel.core.replica.CutPipeline;
import io.kestrel.core.stage.CutResult;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.core.stage.HistoryStatus;
import io.kestrel.core.stage.IndexCoverage;
import io.kestrel.core.stage.StageLinks;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.GenesisVoter;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.disk.SimulatedStorage;
import io.kestrel.testkit.fixture.SeededNetwork;
import io.kestrel.testkit.simulator.EventQueue;
import io.kestrel.testkit.simulator.FastSignatureScheme;
import io.kestrel.testkit.simulator.SimulatedProcess;
import io.kestrel.testkit.simulator.SimulationLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One replica's chains, log and execution, without agreement. Nothing runs until a test asks. */
public final class ChainHarness {
  static final SeededNetwork KEYS = new SeededNetwork(FastSignatureScheme.INSTANCE, 1);

  /** The chain store trusts its caller to have verified a certificate. */
  private static final Certificate CERTIFICATE = new Certificate(0, new SignatureSet(List.of()));

  final ReplicaStorage storage;
  final ReplicaLog log;
  public final ChainStore chains;
  final Ledger ledger;
  final CutPipeline pipeline;
  final CutDispatcher dispatcher;
  final CutExecutor executor;
  final ViewHolder views;
  final ImportRules importRules;
  final StageLinks links = new StageLinks();

  private final Deque<Runnable> diskTasks = new ArrayDeque<>();
  private final CutResultPublisher publisher;
  private Consumer<CutResult> resultListener = _ -> {};

  /** The index's coverage, which reaches the view with the next result. */
  boolean isIndexComplete = true;

  /** Starts from the genesis, and replays the log on {@code disk}. */
  public ChainHarness(Genesis genesis, int clusterId, SimulatedDisk disk) {
    RandomGenerator random = new SplittableRandom(clusterId);
    EventQueue events = new EventQueue();
    Scheduler idleScheduler = new SimulatedProcess(events, random, _ -> {});
    Diagnostics diagnostics = new SimulationLog(events).createDiagnostics("replica");
    storage =
        SimulatedStorage.open(
            disk, diskTasks::add, diskTasks::add, FastSignatureScheme.INSTANCE, random);

    ledger = new Ledger(genesis, FastSignatureScheme.INSTANCE, storage.createEntrySink());
    storage.entries().reset(new MerkleFrontier());
    storage.idIndex().reset(0);
    pipeline =
        new CutPipeline(
            genesis,
            clusterId,
            CutMerge::new,
            storage.log(),
            ledger,
            storage.proofs(),
            links,
            idleScheduler,
            idleScheduler,
            diagnostics);
    log = pipeline.log;
    chains = pipeline.chains;
    views = pipeline.views;
    dispatcher = pipeline.dispatcher;
    executor = pipeline.executor;
    importRules = new ImportRules(chains);
    publisher =
        pipeline.connectResults(
            () -> IndexCoverage.createUniform(clusterId, isIndexComplete),
            () -> HistoryStatus.UNKNOWN,
            result -> resultListener.accept(result));
    executor.restore(
        ExecutionPoint.createInitial(genesis.getNetworkId(), genesis.getConfigurations()));
    links.deliverPending();
    log.replay(chains::appendReplayed, dispatcher.getProtocol()::recordCommitted, diagnostics);
  }

  /** Returns a genesis of clusters with four voters each. */
  public static Genesis createGenesis(int clusterCount) {
    SequencedMap<String, List<GenesisVoter>> votersByRegion = new LinkedHashMap<>();
    for (int clusterId = 0; clusterId < clusterCount; clusterId++) {
      String region = "region-" + clusterId;
      votersByRegion.put(
          region,
          IntStream.range(0, Configuration.MIN_VOTER_COUNT)
              .mapToObj(index -> region + "-" + index)
              .map(name -> KEYS.createVoter(KEYS.createMember(name, name + ":1", name + ":2")))
              .toList());
    }
    return KEYS.createGenesis(
        votersByRegion, AgreementEngines.DEFAULT_NAME, SnapshotInterval.DEFAULT);
  }

  static Payload createCommandPayload(SignedCommand command) {
    return new Payload(List.of(), List.of(command.toEncodedCommand()), List.of(), List.of(), null);
  }

  BatchHeader getTipHeader(int clusterId) {
    return chains.getChain(clusterId).getTip().header();
  }

  /** Returns the child of a chain's tip, with the merge fields that the rules give. */
  Batch createBatch(int clusterId, ChainHeights imports, long complainedTerm, Payload payload) {
    BatchHeader parent = getTipHeader(clusterId);
    MergeFields merge =
        MergeRules.computeFields(
            parent,
            ledger.getTopology(),
            views.getNetworkEpochStart(),
            importRules.getImportedHeaders(imports),
            complainedTerm,
            /* isRequestExpired= */ false);
    return createChild(parent, imports, merge, payload);
  }

  static Batch replaceTimestamp(Batch batch, long timestampMillis) {
    BatchHeader header = batch.getHeader();
    return Batch.create(
        batch.decodePayload().toBytes(),
        payloadHash ->
            new BatchHeader(
                header.networkId(),
                header.clusterId(),
                header.epoch(),
                header.configurationHash(),
                header.height(),
                header.parentHash(),
                timestampMillis,
                payloadHash,
                header.nextConfigurationHash(),
                header.imports(),
                header.merge()));
  }

  public static Batch createChild(
      BatchHeader parent, ChainHeights imports, MergeFields merge, Payload payload) {
    return Batch.create(
        payload.toBytes(),
        payloadHash ->
            new BatchHeader(
                parent.networkId(),
                parent.clusterId(),
                parent.epoch(),
                parent.configurationHash(),
                parent.height() + 1,
                parent.computeHash(),
                parent.timestampMillis(),
                payloadHash,
                null,
                imports,
                merge));
  }

  void appendBatch(Batch batch) {
    chains.append(new CertifiedBatch(CERTIFICATE, batch));
  }

  void runDiskTasks() {
    while (!diskTasks.isEmpty()) {
      diskTasks.removeFirst().run();
    }
  }

  /** Sets what runs after each result has replaced the view. */
  void setResultListener(Consumer<CutResult> listener) {
    resultListener = listener;
  }

  void setIndexComplete(boolean isComplete) {
    isIndexComplete = isComplete;
    publisher.refreshView();
    links.deliverPending();
  }
}
