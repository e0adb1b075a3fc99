package io.kestrel.core.store;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleNodeSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The untrusted store at one {@link ArchiveLocation}. Thread-safe. Its methods block, and throw
 * {@link ArchiveUnavailableException} if the store fails, or {@link VerificationException} if an
 * object is absent or damaged.
 */
public interface ArchiveStore {
  /** {@code version} is empty in a store without versions. */
  record CreatedObject(String key, String version) {}

  /** Opens stores, and keeps the findings about them on the local disk. Thread-safe. */
  interface Factory {
    ArchiveStore openStore(ArchiveLocation location);

    /** Returns {@link ArchiveFindings#NONE} if their file is absent or damaged. */
    ArchiveFindings readFindings();

    /** Replaces the findings durably. Calls must not overlap. */
    void writeFindings(ArchiveFindings findings);
  }

  /** A segment whose entries and nodes are verified as they are read. */
  interface Segment extends MerkleNodeSource {
    List<byte[]> readEntries(PositionRange range, int maxBytes);
  }

  /** Collects one segment on the local disk. Calls must not overlap. */
  interface SegmentUpload extends AutoCloseable {
    void addEntries(List<byte[]> entries);

    /** Creates the object, unless the added entries lack {@code expectedRoot}. */
    CreatedObject createObject(Hash expectedRoot);

    @Override
    void close();
  }

  /** Returns the text of the store's {@link ArchiveOwner}, or null before its initialization. */
  @Nullable String readOwner();

  /** Claims a store whose owner names no network, unless it has a claim, and returns its claim. */
  String claimStore(ArchiveOwner owner);

  /** Returns whether the store refuses to replace and to delete an object that this creates. */
  boolean isWriteOnce();

  SegmentUpload startUpload(ArchivedRange range, long segmentIndex);

  Segment openSegment(ArchivedRange range, long segmentIndex, Hash root);

  /** Verifies each byte of a segment without a cache, and returns its size. */
  long verifySegment(ArchivedRange range, long segmentIndex, Hash root);

  boolean hasSegment(ArchivedRange range, long segmentIndex);

  /** Checks that an object exists, and that the store has committed it. */
  void requireDurable(ArchivedRange range, String key);

  /** Creates an object, unless one has that name. */
  CreatedObject createObject(ArchivedRange range, String key, byte[] content);

  /** Returns {@code range} with the catalog of its {@code objects}, if those have versions. */
  ArchivedRange finishUpload(ArchivedRange range, List<CreatedObject> objects);

  /** Returns {@code length} bytes, or fewer if the object ends first. */
  byte[] readObject(ArchivedRange range, String key, long offset, int length);
}
