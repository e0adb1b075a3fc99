package io.kestrel.ledger;

import io.kestrel.protocol.command.AcceptorChange;
import io.kestrel.protocol.command.ActivateRules;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.command.RotationOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SetArchive;
import io.kestrel.protocol.command.SetOperators;
import io.kestrel.protocol.command.WithdrawCommand;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.OperatorSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to apply a command's operations. It edits a draft of the governance state, and the
 * registry in place behind an image to roll back to.
 */
final class CommandExecution {
  private final SigningContext signing;
  private final SignatureScheme scheme;
  private final Registry registry;
  private final Governance governance;
  private final Governance draft;
  private final RegistryRules registryRules;
  private final Command command;
  private final long position;
  private final long timestampMillis;
  private final List<Hash> withdrawnHashes = new ArrayList<>();
  private Registry.@Nullable Image registryImage;

  CommandExecution(
      SigningContext signing,
      Registry registry,
      Governance governance,
      Command command,
      long position,
      long timestampMillis) {
    this.signing = signing;
    this.scheme = signing.scheme();
    this.registry = registry;
    this.governance = governance;
    this.draft = governance.createDraft();
    this.registryRules = new RegistryRules(signing, registry, draft, position);
    this.command = command;
    this.position = position;
    this.timestampMillis = timestampMillis;
  }

  /** Applies the operations until one fails, and returns its error. Null means that all applied. */
  @Nullable CommandError applyOperations() {
    boolean checksConflicts =
        governance.getRules().checksCommandConflicts() && command.scope().hasThreshold();
    CommandError sharedKey =
        checksConflicts ? SharedKeys.findError(governance, registry, command.operations()) : null;
    CommandError error = findFirstError(this::applyOperation);
    error = error != null ? error : sharedKey;
    if (error == null && AcceptorChange.isRequestedBy(command.operations())) {
      error = findFirstError(_ -> RegionRules.requireAcceptor(draft));
    }
    if (error == null
        && checksConflicts
        && command.scope() instanceof Scope.RegionScope(int clusterId)) {
      error =
          PendingRemovals.findNewConflict(
              governance.requireCluster(clusterId), getDraftCluster(clusterId));
    }
    return error != null
        ? error
        : findFirstError(operation -> ReplicaRules.validateKeys(scheme, operation));
  }

  /** Returns whether an authentic command that fails with {@code error} still becomes an entry. */
  static boolean isRecorded(Command command, CommandError error) {
    return command.scope().hasThreshold() || error.code() == ResultCode.INVALID_KEY;
  }

  /** Returns a cluster as {@link #applyOperations} has left it. */
  ClusterState getDraftCluster(int clusterId) {
    return draft.requireCluster(clusterId);
  }

  /** Undoes {@link #applyOperations}. */
  void rollBack() {
    if (registryImage != null) {
      registry.rollBack(registryImage);
      registry.release(registryImage);
    }
  }

  /** Consumes the sequence number, decides what the command enables, and returns the new state. */
  Governance commit() {
    if (registryImage != null) {
      registry.release(registryImage);
    }
    switch (command.scope()) {
      case Scope.ReplicaScope(int clusterId, PublicKey identityKey) -> {
        ClusterState cluster = draft.editCluster(clusterId);
        MemberState member = cluster.findMember(identityKey);
        if (member != null) {
          member.nextSequence++;
        }
        ConfigurationRules.decideNext(cluster, draft.getRulesVersion());
      }
      case Scope.RegionScope(int clusterId) -> {
        consumeSequence(draft, withdrawnHashes);
        ConfigurationRules.decideNext(draft.editCluster(clusterId), draft.getRulesVersion());
      }
      case Scope.NetworkScope _, Scope.AnyOperatorScope _ ->
          consumeSequence(draft, withdrawnHashes);
    }
    return draft;
  }

  /**
   * Returns the state after a failure that {@link #isRecorded}, which consumes the sequence number.
   */
  Governance commitFailure() {
    Governance failed = governance.createDraft();
    if (command.scope() instanceof Scope.ReplicaScope scope) {
      new ReplicaRules(failed, scope, timestampMillis).recordInvalidKey();
    } else {
      consumeSequence(failed, List.of());
    }
    return failed;
  }

  private void consumeSequence(Governance target, List<Hash> withdrawn) {
    var recent =
        new OperatorState.RecentCommand(position, command.computeHash(), List.copyOf(withdrawn));
    target.updateOperatorState(
        command.scope(), state -> state.withCommand(recent, governance.getRulesVersion()));
  }

  private void withdrawCommand(Hash hash) {
    long executedPosition = draft.requireOperatorState(command.scope()).findCommandPosition(hash);
    if (executedPosition != Entry.NO_POSITION) {
      throw new CommandRejection(
          ResultCode.ALREADY_EXECUTED,
          "commandHash=%s has executed at position=%d",
          hash,
          executedPosition);
    }
    withdrawnHashes.add(hash);
  }

  private @Nullable CommandError findFirstError(Consumer<Operation> step) {
    for (int index = 0; index < command.operations().size(); index++) {
      try {
        step.accept(command.operations().get(index));
      } catch (CommandRejection rejection) {
        return rejection.toError(index);
      }
    }
    return null;
  }

  /** The casts hold because {@link Command} admits an operation only in its own type of scope. */
  private void applyOperation(Operation operation) {
    switch (operation) {
      case RegistryOperation registryOperation -> {
        if (registryImage == null) {
          registryImage = registry.capture();
        }
        registryRules.applyOperation(registryOperation);
      }
      case RegionOperation regionOperation ->
          RegionRules.applyOperation(scheme, draft, regionOperation, position);
      case MemberOperation memberOperation -> {
        int clusterId = ((Scope.RegionScope) command.scope()).clusterId();
        new MemberRules(scheme, draft, clusterId, position).applyOperation(memberOperation);
      }
      case ReplicaOperation.CertifyIdRuns certification -> {
        ClusterState cluster =
            draft.requireCluster(((Scope.ReplicaScope) command.scope()).clusterId());
        draft.setCertifiedRuns(
            draft.getCertifiedRuns().applyOperation(signing, cluster, certification, position));
      }
      case ReplicaOperation.CertifyHistory certification -> {
        int clusterId = ((Scope.ReplicaScope) command.scope()).clusterId();
        HistoryRules.certifyHistory(signing, draft, clusterId, certification, position);
      }
      case SetArchive settings -> {
        int clusterId = ((Scope.RegionScope) command.scope()).clusterId();
        HistoryRules.setArchive(draft, clusterId, settings, position);
      }
      case ReplicaOperation replicaOperation ->
          new ReplicaRules(draft, (Scope.ReplicaScope) command.scope(), timestampMillis)
              .applyOperation(replicaOperation);
      case RotationOperation rotationOperation ->
          new RotationRules(signing, draft, command.scope(), position, timestampMillis)
              .applyOperation(rotationOperation);
      case ActivateRules activation -> RulesActivation.applyOperation(signing, draft, activation);
      case WithdrawCommand(Hash hash) -> withdrawCommand(hash);
      case SetOperators(Scope target, OperatorSet operators) -> {
        if (draft.findOperatorState(target) == null) {
          throw new CommandRejection(
              ResultCode.UNKNOWN_REGION, "target=%s, expected a listed region", target);
        }
        operators.keys().forEach(key -> CommandRejection.requireValidKey(scheme, key));
        draft.updateOperatorState(target, state -> state.withOperators(operators));
        if (target instanceof Scope.RegionScope(int clusterId)) {
          SpareRules.revokeAll(draft.editCluster(clusterId), position);
        }
      }
    }
  }
}
