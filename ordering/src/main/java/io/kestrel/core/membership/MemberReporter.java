package io.kestrel.core.membership;

import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.stage.HistoryStatus;
import io.kestrel.core.store.EpochKeyStore;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.MemberRole;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.GenesisVoter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Submits the command that brings the ledger's record of this replica up to date, and repeats it
 * until the record changes. It keeps nothing on disk: a command that was derived from an old state
 * has a used sequence number, and execution drops it. Used on the ordering stage.
 */
final class MemberReporter {
  /** A replica can miss this many epochs, less one, and still get a new key in the next. */
  private static final int MIN_REGISTERED_KEY_COUNT = 6;

  private static final int KEY_COUNT_PER_REGISTRATION = 8;
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** Shorter than the log's retention, so members that have stopped meanwhile need no snapshot. */
  private static final long READY_REPORT_LIFETIME_MILLIS = 15_000;

  /**
   * A report describes the disk of its process, and a lying voter can keep it after that process
   * has ended. So it expires. Each retry adds {@link #RETRY_NANOS}, in case ordering is slow.
   */
  private static final long FIRST_LIFETIME_MILLIS = 4_000;

  private final SigningContext signing;
  private final PrivateKey identityKey;
  private final Scope.ReplicaScope scope;
  private final ViewHolder views;
  private final EpochKeyStore keyStore;
  private final Consumer<EncodedCommand> submitter;
  private final Environment environment;
  private boolean generatingKeys;
  private @Nullable NewKeys newKeys;
  private @Nullable Command submittedCommand;
  private long retryAtNanos;
  private int retryCount;
  private long ledgerTimeMillis;

  /** Durable keys for the command of one sequence number, so that none is registered twice. */
  private record NewKeys(long sequence, List<PublicKey> keys) {}

  MemberReporter(
      SigningContext signing,
      PrivateKey identityKey,
      Scope.ReplicaScope scope,
      ViewHolder views,
      EpochKeyStore keyStore,
      Consumer<EncodedCommand> submitter,
      Environment environment) {
    this.signing = signing;
    this.identityKey = identityKey;
    this.scope = scope;
    this.views = views;
    this.keyStore = keyStore;
    this.submitter = submitter;
    this.environment = environment;
  }

  /**
   * Notes a time at which a chain orders this replica's command, and execution does not drop it.
   */
  void recordLedgerTime(long timeMillis) {
    ledgerTimeMillis = timeMillis;
  }

  /** Returns whether the ledger lists keys that this process has generated. */
  boolean hasRegisteredNewKeys(MemberState member) {
    return newKeys != null && member.getEpochKeys().containsAll(newKeys.keys());
  }

  /** Reports for a learner or a voter. {@code onKeysStored} asks for another call. */
  void reportProgress(
      MemberState member,
      HistoryStatus history,
      boolean readyToVote,
      boolean needsNewKeys,
      @Nullable Operation rotationStep,
      Runnable onKeysStored) {
    List<Operation> operations = new ArrayList<>();
    boolean historyComplete = history.historyComplete();
    boolean replacesKeys =
        needsNewKeys
            || hasLostKeys(member)
            || lacksDecidedKey(member)
            || mustRetractCompleteness(member, history);
    boolean needsKeys = replacesKeys || member.getEpochKeys().size() < MIN_REGISTERED_KEY_COUNT;
    if (needsKeys || mustTriggerDecision(member)) {
      if (newKeys == null || newKeys.sequence() != member.getNextSequence()) {
        generateKeys(
            member.getNextSequence(), needsKeys ? KEY_COUNT_PER_REGISTRATION : 1, onKeysStored);
        return;
      }
      operations.add(
          replacesKeys
              ? new ReplicaOperation.ReplaceEpochKeys(newKeys.keys(), historyComplete)
              : new ReplicaOperation.RegisterEpochKeys(newKeys.keys()));
    } else if (!member.isReady() && readyToVote) {
      // Having executed its own registration shows that this replica follows the live chains.
      operations.add(new ReplicaOperation.ReportReady());
    }
    if (historyComplete && !member.isComplete()) {
      operations.add(new ReplicaOperation.ReportComplete());
    } else if (operations.isEmpty()
        && history.knowsAllIds()
        && history.missingEntryCount() > 0
        && !member.knowsAllIds()
        && member.getRole() == MemberRole.VOTER
        && views.getLedger().getRules().hasIdRuns()) {
      operations.add(new ReplicaOperation.ReportIdsKnown());
    }
    // Another voter may submit either of these first, which must not fail the other operations.
    if (operations.isEmpty() && rotationStep != null) {
      operations.add(rotationStep);
    }
    if (operations.isEmpty() && history.certification() != null) {
      operations.add(history.certification());
    }
    if (!operations.isEmpty()) {
      submitOperations(member, operations);
    }
  }

  void reportKeysErased(MemberState member) {
    submitOperations(member, List.of(new ReplicaOperation.ReportKeysErased()));
  }

  private ClusterState getCluster() {
    return views.getLedger().getClusters().get(scope.clusterId());
  }

  /** Any report makes the ledger decide, and registering one more key has no other effect. */
  private boolean mustTriggerDecision(MemberState member) {
    return member.getEpochKeys().size() < GenesisVoter.MAX_EPOCH_KEY_COUNT
        && getCluster().isDecisionDue(views.getLedger().getRulesVersion());
  }

  /**
   * A decision of rules version 1 outlasts a report of lost keys. Its learner can never prove the
   * listed key, so it repeats the report once that withdraws the decision.
   */
  private boolean lacksDecidedKey(MemberState member) {
    return member.getRole() == MemberRole.LEARNER
        && views.getLedger().getRules().hasAlternativeDecisions()
        && getCluster().getDecisions().stream()
            .flatMap(
                decision ->
                    Stream.ofNullable(decision.configuration().findVoter(member.getIdentityKey())))
            .anyMatch(
                voter ->
                    voter.signingKey() == null
                        || keyStore.findPrivateKey(voter.signingKey()) == null);
  }

  private boolean hasLostKeys(MemberState member) {
    return getCluster().listRequiredKeys(member).stream()
        .anyMatch(key -> keyStore.findPrivateKey(key) == null);
  }

  /**
   * Only a replacement of keys clears a member's flag, and withdraws the decisions that rest on it.
   * Under rules version 1 a decision is final, so its learner just waits for its backfill.
   */
  private boolean mustRetractCompleteness(MemberState member, HistoryStatus history) {
    return member.getRole() == MemberRole.LEARNER
        && member.isComplete()
        && history.missingEntryCount() + history.unindexedEntryCount() > 0
        && views.getLedger().getRules().hasAlternativeDecisions();
  }

  private void generateKeys(long sequence, int keyCount, Runnable onStored) {
    if (generatingKeys) {
      return;
    }
    generatingKeys = true;
    List<PrivateKey> keys =
        Stream.generate(() -> PrivateKey.generate(environment.random())).limit(keyCount).toList();
    environment
        .workers()
        .submit(
            Workers.Pool.MAINTENANCE,
            () -> {
              keyStore.add(keys);
              return keys.stream().map(signing.scheme()::derivePublicKey).toList();
            },
            publicKeys -> {
              generatingKeys = false;
              newKeys = new NewKeys(sequence, publicKeys);
              onStored.run();
            });
  }

  private void submitOperations(MemberState member, List<Operation> operations) {
    Command command = new Command(scope, member.getNextSequence(), operations);
    long nowNanos = environment.scheduler().getMonotonicNanos();
    if (!command.equals(submittedCommand)) {
      environment
          .diagnostics()
          .recordEvent(
              "member_report_submitted",
              "sequence=%d operations=%s",
              command.sequence(),
              operations.stream().map(Operation::getType).toList());
      retryCount = 0;
    } else if (nowNanos < retryAtNanos) {
      return;
    } else {
      retryCount++;
    }
    submittedCommand = command;
    retryAtNanos = nowNanos + RETRY_NANOS;
    submitter.accept(
        SignedCommand.createSigned(signing, addExpiry(command), List.of(identityKey))
            .toEncodedCommand());
  }

  private Command addExpiry(Command command) {
    return views.getLedger().getRules().hasPendingCommands()
        ? new Command(
            scope, command.sequence(), 1, selectExpiryMillis(command), command.operations())
        : command;
  }

  private long selectExpiryMillis(Command command) {
    if (getCluster().getStatus() == ClusterStatus.PENDING
        && command.operations().contains(new ReplicaOperation.ReportReady())) {
      // The last such report activates the cluster, so it must come from a recent executed state.
      return ledgerTimeMillis + READY_REPORT_LIFETIME_MILLIS;
    }
    // The ledger's time is old just after the installation of a snapshot.
    return Math.max(ledgerTimeMillis, environment.scheduler().getWallClockMillis())
        + FIRST_LIFETIME_MILLIS
        + retryCount * TimeUnit.NANOSECONDS.toMillis(RETRY_NANOS);
  }
}
