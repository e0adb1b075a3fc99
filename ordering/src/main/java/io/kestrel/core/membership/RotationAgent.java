package io.kestrel.core.membership;

import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.membership.RetirementStatus.Phase;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.EpochKeyStore;
import io.kestrel.core.store.EpochKeys;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.CommandError;
import io.kestrel.ledger.MemberRole;
import io.kestrel.ledger.MemberState;
import io.kestrel.ledger.PendingChange;
import io.kestrel.ledger.RotationPlan;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Observation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RotationOperation;
import io.kestrel.protocol.command.RotationPolicy;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Selects this voter's next {@link RotationOperation}. The ledger decides what each one does, so
 * the agent only tells it the time and what a quorum observes. Used on the ordering stage.
 */
public final class RotationAgent {
  /** All voters sign the same multiple of this, and sign again at the next one. */
  private static final long OBSERVATION_INTERVAL_MILLIS = 2_000;

  /** Any voter can submit a step. Each waits this long for every responsive voter before it. */
  private static final long SUBMISSION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  /** The requester repeats its request, so one that has given up leaves none behind. */
  private static final long RETIREMENT_REQUEST_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Scope.ReplicaScope scope;
  private final ViewHolder views;
  private final ChainStore chains;
  private final PeerDirectory directory;
  private final Network network;
  private final Scheduler scheduler;
  private final RotationReporter reporter;
  private final MemberMonitor monitor;
  private final ObservationPool observations;
  private TransferProgress transferProgress = TransferProgress.NONE;
  private long retirementRequestEndNanos = Long.MIN_VALUE;
  private long snapshotStepCount;
  private long dueRevision = -1;
  private long dueSinceNanos;

  public RotationAgent(
      SigningContext signing,
      ViewHolder views,
      ChainStore chains,
      PeerDirectory directory,
      EpochKeyStore keyStore,
      BiFunction<ClusterState, PendingChange, String> waitExplainer,
      Environment environment) {
    PublicKey identityKey = directory.getIdentityKey();
    this.scope = new Scope.ReplicaScope(chains.getOwnClusterId(), identityKey);
    this.views = views;
    this.chains = chains;
    this.directory = directory;
    this.network = environment.network();
    this.scheduler = environment.scheduler();
    this.reporter = new RotationReporter(directory, waitExplainer);
    this.monitor = new MemberMonitor(directory, environment);
    this.observations =
        new ObservationPool(signing, identityKey, new EpochKeys(identityKey, keyStore), network);
  }

  public void setTransferProgress(TransferProgress progress) {
    transferProgress = progress;
  }

  public void onMessage(PublicKey sender, byte[] bytes) {
    switch (ByteReader.decode(bytes, RotationMessage::decode)) {
      case RotationMessage.ProgressQuery _ -> {
        // State transfer counts no steps during the download and the installation of a snapshot.
        snapshotStepCount += transferProgress.isFetchingSnapshot() ? 1 : 0;
        long stepCount = snapshotStepCount + transferProgress.backfillStepCount();
        network.send(sender, Topic.ROTATION, new RotationMessage.Progress(stepCount).toBytes());
      }
      case RotationMessage.Progress(long stepCount) -> monitor.onProgress(sender, stepCount);
      case RotationMessage.Observations message -> {
        ClusterState cluster = views.getLedger().findCluster(scope.clusterId());
        if (cluster != null && cluster.getStatus() == ClusterStatus.ACTIVE) {
          observations.addObservations(cluster.getConfiguration(), sender, message);
        }
      }
    }
  }

  RotationStatus getStatus() {
    ClusterState cluster = views.getLedger().findCluster(scope.clusterId());
    return cluster == null
            || cluster.getStatus() != ClusterStatus.ACTIVE
            || chains.findOwnChain() == null
        ? RotationStatus.NONE
        : reporter.createStatus(cluster, chains.getChainTimeMillis());
  }

  /**
   * Returns the operation to submit now, or null. Called periodically while the ledger is recent.
   */
  @Nullable Operation selectOperation(ClusterState cluster, MemberState self) {
    if (self.getRole() != MemberRole.VOTER || !cluster.getRotation().isConfigured()) {
      return null;
    }
    RotationPlan plan = new RotationPlan(cluster, chains.getChainTimeMillis());
    boolean hasObservations = publishObservations(cluster, plan);
    Operation retirement = new RotationOperation.RequestRetirement();
    if (scheduler.getMonotonicNanos() < retirementRequestEndNanos
        && findError(retirement) == null) {
      return retirement;
    }
    Operation report = new RotationOperation.ReportReachable();
    if (cluster.getRotation().isUnreachable(scope.identityKey()) && findError(report) == null) {
      return report;
    }
    boolean isStepDue = plan.isStepDue();
    if (!isOwnTurn(cluster, isStepDue || hasObservations)) {
      return null;
    }
    return isStepDue
        ? new RotationOperation.AdvanceRotation()
        : observations.findCertificate(cluster.getConfiguration());
  }

  /** Returns whether there are any. */
  private boolean publishObservations(ClusterState cluster, RotationPlan plan) {
    RotationPolicy policy = cluster.getRotation().findPolicy();
    if (policy == null) {
      return false;
    }
    Configuration configuration = cluster.getConfiguration();
    long timeMillis = chains.getChainTimeMillis();
    List<Observation> current =
        monitor
            .collectFindings(
                cluster,
                policy,
                plan,
                views.getLedger().getSize(),
                transferProgress.handedOverKeys())
            .stream()
            .map(
                finding ->
                    new Observation(
                        scope.clusterId(),
                        configuration.epoch(),
                        cluster.getRotation().getRevision(),
                        timeMillis - timeMillis % OBSERVATION_INTERVAL_MILLIS,
                        finding.kind(),
                        finding.subject()))
            .toList();
    observations.publishObservations(configuration, current);
    return !current.isEmpty();
  }

  private boolean isOwnTurn(ClusterState cluster, boolean hasWork) {
    long nowNanos = scheduler.getMonotonicNanos();
    if (!hasWork || dueRevision != cluster.getRotation().getRevision()) {
      dueRevision = hasWork ? cluster.getRotation().getRevision() : -1;
      dueSinceNanos = nowNanos;
    }
    long earlierVoterCount =
        cluster.getConfiguration().voters().stream()
            .map(Voter::getIdentityKey)
            .takeWhile(voter -> !voter.equals(scope.identityKey()))
            .filter(directory::isResponsive)
            .count();
    return hasWork && nowNanos - dueSinceNanos >= earlierVoterCount * SUBMISSION_DELAY_NANOS;
  }

  /**
   * Returns the progress of the retirement of a member whose machine is not released.
   *
   * @param submitsRequest whether to request it, unless the ledger has a request
   * @param isLedgerRecent whether a refusal can rest on the executed state
   */
  RetirementStatus followRetirement(
      MemberState self, boolean submitsRequest, boolean isLedgerRecent) {
    ClusterState cluster = views.getLedger().getClusters().get(scope.clusterId());
    if (chains.findOwnChain() == null) {
      return new RetirementStatus(Phase.REFUSED, "region " + cluster.getName() + " is not active");
    }
    if (self.getRole() == MemberRole.RETIRING) {
      return new RetirementStatus(
          Phase.RECORDED,
          self.getName()
              + " no longer votes; f + 1 voters have yet to confirm that they store its history");
    }
    RotationPlan plan = new RotationPlan(cluster, chains.getChainTimeMillis());
    if (cluster.getRotation().isRetirementRequested(scope.identityKey())) {
      return new RetirementStatus(
          Phase.RECORDED,
          plan.listReplacements().stream()
              .filter(replacement -> replacement.voter().equals(self))
              .map(replacement -> reporter.explainWait(cluster, plan, replacement))
              .findFirst()
              .orElse("a change that the operators have requested comes first"));
    }
    if (!isLedgerRecent) {
      return new RetirementStatus(
          Phase.UNKNOWN, "the replica is catching up, or the network orders nothing");
    }
    CommandError error = findError(new RotationOperation.RequestRetirement());
    if (error != null) {
      return new RetirementStatus(Phase.REFUSED, error.code().getName() + ": " + error.detail());
    }
    if (submitsRequest) {
      retirementRequestEndNanos = scheduler.getMonotonicNanos() + RETIREMENT_REQUEST_NANOS;
    }
    return new RetirementStatus(Phase.NOT_RECORDED, "the request is being ordered");
  }

  private @Nullable CommandError findError(Operation operation) {
    return views
        .getLedger()
        .findSingleSignerError(
            new Command(scope, 0, List.of(operation)), chains.getChainTimeMillis());
  }
}
