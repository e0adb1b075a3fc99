package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.entry.RequestSignature;
import org.jspecify.annotations.Nullable;

/** Collects encoded entries, so that the entry store is locked once for all of them. */
final class EntryChunk {
  /** The caller writes each entry here, up to its request signature. */
  final ByteWriter writer = new ByteWriter();

  private final EntrySink entries;
  private final int[] entryOffsets;
  private int entryCount;
  private long position;

  EntryChunk(EntrySink entries, int maxEntryCount) {
    this.entries = entries;
    this.entryOffsets = new int[maxEntryCount + 1];
  }

  /** Returns the position of the next entry. */
  long getPosition() {
    return position;
  }

  /** Requires that all entries have been appended. */
  void setPosition(long nextPosition) {
    position = nextPosition;
  }

  /** {@code signature} is the {@link RequestSignature}, if this is a request's first entry. */
  void finishEntry(@Nullable Encodable signature) {
    if (signature == null) {
      writer.writeByte(RequestSignature.ABSENT);
    } else {
      signature.encode(writer);
    }
    position++;
    entryOffsets[++entryCount] = writer.getSize();
    // The legs of groups can outnumber a chunk's transfers.
    if (entryCount == entryOffsets.length - 1) {
      appendEntries();
    }
  }

  void appendEntries() {
    if (entryCount > 0) {
      entries.appendAll(writer.getBuffer(), entryOffsets, entryCount);
    }
    writer.reset();
    entryCount = 0;
  }
}
