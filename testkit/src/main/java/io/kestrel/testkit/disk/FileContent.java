package io.kestrel.testkit.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The bytes of one simulated file: what a read sees, and what is certain to be on the disk. */
final class FileContent {
  private static final int SECTOR_BYTES = 4 << 10;

  /** A write, or with no bytes a truncation to {@code offset}. */
  private record Change(int offset, byte[] bytes) {}

  /** A growable byte array, zero beyond its size. */
  private static final class Image {
    private byte[] bytes = new byte[0];
    private int size;

    void applyChange(Change change) {
      int end = change.offset() + change.bytes().length;
      if (change.bytes().length == 0) {
        Arrays.fill(bytes, Math.min(end, size), size, (byte) 0);
        size = Math.min(end, size);
        return;
      }
      if (end > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
      }
      System.arraycopy(change.bytes(), 0, bytes, change.offset(), change.bytes().length);
      size = Math.max(size, end);
    }

    void assignFrom(Image other) {
      bytes = Arrays.copyOf(other.bytes, other.size);
      size = other.size;
    }
  }

  private final Image visible = new Image();
  private final Image durable = new Image();
  private final List<Change> unsyncedChanges = new ArrayList<>();

  /** Whether {@link #visible} has bytes of a failed sync, which the disk lacks. */
  private boolean hasFailedWrites;

  /** The start of a sector that fails until it is overwritten in full or dropped; -1 for none. */
  private int unreadableOffset = -1;

  int getSize() {
    return visible.size;
  }

  byte[] read(long offset, int length) {
    requireReadable(offset, Math.min(offset + length, visible.size));
    return Arrays.copyOfRange(
        visible.bytes,
        (int) Math.min(offset, visible.size),
        (int) Math.min(offset + length, visible.size));
  }

  void write(long offset, byte[] bytes) {
    if (bytes.length > 0) {
      addChange(new Change(Math.toIntExact(offset), bytes));
    }
  }

  void truncate(long size) {
    addChange(new Change(Math.toIntExact(size), new byte[0]));
  }

  void sync() {
    unsyncedChanges.forEach(durable::applyChange);
    unsyncedChanges.clear();
  }

  boolean hasUnsyncedChanges() {
    return !unsyncedChanges.isEmpty();
  }

  /**
   * Fails the writeback as Linux does: the size changes, and the written bytes stay readable, but
   * no later sync writes them.
   */
  void failSync() {
    for (Change change : unsyncedChanges) {
      int end = change.offset() + change.bytes().length;
      if (change.bytes().length == 0) {
        durable.applyChange(change);
      } else if (end > durable.size) {
        durable.applyChange(new Change(end - 1, new byte[1]));
      }
      hasFailedWrites = true;
    }
    unsyncedChanges.clear();
  }

  /** Drops the cached bytes, except for those that the next sync writes. */
  void evictFromCache() {
    if (hasFailedWrites) {
      hasFailedWrites = false;
      visible.assignFrom(durable);
      unsyncedChanges.forEach(visible::applyChange);
    }
  }

  /** Keeps, drops or tears each unsynced change independently, as a reordering disk may. */
  void losePower(RandomGenerator random) {
    evictFromCache();
    if (unsyncedChanges.isEmpty()) {
      return;
    }
    for (Change change : unsyncedChanges) {
      int length = change.bytes().length;
      int outcome = random.nextInt(3);
      if (outcome == 0) {
        durable.applyChange(change);
      } else if (outcome == 1 && length > 1) {
        int split = random.nextInt(1, length);
        durable.applyChange(
            random.nextBoolean()
                ? new Change(change.offset(), Arrays.copyOf(change.bytes(), split))
                : new Change(
                    change.offset() + split, Arrays.copyOfRange(change.bytes(), split, length)));
      }
    }
    unsyncedChanges.clear();
    visible.assignFrom(durable);
  }

  void makeUnreadable(int offset) {
    unreadableOffset = offset - offset % SECTOR_BYTES;
  }

  void flipBit(int offset, int bitIndex) {
    for (Image image : List.of(visible, durable)) {
      if (offset < image.size) {
        image.bytes[offset] = (byte) (image.bytes[offset] ^ (1 << bitIndex));
      }
    }
  }

  /** Returns a file whose durable content is this file's visible content. */
  FileContent copy() {
    FileContent copy = new FileContent();
    copy.visible.assignFrom(visible);
    copy.durable.assignFrom(visible);
    return copy;
  }

  private void addChange(Change change) {
    int length = change.bytes().length;
    if (change.offset() <= unreadableOffset
        && (length == 0 || unreadableOffset + SECTOR_BYTES <= change.offset() + length)) {
      unreadableOffset = -1;
    }
    // The kernel reads a sector before it changes a part of it.
    requireReadable(change.offset(), change.offset() + Math.max(length, 1));
    visible.applyChange(change);
    unsyncedChanges.add(change);
  }

  private void requireReadable(long offset, long end) {
    if (unreadableOffset >= 0
        && Math.max(offset, unreadableOffset) < Math.min(end, unreadableOffset + SECTOR_BYTES)) {
      throw new UncheckedIOException(new IOException("Input/output error (simulated)"));
    }
  }
}
