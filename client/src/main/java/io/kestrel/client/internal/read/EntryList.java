package io.kestrel.client.internal.read;

import io.kestrel.client.EntryReceipt;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.GetLinkedEntries;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.MembershipEntry;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.entry.TransferEntry;
import java.util.List;
import java.util.stream.Stream;

/** A list of ledger entries in which each names the previous one, so a gap is detectable. */
public sealed interface EntryList {
  /** Returns a call for this list, with no bounds yet. */
  GetLinkedEntries.Builder createCall();

  /**
   * Returns the position before {@code receipt} in this list, or {@link Entry#NO_POSITION}.
   *
   * @throws VerificationException if the entry is not in this list
   */
  long getPreviousPosition(EntryReceipt receipt);

  private static VerificationException createMismatch(EntryReceipt receipt, EntryList list) {
    return new VerificationException(
        "entry at position=%d is not in the list %s".formatted(receipt.getPosition(), list));
  }

  /** The entries of an account. */
  record Account(long accountId) implements EntryList {
    /** Drops the entries of other accounts, with which a replica joins two ranges. */
    Stream<EntryReceipt> selectMembers(List<EntryReceipt> receipts) {
      return receipts.stream()
          .filter(
              receipt ->
                  receipt.getEntry() instanceof TransferEntry entry
                      && entry.isInStatement(accountId));
    }

    @Override
    public GetLinkedEntries.Builder createCall() {
      return GetLinkedEntries.newBuilder().setAccountId(accountId);
    }

    @Override
    public long getPreviousPosition(EntryReceipt receipt) {
      if (receipt.getEntry() instanceof TransferEntry entry && entry.isInStatement(accountId)) {
        return entry.getPreviousInStatement(receipt.getPosition(), accountId);
      }
      throw createMismatch(receipt, this);
    }
  }

  /** The debits and credits of a bank. */
  record Bank(int bankId) implements EntryList {
    @Override
    public GetLinkedEntries.Builder createCall() {
      return GetLinkedEntries.newBuilder().setBankId(bankId);
    }

    @Override
    public long getPreviousPosition(EntryReceipt receipt) {
      if (receipt.getEntry() instanceof TransferEntry entry && entry.isInFeed(bankId)) {
        return entry.getPreviousInFeed(receipt.getPosition(), bankId);
      }
      throw createMismatch(receipt, this);
    }
  }

  /** A cluster's changes of epoch, after the topology entry that added it, if any. */
  record EpochChanges(int clusterId) implements EntryList {
    @Override
    public GetLinkedEntries.Builder createCall() {
      return GetLinkedEntries.newBuilder().setMembershipClusterId(clusterId);
    }

    @Override
    public long getPreviousPosition(EntryReceipt receipt) {
      if (receipt.getEntry() instanceof MembershipEntry entry
          && entry.origin().clusterId() == clusterId) {
        return entry.previousPosition();
      }
      if (receipt.getEntry() instanceof TopologyEntry entry
          && entry.additions().stream()
              .anyMatch(added -> added.configuration().clusterId() == clusterId)) {
        return Entry.NO_POSITION;
      }
      throw createMismatch(receipt, this);
    }
  }
}
