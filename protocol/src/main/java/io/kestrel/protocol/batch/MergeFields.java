package io.kestrel.protocol.batch;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;

/**
 * A cluster's state in the consensus on cuts, carried by each of its headers.
 *
 * @param term the latest term that the cluster has joined; it accepts no cut of an earlier one
 * @param requestedTerm the highest term that f + 1 of its voters have asked for, until it expires
 * @param acceptedCut the latest cut that it has accepted; the batch itself if that is a cut
 * @param parentCut the cut that this batch extends if it is a cut, otherwise {@link CutId#GENESIS}
 */
public record MergeFields(
    int networkEpoch, long term, long requestedTerm, CutId acceptedCut, CutId parentCut)
    implements Encodable {
  public static final MergeFields INITIAL = new MergeFields(0, 0, 0, CutId.GENESIS, CutId.GENESIS);

  public static MergeFields decode(ByteReader reader) {
    return new MergeFields(
        reader.readNonNegativeInt("networkEpoch"),
        reader.readNonNegativeLong("term"),
        reader.readNonNegativeLong("requestedTerm"),
        CutId.decode(reader),
        CutId.decode(reader));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeInt(networkEpoch).writeLong(term).writeLong(requestedTerm);
    writer.write(acceptedCut).write(parentCut);
  }
}
