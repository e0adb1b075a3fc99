package io.kestrel.paymentfiles;

import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads spools back in tests. */
final class Spools {
  private Spools() {}

  static List<Transfer> readTransfers(InstructionSpool spool) throws IOException {
    spool.startReading();
    List<Transfer> transfers = new ArrayList<>();
    while (transfers.size() < spool.getInstructionCount()) {
      transfers.add(spool.readInstruction().transfer());
    }
    return transfers;
  }
}
