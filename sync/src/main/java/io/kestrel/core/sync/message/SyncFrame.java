package io.kestrel.core.sync.message;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.genesis.Topology;

/**
 * The wire form of a {@link SyncMessage}.
 *
 * @param requestId chosen by the requester and repeated in the response
 */
public record SyncFrame(long requestId, SyncMessage message) implements Encodable {
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 2 + Long.BYTES;
  private static final SyncMessage.Type[] TYPES = SyncMessage.Type.values();

  /** The start of a frame, which is enough to route it without decoding a large response. */
  public record Header(long requestId, SyncMessage.Type type) {
    public static Header decode(ByteReader reader) {
      reader.expectVersion("sync frame", VERSION);
      return new Header(reader.readLong(), reader.readEnum(TYPES));
    }
  }

  public static SyncFrame fromBytes(byte[] bytes) {
    return ByteReader.decode(bytes, SyncFrame::decode);
  }

  private static SyncFrame decode(ByteReader reader) {
    Header header = Header.decode(reader);
    SyncMessage message =
        switch (header.type()) {
          case GET_PROOFS -> SyncRequest.GetProofs.decode(reader);
          case GET_OFFER -> SyncRequest.GetOffer.decode(reader);
          case GET_CHUNK -> SyncRequest.GetChunk.decode(reader);
          case GET_ENTRIES -> SyncRequest.GetEntries.decode(reader);
          case GET_TOPOLOGY -> new SyncRequest.GetTopology();
          case TOPOLOGY -> new SyncResponse.ExecutedTopology(Topology.decode(reader));
          case CONFIRM_UNLISTED -> SyncRequest.ConfirmUnlisted.decode(reader);
          case CONFIRM_STORED -> SyncRequest.ConfirmStored.decode(reader);
          case CONFIRM_EPOCH_STORED -> SyncRequest.ConfirmEpochStored.decode(reader);
          case SIGN_ADDITION -> new SyncRequest.SignAddition(reader.readShort());
          case GET_ADDITIONS -> new SyncRequest.GetAdditions(reader.readShort());
          case GET_RUN_MANIFEST -> SyncRequest.GetRunManifest.decode(reader);
          case GET_RUN_FILTERS -> SyncRequest.GetRunFilters.decode(reader);
          case GET_RUN_BLOCKS -> SyncRequest.GetRunBlocks.decode(reader);
          case SIGN_RUNS -> SyncRequest.SignRuns.decode(reader);
          case SIGN_HISTORY -> SyncRequest.SignHistory.decode(reader);
          case GET_RUN_PARTITION -> SyncRequest.GetRunPartition.decode(reader);
          case GET_SEGMENT_ROOTS -> SyncRequest.GetSegmentRoots.decode(reader);
          case GET_BALANCE_PART -> SyncRequest.GetBalancePart.decode(reader);
          case RUN_PARTITION -> SyncResponse.RunPartition.decode(reader);
          case SEGMENT_ROOTS -> SyncResponse.Roots.decode(reader);
          case PROOFS -> SyncResponse.Proofs.decode(reader);
          case OFFER -> SyncResponse.Offer.decode(reader);
          case CHUNK -> SyncResponse.Chunk.decode(reader);
          case ENTRIES -> SyncResponse.Entries.decode(reader);
          case ADDITIONS -> SyncResponse.Additions.decode(reader);
          case RUN_MANIFEST -> SyncResponse.Manifest.decode(reader);
          case RUN_FILTERS -> SyncResponse.RunFilters.decode(reader);
          case RUN_BLOCKS -> SyncResponse.RunBlocks.decode(reader);
          case RUN_SIGNATURE -> SyncResponse.RunSignature.decode(reader);
          case GET_READ_BACK_SIZE -> SyncRequest.GetReadBackSize.decode(reader);
          case READ_BACK_SIZE -> new SyncResponse.ReadBackSize(reader.readNonNegativeLong("size"));
          case GET_SECOND_FILTERS -> SyncRequest.GetSecondFilters.decode(reader);
          case GET_ID_COVERAGE -> new SyncRequest.GetIdCoverage();
          case ID_COVERAGE -> new SyncResponse.IdCoverage(reader.readBoolean());
          case STORED -> new SyncResponse.Stored();
          case UNAVAILABLE -> new SyncResponse.Unavailable();
        };
    return new SyncFrame(header.requestId(), message);
  }

  /** Sizes the buffer for bulk data, which would otherwise be copied at each doubling. */
  @Override
  public byte[] toBytes() {
    ByteWriter writer =
        switch (message) {
          case SyncResponse.Entries entries ->
              new ByteWriter(HEADER_BYTES + entries.computeSizeBytes());
          case SyncResponse.RunPartition(byte[] bytes) ->
              new ByteWriter(HEADER_BYTES + Integer.BYTES + bytes.length);
          default -> new ByteWriter();
        };
    writer.write(this);
    return writer.getSize() == writer.getBuffer().length
        ? writer.getBuffer()
        : writer.toByteArray();
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).writeLong(requestId).writeEnum(message.getType()).write(message);
  }
}
