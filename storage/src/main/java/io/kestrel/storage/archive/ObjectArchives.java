package io.kestrel.storage.archive;

import io.kestrel.core.store.ArchiveFindings;
import io.kestrel.core.store.ArchiveOwner;
import io.kestrel.core.store.ArchiveStore;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.storage.disk.ByteRangeSource;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.FileReplacement;
import io.kestrel.storage.disk.Frames;
import io.kestrel.storage.entries.LruCache;
import io.kestrel.storage.entries.SealedSegmentReader;
import io.kestrel.storage.entries.SealedSegmentWriter;
import io.kestrel.storage.entries.SegmentLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Stores the sealed segments and other objects of archives in {@link ObjectStore}s. */
public final class ObjectArchives implements ArchiveStore.Factory {
  /** About 5 MiB. */
  private static final int CACHED_INDEX_COUNT = 128;

  private static final int CACHED_CATALOG_COUNT = 32;
  private static final String UPLOAD_SUFFIX = ".upload";
  private static final String FINDINGS_FILE_NAME = "archive-findings";

  private final Function<ArchiveLocation, ObjectStore> stores;
  private final Directory uploadDirectory;
  private final SegmentLayout layout;
  private final LruCache<Map.Entry<ObjectStore, ArchivedRange>, RangeCatalog> catalogs =
      new LruCache<>(CACHED_CATALOG_COUNT);
  private final AtomicLong uploadCount = new AtomicLong();
  private final LruCache<StoredObject, SealedSegmentReader> readers =
      new LruCache<>(CACHED_INDEX_COUNT);

  /** {@code uploadDirectory} holds each segment while it is collected, and the findings. */
  public ObjectArchives(
      Function<ArchiveLocation, ObjectStore> stores,
      Directory uploadDirectory,
      SegmentLayout layout) {
    this.stores = stores;
    this.uploadDirectory = uploadDirectory;
    this.layout = layout;
    uploadDirectory.listFiles(UPLOAD_SUFFIX).forEach(uploadDirectory::delete);
  }

  @Override
  public ArchiveStore openStore(ArchiveLocation location) {
    return new Store(stores.apply(location));
  }

  @Override
  public ArchiveFindings readFindings() {
    byte[] content = uploadDirectory.readFile(FINDINGS_FILE_NAME);
    ByteReader body = content == null ? null : Frames.decode(content, 0, /* seed= */ 0);
    return body == null ? ArchiveFindings.NONE : ArchiveFindings.decode(body);
  }

  @Override
  public void writeFindings(ArchiveFindings findings) {
    FileReplacement.replaceFile(
        uploadDirectory,
        FINDINGS_FILE_NAME,
        FINDINGS_FILE_NAME + ".tmp",
        file -> file.write(0, Frames.encode(/* seed= */ 0, findings)));
  }

  private final class Store implements ArchiveStore {
    private final ObjectStore objects;

    Store(ObjectStore objects) {
      this.objects = objects;
    }

    @Override
    public @Nullable String readOwner() {
      return ObjectStores.readOwner(objects);
    }

    @Override
    public String claimStore(ArchiveOwner owner) {
      return ObjectStores.claimStore(objects, owner);
    }

    @Override
    public boolean isWriteOnce() {
      return objects.isWriteOnce();
    }

    @Override
    public SegmentUpload startUpload(ArchivedRange range, long segmentIndex) {
      return new Upload(objects, range, segmentIndex);
    }

    @Override
    public Segment openSegment(ArchivedRange range, long segmentIndex, Hash root) {
      StoredObject object = locateObject(range, RangeCatalog.formatSegmentKey(segmentIndex));
      SealedSegmentReader reader = readers.get(object);
      if (reader == null || !reader.getNode(layout.segmentLevel(), segmentIndex).equals(root)) {
        reader = SealedSegmentReader.open(object, layout, segmentIndex, root);
        readers.put(object, reader);
      }
      return reader;
    }

    @Override
    public long verifySegment(ArchivedRange range, long segmentIndex, Hash root) {
      StoredObject object = locateDurableObject(range, RangeCatalog.formatSegmentKey(segmentIndex));
      SealedSegmentReader.open(object, layout, segmentIndex, root).verifyBlocks();
      return object.getSize();
    }

    @Override
    public boolean hasSegment(ArchivedRange range, long segmentIndex) {
      StoredObject object = locateObject(range, RangeCatalog.formatSegmentKey(segmentIndex));
      return object.store().getSize(object.name()) != ObjectStore.ABSENT;
    }

    @Override
    public void requireDurable(ArchivedRange range, String key) {
      var _ = locateDurableObject(range, key);
    }

    @Override
    public CreatedObject createObject(ArchivedRange range, String key, byte[] content) {
      return new CreatedObject(
          key, objects.createObject(range.formatObjectName(key), ByteRangeSource.wrap(content)));
    }

    @Override
    public ArchivedRange finishUpload(ArchivedRange range, List<CreatedObject> created) {
      return RangeCatalog.writeCatalog(objects, range, created);
    }

    @Override
    public byte[] readObject(ArchivedRange range, String key, long offset, int length) {
      return locateObject(range, key).read(offset, length);
    }

    private StoredObject locateObject(ArchivedRange range, String key) {
      RangeCatalog catalog = catalogs.get(Map.entry(objects, range));
      if (catalog == null) {
        catalog = RangeCatalog.readCatalog(objects, range);
        catalogs.put(Map.entry(objects, range), catalog);
      }
      return catalog.getObject(key);
    }

    private StoredObject locateDurableObject(ArchivedRange range, String key) {
      RangeCatalog catalog = RangeCatalog.readDurableCatalog(objects, range);
      catalogs.put(Map.entry(objects, range), catalog);
      catalog.getObject(key).requireDurable();
      return catalog.getObject(key);
    }
  }

  private final class Upload implements ArchiveStore.SegmentUpload {
    private final String fileName = uploadCount.incrementAndGet() + UPLOAD_SUFFIX;
    private final DiskFile file = uploadDirectory.openForWriting(fileName);
    private final List<byte[]> block = new ArrayList<>();
    private final ObjectStore objects;
    private final ArchivedRange range;
    private final String key;
    private final SealedSegmentWriter writer;

    Upload(ObjectStore objects, ArchivedRange range, long segmentIndex) {
      this.objects = objects;
      this.range = range;
      key = RangeCatalog.formatSegmentKey(segmentIndex);
      writer =
          new SealedSegmentWriter(
              layout, segmentIndex, (frame, offset) -> file.write(offset, frame));
    }

    @Override
    public void addEntries(List<byte[]> entries) {
      for (byte[] entry : entries) {
        block.add(entry);
        if (block.size() == 1 << layout.blockLevel()) {
          writer.writeBlock(block);
          block.clear();
        }
      }
    }

    @Override
    public ArchiveStore.CreatedObject createObject(Hash expectedRoot) {
      Hash root = writer.finishSegment();
      if (!root.equals(expectedRoot)) {
        throw new VerificationException(
            "the entries for object=%s have root=%s, expected %s"
                .formatted(key, root, expectedRoot));
      }
      return new ArchiveStore.CreatedObject(
          key, objects.createObject(range.formatObjectName(key), file));
    }

    @Override
    public void close() {
      file.close();
      uploadDirectory.delete(fileName);
    }
  }
}
