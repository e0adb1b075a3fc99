package io.kestrel.core.store;

import io.kestrel.ledger.EntrySink;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The transfer IDs of all banks: sorted runs over fixed ranges of positions, and tables in memory
 * for the ranges that have no run yet. A <em>local</em> run is stored whole. Of a <em>remote</em>
 * run only the filters are, and peers have the blocks. Damage turns a run into a gap, but its
 * intact parts stay readable until it is replaced. Thread-safe, except that the execution stage
 * appends every executed entry, after the entry store has it.
 */
public interface IdStore extends EntrySink {
  /** The filter of the remote {@code run} matches the key at {@code keyIndex}. */
  record RemoteRead(RunManifest run, int keyIndex) {}

  /**
   * The result of a look-up.
   *
   * @param positions as {@link TransferIdIndex#findPositions} returns them
   * @param remoteReads an unresolved key that has any is absent if none of its reads finds it
   */
  record Lookup(long[] positions, List<RemoteRead> remoteReads) {}

  /** The work that {@link #runMaintenanceStep} has left. */
  enum Backlog {
    NONE,
    PENDING,
    OVERDUE
  }

  /**
   * Continues at {@code ledgerSize}, and durably deletes the runs that end above it. Positions that
   * this skips become a gap. Called on the execution stage, like {@link EntryStore#reset}.
   */
  void reset(long ledgerSize);

  /**
   * Returns whether so many tables await {@link #runMaintenanceStep} that further appends may have
   * to write them.
   */
  boolean hasWriteBacklog();

  /**
   * Looks up {@code keys}. Blocks.
   *
   * @param excluded positions whose IDs the caller checks itself
   * @param maxReadCount how many blocks it may read for each bank
   */
  Lookup findKeys(List<TransferKey> keys, RangeSet excluded, int maxReadCount);

  /** Implements {@link TransferIdIndex#expectLookups}. */
  void expectLookups(int bankId);

  default long[] findPositions(List<TransferKey> keys) {
    return findKeys(keys, new RangeSet(), Integer.MAX_VALUE).positions();
  }

  /** Returns the positions that are in no table and no local run. Callers must not modify it. */
  RangeSet getUnindexedPositions();

  /** Returns those of {@link #getUnindexedPositions} that are in no remote run either. */
  RangeSet getGaps();

  /** Returns how many damaged runs this process has found. */
  int getDamagedRunCount();

  /** Returns the number of positions of the smallest runs. */
  int getRangeEntryCount();

  /**
   * Indexes the stored entries of {@code range}, which is within one smallest run. Blocks. Returns
   * false if one is missing.
   */
  boolean indexEntries(PositionRange range);

  /**
   * Writes one table as a run, or a bounded part of a merge. Blocks; calls must not overlap.
   *
   * @param mergeLimit the highest end of a merged run
   * @param retainedRuns the runs that stay although a merged run covers them
   */
  Backlog runMaintenanceStep(long mergeLimit, Set<IdRun> retainedRuns);

  /** Returns whether {@link #runMaintenanceStep} has work, without blocking. */
  boolean isMaintenanceDue(long mergeLimit, Set<IdRun> retainedRuns);

  /** Returns the local runs that no other covers, in ascending order. */
  List<IdRun> listLocalRuns();

  /** Returns the manifest of a local or remote run, or null. */
  @Nullable RunManifest findManifest(IdRun run);

  /** Does the same, and also finds a damaged run. */
  @Nullable RunManifest findReadableManifest(IdRun run);

  /** Returns the ranges of the damaged runs that no local run has replaced. */
  List<PositionRange> listDamagedRanges();

  /** Deletes the damaged runs within {@code range}. Blocks. */
  void deleteDamagedRuns(PositionRange range);

  /** Returns the filters of consecutive partitions of a local or remote run, or null. Blocks. */
  byte @Nullable [] readFilters(IdRun run, int firstPartition, int endPartition);

  /** Returns the block of a local run for each key, or null. Blocks. */
  @Nullable List<RunManifest.ProvedBlock> readBlocks(IdRun run, List<TransferKey> keys);

  /** Stores verified filters, from {@code firstPartition} on, for {@link #addRemoteRun}. Blocks. */
  void writeFilters(RunManifest manifest, int firstPartition, byte[] filters);

  /** Adds a certified run, all of whose filters this process has written. Blocks. */
  void addRemoteRun(RunManifest manifest);

  /** Deletes the written filters of a run that will not be added. Blocks. */
  void discardFilters(RunManifest manifest);

  /** Returns the number of positions of the largest runs, which are never merged. */
  long getFinalRangeEntryCount();

  /** Returns the filter, the directory and the rows of a local run's partition, or null. Blocks. */
  byte @Nullable [] readPartition(IdRun run, int partition);

  /** Stores a verified partition for {@link #addFetchedRun}. Blocks. */
  void writePartition(RunManifest manifest, int partition, byte[] bytes);

  /** Adds a certified local run, all of whose partitions this process has written. Blocks. */
  void addFetchedRun(RunManifest manifest);

  /** Deletes the written partitions of a run that will not be added. Blocks. */
  void discardPartitions(RunManifest manifest);

  /** Durably replaces a local run with a remote one. Blocks. */
  void deleteBlocks(IdRun run);

  SecondFilterStore getSecondFilters();

  /** Durably deletes a run. Blocks. */
  void deleteRun(IdRun run);

  /**
   * Durably deletes all runs but {@code retainedRuns}, and builds none until {@link
   * #resumeIndexing}. Blocks.
   */
  void suspendIndexing(Collection<IdRun> retainedRuns);

  /** Drops the tables, and builds runs again. Called on the execution stage. */
  void resumeIndexing();

  /**
   * Makes the caller's {@code state} durable, then calls {@code onDurable} on the execution stage.
   */
  void writeState(byte[] state, Runnable onDurable);

  /** Does what {@link #writeState} does, and blocks until it is done. */
  void replaceState(byte[] state);

  /** Returns the last durable state; empty if there is none, or if it is damaged. */
  byte[] readState();
}
