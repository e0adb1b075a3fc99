package io.kestrel.core.apiadapter;

import io.kestrel.core.admission.WriteAvailability;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.command.ControlRecordPool;
import io.kestrel.core.command.StateCapacity;
import io.kestrel.core.failover.CoordinatorMonitor;
import io.kestrel.core.pool.RequestPool;
import io.kestrel.core.pool.SubmissionListener;
import io.kestrel.core.proposal.EpochChangeRules;
import io.kestrel.core.proposal.EvidenceRecorder;
import io.kestrel.core.proposal.LocalAgreement;
import io.kestrel.core.proposal.OrderingStatus;
import io.kestrel.core.proposal.ReadBarriers;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.stage.ApiToOrdering;
import io.kestrel.core.stage.Refusal;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.MemberState;
import io.kestrel.ledger.PendingChange;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers the API's calls from the current state of ordering. Used on the ordering stage. */
public final class OrderingAdapter implements ApiToOrdering {
  private static final long MIN_HANDOVER_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The parts of ordering that clients read and write through. */
  public record Backend(
      ChainStore chains,
      ViewHolder executed,
      PeerDirectory directory,
      RequestPool requests,
      ControlRecordPool controlRecords,
      WriteAvailability availability,
      LocalAgreement agreement,
      ReadBarriers readBarriers,
      CoordinatorMonitor coordinatorMonitor,
      EvidenceRecorder evidence,
      EpochChangeRules epochChanges) {}

  private final Backend backend;
  private final ChainStore chains;
  private final ControlRecordPool controlRecords;
  private final LocalAgreement agreement;
  private final Environment environment;
  private Supplier<Supplier<String>> statusDetails = () -> () -> "{}";
  private long nextHandoverNanos = Long.MIN_VALUE;

  public OrderingAdapter(Backend backend, Environment environment) {
    this.backend = backend;
    this.chains = backend.chains();
    this.controlRecords = backend.controlRecords();
    this.agreement = backend.agreement();
    this.environment = environment;
  }

  /**
   * Sets the source of {@code OperatorStatus.details_json}. It copies the status on this stage, and
   * returns the task that formats it on a worker.
   */
  public void setStatusDetails(Supplier<Supplier<String>> statusDetails) {
    this.statusDetails = statusDetails;
  }

  @Override
  public void submitRequest(Request request, Consumer<SubmissionResult> reply) {
    backend
        .requests()
        .submit(
            request,
            new SubmissionListener() {
              @Override
              public void onRefused(Refusal refusal) {
                reply.accept(new SubmissionResult.Refused(refusal));
              }

              @Override
              public void onAccepted(Map<TransferKey, Long> positionsByKey) {
                if (!positionsByKey.isEmpty()) {
                  reply.accept(new SubmissionResult.Recorded(positionsByKey));
                }
              }
            });
  }

  @Override
  public BitSet findAbsenceCandidates(List<TransferKey> keys, long beforeMillis) {
    BitSet candidates = new BitSet();
    if (chains.getChainTimeMillis() >= beforeMillis) {
      for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
        candidates.set(keyIndex, !backend.requests().isCertifiedUnexecuted(keys.get(keyIndex)));
      }
    }
    return candidates;
  }

  @Override
  public @Nullable Long requestReadBarrier() {
    Chain chain = chains.findOwnChain();
    if (chain == null) {
      return null;
    }
    BatchHeader locked = agreement.findLockedHeader();
    long height = (locked != null ? locked.height() : chain.getHeight()) + 1;
    backend.readBarriers().requestHeight(height);
    return height;
  }

  @Override
  public CommandAssessment assessCommand(Command command) {
    return new CommandAssessment(
        controlRecords.getStateCapacity().findRefusal(command),
        controlRecords.getLivenessCheck().findRefusal(command),
        backend.availability().findRefusal(),
        chains.getChainTimeMillis(),
        getCertifiedHeight());
  }

  @Override
  public @Nullable String offerCommand(SignedCommand signed) {
    String refusal = controlRecords.getStateCapacity().findRefusal(signed.command());
    if (refusal == null) {
      controlRecords.submitCommand(signed.toEncodedCommand());
    }
    return refusal;
  }

  @Override
  public Supplier<@Nullable DroppedCommand> startDropCheck(Command command) {
    return new DropCheck(command)::findResult;
  }

  @Override
  public Supplier<@Nullable String> startAcceptorCheck(Command command) {
    return controlRecords.getLivenessCheck().startAcceptorCheck(command);
  }

  @Override
  public Set<Integer> listLiveClusterIds() {
    return backend.executed().getLedger().getTopology().clusterIds().stream()
        .filter(controlRecords.getLivenessCheck()::isLive)
        .collect(Collectors.toUnmodifiableSet());
  }

  @Override
  public boolean tryMoveLeader(String leaderName, String operatorName) {
    OrderingStatus status = agreement.findStatus();
    if (status == null || !status.leading() || !status.leader().equals(leaderName)) {
      return true;
    }
    long nowNanos = environment.scheduler().getMonotonicNanos();
    if (nowNanos < nextHandoverNanos) {
      return false;
    }
    nextHandoverNanos = nowNanos + MIN_HANDOVER_INTERVAL_NANOS;
    environment.diagnostics().recordEvent("leader_move_requested", "%s", operatorName);
    agreement.handOverLeadership();
    return true;
  }

  @Override
  public void preferCoordinator(int clusterId, long durationNanos) {
    backend.coordinatorMonitor().preferCluster(clusterId, durationNanos);
  }

  @Override
  public MemberObservations observeMembers(List<ClusterState> clusters) {
    Set<PublicKey> responsiveKeys =
        clusters.stream()
            .flatMap(cluster -> cluster.getMembers().stream())
            .map(MemberState::getIdentityKey)
            .filter(backend.directory()::isResponsive)
            .collect(Collectors.toUnmodifiableSet());
    Map<PendingChange, String> waitReasons = new HashMap<>();
    ClusterState own = backend.executed().getLedger().findCluster(chains.getOwnClusterId());
    if (own != null) {
      for (PendingChange change : own.getPendingChanges()) {
        waitReasons.put(change, backend.epochChanges().explainWait(own, change));
      }
    }
    return new MemberObservations(responsiveKeys, waitReasons);
  }

  @Override
  public StatusDetails getStatusDetails() {
    return new StatusDetails(backend.evidence().listAccusations(), statusDetails.get());
  }

  private long getCertifiedHeight() {
    return chains.getHeight(chains.getOwnClusterId());
  }

  /** Waits for the batches that may hold the command, since their leader may have a larger heap. */
  private final class DropCheck {
    private static final long NO_HEIGHT = Long.MAX_VALUE;

    private final Command command;
    private long lastHoldingHeight = NO_HEIGHT;

    DropCheck(Command command) {
      this.command = command;
    }

    @Nullable DroppedCommand findResult() {
      StateCapacity capacity = controlRecords.getStateCapacity();
      if (lastHoldingHeight == NO_HEIGHT && capacity.exceedsBatchLimit(command)) {
        lastHoldingHeight = getCertifiedHeight() + 1;
      }
      return backend.executed().getExecutedHeight(chains.getOwnClusterId()) > lastHoldingHeight
              && !controlRecords.holdsCommand(command)
          ? new DroppedCommand(capacity.findRefusal(command))
          : null;
    }
  }
}
