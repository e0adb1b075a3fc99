package io.kestrel.server.export;

import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.MembershipEntry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.ClusterSet;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Formats one CSV row per ledger entry. No cell needs quoting or can be a spreadsheet formula:
 * names and addresses are restricted by {@link Names}, and a reference, the only free content, is
 * written in hexadecimal.
 */
public final class CsvRowFormatter {
  static final String HEADER =
      "position,kind,region,epoch,timestamp_ms,result,bank,transfer_id,payer_account,payee_account,"
          + "amount,currency,reference_hex,detail";
  private static final String EMPTY_TRANSFER_CELLS = ",,,,,,,,";
  private static final int TYPICAL_ROW_BYTES = 192;

  private final Map<Integer, String> regionNames;
  private final boolean hasCommandColumns;
  private final StringBuilder rows;

  private CsvRowFormatter(
      Map<Integer, String> regionNames, boolean hasCommandColumns, int rowCount) {
    this.hasCommandColumns = hasCommandColumns;
    this.regionNames = regionNames;
    this.rows = new StringBuilder(rowCount * TYPICAL_ROW_BYTES);
  }

  /** Returns the rows of consecutive encoded entries. {@code regionNames} is by cluster ID. */
  static byte[] formatRows(
      long firstPosition,
      List<byte[]> entries,
      Map<Integer, String> regionNames,
      boolean hasCommandColumns) {
    CsvRowFormatter formatter = new CsvRowFormatter(regionNames, hasCommandColumns, entries.size());
    for (int index = 0; index < entries.size(); index++) {
      formatter.appendRow(firstPosition + index, Entry.fromBytes(entries.get(index)));
    }
    return formatter.rows.toString().getBytes(StandardCharsets.UTF_8);
  }

  private void appendRow(long position, Entry entry) {
    EntryOrigin origin = entry.origin();
    rows.append(position).append(',').append(getKindName(entry)).append(',');
    rows.append(getRegionName(origin.clusterId())).append(',').append(origin.epoch()).append(',');
    rows.append(origin.timestampMillis()).append(',');
    switch (entry) {
      case TransferEntry transfer -> appendTransfer(transfer);
      case CommandEntry command -> appendOther(command.result(), describeCommand(command));
      case MembershipEntry membership -> appendOther(ResultCode.OK, describeMembership(membership));
      case TopologyEntry topology ->
          appendOther(ResultCode.OK, describeTopology(topology.topology()));
    }
    if (hasCommandColumns) {
      rows.append(
          entry instanceof CommandEntry command
              ? CommandCells.formatCells(command.signedCommand(), this::getRegionName)
              : CommandCells.EMPTY_CELLS);
    }
    rows.append('\n');
  }

  private void appendTransfer(TransferEntry entry) {
    Transfer transfer = entry.transfer();
    rows.append(entry.result().getName()).append(',').append(entry.bankId()).append(',');
    // A leg's ID is no key of its bank, so no look-up finds it.
    rows.append(transfer.getKind() == TransferKind.LEG ? "" : transfer.id())
        .append(',')
        .append(transfer.payerAccount())
        .append(',');
    rows.append(transfer.payeeAccount()).append(',').append(transfer.amount()).append(',');
    rows.append(transfer.currency()).append(',');
    HexFormat.of().formatHex(rows, transfer.reference()).append(',');
    TransferDetail.appendCell(rows, entry);
  }

  /** The two kinds that repeat an earlier row's bank and ID are not exported as transfers. */
  public static String getKindName(Entry entry) {
    return switch (entry) {
      case TransferEntry copy when copy.isCreditCopy() -> "credit_copy";
      case TransferEntry expiry when expiry.transfer().getKind() == TransferKind.EXPIRY -> "expiry";
      default -> entry.getKind().getName();
    };
  }

  private void appendOther(ResultCode result, String detail) {
    rows.append(result.getName()).append(EMPTY_TRANSFER_CELLS).append(detail);
  }

  private static String describeCommand(CommandEntry entry) {
    return entry.getCommand().operations().stream()
        .map(CommandCells::getOperationName)
        .distinct()
        .collect(Collectors.joining(" "));
  }

  private static String describeMembership(MembershipEntry entry) {
    return entry.nextConfiguration().voters().stream()
        .map(voter -> voter.member().name())
        .collect(Collectors.joining(" ", "voters ", ""));
  }

  private String describeTopology(ClusterSet topology) {
    return topology.clusterIds().stream()
        .map(this::getRegionName)
        .collect(Collectors.joining(" ", "regions ", ""));
  }

  private String getRegionName(int clusterId) {
    String name = regionNames.get(clusterId);
    return name != null ? name : Integer.toString(clusterId);
  }
}
