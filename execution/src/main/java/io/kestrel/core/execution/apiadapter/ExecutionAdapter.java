package io.kestrel.core.execution.apiadapter;

import io.kestrel.core.execution.sync.StateSync;
import io.kestrel.core.stage.ApiToExecution;
import io.kestrel.core.stage.IndexCoverage;
import io.kestrel.ledger.Account;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.CommandError;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.MemberRole;
import io.kestrel.ledger.MemberState;
import io.kestrel.ledger.RegistryView;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.command.AcceptorChange;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.directory.DirectoryEntry;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers the API's queries from the live ledger. Used on the execution stage. */
public record ExecutionAdapter(
    int clusterId, Ledger ledger, StateSync sync, ApiViewPublisher publisher)
    implements ApiToExecution {
  @Override
  public void publishView() {
    publisher.publishView();
  }

  @Override
  public @Nullable Account findAccount(long accountId) {
    return ledger.findAccount(accountId);
  }

  @Override
  public long getLastBankPosition(int bankId) {
    return ledger.getLastBankPosition(bankId);
  }

  @Override
  public List<DirectoryEntry> listDirectoryEntries() {
    return List.copyOf(ledger.listDirectoryEntries(0));
  }

  @Override
  public RegistryView createRegistryView() {
    return ledger.createRegistryView();
  }

  @Override
  public IndexCoverage getIndexCoverage() {
    return sync.getIndexCoverage();
  }

  @Override
  public void resolvePositions(
      int queueId,
      List<TransferKey> keys,
      long[] positions,
      BooleanSupplier isNeeded,
      Consumer<long[]> reply) {
    // A step that is still running can write to its array after the look-up has ended.
    sync.getIdIndex()
        .resolvePositions(
            queueId, keys, positions, isNeeded, () -> reply.accept(positions.clone()));
  }

  @Override
  public @Nullable CommandError findCommandError(EncodedCommand command) {
    return ledger.findCommandError(command);
  }

  @Override
  public @Nullable CommandError findOperationError(Command command) {
    return OperationChecks.findError(ledger, command);
  }

  @Override
  public List<String> listUnconfirmedRetirees(Predicate<MemberState> filter) {
    ClusterState cluster = ledger.findCluster(clusterId);
    if (cluster == null) {
      return List.of();
    }
    return cluster.getMembers().stream()
        .filter(member -> member.getRole() == MemberRole.RETIRING && filter.test(member))
        .map(MemberState::getName)
        .filter(name -> !sync.confirmClusterHistory(name))
        .toList();
  }

  @Override
  public @Nullable List<String> confirmStoredHistory() {
    List<String> awaitedNames = sync.confirmStoredHistory();
    return awaitedNames == null ? null : List.copyOf(awaitedNames);
  }

  @Override
  public BooleanSupplier startHistoryPoll(AcceptorChange change) {
    return sync.startHistoryPoll(change);
  }

  @Override
  public boolean confirmLossBound() {
    return sync.confirmLossBound();
  }

  @Override
  public void pollNewHome(int homeClusterId, Consumer<Boolean> reply) {
    sync.pollNewHome(homeClusterId, reply);
  }
}
