package io.kestrel.storage.archive;

import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.storage.entries.SealedSegmentReader;
import io.kestrel.storage.entries.SegmentLayout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads an archive's entries without the ledger's records, by listing its objects. */
public record ArchiveScanner(ObjectStore store, SegmentLayout layout) {
  private static final int PAGE_BYTES = 1 << 20;

  /**
   * Visits the entries up to the first segment without an intact object.
   *
   * @throws VerificationException if two intact objects of one segment differ
   */
  public void scanEntries(Consumer<byte[]> visitor) {
    Map<String, List<String>> namesByKey =
        store.listNames("segment-").stream()
            .collect(Collectors.groupingBy(name -> name.replaceFirst("\\..*", "")));
    for (long index = 0; ; index++) {
      SealedSegmentReader segment =
          selectSegment(
              index, namesByKey.getOrDefault(RangeCatalog.formatSegmentKey(index), List.of()));
      if (segment == null) {
        return;
      }
      for (long position = segment.getRange().start(); position < segment.getRange().end(); ) {
        List<byte[]> entries =
            segment.readEntries(new PositionRange(position, segment.getRange().end()), PAGE_BYTES);
        entries.forEach(visitor);
        position += entries.size();
      }
    }
  }

  private @Nullable SealedSegmentReader selectSegment(long index, List<String> names) {
    Map<Hash, SealedSegmentReader> readersByRoot = new HashMap<>();
    for (String name : names) {
      try {
        StoredObject object =
            new StoredObject(store.selectVersion(store.findFirstVersion(name)), name);
        SealedSegmentReader reader =
            SealedSegmentReader.open(object, layout, index, /* expectedRoot= */ null);
        reader.verifyBlocks();
        readersByRoot.put(reader.getNode(layout.segmentLevel(), index), reader);
      } catch (VerificationException _) {
        // A repair leaves the damaged object beside the new one.
      }
    }
    if (readersByRoot.size() > 1) {
      throw new VerificationException(
          "objects=%s hold different entries; move the false ones away, and repeat the command"
              .formatted(names));
    }
    return readersByRoot.values().stream().findAny().orElse(null);
  }
}
