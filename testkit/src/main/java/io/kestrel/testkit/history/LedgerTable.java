package io.kestrel.testkit.history;

import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.protocol.entry.ResultCode;

/** The whole ledger of one replica, one row per stored entry. */
public final class LedgerTable {
  /** An upper bound on the heap that one row takes, with the checker's index. */
  public static final int BYTES_PER_ROW = 96;

  private static final EntryKind[] KINDS = EntryKind.values();
  private static final ResultCode[] RESULTS = ResultCode.values();

  private final TransferColumns transfers;
  private final long[] positions;
  private final byte[] kinds;
  private final int[] clusterIds;
  private final long[] epochs;
  private final byte[] results;
  private final int[] relatedPositions;
  private int rowCount;

  public LedgerTable(int capacity) {
    transfers = new TransferColumns(capacity);
    positions = new long[capacity];
    kinds = new byte[capacity];
    clusterIds = new int[capacity];
    epochs = new long[capacity];
    results = new byte[capacity];
    relatedPositions = new int[capacity];
  }

  public void addTransfer(
      long position, int clusterId, long epoch, ResultCode result, TransferFields transfer) {
    transfers.setRow(rowCount, transfer);
    addEntry(position, EntryKind.TRANSFER, clusterId, epoch, result);
  }

  public void addEntry(
      long position, EntryKind kind, int clusterId, long epoch, ResultCode result) {
    positions[rowCount] = position;
    kinds[rowCount] = (byte) kind.ordinal();
    clusterIds[rowCount] = clusterId;
    epochs[rowCount] = epoch;
    results[rowCount] = (byte) result.ordinal();
    rowCount++;
  }

  /** Records the reservation or the original that the last row names. */
  public void setRelatedPosition(long position) {
    relatedPositions[rowCount - 1] = Math.toIntExact(position);
  }

  public int getRelatedPosition(int row) {
    return relatedPositions[row];
  }

  public int getRowCount() {
    return rowCount;
  }

  public long getPosition(int row) {
    return positions[row];
  }

  public EntryKind getKind(int row) {
    return KINDS[kinds[row]];
  }

  public boolean isTransfer(int row) {
    return getKind(row) == EntryKind.TRANSFER;
  }

  public int getClusterId(int row) {
    return clusterIds[row];
  }

  public long getEpoch(int row) {
    return epochs[row];
  }

  public ResultCode getResult(int row) {
    return RESULTS[results[row]];
  }

  public TransferFields getTransfer(int row) {
    return transfers.getRow(row);
  }

  /** Returns whether the row has the bank and the ID of {@code transfer}. */
  public boolean hasSameKey(int row, TransferFields transfer) {
    return transfers.hasSameKey(row, transfer);
  }
}
