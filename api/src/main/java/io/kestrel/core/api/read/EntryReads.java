package io.kestrel.core.api.read;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.LedgerLookups;
import io.kestrel.core.api.proof.ProofPage;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.store.EntryStore;
import io.kestrel.ledger.Account;
import io.kestrel.ledger.NetworkEpoch;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.GetEntries;
import io.kestrel.protocol.api.GetLinkedEntries;
import io.kestrel.protocol.api.ScanFeed;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.entry.MembershipEntry;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.receipt.FeedScan;
import java.util.List;
import java.util.function.Consumer;

/** The reads that answer with entries and their proofs. */
public final class EntryReads {
  private final ExecutedState state;
  private final EntryStore store;
  private final ReadSteps steps;

  /** Follows one list's link out of an entry, or rejects an entry of another list. */
  private interface LinkFollower {
    long getPreviousPosition(long position, Entry entry);
  }

  private record LinkedEntryList(long newestPosition, LinkFollower follower) {}

  public EntryReads(ExecutedState state, EntryStore store, ReadSteps steps) {
    this.state = state;
    this.store = store;
    this.steps = steps;
  }

  public void getCheckpoint(Call call, Permissions permissions) {
    permissions.requireAuthenticated();
    steps.replyWithPage(call, _ -> {});
  }

  public void getEntries(Call call, Permissions permissions) {
    permissions.requireAuthenticated();
    GetEntries read = call.getFrame().getGetEntries();
    long start = requirePosition("first_position", read.getFirstPosition());
    long count = Integer.toUnsignedLong(read.getCount());
    if (count == 0) {
      throw new CallException(ErrorCode.MALFORMED, "count=0, expected at least 1");
    }
    steps.replyWithPage(
        call,
        page -> {
          List<byte[]> entries =
              page.readRange(start, count).stream().takeWhile(permissions::mayReadEntry).toList();
          if (entries.isEmpty()) {
            throw new CallException(
                ErrorCode.PERMISSION_DENIED,
                "no principal of the session may read the entry at position=" + start);
          }
          page.addRange(call.getFrame().getCallId(), start, entries);
        });
  }

  public void getTopologyProof(Call call, Permissions permissions) {
    permissions.requireAuthenticated();
    int firstEpoch = call.getFrame().getGetTopologyProof().getFirstNetworkEpoch();
    long[] positions =
        state.getLedger().getNetworkEpochs().stream()
            .skip(Integer.toUnsignedLong(firstEpoch) + 1)
            .mapToLong(NetworkEpoch::startPosition)
            .toArray();
    steps.replyWithPage(call, page -> page.addPositions(call.getFrame().getCallId(), positions));
  }

  public void getLinkedEntries(Call call, Permissions permissions) {
    selectList(call, permissions, list -> replyWithList(call, permissions, list));
  }

  private void replyWithList(Call call, Permissions permissions, LinkedEntryList list) {
    GetLinkedEntries read = call.getFrame().getGetLinkedEntries();
    long newestPosition =
        read.hasNewestPosition()
            ? requirePosition("newest_position", read.getNewestPosition())
            : list.newestPosition();
    long minPosition = Call.requireNonNegative("min_position", read.getMinPosition());
    if (read.getAcknowledgeIfEmpty() && newestPosition < minPosition) {
      call.acknowledge();
      return;
    }
    long callId = call.getFrame().getCallId();
    steps.replyWithPage(
        call,
        page -> {
          EntryRuns runs =
              new EntryRuns(store, permissions, read.getMaxCount(), read.getMergeRanges());
          runs.collectEntries(
              () -> {
                long position = newestPosition;
                while (position >= minPosition && !runs.isFull()) {
                  byte[] entry = ProofPage.readEntry(store, position);
                  runs.addEntry(position, entry);
                  position = list.follower().getPreviousPosition(position, Entry.fromBytes(entry));
                }
              });
          runs.addToPage(page, callId);
        });
  }

  public void scanFeed(Call call, Permissions permissions) {
    ScanFeed read = call.getFrame().getScanFeed();
    int bankId = read.getBankId();
    admitFeedRead(bankId, permissions);
    long start = requirePosition("first_position", read.getFirstPosition());
    long count = Integer.toUnsignedLong(read.getCount());
    if (count == 0 || count > FeedScan.MAX_POSITION_COUNT) {
      throw new CallException(
          ErrorCode.MALFORMED,
          "count=%d, expected 1 to %d".formatted(count, FeedScan.MAX_POSITION_COUNT));
    }
    steps.replyWithPage(
        call,
        page ->
            page.addMatchingEntries(
                call.getFrame().getCallId(),
                start,
                count,
                entry -> EntryLayout.isInFeed(entry, bankId)));
  }

  private void admitFeedRead(int bankId, Permissions permissions) {
    permissions.requireBankReader(bankId);
    var _ = LedgerLookups.requireBank(state.getLedger(), bankId);
  }

  private void selectList(Call call, Permissions permissions, Consumer<LinkedEntryList> step) {
    GetLinkedEntries read = call.getFrame().getGetLinkedEntries();
    switch (read.getListCase()) {
      case ACCOUNT_ID ->
          steps.queryAccount(
              call,
              read.getAccountId(),
              permissions,
              account -> step.accept(createStatementList(account)));
      case BANK_ID -> selectFeed(call, read.getBankId(), permissions, step);
      case MEMBERSHIP_CLUSTER_ID ->
          step.accept(selectEpochs(read.getMembershipClusterId(), permissions));
      case LIST_NOT_SET ->
          throw new CallException(
              ErrorCode.MALFORMED,
              "list is not set, expected account_id, bank_id or membership_cluster_id");
    }
  }

  private static LinkedEntryList createStatementList(Account account) {
    long accountId = account.number();
    return new LinkedEntryList(
        account.lastPosition(),
        (position, entry) -> {
          if (entry instanceof TransferEntry transfer && transfer.isInStatement(accountId)) {
            return transfer.getPreviousInStatement(position, accountId);
          }
          throw createNotInList(position);
        });
  }

  private void selectFeed(
      Call call, int bankId, Permissions permissions, Consumer<LinkedEntryList> step) {
    admitFeedRead(bankId, permissions);
    if (call.getFrame().getGetLinkedEntries().hasNewestPosition()) {
      step.accept(createFeedList(bankId, Entry.NO_POSITION));
    } else {
      steps.execution.ask(
          call,
          1,
          execution -> execution.getLastBankPosition(bankId),
          position -> step.accept(createFeedList(bankId, position)));
    }
  }

  private static LinkedEntryList createFeedList(int bankId, long newestPosition) {
    return new LinkedEntryList(
        newestPosition,
        (position, entry) -> {
          if (entry instanceof TransferEntry transfer && transfer.isInFeed(bankId)) {
            return transfer.getPreviousInFeed(position, bankId);
          }
          throw createNotInList(position);
        });
  }

  /** The list of an added cluster ends at the topology entry that began its first epoch. */
  private LinkedEntryList selectEpochs(int clusterId, Permissions permissions) {
    permissions.requireOperatorOrAuditor();
    return new LinkedEntryList(
        LedgerLookups.requireCluster(state.getLedger(), clusterId).getEpochStartPosition(),
        (position, entry) ->
            switch (entry) {
              case MembershipEntry change when change.origin().clusterId() == clusterId ->
                  change.previousPosition();
              case TopologyEntry _ -> Entry.NO_POSITION;
              default -> throw createNotInList(position);
            });
  }

  private long requirePosition(String name, long position) {
    if (Call.requireNonNegative(name, position) >= state.getSize()) {
      throw new CallException(
          ErrorCode.NOT_FOUND,
          "%s=%d, expected below ledgerSize=%d".formatted(name, position, state.getSize()));
    }
    return position;
  }

  private static CallException createNotInList(long position) {
    return new CallException(
        ErrorCode.PERMISSION_DENIED,
        "the entry at newest_position=%d is not in the requested list".formatted(position));
  }
}
