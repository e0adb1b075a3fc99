package io.kestrel.auditor;

import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.index.OfflineIndexer;
import io.kestrel.storage.index.RunLayout;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Builds the ID runs from the entries, and compares the certified ones with them. Not thread-safe.
 */
final class RunChecker implements AutoCloseable {

  private final OfflineIndexer indexer;
  private final Set<IdRun> builtRuns = new HashSet<>();
  private @Nullable Finding mismatch;

  /** Continues after the runs of {@code directory}, whose files stay for {@link AuditedKeys}. */
  RunChecker(Directory directory, List<IdRun> earlierRuns) {
    builtRuns.addAll(earlierRuns);
    indexer = new OfflineIndexer(directory, RunLayout.DEFAULT, Long.MAX_VALUE, builtRuns::add);
    indexer.retainCurrentRuns();
  }

  List<IdRun> listStoredRuns() {
    return indexer.listRuns();
  }

  List<IdRun> listBuiltRuns() {
    return List.copyOf(builtRuns);
  }

  void addEntries(List<byte[]> entries) {
    for (byte[] entry : entries) {
      if (mismatch == null && EntryLayout.getKind(entry) == EntryKind.COMMAND) {
        checkCommand((CommandEntry) Entry.fromBytes(entry));
      }
      indexer.append(entry, 0, entry.length);
    }
  }

  /** Returns the first certification of a run that the entries do not yield, or null. */
  @Nullable Finding findMismatch() {
    return mismatch;
  }

  @Override
  public void close() {
    indexer.close();
  }

  private void checkCommand(CommandEntry entry) {
    for (Operation operation : entry.getCommand().operations()) {
      if (entry.result() == ResultCode.OK
          && operation instanceof ReplicaOperation.CertifyIdRuns certification) {
        for (IdRun run : certification.statement().runs()) {
          if (!builtRuns.contains(run)) {
            mismatch =
                new Finding(
                    indexer.getSize(),
                    "the certified ID run from start=%d to end=%d has hash=%s, which its entries do not yield"
                        .formatted(run.start(), run.end(), run.hash()));
          }
        }
      }
    }
  }
}
