package io.kestrel.core.stage;

import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.PendingChange;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.evidence.Accusation;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls of the API into ordering. Ordering has by then received the result of each cut that the
 * API has seen, but it may also be ahead of the API, and behind execution.
 */
public interface ApiToOrdering {
  /** The pool's answer to a request. */
  sealed interface SubmissionResult {
    record Refused(Refusal refusal) implements SubmissionResult {}

    /** Has at least the keys that had executed in the API's view when it sent the request. */
    record Recorded(Map<TransferKey, Long> positionsByKey) implements SubmissionResult {}
  }

  /** Ordering's preconditions of a command, and the own chain's tip when they were checked. */
  record CommandAssessment(
      @Nullable String capacityRefusal,
      @Nullable String livenessRefusal,
      @Nullable Refusal writeRefusal,
      long chainTimeMillis,
      long certifiedHeight) {}

  /** No batch holds the command any longer. Without a refusal, the state has room for it again. */
  record DroppedCommand(@Nullable String capacityRefusal) {}

  /** The members that respond, and what the own cluster's pending changes wait for. */
  record MemberObservations(
      Set<PublicKey> responsiveKeys, Map<PendingChange, String> waitReasons) {}

  /** The evidence against members, and the task that formats the replica's status on a worker. */
  record StatusDetails(List<Accusation> accusations, Supplier<String> jsonTask) {}

  /** Offers a request. There is no reply if it is accepted and none of its keys has executed. */
  void submitRequest(Request request, Consumer<SubmissionResult> reply);

  /**
   * Returns the indexes of the {@code keys} that no batch before {@code beforeMillis} can record,
   * except a batch whose keys are in the ID index already.
   */
  BitSet findAbsenceCandidates(List<TransferKey> keys, long beforeMillis);

  /**
   * Requests the prompt ordering of the own chain's lowest batch that this replica neither holds
   * nor has voted to commit, and returns its height. Returns null without an own chain.
   */
  @Nullable Long requestReadBarrier();

  CommandAssessment assessCommand(Command command);

  /**
   * Offers a command, unless commands that were offered since its assessment have taken its room.
   *
   * @return the capacity's refusal, or null
   */
  @Nullable String offerCommand(SignedCommand signed);

  /**
   * Returns a check, for later calls on this stage, that gives a result once concurrent commands
   * have taken the room of {@code command}, and the batches that may hold it have executed.
   */
  Supplier<@Nullable DroppedCommand> startDropCheck(Command command);

  /**
   * Returns a check, for later calls on this stage, that gives null once a majority of the
   * acceptors that {@code command} leaves have proved to be live, and the reason until then.
   */
  Supplier<@Nullable String> startAcceptorCheck(Command command);

  /** Returns the clusters of the topology that have recently certified a batch. */
  Set<Integer> listLiveClusterIds();

  /**
   * Passes on the leadership if this replica leads as {@code leaderName}. Returns false if its last
   * such handover is too recent.
   */
  boolean tryMoveLeader(String leaderName, String operatorName);

  void preferCoordinator(int clusterId, long durationNanos);

  MemberObservations observeMembers(List<ClusterState> clusters);

  StatusDetails getStatusDetails();
}
