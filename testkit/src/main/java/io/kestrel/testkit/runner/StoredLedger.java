package io.kestrel.testkit.runner;

import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.server.export.LedgerCsvWriter;
import io.kestrel.storage.entries.SegmentScanner.EntryVisitor;
import io.kestrel.testkit.history.LedgerTable;
import io.kestrel.testkit.history.TransferFields;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** A replica's ledger as it is on its disk, with Merkle roots recomputed from the entries. */
record StoredLedger(LedgerTable table, Map<Long, String> rootsBySize) {

  /**
   * Reads the first {@code size} entries into a table, and computes the roots at {@code rootSizes},
   * which may lie beyond. {@code visitor} receives all entries.
   */
  static StoredLedger read(EntrySource source, int size, BitSet rootSizes, EntryVisitor visitor)
      throws IOException {
    StoredLedger ledger = new StoredLedger(new LedgerTable(size), new HashMap<>());
    MerkleFrontier frontier = new MerkleFrontier();
    ledger.rootsBySize.put(0L, frontier.getRoot().toString());
    source.scanEntries(
        (position, bytes) -> {
          if (frontier.getSize() < size) {
            ledger.addEntry(position, Entry.fromBytes(bytes));
          }
          visitor.visitEntry(position, bytes);
          frontier.append(bytes);
          if (rootSizes.get((int) frontier.getSize())) {
            ledger.rootsBySize.put(frontier.getSize(), frontier.getRoot().toString());
          }
        });
    return ledger;
  }

  /**
   * Also writes the first {@code size} entries to {@code ledger.csv}. {@code ledger.bin} gets the
   * genesis and all entries, each after its length, so that an independent checker can recompute
   * the roots.
   */
  static StoredLedger readAndExport(
      EntrySource source, Genesis genesis, int size, BitSet rootSizes, Path outputDirectory)
      throws IOException {
    try (OutputStream output = Files.newOutputStream(outputDirectory.resolve("ledger.csv"));
        DataOutputStream binary =
            new DataOutputStream(
                new BufferedOutputStream(
                    Files.newOutputStream(outputDirectory.resolve("ledger.bin"))))) {
      writeWithLength(binary, genesis.toBytes());
      LedgerCsvWriter csv = new LedgerCsvWriter(genesis, output, /* hasCommandColumns= */ false);
      StoredLedger ledger =
          read(
              source,
              size,
              rootSizes,
              (position, bytes) -> {
                if (position < size) {
                  writeRow(csv, bytes);
                }
                writeWithLength(binary, bytes);
              });
      csv.flush();
      return ledger;
    }
  }

  private static void writeWithLength(DataOutputStream output, byte[] bytes) {
    try {
      output.writeInt(bytes.length);
      output.write(bytes);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void addEntry(long position, Entry entry) {
    EntryOrigin origin = entry.origin();
    if (entry instanceof TransferEntry transfer) {
      TransferFields fields = TransferFields.create(transfer.bankId(), transfer.transfer());
      table.addTransfer(position, origin.clusterId(), origin.epoch(), transfer.result(), fields);
      switch (transfer.transfer().action()) {
        case Action.ReservationEnd end -> table.setRelatedPosition(end.reservation().position());
        case Action.Return action -> table.setRelatedPosition(action.originalPosition());
        default -> {}
      }
    } else {
      ResultCode result = entry instanceof CommandEntry command ? command.result() : ResultCode.OK;
      table.addEntry(position, entry.getKind(), origin.clusterId(), origin.epoch(), result);
    }
  }

  private static void writeRow(LedgerCsvWriter csv, byte[] entry) {
    try {
      csv.writeEntry(entry);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
