package io.kestrel.storage.archive;

import io.kestrel.core.store.ArchiveStore;
import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.storage.disk.ByteRangeSource;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Locates the objects of one range. Its versions come from the uploader, who may lie. */
record RangeCatalog(ObjectStore store, ArchivedRange range, Map<String, String> versionsByKey) {
  static final String KEY = "catalog";
  private static final int MAX_SIZE_BYTES = 128 << 10;
  private static final Pattern LINE =
      Pattern.compile("([!-~]++) ([!-~]{1," + ArchivedRange.MAX_VERSION_BYTES + "})");

  static String formatSegmentKey(long segmentIndex) {
    return "segment-" + segmentIndex;
  }

  /**
   * Stores one line per object, and returns the range to record. In a store without versions, only
   * a recovery reads the catalog, to notice missing objects.
   */
  static ArchivedRange writeCatalog(
      ObjectStore store, ArchivedRange range, List<ArchiveStore.CreatedObject> objects) {
    String text =
        objects.stream()
            .map(object -> object.key() + " " + object.version() + "\n")
            .collect(Collectors.joining());
    String version =
        store.createObject(
            range.formatObjectName(KEY),
            ByteRangeSource.wrap(text.getBytes(StandardCharsets.UTF_8)));
    if (objects.stream().allMatch(object -> object.version().isEmpty())) {
      return range;
    }
    if (version.length() > ArchivedRange.MAX_VERSION_BYTES) {
      throw new ArchiveUnavailableException(
          "the store's version IDs have length=%d, expected at most %d"
              .formatted(version.length(), ArchivedRange.MAX_VERSION_BYTES),
          null);
    }
    return new ArchivedRange(range.start(), range.end(), range.nameSeed(), version);
  }

  /** Returns the keys that the catalog with {@code name} lists. */
  static Stream<String> readKeys(ObjectStore store, String name) {
    return Stream.ofNullable(store.readRange(name, 0, MAX_SIZE_BYTES))
        .flatMap(bytes -> new String(bytes, StandardCharsets.UTF_8).lines())
        .map(line -> line.split(" ", 2)[0]);
  }

  static RangeCatalog readCatalog(ObjectStore store, ArchivedRange range) {
    byte[] bytes =
        range.catalogVersion().isEmpty()
            ? null
            : store
                .selectVersion(range.catalogVersion())
                .readRange(range.formatObjectName(KEY), 0, MAX_SIZE_BYTES);
    Map<String, String> versionsByKey = new HashMap<>();
    if (bytes != null) {
      new String(bytes, StandardCharsets.UTF_8)
          .lines()
          .map(LINE::matcher)
          .filter(Matcher::matches)
          .forEach(line -> versionsByKey.put(line.group(1), line.group(2)));
    }
    return new RangeCatalog(store, range, versionsByKey);
  }

  /** Does the same once it has checked that no later reader can get another catalog. */
  static RangeCatalog readDurableCatalog(ObjectStore store, ArchivedRange range) {
    if (!range.catalogVersion().isEmpty()) {
      new StoredObject(store.selectVersion(range.catalogVersion()), range.formatObjectName(KEY))
          .requireDurable();
    }
    return readCatalog(store, range);
  }

  StoredObject getObject(String key) {
    return new StoredObject(
        store.selectVersion(versionsByKey.getOrDefault(key, "")), range.formatObjectName(key));
  }
}
