package io.kestrel.protocol.batch;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;

/**
 * Names a cut: the batch at {@code height} of the cluster that coordinates {@code term}. The order
 * is by network epoch, then term, then height.
 */
public record CutId(int networkEpoch, long term, int clusterId, long height)
    implements Encodable, Comparable<CutId> {
  /** The cut that covers nothing, and the ancestor of every other. */
  public static final CutId GENESIS = new CutId(0, 0, 0, 0);

  public static CutId decode(ByteReader reader) {
    return new CutId(
        reader.readNonNegativeInt("networkEpoch"),
        reader.readNonNegativeLong("term"),
        reader.readShort(),
        reader.readNonNegativeLong("height"));
  }

  public static CutId selectLater(CutId first, CutId second) {
    return second.isAfter(first) ? second : first;
  }

  /** Returns whether this cut is the batch at {@code batchHeight} of {@code batchClusterId}. */
  public boolean isBatch(int batchClusterId, long batchHeight) {
    return clusterId == batchClusterId && height == batchHeight;
  }

  /** Returns the cut of the same term at {@code newHeight}. */
  public CutId withHeight(long newHeight) {
    return new CutId(networkEpoch, term, clusterId, newHeight);
  }

  public boolean hasSameTerm(CutId other) {
    return networkEpoch == other.networkEpoch && term == other.term;
  }

  public boolean isAfter(CutId other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(CutId other) {
    if (networkEpoch != other.networkEpoch) {
      return Integer.compare(networkEpoch, other.networkEpoch);
    }
    return term != other.term ? Long.compare(term, other.term) : Long.compare(height, other.height);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeInt(networkEpoch).writeLong(term).writeShort(clusterId).writeLong(height);
  }
}
