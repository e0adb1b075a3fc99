package io.kestrel.core.pool;

import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.OperatorState;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.WithdrawCommand;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The check, at its submission, that the ledger state still fits this replica's heap after a
 * command. The limits of the ledger's rules allow more than the default heap holds. Used on the
 * replica thread.
 */
public final class StateCapacity {
  /** A replica that installs a snapshot holds the state three times, beside its buffers. */
  private static final int HEAP_BYTES_PER_STATE_BYTE = 5;

  /** What a machine of 1 GiB holds. No default heap admits more, since the machines may differ. */
  private static final long DEFAULT_MAX_STATE_BYTES = 111 << 20;

  /** The part of the heap that does not count toward a larger state. */
  private static final long RESERVED_HEAP_BYTES = 1_956 << 20;

  /** An account, a cap or an open reservation, with its share of the index. */
  private static final long ROW_BYTES = 60;

  private static final long BANK_BYTES = 200;
  private static final long KEY_BYTES = 150;
  private static final long HASH_BYTES = 56;

  /** A command this small is never refused, so that a full ledger can still replace a key. */
  private static final int MAX_SMALL_GROWTH_BYTES = 512;

  /** Ends the reservation of a command that the pool has dropped. */
  private static final long RESERVATION_NANOS = TimeUnit.SECONDS.toNanos(20);

  private record Reservation(Scope scope, long growthBytes, long endNanos) {}

  private final Ledger ledger;
  private final Scheduler scheduler;
  private final long maxStateBytes;
  private final Map<Hash, Reservation> reservations = new LinkedHashMap<>();

  public StateCapacity(Ledger ledger, Scheduler scheduler, long maxHeapBytes) {
    this.ledger = ledger;
    this.scheduler = scheduler;
    this.maxStateBytes = computeMaxStateBytes(maxHeapBytes);
  }

  public static long computeMaxStateBytes(long maxHeapBytes) {
    return Math.max(
        Math.min(maxHeapBytes / HEAP_BYTES_PER_STATE_BYTE, DEFAULT_MAX_STATE_BYTES),
        (maxHeapBytes - RESERVED_HEAP_BYTES) / HEAP_BYTES_PER_STATE_BYTE);
  }

  private static long computeRequiredHeapBytes(long stateBytes) {
    return stateBytes * HEAP_BYTES_PER_STATE_BYTE
        + (stateBytes > DEFAULT_MAX_STATE_BYTES ? RESERVED_HEAP_BYTES : 0);
  }

  /** Counts the growth of an authentic command until it has executed. */
  void reserveGrowth(Command command) {
    long growthBytes = estimateGrowthBytes(command);
    if (growthBytes > MAX_SMALL_GROWTH_BYTES) {
      reservations.put(
          command.computeHash(),
          new Reservation(
              command.scope(), growthBytes, scheduler.getMonotonicNanos() + RESERVATION_NANOS));
    }
  }

  /** Returns why the state after {@code command} would not fit, or null. It need not be valid. */
  public @Nullable String findRefusal(Command command) {
    long growthBytes = estimateGrowthBytes(command);
    if (growthBytes <= MAX_SMALL_GROWTH_BYTES) {
      return null;
    }
    long stateBytes =
        estimateStateBytes() + sumOtherReservations(command.computeHash()) + growthBytes;
    return stateBytes <= maxStateBytes
        ? null
        : "the ledger state would take stateBytes=%d, expected at most %d with this replica's heap; first give every replica of every region a heap of over %d MiB"
            .formatted(stateBytes, maxStateBytes, computeRequiredHeapBytes(stateBytes) >> 20);
  }

  private long sumOtherReservations(Hash commandHash) {
    reservations.entrySet().removeIf(entry -> hasEnded(entry.getKey(), entry.getValue()));
    return reservations.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(commandHash))
        .mapToLong(entry -> entry.getValue().growthBytes())
        .sum();
  }

  /** Under rules version 1, the state has no hashes, and only one command of a scope can wait. */
  private boolean hasEnded(Hash commandHash, Reservation reservation) {
    OperatorState operators = ledger.findOperatorState(reservation.scope());
    return operators == null
        || !ledger.getRules().hasPendingCommands()
        || scheduler.getMonotonicNanos() > reservation.endNanos()
        || operators.findCommandPosition(commandHash) != Entry.NO_POSITION;
  }

  private long estimateStateBytes() {
    Ledger.StateCounts counts = ledger.countState();
    return counts.rowCount() * ROW_BYTES
        + counts.bankCount() * BANK_BYTES
        + counts.keyCount() * KEY_BYTES
        + counts.withdrawnHashCount() * HASH_BYTES;
  }

  private static long estimateGrowthBytes(Command command) {
    long growthBytes = 0;
    for (Operation operation : command.operations()) {
      growthBytes +=
          switch (operation) {
            case RegistryOperation.OpenAccounts open -> open.accountCount() * ROW_BYTES;
            case RegistryOperation.LimitBank _ -> ROW_BYTES;
            case RegistryOperation.AdmitBank _ -> BANK_BYTES + KEY_BYTES;
            case RegistryOperation.AddBankKey _ -> KEY_BYTES;
            case WithdrawCommand _ -> HASH_BYTES;
            default -> 0;
          };
    }
    return growthBytes;
  }
}
