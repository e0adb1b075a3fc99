package io.kestrel.core.pool;

import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.OperatorState;
import io.kestrel.ledger.StateSize;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The check, at its submission, that the ledger state still fits this replica's heap after a
 * command. The limits of the ledger's rules allow more than the default heap holds. Other voters
 * may admit commands at the same time, so a batch also names its leader's limit, which execution
 * applies. Used on the replica thread.
 */
public final class StateCapacity {
  /** A replica that installs a snapshot holds the state three times, beside its buffers. */
  private static final int HEAP_BYTES_PER_STATE_BYTE = 5;

  /** What a machine of 1 GiB holds. No default heap admits more, since the machines may differ. */
  private static final long DEFAULT_MAX_STATE_BYTES = 111 << 20;

  /** The part of the heap that does not count toward a larger state. */
  private static final long RESERVED_HEAP_BYTES = 1_956 << 20;

  /** Ends the reservation of a command that the pool has dropped. */
  private static final long RESERVATION_NANOS = TimeUnit.SECONDS.toNanos(20);

  private record Reservation(Scope scope, long growthBytes, long endNanos) {}

  private final Ledger ledger;
  private final StateSize size;
  private final Scheduler scheduler;
  private final long maxStateBytes;
  private final Map<Hash, Reservation> reservations = new LinkedHashMap<>();

  public StateCapacity(Ledger ledger, Scheduler scheduler, long maxHeapBytes) {
    this.ledger = ledger;
    this.size = new StateSize(ledger);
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
    long growthBytes = size.estimateGrowthBytes(command);
    if (growthBytes > 0) {
      reservations.put(
          command.computeHash(),
          new Reservation(
              command.scope(), growthBytes, scheduler.getMonotonicNanos() + RESERVATION_NANOS));
    }
  }

  /** Returns why the state after {@code command} would not fit, or null. It need not be valid. */
  public @Nullable String findRefusal(Command command) {
    long growthBytes = size.estimateGrowthBytes(command);
    if (growthBytes == 0) {
      return null;
    }
    long stateBytes =
        size.estimateBytes() + sumOtherReservations(command.computeHash()) + growthBytes;
    return stateBytes <= maxStateBytes
        ? null
        : "the ledger state would take stateBytes=%d, expected at most %d with this replica's heap; first give every replica of every region a heap of over %d MiB"
            .formatted(stateBytes, maxStateBytes, computeRequiredHeapBytes(stateBytes) >> 20);
  }

  /** Returns {@link Payload#maxStateBytes} for this replica's batch with {@code commands}. */
  public long selectBatchLimit(List<EncodedCommand> commands) {
    return ledger.getRules().limitsStateSize()
            && decodeCommands(commands).anyMatch(command -> size.estimateGrowthBytes(command) > 0)
        ? getBatchLimit()
        : Payload.NO_STATE_LIMIT;
  }

  /**
   * Returns whether this replica votes for the limit of {@code payload}. A lower one than its own
   * must leave room for the commands, or a leader could censor them. So all accept the largest
   * heap's.
   */
  public boolean acceptsBatchLimit(Payload payload) {
    if (payload.maxStateBytes() == Payload.NO_STATE_LIMIT) {
      return true;
    }
    long growthBytes =
        decodeCommands(payload.commands()).mapToLong(size::estimateGrowthBytes).sum();
    return ledger.getRules().limitsStateSize()
        && payload.maxStateBytes() >= Math.min(getBatchLimit(), size.estimateBytes() + growthBytes);
  }

  /** Returns whether execution would now drop {@code command} from a batch of this replica. */
  public boolean exceedsBatchLimit(Command command) {
    return ledger.getRules().limitsStateSize() && size.exceedsLimit(command, getBatchLimit());
  }

  /** A leader with a small heap must not drop what every default heap admits. */
  private long getBatchLimit() {
    return Math.max(maxStateBytes, DEFAULT_MAX_STATE_BYTES);
  }

  private static Stream<Command> decodeCommands(List<EncodedCommand> commands) {
    return commands.stream().map(CommandSlots::decodeCommand).filter(Objects::nonNull);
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
}
