package io.kestrel.core.membership;

import io.kestrel.consensus.AgreementEngines;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.stage.HistoryStatus;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.MemberRole;
import io.kestrel.ledger.MemberState;
import io.kestrel.ledger.OperatorState;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Does what the executed ledger state expects of this replica. Used on the ordering stage.
 *
 * <ol>
 *   <li>A learner registers epoch keys, reports that it is ready, and later that it is complete.
 *   <li>A voter keeps keys registered ahead, erases those of ended epochs, and replaces lost ones.
 *   <li>Both prove that they are ready for each decided configuration.
 *   <li>A voter submits the steps of rotation that its {@link RotationAgent} selects.
 *   <li>A retiring member erases all its keys, and reports that once its successors have taken
 *       over.
 * </ol>
 */
public final class MembershipAgent {
  private static final long TICK_NANOS = 2 * Scheduler.TICK_NANOS;

  /** Reports wait for a cut this recent, because an old state may misjudge what is missing. */
  private static final long MAX_CUT_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Scope.ReplicaScope scope;
  private final ViewHolder views;
  private final ChainStore chains;
  private final BooleanSupplier isReadyToVote;
  private final Runnable writeFirstVoteState;
  private final Scheduler scheduler;
  private final EpochKeyEraser eraser;
  private final MemberReporter reporter;
  private final ReadinessProver prover;
  private final RotationAgent rotation;
  private long membershipVersion = -1;
  private long reportingEndNanos = Long.MIN_VALUE;
  private boolean started;

  /**
   * Creates the agent, to which the caller reports each cut and restore.
   *
   * @param submitter offers a command for ordering, once
   * @param isReadyToVote whether its restart protocol allows it to vote once it is promoted
   * @param writeFirstVoteState lets it vote without a restart nonce, as one that has never voted
   */
  public MembershipAgent(
      SigningContext signing,
      PrivateKey identityKey,
      ViewHolder views,
      ChainStore chains,
      Consumer<EncodedCommand> submitter,
      BooleanSupplier isReadyToVote,
      Runnable writeFirstVoteState,
      ReadinessProver prover,
      RotationAgent rotation,
      ReplicaStorage storage,
      Environment environment) {
    this.scope =
        new Scope.ReplicaScope(
            chains.getOwnClusterId(), signing.scheme().derivePublicKey(identityKey));
    this.views = views;
    this.chains = chains;
    this.isReadyToVote = isReadyToVote;
    this.writeFirstVoteState = writeFirstVoteState;
    this.prover = prover;
    this.rotation = rotation;
    this.scheduler = environment.scheduler();
    this.eraser =
        new EpochKeyEraser(
            scope.clusterId(), scope.identityKey(), views, chains, storage, environment);
    this.reporter =
        new MemberReporter(
            signing, identityKey, scope, views, storage.epochKeys(), submitter, environment);
  }

  /** Starts after the replay of the log. */
  public void start() {
    started = true;
    reconcileState();
    scheduler.schedulePeriodically(TICK_NANOS, this::reconcileState);
  }

  /** Returns whether the keys of all executed epochs are erased. The next change waits for that. */
  public boolean areEndedKeysErased() {
    return eraser.areEndedKeysErased();
  }

  public MembershipStatus getStatus() {
    MemberState member = findOwnState();
    RotationStatus rotationStatus = rotation.getStatus();
    return new MembershipStatus(
        member == null ? null : member.getRole(),
        member == null ? 0 : member.getEpochKeys().size(),
        canBeSwitchedOff(member),
        computeChecksum(streamOperators()),
        computeChecksum(streamMembers()),
        computeChecksum(Stream.ofNullable(rotationStatus.policy())),
        rotationStatus);
  }

  private Stream<Encodable> streamOperators() {
    return Stream.of(Scope.NETWORK, new Scope.RegionScope(scope.clusterId()))
        .flatMap(signers -> Stream.ofNullable(views.getLedger().findOperatorState(signers)))
        .map(OperatorState::operators);
  }

  private Stream<Encodable> streamMembers() {
    ClusterState cluster = views.getLedger().findCluster(scope.clusterId());
    return cluster == null
        ? Stream.empty()
        : Stream.concat(
            cluster.getMembers().stream()
                .<Encodable>map(
                    member ->
                        writer -> writer.write(member.getMember()).writeEnum(member.getRole())),
            cluster.getRotation().getSpares().stream());
  }

  private static long computeChecksum(Stream<Encodable> values) {
    CRC32C checksum = new CRC32C();
    values.forEach(value -> checksum.update(value.toBytes()));
    return checksum.getValue();
  }

  /**
   * Returns how far this replica is from the release of its machine.
   *
   * @param submitsRequest whether to request its replacement; the caller repeats that until the
   *     ledger has recorded it
   */
  public RetirementStatus followRetirement(boolean submitsRequest) {
    MemberState member = findOwnState();
    if (canBeSwitchedOff(member)) {
      return new RetirementStatus(
          member == null ? RetirementStatus.Phase.RELEASED : RetirementStatus.Phase.RELEASING,
          "the machine may be switched off and wiped");
    }
    return member == null
        ? new RetirementStatus(
            RetirementStatus.Phase.UNLISTED,
            "the ledger of this replica does not list it as a member, expected a voter")
        : rotation.followRetirement(member, submitsRequest, isReporting());
  }

  public void onCutExecuted(BatchHeader cut) {
    prover.recordCut(cut);
    long chainTimeMillis =
        chains.findOwnChain() == null ? cut.timestampMillis() : chains.getChainTimeMillis();
    reporter.recordLedgerTime(Math.max(chainTimeMillis, views.getNetworkTimeMillis()));
    boolean wasReporting = isReporting();
    if (started) {
      reportingEndNanos = scheduler.getMonotonicNanos() + MAX_CUT_AGE_NANOS;
    }
    if (membershipVersion != views.getLedger().getMembershipVersion()
        || wasReporting != isReporting()) {
      onStateChanged();
    }
  }

  public void onRestored() {
    // A voter's report of lost keys is then ordered while the voter catches up.
    MemberState member = findOwnState();
    if (started && member != null && member.getRole() == MemberRole.VOTER) {
      reportingEndNanos = scheduler.getMonotonicNanos() + MAX_CUT_AGE_NANOS;
    }
    onStateChanged();
  }

  private void onStateChanged() {
    membershipVersion = views.getLedger().getMembershipVersion();
    eraser.recordListedKeys();
    if (started) {
      scheduler.schedule(0, this::reconcileState);
    }
  }

  private void reconcileState() {
    eraser.eraseEndedKeys(this::reconcileState);
    MemberState member = findOwnState();
    if (member == null) {
      return;
    }
    ClusterState cluster = views.getLedger().getClusters().get(scope.clusterId());
    boolean isPending = cluster.getStatus() == ClusterStatus.PENDING;
    if (isPending && !isReadyToVote.getAsBoolean() && reporter.hasRegisteredNewKeys(member)) {
      // The cluster was still pending after this process had started, so no earlier one has voted.
      writeFirstVoteState.run();
    }
    boolean mayVote = isReadyToVote.getAsBoolean();
    HistoryStatus history = views.getHistory();
    prover.proveReadiness(
        views.getLedger().getRules(),
        cluster,
        member,
        mayVote && eraser.areEndedKeysErased(),
        history.historyComplete(),
        this::reconcileState);
    if (!isReporting()) {
      return;
    }
    if (member.getRole() != MemberRole.RETIRING) {
      reporter.reportProgress(
          member,
          history,
          mayVote
              && (!isPending || prover.areFirstVotersReady(cluster))
              && AgreementEngines.NAMES.contains(cluster.getEngineName()),
          /* needsNewKeys= */ isPending && !mayVote,
          rotation.selectOperation(cluster, member),
          this::reconcileState);
    } else if (canBeSwitchedOff(member)) {
      reporter.reportKeysErased(member);
    }
  }

  private boolean canBeSwitchedOff(@Nullable MemberState member) {
    return views.getHistory().handoverComplete()
        && eraser.areEndedKeysErased()
        && (member == null || hasExecutedEpochBegun());
  }

  private boolean isReporting() {
    return scheduler.getMonotonicNanos() < reportingEndNanos;
  }

  /** Until the successors certify a batch, they may need this replica's copy of the last one. */
  private boolean hasExecutedEpochBegun() {
    return chains.getChain(scope.clusterId()).getTip().header().epoch()
        >= views.getLedger().getConfiguration(scope.clusterId()).epoch();
  }

  /** The ledger of a released learner may lack its cancellation. */
  private @Nullable MemberState findOwnState() {
    MemberState member = views.getLedger().findMember(scope.clusterId(), scope.identityKey());
    return member != null
            && member.getRole() == MemberRole.LEARNER
            && views.getHistory().handoverComplete()
        ? null
        : member;
  }
}
