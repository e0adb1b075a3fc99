package io.kestrel.core.proposal;

import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.command.CommandSlots;
import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Keeps a leader from filling its batches, which every region must receive and store, with records
 * that add nothing to the ledger (journal/batch-padding.md).
 *
 * <p>A correct leader can propose a command that has just become redundant, because voters execute
 * at different times. Such commands are therefore charged to a budget of the leader.
 */
public final class PaddingRules {
  private static final int WASTED_BYTES_PER_SECOND = 8 << 10;

  /** Covers two commands of the largest size. */
  private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(65);

  /** Stands for the signature checks that a command costs every replica. */
  private static final int COMMAND_OVERHEAD_BYTES = 1 << 10;

  private final ViewHolder views;
  private final CommandSlots slots;
  private final Scheduler scheduler;
  private final Map<PublicKey, TokenBucket> budgetByLeader = new HashMap<>();

  public PaddingRules(ViewHolder views, CommandSlots slots, Scheduler scheduler) {
    this.views = views;
    this.slots = slots;
    this.scheduler = scheduler;
  }

  /**
   * Returns a check that gives true if {@code payload} is within the limits. It gives false if the
   * leader's budget is exhausted, until execution here shows that the commands are useful. It
   * throws {@link VerificationException} if no correct leader can have built {@code payload}.
   */
  BooleanSupplier createCheck(
      Payload payload, long timestampMillis, Configuration configuration, PublicKey leader) {
    return new BooleanSupplier() {
      private long checkedVersion = -1;

      @Override
      public boolean getAsBoolean() {
        verifyRecordCounts(payload, configuration);
        boolean hasLedgerChanged = checkedVersion != views.getLedger().getMembershipVersion();
        checkedVersion = views.getLedger().getMembershipVersion();
        return hasLedgerChanged
            && tryCharge(leader, countWastedBytes(payload.commands(), timestampMillis));
      }
    };
  }

  private static void verifyRecordCounts(Payload payload, Configuration configuration) {
    if (payload.nonces().size() > configuration.voters().size()) {
      throw new VerificationException(
          "nonceCount=%d, expected at most voterCount=%d"
              .formatted(payload.nonces().size(), configuration.voters().size()));
    }
    for (MarkedRequest marked : payload.requests()) {
      if (marked.getEntryCount() == 0) {
        throw new VerificationException(marked.request().getHeader() + " has only duplicates");
      }
    }
  }

  private int countWastedBytes(List<EncodedCommand> commands, long timestampMillis) {
    Set<CommandSlots.Slot> usedSlots = new HashSet<>();
    int wastedBytes = 0;
    for (EncodedCommand command : commands) {
      CommandSlots.Slot slot = slots.findFreeSlot(command, timestampMillis);
      if (slot == null || !usedSlots.add(slot)) {
        wastedBytes += command.bytes().length + COMMAND_OVERHEAD_BYTES;
      }
    }
    return wastedBytes;
  }

  private boolean tryCharge(PublicKey leader, int wastedBytes) {
    budgetByLeader.values().removeIf(TokenBucket::isFull);
    return wastedBytes == 0
        || budgetByLeader
            .computeIfAbsent(
                leader, _ -> new TokenBucket(scheduler, WASTED_BYTES_PER_SECOND, BURST_NANOS))
            .tryAcquire(wastedBytes);
  }
}
