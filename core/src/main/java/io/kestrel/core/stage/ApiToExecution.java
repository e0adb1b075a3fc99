package io.kestrel.core.stage;

import io.kestrel.ledger.Account;
import io.kestrel.ledger.CommandError;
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

/**
 * The API's queries of the executed state. Each runs between two cuts, and returns an immutable
 * value. Its reply follows the view of that state and precedes all later views.
 */
public interface ApiToExecution {
  /** Sends the current view, unless the API has been sent it. It precedes each query. */
  void publishView();

  @Nullable Account findAccount(long accountId);

  /** Returns the newest entry of a bank's feed, or {@code Entry.NO_POSITION}. */
  long getLastBankPosition(int bankId);

  List<DirectoryEntry> listDirectoryEntries();

  RegistryView createRegistryView();

  IndexCoverage getIndexCoverage();

  /** See {@link TransferIdIndex#resolvePositions}. {@code isNeeded} is thread-safe. */
  void resolvePositions(
      int queueId,
      List<TransferKey> keys,
      long[] positions,
      BooleanSupplier isNeeded,
      Consumer<long[]> reply);

  /** Returns why the signatures or the sequence number of {@code command} are invalid, or null. */
  @Nullable CommandError findCommandError(EncodedCommand command);

  /** Predicts why the operations of {@code command} must not be ordered. It reveals no balance. */
  @Nullable CommandError findOperationError(Command command);

  /**
   * Returns the own cluster's retiring members that match {@code filter}, and whose history fewer
   * than f + 1 voters have just confirmed to store. It then asks the voters.
   */
  List<String> listUnconfirmedRetirees(Predicate<MemberState> filter);

  /**
   * Returns the removed members whose read-backs have not ended, or null unless this replica is a
   * voter that has flushed all that they had to keep.
   */
  @Nullable List<String> confirmStoredHistory();

  /**
   * Returns a check, for later calls on this stage, of {@link AcceptorChange#isHistoryConfirmed}.
   */
  BooleanSupplier startHistoryPoll(AcceptorChange change);

  /**
   * Returns whether a majority of the acceptors has confirmed all earlier network epochs' entries.
   * Otherwise it asks them.
   */
  boolean confirmLossBound();

  /** Replies once whether the cluster lacks IDs that a new bank would need. */
  void pollNewHome(int clusterId, Consumer<Boolean> reply);
}
