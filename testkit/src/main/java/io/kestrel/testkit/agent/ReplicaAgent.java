package io.kestrel.testkit.agent;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.core.merge.MergeProtocol;
import io.kestrel.core.replica.Replica;
import io.kestrel.core.replica.ReplicaStatus;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StageRuntime;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.server.ReplicaServer;
import io.kestrel.server.ServerHooks;
import io.kestrel.server.monitoring.DurationTotal;
import io.kestrel.server.monitoring.EventLog;
import io.kestrel.server.runtime.ReplicaThread;
import io.kestrel.storage.disk.Directory;
import io.kestrel.testkit.agent.AgentInstruction.Impairments;
import io.kestrel.testkit.byzantine.Liar;
import io.kestrel.testkit.emulation.EmulatedNetwork;
import io.kestrel.testkit.emulation.Histograms;
import io.kestrel.testkit.emulation.IsolatableApi;
import io.kestrel.testkit.emulation.SteppedClock;
import io.kestrel.testkit.emulation.SyncDelay;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Wraps a real replica's ports and imposes the runner's instructions. Each port is used on its
 * stage's thread.
 */
final class ReplicaAgent implements ServerHooks {
  private final SyncDelay syncDelay = new SyncDelay();
  private final Liar liar;
  private final int clusterId;
  private final MergeProtocol.Factory mergeProtocol;
  private Impairments impairments;
  private @Nullable EmulatedNetwork network;
  private final AtomicLong clockOffsetMillis = new AtomicLong();
  private @Nullable IsolatableApi api;
  private @Nullable EntryStore entries;
  private @Nullable Replica replica;
  private long importedBytes;

  /** {@code impairments} apply from the replica's first event on. */
  ReplicaAgent(
      int clusterId, Liar liar, MergeProtocol.Factory mergeProtocol, Impairments impairments) {
    this.mergeProtocol = mergeProtocol;
    this.clusterId = clusterId;
    this.liar = liar;
    this.impairments = impairments;
  }

  /** Thread-safe, since a stage may be waiting for the disk. */
  SyncDelay getSyncDelay() {
    return syncDelay;
  }

  @Override
  public Directory decorateDirectory(Directory dataDirectory) {
    return syncDelay.wrapDirectory(dataDirectory);
  }

  @Override
  public StageRuntime decorateStage(StageRuntime runtime) {
    return runtime.withScheduler(new SteppedClock(runtime.scheduler(), clockOffsetMillis::get));
  }

  @Override
  public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
    entries = storage.entries();
    network = new EmulatedNetwork(environment.network(), environment.scheduler());
    applyImpairments();
    return liar.decorateEnvironment(environment.withNetwork(network), storage);
  }

  @Override
  public MergeProtocol.Factory getMergeProtocol() {
    return mergeProtocol;
  }

  @Override
  public void onReplicaCreated(Replica createdReplica) {
    replica = createdReplica;
    createdReplica.addChainListener((_, batch, _) -> countImportedBytes(batch));
    liar.onReplicaCreated(createdReplica);
  }

  @Override
  public SessionAcceptor decorateApi(SessionAcceptor realApi) {
    api = new IsolatableApi(liar.decorateApi(realApi));
    isolateApi(impairments.links().isolated());
    return api;
  }

  /** Visits the stages in turn, starting on ordering's. Never completes if the replica stops. */
  CompletableFuture<Observation> executeInstruction(
      AgentInstruction instruction, ReplicaServer server, EventLog log) {
    ReplicaThread ordering = server.getThread(StageId.ORDERING);
    return ordering
        .submitQuery(() -> updateImpairments(instruction))
        .thenCompose(
            isolated -> server.getThread(StageId.API).submitQuery(() -> isolateApi(isolated)))
        .thenCompose(
            _ -> server.getThread(StageId.EXECUTION).submitQuery(() -> observeLedger(instruction)))
        .thenCompose(
            head ->
                ordering.submitQuery(
                    () -> createObservation(head, log.getCounts(), log.getDurations())));
  }

  /** Returns whether the replica is isolated. */
  boolean updateImpairments(AgentInstruction instruction) {
    if (instruction.impairments() != null) {
      impairments = instruction.impairments();
      applyImpairments();
    }
    return impairments.links().isolated();
  }

  private boolean isolateApi(boolean isolated) {
    requireNonNull(api).setIsolated(isolated);
    return isolated;
  }

  private TreeHead observeLedger(AgentInstruction instruction) {
    if (instruction.corruption() != null) {
      instruction
          .corruption()
          .applyTo(requireNonNull(replica).getLedger(), requireNonNull(entries));
    }
    return requireNonNull(entries).copyFrontier().getTreeHead();
  }

  private Observation createObservation(
      TreeHead head, Map<String, Long> eventCounts, Map<String, DurationTotal> stages) {
    ReplicaStatus status = requireNonNull(replica).getStatus();
    return new Observation(
        status.ordering(),
        status.writeRefusal() == null,
        head.size(),
        head.root().toString(),
        requireNonNull(entries).getMissingRanges().isEmpty(),
        status.sync(),
        requireNonNull(network).getWideAreaBytesSent(),
        importedBytes,
        eventCounts,
        stages,
        Histograms.encode(network.takeDelayErrorMicros()),
        liar.getAttemptCounts());
  }

  private void countImportedBytes(CertifiedBatch batch) {
    if (batch.getHeader().clusterId() != clusterId) {
      importedBytes +=
          new ByteWriter().write(batch.certificate()).write(batch.getHeader()).getSize()
              + batch.batch().getPayloadBytes().length;
    }
  }

  private void applyImpairments() {
    requireNonNull(network).setConditions(impairments.links());
    clockOffsetMillis.set(impairments.clockOffsetMillis());
    liar.setBehaviors(impairments.behaviors());
  }
}
