package io.kestrel.auditor;

import io.kestrel.command.OutputOptions;
import io.kestrel.core.store.PositionRange;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.merkle.TreeHead;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Audits entries that the caller assembles from several places. */
public final class StreamAudit {
  private StreamAudit() {}

  /**
   * Audits from the genesis what {@code scanner} passes to its argument.
   *
   * @param listener receives each entry, and the state after it
   * @return the findings on keys
   * @throws VerificationException with the first other finding
   */
  public static List<Finding> auditEntries(
      Genesis genesis,
      long entryCount,
      Consumer<Consumer<byte[]>> scanner,
      BiConsumer<byte[], Ledger> listener,
      AuditOptions options,
      OutputOptions output)
      throws IOException {
    LedgerSource source =
        new LedgerSource() {
          @Override
          public Genesis getGenesis() {
            return genesis;
          }

          @Override
          public List<TreeHead> listCheckpoints() {
            return List.of();
          }

          @Override
          public long estimateSize() {
            return entryCount;
          }

          @Override
          public void readEntries(PositionRange range, Consumer<byte[]> visitor) {
            scanner.accept(visitor);
          }

          @Override
          public void onEntryReplayed(byte[] entry, Ledger ledger) {
            listener.accept(entry, ledger);
          }
        };
    try {
      return options
          .auditLedger(
              source,
              /* stateDirectory= */ null,
              /* allowsKeyFindings= */ true,
              output,
              (_, _, proved) -> proved)
          .keyFindings();
    } catch (AuditFailure failure) {
      throw new VerificationException(String.valueOf(failure.getMessage()));
    }
  }
}
