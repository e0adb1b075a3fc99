package io.kestrel.protocol.batch;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.UetrLinks;
import java.util.BitSet;

/**
 * A request as a batch holds it, with a mark on each key that the home cluster has already
 * recorded. Execution records every other key. The caller must not change the sets.
 *
 * @param duplicates the indexes of the transfers whose keys are all recorded. They get no entry.
 * @param partialMarks bit {@link #getMarkIndex} for the recorded key of each transfer whose other
 *     key is new. Such a transfer gets an entry, and has no other effect. If it adds a UETR, the
 *     bit {@link #getLinkMarkIndex} of each recorded link is set too.
 */
public record MarkedRequest(Request request, BitSet duplicates, BitSet partialMarks)
    implements Encodable {
  /** Shared, because the collector copies each object of a batch that awaits its cut. */
  private static final BitSet NO_MARKS = new BitSet(0);

  public static final int MARKS_PER_TRANSFER = Transfer.MAX_KEY_COUNT + UetrLinks.MAX_LINK_COUNT;

  /** Above a mark's transfer index: 0 for all keys, or 1 plus the index of the one recorded key. */
  private static final int KEY_SHIFT = 14;

  /** Creates a request in which each transfer has all of its keys recorded, or none. */
  public MarkedRequest(Request request, BitSet duplicates) {
    this(request, duplicates, NO_MARKS);
  }

  /** Marks the keys whose bits {@link #getMarkIndex} are set in {@code recordedKeys}. */
  public static MarkedRequest create(Request request, BitSet recordedKeys) {
    if (recordedKeys.isEmpty()) {
      return new MarkedRequest(request, NO_MARKS);
    }
    BitSet duplicates = new BitSet(0);
    BitSet partialMarks = new BitSet(0);
    for (int index = 0; index < request.getTransferCount(); index++) {
      boolean isFirstRecorded = recordedKeys.get(getMarkIndex(index, 0));
      boolean isLastRecorded =
          recordedKeys.get(getMarkIndex(index, request.getKeyCount(index) - 1));
      if (isFirstRecorded && isLastRecorded) {
        duplicates.set(index);
      } else if (isFirstRecorded || isLastRecorded) {
        for (int mark = getMarkIndex(index, 0); mark < getMarkIndex(index + 1, 0); mark++) {
          partialMarks.set(mark, recordedKeys.get(mark));
        }
      }
    }
    return new MarkedRequest(request, duplicates, partialMarks);
  }

  /** Returns the bit that stands for one key of the transfer at {@code index}. */
  public static int getMarkIndex(int index, int keyIndex) {
    return MARKS_PER_TRANSFER * index + keyIndex;
  }

  /** Returns the bit that stands for one of the {@link UetrLinks} of a transfer's alternate ID. */
  public static int getLinkMarkIndex(int index, int linkIndex) {
    return getMarkIndex(index, Transfer.MAX_KEY_COUNT + linkIndex);
  }

  public static MarkedRequest decode(ByteReader reader) {
    Request request = Request.decode(reader);
    int markCount = reader.readShort();
    BitSet duplicates = markCount == 0 ? NO_MARKS : new BitSet(0);
    BitSet partialMarks = markCount == 0 ? NO_MARKS : new BitSet(0);
    int previousIndex = -1;
    for (int count = 0; count < markCount; count++) {
      int mark = reader.readShort();
      int index = mark & ((1 << KEY_SHIFT) - 1);
      int keyIndex = (mark >>> KEY_SHIFT) - 1;
      if (index <= previousIndex || index >= request.getTransferCount()) {
        throw new DecodeException(
            "duplicate index=%d, expected ascending indexes below transferCount=%d"
                .formatted(index, request.getTransferCount()));
      }
      if (keyIndex == Transfer.NO_KEY) {
        duplicates.set(index);
      } else if (keyIndex < Transfer.MAX_KEY_COUNT && request.getKeyCount(index) > 1) {
        int linkCount =
            keyIndex == 1 && request.hasUetr(index) ? UetrLinks.readLinkIndex(reader) : 0;
        partialMarks.set(getMarkIndex(index, keyIndex));
        partialMarks.set(getLinkMarkIndex(index, 0), getLinkMarkIndex(index, linkCount));
      } else {
        throw new DecodeException(
            "mark of index=%d has keyIndex=%d, expected one of two keys"
                .formatted(index, keyIndex));
      }
      previousIndex = index;
    }
    return new MarkedRequest(request, duplicates, partialMarks);
  }

  public boolean isKeyRecorded(int index, int keyIndex) {
    return duplicates.get(index) || partialMarks.get(getMarkIndex(index, keyIndex));
  }

  /** Returns the recorded key of a transfer whose other key is new, or {@link Transfer#NO_KEY}. */
  public int getDuplicateKeyIndex(int index) {
    if (partialMarks.get(getMarkIndex(index, 0))) {
      return 0;
    }
    return partialMarks.get(getMarkIndex(index, 1)) ? 1 : Transfer.NO_KEY;
  }

  /** Returns whether the transfer at {@code index} adds a UETR to its recorded alternate ID. */
  public boolean addsUetr(int index) {
    return partialMarks.get(getMarkIndex(index, 1)) && request.hasUetr(index);
  }

  /** Returns how many links precede that of a transfer that {@link #addsUetr}; otherwise 0. */
  public int getUetrLinkIndex(int index) {
    int firstMark = getLinkMarkIndex(index, 0);
    return Math.min(partialMarks.nextClearBit(firstMark) - firstMark, UetrLinks.MAX_LINK_COUNT);
  }

  /** Returns the number of ledger entries that the request adds, a group's legs included. */
  public int getEntryCount() {
    int transferCount = request.getTransferCount() - duplicates.cardinality();
    return transferCount == 0 ? 0 : transferCount + request.getLegCount();
  }

  @Override
  public void encode(ByteWriter writer) {
    BitSet indexes = (BitSet) duplicates.clone();
    for (int mark = partialMarks.nextSetBit(0);
        mark >= 0;
        mark = partialMarks.nextSetBit(mark + 1)) {
      indexes.set(mark / MARKS_PER_TRANSFER);
    }
    writer.write(request).writeShort(indexes.cardinality());
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      writer.writeShort((getDuplicateKeyIndex(index) + 1) << KEY_SHIFT | index);
      if (addsUetr(index)) {
        writer.writeByte(getUetrLinkIndex(index));
      }
    }
  }
}
