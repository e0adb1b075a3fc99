package io.kestrel.storage;

import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.replica.OfflineExecution;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.Vote;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.storage.RecoverySource.StoredLock;
import io.kestrel.storage.disk.FileOperation;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.entries.SegmentScanner.EntryVisitor;
import io.kestrel.storage.log.LogRecovery;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The entries that the log of a stopped replica commits after a snapshot.
 *
 * @param hasGap whether the log has certified batches that do not continue the snapshot
 * @param executedCut the last cut of the snapshot and all entries, including the uncommitted ones
 * @param acceptedCut the newest cut that the log names; after {@code executedCut} if it lacks a
 *     batch
 */
record ExecutedLog(
    List<byte[]> entries,
    TreeHead head,
    UncommittedEntries uncommitted,
    boolean hasGap,
    CutId executedCut,
    CutId acceptedCut)
    implements SurvivingEntries.Copy {
  /**
   * Executes the log of {@code directory}, if it has one that can follow {@code snapshot}.
   *
   * @param snapshot null to start at the genesis
   * @param locks of all sources; a quorum of them replaces a batch's certificate
   * @param certifiedHeads prove cuts that the log holds without the proof of their commit
   */
  static ExecutedLog executeLog(
      Path directory,
      Genesis genesis,
      @Nullable Snapshot snapshot,
      List<StoredLock> locks,
      Set<TreeHead> certifiedHeads) {
    MerkleFrontier frontier = snapshot == null ? new MerkleFrontier() : snapshot.frontier().copy();
    UncommittedEntries none = new UncommittedEntries(directory.toString(), frontier, List.of());
    CutId snapshotCut = snapshot == null ? CutId.GENESIS : snapshot.point().cut();
    if (!FileStorage.hasLog(directory)
        || (snapshot != null && snapshot.sequence() == Snapshot.BACKUP_SEQUENCE)) {
      return new ExecutedLog(
          List.of(), frontier.getTreeHead(), none, /* hasGap= */ false, snapshotCut, snapshotCut);
    }
    if (snapshot == null && genesis.findRecovery() != null) {
      // The log of a recovered network continues the installed snapshot.
      return new ExecutedLog(
          List.of(), frontier.getTreeHead(), none, /* hasGap= */ true, snapshotCut, snapshotCut);
    }
    long firstPosition = frontier.getSize();
    List<byte[]> entries = new ArrayList<>();
    FileSystemDirectory proofDirectory =
        new FileSystemDirectory(
            FileOperation.call(
                "create a directory in",
                Path.of(System.getProperty("java.io.tmpdir")),
                () -> Files.createTempDirectory("kestrel-recover-")));
    try (FileProofStore proofs = new FileProofStore(proofDirectory)) {
      OfflineExecution execution =
          new OfflineExecution(
              genesis,
              Ed25519.INSTANCE,
              snapshot,
              createLogScanner(directory),
              proofs,
              (buffer, offset, length) ->
                  entries.add(Arrays.copyOfRange(buffer, offset, offset + length)));
      for (StoredLock lock : locks) {
        execution.executeProposal(
            lock.vote(), voters -> isLockedByQuorum(lock.vote(), voters, locks));
      }
      entries.forEach(frontier::append);
      int committedCount = entries.size();
      MerkleFrontier committed = frontier.copy();
      locks.forEach(lock -> execution.executeProposal(lock.vote(), _ -> true));
      execution.executeAcceptedCuts();
      for (byte[] entry : entries.subList(committedCount, entries.size())) {
        frontier.append(entry);
        committed = certifiedHeads.contains(frontier.getTreeHead()) ? frontier.copy() : committed;
      }
      int keptCount = (int) (committed.getSize() - firstPosition);
      return new ExecutedLog(
          List.copyOf(entries.subList(0, keptCount)),
          committed.getTreeHead(),
          new UncommittedEntries(
              directory.toString(),
              committed,
              List.copyOf(entries.subList(keptCount, entries.size()))),
          execution.hasUnreachableBatch(),
          execution.getExecutedCut(),
          execution.findAcceptedCut());
    } finally {
      proofDirectory.listFiles("").forEach(proofDirectory::delete);
      FileOperation.run("delete", proofDirectory.path(), () -> Files.delete(proofDirectory.path()));
    }
  }

  ExecutedLog internEntries(LoggedEntryPool pool) {
    long firstPosition = head.size() - entries.size();
    return new ExecutedLog(
        IntStream.range(0, entries.size())
            .mapToObj(index -> pool.internEntry(firstPosition + index, entries.get(index)))
            .toList(),
        head,
        uncommitted,
        hasGap,
        executedCut,
        acceptedCut);
  }

  static Consumer<WriteAheadLog.RecordVisitor> createLogScanner(Path directory) {
    return visitor ->
        LogRecovery.scanRecords(
            RecoverySource.openSubdirectory(directory, DirectoryStorage.LOG_DIRECTORY), visitor);
  }

  private static boolean isLockedByQuorum(
      Vote vote, Configuration configuration, List<StoredLock> locks) {
    Set<PublicKey> keys =
        locks.stream()
            .filter(lock -> lock.vote().equals(vote))
            .flatMap(lock -> lock.epochKeys().stream())
            .collect(Collectors.toSet());
    return configuration.voters().stream()
            .filter(voter -> keys.contains(voter.signingKey()))
            .count()
        >= configuration.getQuorumSize();
  }

  @Override
  public void visitEntries(PositionRange range, EntryVisitor visitor) {
    visitList(entries, head.size() - entries.size(), range, visitor);
  }

  /** Visits the part of {@code range} in {@code entries}, which start at {@code firstPosition}. */
  static void visitList(
      List<byte[]> entries, long firstPosition, PositionRange range, EntryVisitor visitor) {
    for (long position = Math.max(range.start(), firstPosition);
        position < Math.min(range.end(), firstPosition + entries.size());
        position++) {
      visitor.visitEntry(position, entries.get((int) (position - firstPosition)));
    }
  }
}
