package io.kestrel.server.export;

import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Transfer;
import org.jspecify.annotations.Nullable;

/** The {@code detail} cell of a transfer: its kind, and then its further fields as name=value. */
final class TransferDetail {
  private final StringBuilder cell;

  private TransferDetail(StringBuilder cell) {
    this.cell = cell;
  }

  /** Appends the cell of {@code entry}, which is empty for a plain payment. */
  static void appendCell(StringBuilder row, TransferEntry entry) {
    if (!entry.transfer().isPlain()) {
      new TransferDetail(row).appendFields(entry);
    }
  }

  private void appendFields(TransferEntry entry) {
    Transfer transfer = entry.transfer();
    cell.append(transfer.getKind().getName());
    appendField("alternate_id", transfer.alternateId());
    appendField("details_hash", transfer.detailsHash());
    appendField("file_hash", transfer.fileHash());
    appendField("derived_id", transfer.hasDerivedId() ? true : null);
    appendAction(transfer.action());
    appendField(
        "failed_leg_index",
        entry.failedLegIndex() == TransferEntry.NO_LEG ? null : entry.failedLegIndex());
    appendField(
        "network_time_ms", transfer.getKind().usesNetworkTime() ? entry.networkTimeMillis() : null);
  }

  private void appendAction(Action action) {
    switch (action) {
      case Action.Payment _, Action.Cancellation _ -> {}
      case Action.Migration migration -> appendField("key_policy", migration.keyPolicy().getName());
      case Action.Reservation reservation ->
          appendField("deadline_ms", reservation.deadlineMillis());
      case Action.ReservationEnd end -> {
        appendField("reservation_position", end.reservation().position());
        appendField("reservation_id", end.reservation().id());
        appendField("reserved_amount", end.reservation().amount());
      }
      case Action.Return refund -> {
        appendField("original_position", refund.originalPosition());
        appendField("original_amount", refund.originalAmount());
        appendField("return_index", refund.returnIndex());
        appendField("previously_returned_amount", refund.previouslyReturnedAmount());
      }
      case Group group -> {
        appendField("expiry_ms", group.expiryMillis());
        appendField("leg_count", group.legs().size());
        group.coSignatures().forEach(signer -> appendField("signer", signer.bankId()));
      }
      case Action.Leg leg -> {
        appendField("submitter", leg.submitterBankId());
        appendField("group_id", leg.groupId());
        appendField("leg_index", leg.legIndex());
        appendField("leg_count", leg.legCount());
      }
    }
  }

  private void appendField(String name, @Nullable Object value) {
    if (value != null) {
      cell.append(' ').append(name).append('=').append(value);
    }
  }
}
