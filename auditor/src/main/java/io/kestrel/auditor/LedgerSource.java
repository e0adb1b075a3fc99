package io.kestrel.auditor;

import io.kestrel.core.store.PositionRange;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.merkle.TreeHead;
import java.util.List;
import java.util.function.Consumer;

/** Where an audit reads the ledger. */
interface LedgerSource extends AutoCloseable {
  /** The next entry is missing or damaged. */
  final class DamageException extends RuntimeException {
    DamageException(RuntimeException cause) {
      super(cause.getMessage(), cause);
    }
  }

  Genesis getGenesis();

  /** Returns the checkpoints that the source has verified itself. */
  List<TreeHead> listCheckpoints();

  /** Returns prefixes that the entries must have, although nobody certified them. */
  default List<TreeHead> listUncertifiedPrefixes() {
    return List.of();
  }

  /** Returns a total for progress. */
  long estimateSize();

  /** Visits the entries of {@code range} that the ledger has, or throws {@link DamageException}. */
  void readEntries(PositionRange range, Consumer<byte[]> visitor);

  /** Receives each entry, and the state after it. */
  default void onEntryReplayed(byte[] entry, Ledger ledger) {}

  @Override
  default void close() {}
}
