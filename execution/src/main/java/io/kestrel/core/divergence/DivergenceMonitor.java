package io.kestrel.core.divergence;

import io.kestrel.core.execution.CutExecutor;
import io.kestrel.core.execution.snapshot.SnapshotFetcher;
import io.kestrel.core.execution.sync.StateSync;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.EpochKeys;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.sync.request.KnownPeers;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Compares this replica's derived state with its peers', because a correct program can compute a
 * wrong state. Used on the execution stage. docs/divergence.md gives the argument.
 *
 * <ol>
 *   <li>Each voter signs its Merkle root every 2 s, and the hash of each snapshot, for its cluster.
 *   <li>If f + 1 voters sign another hash, the replica executes again from its last certified
 *       snapshot. That loses nothing if it was right. It also asks the other regions.
 *   <li>If another hash is {@linkplain ReportTally#isConclusive conclusive} even then, it stops
 *       voting and answering, and adopts the next snapshot that is conclusive too.
 * </ol>
 */
public final class DivergenceMonitor {
  private static final long TICK_NANOS = 10 * Scheduler.TICK_NANOS;

  private final CutExecutor executor;
  private final KnownPeers directory;
  private final SnapshotFetcher fetcher;
  private final ReplicaStorage storage;
  private final Environment environment;
  private final Runnable stopAnswering;
  private final OwnDigests ownDigests;
  private final ReportPublisher publisher;
  private ReportTally tally;
  private DivergenceStatus status = DivergenceStatus.NONE;

  /** The executed cut when a dispute was last seen. */
  private @Nullable CutId disputedCut;

  /** Adds its own listeners to {@code executor} and {@code sync}. */
  public DivergenceMonitor(
      SigningContext signing,
      CutExecutor executor,
      KnownPeers directory,
      StateSync sync,
      ReplicaStorage storage,
      Environment environment,
      Runnable stopAnswering) {

    this.executor = executor;
    this.directory = directory;
    this.storage = storage;
    this.environment = environment;
    this.stopAnswering = stopAnswering;
    fetcher = sync.getSnapshotFetcher();
    tally = new ReportTally(signing);
    ownDigests = new OwnDigests(executor, storage, environment.workers());
    EpochKeys epochKeys = new EpochKeys(directory.getIdentityKey(), storage.epochKeys());
    publisher = new ReportPublisher(signing, epochKeys, directory, environment.network());
    executor.addListener(ownDigests);
    sync.addSnapshotListener(
        (manifest, point) -> ownDigests.onSnapshotStored(manifest, point.cut()));
  }

  /** Applies the repair that stopped the previous replica. Called before any state is restored. */
  public void applyRepair(Repair repair) {
    repair.applyTo(storage);
    tally = repair.tally;
    disputedCut = repair.disputedCut;
  }

  /** Starts after the replay of the log. */
  public void start() {
    runTick();
    environment.scheduler().schedulePeriodically(TICK_NANOS, this::runTick);
  }

  public DivergenceStatus getStatus() {
    return status;
  }

  /** Handles a message of {@link Topic#STATE_REPORTS} from a known peer. */
  public void onMessage(PublicKey sender, byte[] message) {
    switch (ByteReader.decode(message, ReportMessage::decode)) {
      case ReportMessage.Query _ -> publisher.addRecipient(sender);
      case ReportMessage.SignedReport signed -> tally.addReport(sender, signed);
    }
  }

  private void runTick() {
    // The chains' configurations come from certified batches, and not from the state in doubt.
    Configuration own = directory.getSnapshot().findConfiguration(directory.getOwnClusterId());
    if (own == null) {
      return;
    }
    tally.removeSenders(peer -> directory.findPeer(peer) == null);
    OwnDigests.SnapshotId certified =
        ownDigests.updateCertifiedSnapshot(digest -> tally.hasWeakQuorum(own, digest));
    if (status != DivergenceStatus.DIVERGED) {
      compareDigests(own, certified);
    }
    boolean isDiverged = status == DivergenceStatus.DIVERGED;
    // A withdrawn report leaves the liars nothing to echo.
    publisher.publishReport(own, isDiverged ? List.of() : ownDigests.listDigests());
    if (status != DivergenceStatus.NONE) {
      queryAllVoters();
    }
    if (isDiverged) {
      fetchConclusiveSnapshot(own, certified == null ? 0 : certified.sequence());
    }
  }

  private void compareDigests(Configuration own, OwnDigests.@Nullable SnapshotId certified) {
    Map<StateDigest.Subject, Hash> ownHashes = new HashMap<>();
    ownDigests.listDigests().forEach(digest -> ownHashes.put(digest.subject(), digest.hash()));
    List<StateDigest> conflicts =
        tally.listDigests(
            digest ->
                !digest.hash().equals(ownHashes.getOrDefault(digest.subject(), digest.hash())));
    StateDigest conclusive =
        conflicts.stream().filter(digest -> isConclusive(digest, own)).findFirst().orElse(null);
    StateDigest disputed =
        conflicts.stream()
            .filter(digest -> tally.hasWeakQuorum(own, digest))
            .findFirst()
            .orElse(conclusive);
    if (disputed == null) {
      status = DivergenceStatus.NONE;
      return;
    }
    if (status == DivergenceStatus.NONE) {
      status = DivergenceStatus.DISPUTED;
      recordConflict("state_disputed", disputed, ownHashes);
    }
    // Once per dispute, and at most once per snapshot, or liars could keep a replica restarting.
    boolean isNewDispute =
        certified != null && (disputedCut == null || certified.cut().isAfter(disputedCut));
    disputedCut = executor.getExecutedCut();
    if (certified != null && isNewDispute && fetcher.holdsLogAfter(certified.cut())) {
      throw createRepairRequest(
          "executing again from snapshot sequence=" + certified.sequence(),
          new Repair(tally, disputedCut, certified.sequence(), null));
    }
    if (conclusive != null) {
      status = DivergenceStatus.DIVERGED;
      disputedCut = conclusive.getCut();
      recordConflict("state_diverged", conclusive, ownHashes);
      stopAnswering.run();
    }
  }

  /** Executing from a snapshot before the refuted cut could repeat the fault. */
  private void fetchConclusiveSnapshot(Configuration own, long certifiedSequence) {
    CutId refutedCut = Objects.requireNonNull(disputedCut);
    List<StateDigest> candidates =
        tally.listDigests(
            digest ->
                digest.subject().isSnapshot()
                    && !refutedCut.isAfter(digest.getCut())
                    && !digest.getCut().isAfter(executor.getExecutedCut())
                    && fetcher.holdsLogAfter(digest.getCut()));
    for (StateDigest candidate : candidates.reversed()) {
      if (isConclusive(candidate, own)) {
        fetcher.fetchSnapshot(
            candidate.hash(),
            listAllSigners(candidate),
            snapshot -> {
              throw createRepairRequest(
                  "adopting the peers' snapshot",
                  new Repair(tally, null, certifiedSequence, snapshot));
            });
        return;
      }
    }
  }

  private boolean isConclusive(StateDigest digest, Configuration own) {
    return tally.isConclusive(
        digest, own, listConfigurations(), executor.getLedger().getTopology());
  }

  private List<PublicKey> listAllSigners(StateDigest digest) {
    return listConfigurations().stream()
        .flatMap(cluster -> tally.listSigners(cluster, digest).stream())
        .toList();
  }

  /** Returns one for each region, even while ordering's report predates a restore or a region. */
  private List<Configuration> listConfigurations() {
    return executor.getExecutionPoint().chains().stream()
        .map(chain -> selectNewest(chain.nextConfiguration()))
        .toList();
  }

  private Configuration selectNewest(Configuration executed) {
    Configuration reported = directory.getSnapshot().findConfiguration(executed.clusterId());
    return reported != null && reported.epoch() > executed.epoch() ? reported : executed;
  }

  private void queryAllVoters() {
    byte[] query = new ReportMessage.Query().toBytes();
    listConfigurations().stream()
        .flatMap(cluster -> cluster.voters().stream())
        .map(Voter::getIdentityKey)
        .filter(voter -> !voter.equals(directory.getIdentityKey()))
        .forEach(voter -> environment.network().send(voter, Topic.STATE_REPORTS, query));
  }

  private void recordConflict(
      String eventName, StateDigest signed, Map<StateDigest.Subject, Hash> ownHashes) {
    List<String> signerNames =
        listAllSigners(signed).stream()
            .map(signer -> Objects.requireNonNull(directory.findPeer(signer)).member().name())
            .toList();
    environment
        .diagnostics()
        .recordRejection(
            eventName,
            "%s has hash=%s here, but hash=%s is signed by %s",
            signed.subject(),
            String.valueOf(ownHashes.get(signed.subject())),
            signed.hash(),
            signerNames);
  }

  private RepairRequired createRepairRequest(String detail, Repair repair) {
    environment.diagnostics().recordEvent("state_repair_started", "%s", detail);
    return new RepairRequired(detail, repair);
  }
}
