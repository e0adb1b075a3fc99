package io.kestrel.auditor;

import io.kestrel.command.ProgressBar;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.merkle.TreeHead;
import java.util.List;

/** Where an audit reads the ledger. */
interface LedgerSource extends AutoCloseable {
  Genesis getGenesis();

  /** Returns the checkpoints that the source has verified itself. */
  List<TreeHead> listCheckpoints();

  /** Passes every entry to {@code auditor}, or throws {@link AuditFailure}. */
  void readEntries(LedgerAuditor auditor, ProgressBar progress);

  @Override
  default void close() {}
}
