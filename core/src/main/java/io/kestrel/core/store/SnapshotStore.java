package io.kestrel.core.store;

import io.kestrel.protocol.codec.Encodable;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Checksummed snapshots by sequence number. Thread-safe; every method blocks. */
public interface SnapshotStore {
  /** Stores the first {@code length} bytes of {@code buffer} atomically and durably. */
  void write(long sequence, byte[] buffer, int length);

  default void write(long sequence, byte[] snapshot) {
    write(sequence, snapshot, snapshot.length);
  }

  /** Durably stores the certificate of a snapshot, until that snapshot is deleted. */
  void writeCertificate(long sequence, Encodable certificate);

  /** Returns the stored sequence numbers in ascending order. */
  List<Long> listSequences();

  /** Returns a snapshot, or null if it is absent or damaged. */
  byte @Nullable [] read(long sequence);

  /** Returns a range of a snapshot without checking it, or null if the range is not stored. */
  byte @Nullable [] readPart(long sequence, int offset, int length);

  void deleteBelow(long sequence);

  /** Durably takes the selected snapshots out of use. Their files stay until the next call. */
  void quarantineSnapshots(LongPredicate isSelected);
}
