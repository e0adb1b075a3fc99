package io.kestrel.testkit.history;

import io.kestrel.protocol.entry.ResultCode;

/**
 * One region's submissions in the order of their scheduled arrival, with their outcomes. The
 * schedule is filled before the run. During the run any thread may record a row's outcome, once;
 * readers must synchronize with those threads first.
 */
public final class SubmissionTable {
  /** An upper bound on the heap that one row takes. */
  public static final int BYTES_PER_ROW = 80;

  /** Why a transfer is submitted. */
  public enum Kind {
    NEW,
    RETRY,
    CONFLICT
  }

  /** How a submission ended. */
  public enum Status {
    UNKNOWN,
    SAVED,
    CONFLICT,
    REFUSED;

    public boolean hasReceipt() {
      return this == SAVED || this == CONFLICT;
    }
  }

  private static final Kind[] KINDS = Kind.values();
  private static final Status[] STATUSES = Status.values();
  private static final ResultCode[] RESULTS = ResultCode.values();

  private final String region;
  private final long[] scheduledMicros;
  private final TransferColumns transfers;
  private final byte[] kinds;
  private final byte[] statuses;
  private final long[] completedMicros;
  private final long[] positions;
  private final byte[] results;

  public SubmissionTable(String region, long[] scheduledMicros) {
    int rowCount = scheduledMicros.length;
    this.region = region;
    this.scheduledMicros = scheduledMicros;
    transfers = new TransferColumns(rowCount);
    kinds = new byte[rowCount];
    statuses = new byte[rowCount];
    completedMicros = new long[rowCount];
    positions = new long[rowCount];
    results = new byte[rowCount];
  }

  public void setSubmission(int row, Kind kind, TransferFields transfer) {
    kinds[row] = (byte) kind.ordinal();
    transfers.setRow(row, transfer);
  }

  public void recordReceipt(
      int row, Status status, long timeMicros, long position, ResultCode result) {
    positions[row] = position;
    results[row] = (byte) result.ordinal();
    recordStatus(row, status, timeMicros);
  }

  public void recordStatus(int row, Status status, long timeMicros) {
    completedMicros[row] = timeMicros;
    statuses[row] = (byte) status.ordinal();
  }

  public String getRegion() {
    return region;
  }

  public int getRowCount() {
    return scheduledMicros.length;
  }

  public long getScheduledMicros(int row) {
    return scheduledMicros[row];
  }

  public Kind getKind(int row) {
    return KINDS[kinds[row]];
  }

  public TransferFields getTransfer(int row) {
    return transfers.getRow(row);
  }

  public int getBankId(int row) {
    return transfers.getBankId(row);
  }

  public Status getStatus(int row) {
    return STATUSES[statuses[row]];
  }

  /** Returns when the status was known; for {@code UNKNOWN}, when the runner stopped waiting. */
  public long getCompletedMicros(int row) {
    return completedMicros[row];
  }

  public long getPosition(int row) {
    return positions[row];
  }

  public ResultCode getResult(int row) {
    return RESULTS[results[row]];
  }
}
