package io.kestrel.storage;

import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.ledger.Archive;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.RegionHistory;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.storage.archive.ObjectFile;
import io.kestrel.storage.archive.ObjectStores;
import io.kestrel.storage.disk.BadSectorDirectory;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.FileNames;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.entries.PinnedNodes;
import io.kestrel.storage.entries.SealedSegmentReader;
import io.kestrel.storage.entries.SegmentLayout;
import io.kestrel.storage.entries.SegmentScanner;
import java.nio.file.Path;
import java.nio.file.ReadOnlyFileSystemException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a data directory, with the segments that its replica has dropped read from the
 * archive. Read-only. The replica may be running, and drop further segments.
 */
final class WholeEntriesDirectory implements Directory {
  private static final int SEGMENT_LEVEL = SegmentLayout.DEFAULT.segmentLevel();
  private static final Pattern SEALED_NAME = Pattern.compile("(0[0-9]{18})-[0-9]+\\.segment");

  private final Path dataDirectory;
  private final Directory local;
  private final ObjectStores stores;
  private volatile RegionHistory history = RegionHistory.INITIAL;

  /** Those of all regions, in order of preference. After a disaster, any one may be left. */
  private volatile List<Archive> archives = List.of();

  /** The roots of segments, by which to choose among several archives. */
  private volatile Map<Long, Hash> rootsByIndex = Map.of();

  WholeEntriesDirectory(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    local = new FileSystemDirectory(dataDirectory.resolve(DirectoryStorage.ENTRIES_DIRECTORY));
    stores = ObjectStores.createForDataDirectory(dataDirectory);
  }

  @Override
  public List<String> listFiles(String suffix) {
    List<String> names = local.listFiles("");
    // A replica drops its first file first, and keeps those that it cannot read from the archive.
    long floor = SegmentLayout.DEFAULT.getSegmentStart(reloadHistory().droppedSize());
    long firstDropped =
        SegmentLayout.DEFAULT.getSegmentStart(SegmentScanner.findMissingFile(local, floor));
    String startName = FileNames.formatName(firstDropped, "");
    String endName = FileNames.formatName(floor, "");
    return Stream.concat(
            LongStream.range(firstDropped >>> SEGMENT_LEVEL, floor >>> SEGMENT_LEVEL)
                .mapToObj(WholeEntriesDirectory::formatName),
            names.stream()
                .filter(name -> name.compareTo(startName) < 0 || name.compareTo(endName) >= 0))
        .sorted()
        .filter(name -> name.endsWith(suffix))
        .toList();
  }

  @Override
  public @Nullable DiskFile openForReading(String name) {
    DiskFile file = local.openForReading(name);
    Matcher sealed = SEALED_NAME.matcher(name);
    if (file != null || !sealed.matches()) {
      return file;
    }
    long start = Long.parseLong(sealed.group(1));
    RegionHistory current = start < history.droppedSize() ? history : reloadHistory();
    if (start >= current.droppedSize() || !name.equals(formatName(start >>> SEGMENT_LEVEL))) {
      return null;
    }
    return openArchivedSegment(start);
  }

  /** Prefers an intact object with the root that the replica has stored. The caller verifies it. */
  private DiskFile openArchivedSegment(long start) {
    long index = start >>> SEGMENT_LEVEL;
    List<String> problems = new ArrayList<>();
    DiskFile fallback = null;
    for (Archive archive : archives) {
      ArchivedRange range = archive.findRange(start);
      try {
        DiskFile file =
            range == null
                ? null
                : ObjectFile.openSegment(stores.openStore(archive.location()), range, index);
        if (file != null) {
          // The caller cannot turn to another copy.
          if (archives.size() > 1) {
            SealedSegmentReader reader =
                SealedSegmentReader.open(
                    file, SegmentLayout.DEFAULT, index, /* expectedRoot= */ null);
            reader.verifyBlocks();
            Hash expectedRoot = rootsByIndex.get(index);
            if (expectedRoot != null
                && !expectedRoot.equals(reader.getNode(SEGMENT_LEVEL, index))) {
              // The replica's own node may be the wrong one.
              fallback = file;
              continue;
            }
          }
          // A store that is down would otherwise delay each segment.
          archives = Stream.concat(Stream.of(archive), archives.stream()).distinct().toList();
          return file;
        }
        problems.add(archive.location() + " lacks it");
      } catch (ArchiveUnavailableException | VerificationException exception) {
        problems.add(String.valueOf(exception.getMessage()));
      }
    }
    if (fallback != null) {
      return fallback;
    }
    throw new ArchiveUnavailableException(
        "no archive serves the segment with start=%d: %s"
            .formatted(start, String.join("; ", problems)),
        null);
  }

  @Override
  public Directory openSubdirectory(String name) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public DiskFile openForWriting(String name) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void rename(String oldName, String newName) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void delete(String name) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void sync() {}

  private RegionHistory reloadHistory() {
    Integer clusterId = DataLabel.read(new FileSystemDirectory(dataDirectory)).clusterId();
    Backup newest = clusterId == null ? null : Backup.find(dataDirectory);
    if (newest != null) {
      List<Archive> all = new ArrayList<>();
      RegionHistory own = RegionHistory.INITIAL;
      for (ClusterState cluster : newest.getSnapshot().ledgerState().getClusters()) {
        boolean isOwn = Objects.equals(cluster.getClusterId(), clusterId);
        all.addAll(isOwn ? 0 : all.size(), cluster.getHistory().listReadableArchives());
        own = isOwn ? cluster.getHistory() : own;
      }
      rootsByIndex =
          all.size() > 1
              ? PinnedNodes.readLevel(new BadSectorDirectory(local), SEGMENT_LEVEL)
              : Map.of();
      archives = all;
      history = own;
    }
    return history;
  }

  private static String formatName(long segmentIndex) {
    return FileNames.formatName(segmentIndex << SEGMENT_LEVEL, "-")
        + FileNames.formatName((segmentIndex + 1) << SEGMENT_LEVEL, ".segment");
  }
}
