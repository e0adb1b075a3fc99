package io.kestrel.core.stage;

import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Execution's calls to the owner of the chains and of the log, which is ordering. */
public interface ChainControl {
  /** The keys that a request of the own chain records, unless execution finds it void. */
  record CertifiedKeys(long height, RequestHeader request, List<TransferKey> keys) {}

  /**
   * Has every cut up to the certified {@code point} executed whose batches this replica holds now,
   * and then calls {@code onExecuted}. It may have accepted them without seeing them commit, and
   * have their only surviving copies. One call at a time.
   */
  void executeHeldCuts(ExecutionPoint point, Runnable onExecuted);

  /** Returns whether the own chain has every batch that a snapshot at {@code point} would skip. */
  boolean holdsOwnBatches(ExecutionPoint point);

  /**
   * Returns the keys of those batches, and perhaps of executed ones before them. Returns null
   * unless {@link #holdsOwnBatches}, or if there are more than {@code maxKeyCount}.
   */
  @Nullable List<CertifiedKeys> listOwnKeys(ExecutionPoint point, int maxKeyCount);

  /** Calls {@code onDurable} once the log is on disk, with every batch that has been executed. */
  void syncLog(Runnable onDurable);

  /** Drops the batches at or below {@code point}, whose snapshot and entries are durable. */
  void pruneLog(ExecutionPoint point);
}
