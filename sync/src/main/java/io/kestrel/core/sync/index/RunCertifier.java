package io.kestrel.core.sync.index;

import io.kestrel.core.store.IdStore;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.SyncClient;
import io.kestrel.core.sync.trust.OfferSigner;
import io.kestrel.core.sync.trust.SignatureCollector;
import io.kestrel.ledger.CertifiedRuns;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.command.IdRunStatement;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the signatures of f + 1 voters of the own cluster on the local runs that the ledger has
 * not certified. Every voter of the network would, but each after another delay, so usually one
 * does. Used on the execution stage.
 */
public final class RunCertifier {
  /** A cut with a command commits later than others, so one command certifies several ranges. */
  private static final int MIN_RANGE_COUNT = 4;

  private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final IdStore store;
  private final OfferSigner signer;
  private final Ledger ledger;
  private final SyncClient client;
  private final Scheduler scheduler;

  /** The uncertified runs at the previous round. The peers have had time to build those. */
  private List<IdRun> previousRuns = List.of();

  private @Nullable CertifiedRuns previousCertified;

  /** For how many rounds runs have been due, while the ledger has certified none. */
  private int waitedRoundCount;

  private ReplicaOperation.@Nullable CertifyIdRuns operation;

  public RunCertifier(IdStore store, OfferSigner signer, SyncClient client, Scheduler scheduler) {
    this.store = store;
    this.signer = signer;
    this.ledger = signer.ledger();
    this.client = client;
    this.scheduler = scheduler;
  }

  public void start() {
    scheduler.schedulePeriodically(ROUND_NANOS, this::runRound);
  }

  /** Returns the operation that this replica should submit now, or null. */
  public @Nullable Operation findOperation() {
    Configuration configuration = findConfiguration();
    if (operation != null
        && (configuration == null
            || !operation.statement().matchesConfiguration(configuration)
            || !selectUncertified(operation.statement().runs())
                .equals(operation.statement().runs()))) {
      operation = null;
    }
    return operation;
  }

  /** Returns the signing step of a voter that has each run of {@code statement}. */
  public Supplier<SyncResponse> prepareSignature(IdRunStatement statement) {
    return statement.runs().stream().allMatch(run -> store.findManifest(run) != null)
        ? signer.prepareSignature(statement)
        : SyncResponse.Unavailable::new;
  }

  private void runRound() {
    Configuration configuration = findConfiguration();
    if (configuration == null || findOperation() != null) {
      return;
    }
    List<IdRun> uncertified = selectUncertified(store.listLocalRuns());
    List<IdRun> runs = uncertified.stream().takeWhile(previousRuns::contains).toList();
    previousRuns = uncertified;
    if (runs.stream().mapToLong(run -> run.end() - run.start()).sum()
            < (long) MIN_RANGE_COUNT * store.getRangeEntryCount()
        || !ledger.getCertifiedRuns().equals(previousCertified)) {
      waitedRoundCount = 0;
    } else if (waitedRoundCount++ >= computeRank(configuration)) {
      collectSignatures(
          configuration,
          new IdRunStatement(configuration.clusterId(), configuration.epoch(), runs));
    }
    previousCertified = ledger.getCertifiedRuns();
  }

  /** The first voters of all regions precede the second ones, since a whole region may be down. */
  private int computeRank(Configuration configuration) {
    List<Integer> clusterIds = ledger.getTopology().clusterIds();
    return configuration.findVoterIndex(signer.identityKey()) * clusterIds.size()
        + clusterIds.indexOf(signer.clusterId());
  }

  private void collectSignatures(Configuration configuration, IdRunStatement statement) {
    SignatureCollector collector =
        new SignatureCollector(
            configuration,
            statement,
            signatures -> operation = new ReplicaOperation.CertifyIdRuns(statement, signatures));
    for (Voter voter : configuration.voters()) {
      PublicKey key = voter.getIdentityKey();
      if (!key.equals(signer.identityKey())) {
        collector.requestSignature(
            client, signer.signing(), key, new SyncRequest.SignRuns(statement));
      } else if (prepareSignature(statement).get() instanceof SyncResponse.RunSignature own) {
        collector.addSignature(
            new VoterSignature(configuration.findVoterIndex(key), own.signature()));
      }
    }
  }

  /** Returns those of {@code runs} that one operation can certify. */
  private List<IdRun> selectUncertified(List<IdRun> runs) {
    CertifiedRuns certified = ledger.getCertifiedRuns();
    Set<IdRun> certifiedRuns = Set.copyOf(certified.runs());
    List<IdRun> selected = new ArrayList<>();
    for (IdRun run : runs) {
      CertifiedRuns next =
          certifiedRuns.contains(run) || selected.size() == IdRunStatement.MAX_RUN_COUNT
              ? null
              : certified.tryAddRun(run);
      if (next != null) {
        certified = next;
        selected.add(run);
      }
    }
    return selected;
  }

  /**
   * Returns null unless this replica is a voter of an active cluster, and the rules certify runs.
   */
  private @Nullable Configuration findConfiguration() {
    ClusterState cluster = ledger.findCluster(signer.clusterId());
    return ledger.getRules().hasIdRuns()
            && cluster != null
            && cluster.getStatus() == ClusterStatus.ACTIVE
            && cluster.getConfiguration().findVoter(signer.identityKey()) != null
        ? cluster.getConfiguration()
        : null;
  }
}
