package io.kestrel.storage;

import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.core.store.PositionRange;
import io.kestrel.ledger.Archive;
import io.kestrel.ledger.LedgerSnapshot;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.storage.archive.ArchiveScanner;
import io.kestrel.storage.archive.ObjectFile;
import io.kestrel.storage.archive.ObjectStores;
import io.kestrel.storage.entries.IntactBlockScanner;
import io.kestrel.storage.entries.SegmentLayout;
import io.kestrel.storage.entries.SegmentScanner.EntryVisitor;
import io.kestrel.storage.entries.SegmentTasks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The intact blocks of every archive that the sources' snapshots name, at any recorded position.
 * Thread-safe.
 */
final class ArchivedEntries implements SurvivingEntries.Copy {
  private static final long LISTING_TIMEOUT_SECONDS = 10;

  /** An archive, with the credentials of the source that names it. */
  record Reference(Archive archive, ObjectStores stores) {}

  private volatile List<Reference> references;

  ArchivedEntries(List<Reference> references) {
    this.references = references;
  }

  static List<Reference> listReferences(LedgerSnapshot state, Path dataDirectory) {
    ObjectStores stores = ObjectStores.createForDataDirectory(dataDirectory);
    return state.getClusters().stream()
        .flatMap(cluster -> cluster.getHistory().listReadableArchives().stream())
        .map(archive -> new Reference(archive, stores))
        .toList();
  }

  /**
   * Returns whether each store lists an object from {@code position} on, which no snapshot need
   * record. The value is empty if the store has answered no source's credentials.
   */
  Map<ArchiveLocation, Optional<Boolean>> queryPosition(long position) {
    Map<ArchiveLocation, CompletableFuture<Optional<Boolean>>> listings = new LinkedHashMap<>();
    for (Reference reference : references) {
      ArchiveLocation location = reference.archive().location();
      listings.merge(
          location,
          CompletableFuture.supplyAsync(
                  () ->
                      Optional.of(
                          new ArchiveScanner(
                                  reference.stores().openStore(location), SegmentLayout.DEFAULT)
                              .listsPositionOrLater(position)),
                  task -> Thread.ofPlatform().daemon().start(task))
              .orTimeout(LISTING_TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .exceptionally(_ -> Optional.empty()),
          (first, second) -> first.thenCombine(second, (one, other) -> one.or(() -> other)));
    }
    Map<ArchiveLocation, Optional<Boolean>> answers = new LinkedHashMap<>();
    listings.forEach((location, listing) -> answers.put(location, listing.join()));
    return answers;
  }

  @Override
  public void visitEntries(PositionRange range, EntryVisitor visitor) {
    SegmentTasks.splitRange(range).forEach(segment -> visitSegment(segment, visitor));
  }

  private void visitSegment(PositionRange segment, EntryVisitor visitor) {
    BitSet visitedIndexes = new BitSet();
    EntryVisitor countingVisitor =
        (position, entry) -> {
          visitedIndexes.set((int) (position - segment.start()));
          visitor.visitEntry(position, entry);
        };
    Set<String> problems = new LinkedHashSet<>();
    List<Reference> current = references;
    for (int index = 0; index < current.size(); index++) {
      Reference reference = current.get(index);
      ArchivedRange range = reference.archive().findRange(segment.start());
      if (range == null) {
        continue;
      }
      try (ObjectFile file =
          ObjectFile.openSegment(
              reference.stores().openStore(reference.archive().location()),
              range,
              segment.start() >>> SegmentLayout.DEFAULT.segmentLevel())) {
        if (file != null) {
          IntactBlockScanner.visitFileEntries(file, segment, countingVisitor);
        }
        if (visitedIndexes.cardinality() == segment.end() - segment.start()) {
          // A store that is down would otherwise delay each segment.
          List<Reference> reordered = new ArrayList<>(current);
          reordered.addFirst(reordered.remove(index));
          references = reordered;
          return;
        }
        problems.add(reference.archive().location() + " has no intact object");
      } catch (ArchiveUnavailableException | VerificationException | DecodeException exception) {
        problems.add(String.valueOf(exception.getMessage()));
      }
    }
    if (!problems.isEmpty()) {
      throw new ArchiveUnavailableException(
          "no archive serves the segment with start=%d: %s"
              .formatted(
                  SegmentLayout.DEFAULT.getSegmentStart(segment.start()),
                  String.join("; ", problems)),
          null);
    }
  }
}
