package io.kestrel.core.command;

import io.kestrel.ledger.LedgerView;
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
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The check, at its submission, that the ledger state still fits this replica's heap after a
 * command. The limits of the ledger's rules allow more than the default heap holds. Other voters
 * may admit commands at the same time, so a batch also names its leader's limit, which execution
 * applies. Used on the ordering stage.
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

  /** What reservations and other regions' commands may add before a batch executes. */
  private static final long CONCURRENT_GROWTH_BYTES = 32 << 20;

  private record Reservation(Scope scope, long growthBytes, long endNanos, long leaderCount) {}

  private final Supplier<LedgerView> ledger;
  private final Scheduler scheduler;
  private final long maxStateBytes;
  private final Map<Hash, Reservation> reservations = new LinkedHashMap<>();
  private long leaderCount;
  private boolean isCommandCensored;

  public StateCapacity(Supplier<LedgerView> ledger, Scheduler scheduler, long maxHeapBytes) {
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
    long growthBytes = getSize().estimateGrowthBytes(command);
    if (growthBytes > 0) {
      removeEndedReservations();
      reservations.putIfAbsent(
          command.computeHash(),
          new Reservation(
              command.scope(),
              growthBytes,
              scheduler.getMonotonicNanos() + RESERVATION_NANOS,
              leaderCount));
    }
  }

  /** Returns why the state after {@code command} would not fit, or null. It need not be valid. */
  public @Nullable String findRefusal(Command command) {
    long growthBytes = getSize().estimateGrowthBytes(command);
    if (growthBytes == 0) {
      return null;
    }
    long stateBytes =
        getSize().estimateBytes() + sumOtherReservations(command.computeHash()) + growthBytes;
    return stateBytes <= maxStateBytes
        ? null
        : "the ledger state would take stateBytes=%d, expected at most %d with this replica's heap; first give every replica of every region a heap of over %d MiB"
            .formatted(stateBytes, maxStateBytes, computeRequiredHeapBytes(stateBytes) >> 20);
  }

  /**
   * Returns {@link Payload#maxStateBytes} for this replica's batch with {@code commands}. It is no
   * higher than they need, so that voters with smaller heaps accept it.
   */
  public long selectBatchLimit(List<EncodedCommand> commands) {
    long growthBytes = sumGrowthBytes(commands);
    if (!ledger.get().getRules().limitsStateSize() || growthBytes == 0) {
      return Payload.NO_STATE_LIMIT;
    }
    long stateBytes = getSize().estimateBytes() + growthBytes;
    return stateBytes <= DEFAULT_MAX_STATE_BYTES || hasFailedAttempt(commands)
        ? DEFAULT_MAX_STATE_BYTES
        : Math.min(stateBytes + CONCURRENT_GROWTH_BYTES, getBatchLimit());
  }

  /**
   * Returns whether this replica votes for the limit of {@code payload}, which must not let its
   * commands exceed this heap. Every voter accepts the default limit, so unequal heaps halt
   * nothing.
   */
  public boolean acceptsBatchLimit(Payload payload) {
    if (!ledger.get().getRules().limitsStateSize()) {
      return payload.maxStateBytes() == Payload.NO_STATE_LIMIT;
    }
    return payload.maxStateBytes() >= DEFAULT_MAX_STATE_BYTES
        && (payload.maxStateBytes() <= getBatchLimit() || sumGrowthBytes(payload.commands()) == 0);
  }

  /** Notes an own batch whose limit drops commands that this replica would have ordered. */
  void addCertified(Payload payload) {
    long stateBytes = getSize().estimateBytes() + sumGrowthBytes(payload.commands());
    isCommandCensored |=
        payload.maxStateBytes() < stateBytes
            && stateBytes <= getBatchLimit()
            && !hasFailedAttempt(payload.commands());
  }

  /** Returns whether the leader's limit has dropped a command since the last true result. */
  public boolean takeCensorship() {
    boolean wasCensored = isCommandCensored;
    isCommandCensored = false;
    return wasCensored;
  }

  public void onLeaderChanged() {
    isCommandCensored = false;
    leaderCount++;
  }

  /**
   * Returns whether one of {@code commands} has outlasted a leader. The voters' heaps may differ,
   * so it gets the default limit, and costs no further view until its reservation ends.
   */
  private boolean hasFailedAttempt(List<EncodedCommand> commands) {
    return decodeCommands(commands)
        .map(command -> reservations.get(command.computeHash()))
        .anyMatch(reservation -> reservation != null && reservation.leaderCount() < leaderCount);
  }

  private long sumGrowthBytes(List<EncodedCommand> commands) {
    return decodeCommands(commands).mapToLong(getSize()::estimateGrowthBytes).sum();
  }

  /** Returns whether execution would now drop {@code command} from a batch of this replica. */
  public boolean exceedsBatchLimit(Command command) {
    return ledger.get().getRules().limitsStateSize()
        && getSize().exceedsLimit(command, getBatchLimit());
  }

  /** A leader with a small heap must not drop what every default heap admits. */
  private long getBatchLimit() {
    return Math.max(maxStateBytes, DEFAULT_MAX_STATE_BYTES);
  }

  private StateSize getSize() {
    return new StateSize(ledger.get());
  }

  private static Stream<Command> decodeCommands(List<EncodedCommand> commands) {
    return commands.stream().map(CommandSlots::decodeCommand).filter(Objects::nonNull);
  }

  private long sumOtherReservations(Hash commandHash) {
    removeEndedReservations();
    return reservations.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(commandHash))
        .mapToLong(entry -> entry.getValue().growthBytes())
        .sum();
  }

  private void removeEndedReservations() {
    reservations.entrySet().removeIf(entry -> hasEnded(entry.getKey(), entry.getValue()));
  }

  /** Under rules version 1, the state has no hashes, and only one command of a scope can wait. */
  private boolean hasEnded(Hash commandHash, Reservation reservation) {
    OperatorState operators = ledger.get().findOperatorState(reservation.scope());
    return operators == null
        || !ledger.get().getRules().hasPendingCommands()
        || scheduler.getMonotonicNanos() > reservation.endNanos()
        || operators.findCommandPosition(commandHash) != Entry.NO_POSITION;
  }
}
