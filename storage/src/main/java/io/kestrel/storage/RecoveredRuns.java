package io.kestrel.storage;

import io.kestrel.core.archive.RunObjects;
import io.kestrel.core.store.ArchiveStore;
import io.kestrel.ledger.Archive;
import io.kestrel.ledger.LedgerSnapshot;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.storage.archive.ObjectArchives;
import io.kestrel.storage.archive.ObjectStores;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.entries.SegmentLayout;
import io.kestrel.storage.index.RunCopier;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Gives a recovered ledger its certified ID runs, so that no replica has to build them. */
public final class RecoveredRuns {
  private RecoveredRuns() {}

  /**
   * Copies the runs that {@code state} certifies from data directories, or else from its archives.
   * A replica builds those that none has.
   */
  public static void copyRuns(LedgerSnapshot state, List<Path> directories, Path target) {
    Directory runs =
        FileSystemDirectory.create(target.resolve(DirectoryStorage.ID_INDEX_DIRECTORY));
    List<RunCopier.Source> sources = new ArrayList<>();
    for (Path directory : directories) {
      sources.add(
          RunCopier.createSource(
              RecoverySource.openSubdirectory(directory, DirectoryStorage.ID_INDEX_DIRECTORY)));
    }
    for (Path directory : directories) {
      var stores =
          new ObjectArchives(
              ObjectStores.createForDataDirectory(directory)::openStore,
              runs,
              SegmentLayout.DEFAULT);
      state.getClusters().stream()
          .flatMap(cluster -> cluster.getHistory().listReadableArchives().stream())
          .forEach(archive -> sources.add(createArchiveSource(stores, archive)));
    }
    RunCopier.copyRuns(state.getCertifiedRuns().runs(), sources, runs);
  }

  private static RunCopier.Source createArchiveSource(ObjectArchives stores, Archive archive) {
    return (run, sink) -> {
      ArchivedRange range = archive.findRange(run.end() - 1);
      if (range == null) {
        throw new VerificationException(
            "%s has no record of %s".formatted(archive.location(), run));
      }
      ArchiveStore store = stores.openStore(archive.location());
      RunObjects objects = new RunObjects(range, RunObjects.readManifest(store, range, run));
      sink.accept(objects.manifest(), partition -> objects.readPartition(store, partition));
    };
  }
}
