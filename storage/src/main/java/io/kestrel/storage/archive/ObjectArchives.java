package io.kestrel.storage.archive;

import io.kestrel.core.store.ArchiveStore;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.storage.disk.ByteRangeSource;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.entries.LruCache;
import io.kestrel.storage.entries.SealedSegmentReader;
import io.kestrel.storage.entries.SealedSegmentWriter;
import io.kestrel.storage.entries.SegmentLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Stores the sealed segments and other objects of archives in {@link ObjectStore}s. */
public final class ObjectArchives implements ArchiveStore.Factory {
  /** About 5 MiB. */
  private static final int CACHED_INDEX_COUNT = 128;

  private static final String UPLOAD_SUFFIX = ".upload";

  private final Function<ArchiveLocation, ObjectStore> stores;
  private final Directory uploadDirectory;
  private final SegmentLayout layout;
  private final AtomicLong uploadCount = new AtomicLong();
  private final LruCache<StoredObject, SealedSegmentReader> readers =
      new LruCache<>(CACHED_INDEX_COUNT);

  /** {@code uploadDirectory} holds each segment while it is collected. */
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
    public boolean isWriteOnce() {
      return objects.isWriteOnce();
    }

    @Override
    public SegmentUpload startUpload(ArchivedRange range, long segmentIndex) {
      return new Upload(StoredObject.createForSegment(objects, range, segmentIndex), segmentIndex);
    }

    @Override
    public Segment openSegment(ArchivedRange range, long segmentIndex, Hash root) {
      StoredObject object = StoredObject.createForSegment(objects, range, segmentIndex);
      SealedSegmentReader reader = readers.get(object);
      if (reader == null || !reader.getNode(layout.segmentLevel(), segmentIndex).equals(root)) {
        reader = SealedSegmentReader.open(object, layout, segmentIndex, root);
        readers.put(object, reader);
      }
      return reader;
    }

    @Override
    public long verifySegment(ArchivedRange range, long segmentIndex, Hash root) {
      StoredObject object = StoredObject.createForSegment(objects, range, segmentIndex);
      requireDurable(object.name());
      SealedSegmentReader.open(object, layout, segmentIndex, root).verifyBlocks();
      return object.getSize();
    }

    @Override
    public boolean hasSegment(ArchivedRange range, long segmentIndex) {
      return objects.getSize(StoredObject.createForSegment(objects, range, segmentIndex).name())
          != ObjectStore.ABSENT;
    }

    @Override
    public void requireDurable(String name) {
      var _ = new StoredObject(objects, name).getSize();
      objects.requireDurable(name);
    }

    @Override
    public void createObject(String name, byte[] content) {
      objects.createObject(name, ByteRangeSource.wrap(content));
    }

    @Override
    public byte[] readObject(String name, long offset, int length) {
      return new StoredObject(objects, name).read(offset, length);
    }
  }

  private final class Upload implements ArchiveStore.SegmentUpload {
    private final String fileName = uploadCount.incrementAndGet() + UPLOAD_SUFFIX;
    private final DiskFile file = uploadDirectory.openForWriting(fileName);
    private final List<byte[]> block = new ArrayList<>();
    private final StoredObject object;
    private final SealedSegmentWriter writer;

    Upload(StoredObject object, long segmentIndex) {
      this.object = object;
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
    public void createObject(Hash expectedRoot) {
      Hash root = writer.finishSegment();
      if (!root.equals(expectedRoot)) {
        throw new VerificationException(
            "the entries for object=%s have root=%s, expected %s"
                .formatted(object.name(), root, expectedRoot));
      }
      object.store().createObject(object.name(), file);
    }

    @Override
    public void close() {
      file.close();
      uploadDirectory.delete(fileName);
    }
  }
}
