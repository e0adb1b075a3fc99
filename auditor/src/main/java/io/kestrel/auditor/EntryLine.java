package io.kestrel.auditor;

import io.kestrel.client.EntryReceipt;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.view.TransferView;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.server.export.CommandCells;
import io.kestrel.server.export.CsvRowFormatter;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of {@code kestrel ledger follow}.
 *
 * @param entry the entry's bytes in Base64
 */
record EntryLine(
    String cursor,
    long position,
    String kind,
    String time,
    @Nullable TransferView transfer,
    @Nullable CommandView command,
    String entry) {
  record CommandView(String result, List<String> operations) {}

  static EntryLine create(Genesis genesis, EntryReceipt receipt) {
    Entry entry = receipt.getEntry();
    return new EntryLine(
        EntryCursor.create(genesis, receipt.getPosition()).toString(),
        receipt.getPosition(),
        CsvRowFormatter.getKindName(entry),
        Instant.ofEpochMilli(entry.origin().timestampMillis()).toString(),
        receipt instanceof TransferReceipt transfer ? TransferView.create(transfer) : null,
        entry instanceof CommandEntry command
            ? new CommandView(
                command.result().getName(),
                command.getCommand().operations().stream()
                    .map(CommandCells::formatOperation)
                    .toList())
            : null,
        Base64.getEncoder().encodeToString(receipt.getEntryBytes()));
  }
}
