package io.kestrel.testkit.load;

import java.io.IOException;

/** The banks of one process. The methods are called in the order of their declaration. */
interface BankLoad extends AutoCloseable {
  /**
   * The state of the banks after the traffic.
   *
   * @param isFinished whether each feed has reached its required position, and no call is open
   * @param lastPositions by bank ID, the last position with a receipt in this process that the
   *     bank's feed must deliver, or -1
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Progress(boolean isFinished, long[] lastPositions) {}

  long getProcessId();

  /** Opens every bank's client, and returns once the ledger has {@code setupSize} entries. */
  void connectBanks(long setupSize) throws IOException, InterruptedException;

  void startTraffic(RunClock clock) throws IOException;

  /** {@code requiredPositions} has the position that each bank's feed must reach, by bank ID. */
  Progress checkProgress(long[] requiredPositions) throws IOException;

  /** Ends the open calls. Afterwards the banks' outcomes are in the submission tables. */
  LoadRecord stopTraffic() throws IOException, InterruptedException;

  @Override
  void close();
}
