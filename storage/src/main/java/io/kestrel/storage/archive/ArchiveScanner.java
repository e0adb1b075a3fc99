package io.kestrel.storage.archive;

import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.storage.disk.ByteRangeSource;
import io.kestrel.storage.entries.SealedSegmentReader;
import io.kestrel.storage.entries.SegmentLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads an archive's entries without the ledger's records, by listing its objects. */
public record ArchiveScanner(ObjectStore store, SegmentLayout layout) {
  private static final int PAGE_BYTES = 1 << 20;
  private static final String NAME_PREFIX = "segment-";
  private static final Pattern OBJECT_NAME = Pattern.compile(NAME_PREFIX + "([0-9]{1,12})\\..*");

  /** Returns the names of each segment's objects, by its index. */
  public NavigableMap<Long, List<String>> listSegments() {
    NavigableMap<Long, List<String>> namesByIndex = new TreeMap<>();
    for (String name : store.listNames(NAME_PREFIX)) {
      Matcher matcher = OBJECT_NAME.matcher(name);
      if (matcher.matches()) {
        namesByIndex
            .computeIfAbsent(Long.parseLong(matcher.group(1)), _ -> new ArrayList<>())
            .add(name);
      }
    }
    return namesByIndex;
  }

  /**
   * Returns whether an object has the name of the segment with {@code position}, or of a later one.
   *
   * @throws ArchiveUnavailableException also for a store without an owner, such as the empty mount
   *     point of an absent volume
   */
  public boolean listsPositionOrLater(long position) {
    if (listSegments().ceilingKey(position >>> layout.segmentLevel()) != null) {
      return true;
    }
    if (ObjectStores.readOwner(store) == null) {
      throw new ArchiveUnavailableException("the store has no object named owner", null);
    }
    return false;
  }

  /** Returns the end of the segments that the readable catalogs list, which may have been lost. */
  public long countCatalogedSegments() {
    long count = 0;
    for (String name : store.listNames(RangeCatalog.KEY + ".")) {
      try {
        count =
            RangeCatalog.readKeys(store.selectVersion(store.findFirstVersion(name)), name)
                .map(key -> OBJECT_NAME.matcher(key + "."))
                .filter(Matcher::matches)
                .mapToLong(matcher -> Long.parseLong(matcher.group(1)) + 1)
                .reduce(count, Math::max);
      } catch (ArchiveUnavailableException _) {
        // The listing throws if the whole store is down.
        var _ = store.listNames(name);
      }
    }
    return count;
  }

  /**
   * Visits the entries up to the first segment without an intact object.
   *
   * @throws VerificationException if two intact objects of one segment differ
   */
  public void scanEntries(Consumer<byte[]> visitor) {
    Map<Long, List<String>> namesByIndex = listSegments();
    for (long index = 0; ; index++) {
      ByteRangeSource object = findIntactObject(index, namesByIndex.getOrDefault(index, List.of()));
      if (object == null) {
        return;
      }
      SealedSegmentReader segment =
          SealedSegmentReader.open(object, layout, index, /* expectedRoot= */ null);
      for (long position = segment.getRange().start(); position < segment.getRange().end(); ) {
        List<byte[]> entries =
            segment.readEntries(new PositionRange(position, segment.getRange().end()), PAGE_BYTES);
        entries.forEach(visitor);
        position += entries.size();
      }
    }
  }

  /** Returns the first version of an object. Its content is not verified. */
  public ByteRangeSource openObject(String name) {
    return new StoredObject(store.selectVersion(store.findFirstVersion(name)), name);
  }

  /**
   * Returns one of the objects with {@code names} that is a whole, readable segment, or null.
   *
   * @throws VerificationException if two of those differ
   */
  public @Nullable ByteRangeSource findIntactObject(long index, List<String> names) {
    Map<Hash, ByteRangeSource> objectsByRoot = new HashMap<>();
    for (String name : names) {
      try {
        ByteRangeSource object = openObject(name);
        SealedSegmentReader reader =
            SealedSegmentReader.open(object, layout, index, /* expectedRoot= */ null);
        reader.verifyBlocks();
        objectsByRoot.put(reader.getNode(layout.segmentLevel(), index), object);
      } catch (VerificationException _) {
        // A repair leaves the damaged object beside the new one.
      } catch (ArchiveUnavailableException _) {
        // The listing throws if the whole store is down. Otherwise only this object is unreadable.
        var _ = store.listNames(name);
      }
    }
    if (objectsByRoot.size() > 1) {
      throw new VerificationException(
          "objects=%s hold different entries; move the false ones away, and repeat the command"
              .formatted(names));
    }
    return objectsByRoot.values().stream().findAny().orElse(null);
  }
}
