package io.kestrel.cli.recovery;

import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.storage.JoinedLedger;
import io.kestrel.storage.UncommittedEntries;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the void entries that operators or banks must repeat before any payment. Nothing verifies
 * them, so they are only named.
 *
 * @param receiptEntries by position
 */
record VoidEntries(JoinedLedger ledger, Map<Long, byte[]> receiptEntries) {
  record Row(long position, String description) {}

  /** Returns whether {@code suffix} has an entry from {@code position} on that a client awaits. */
  static boolean hasClientEntry(UncommittedEntries suffix, long position) {
    boolean[] isFound = {false};
    suffix.visitEntries(
        new PositionRange(position, suffix.getEnd()),
        (_, bytes) ->
            isFound[0] |=
                switch (Entry.fromBytes(bytes)) {
                  case CommandEntry entry ->
                      !(entry.getCommand().scope() instanceof Scope.ReplicaScope);
                  case TransferEntry _ -> true;
                  default -> false;
                });
    return isFound[0];
  }

  List<Row> listRows(long firstVoidPosition) {
    NavigableMap<Long, Row> rows = new TreeMap<>();
    ledger.visitLaterEntries(firstVoidPosition, (position, bytes) -> addRow(position, bytes, rows));
    receiptEntries.forEach((position, bytes) -> addRow(position, bytes, rows));
    return List.copyOf(rows.tailMap(firstVoidPosition).values());
  }

  private static void addRow(long position, byte[] bytes, Map<Long, Row> rows) {
    try {
      String description = describeEntry(Entry.fromBytes(bytes));
      if (description != null) {
        rows.putIfAbsent(position, new Row(position, description));
      }
    } catch (DecodeException _) {
      // No replica has executed these bytes.
    }
  }

  private static @Nullable String describeEntry(Entry entry) {
    return switch (entry) {
      case CommandEntry command
          when command.result() == ResultCode.OK
              && command.getCommand().scope().equals(Scope.NETWORK) ->
          "the operators' command " + command.getCommand().operations();
      case TransferEntry transfer -> describeTransfer(transfer);
      default -> null;
    };
  }

  private static @Nullable String describeTransfer(TransferEntry entry) {
    if (entry.transfer().action() instanceof Action.Migration migration) {
      return entry.result().isSuccess()
          ? "bank_id=%d chose key_policy=%s"
              .formatted(entry.bankId(), migration.keyPolicy().getName())
          : null;
    }
    return switch (entry.result()) {
      case CANCELLED ->
          "bank_id=%d cancelled id=%s".formatted(entry.bankId(), entry.transfer().id());
      case DUPLICATE_ID, DUPLICATE_ALTERNATE_ID ->
          "bank_id=%d linked id=%s to id=%s"
              .formatted(entry.bankId(), entry.transfer().id(), entry.transfer().alternateId());
      default -> null;
    };
  }
}
