package io.kestrel.core.exchange;

import io.kestrel.core.runtime.DeliveryMode;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.BitSet;
import java.util.List;

/** A message of {@link Topic#EXCHANGE}. */
public sealed interface ExchangeMessage extends Encodable {
  int VERSION = 1;

  /** The wire tag of a message. */
  enum Type {
    STATUS,
    SUBSCRIBE,
    FETCH,
    BATCH,
    FETCH_END,

    PIN,
    GAP,
    FORWARD
  }

  /** What a subscriber gets. */
  enum Content {
    /** Ends the subscription. */
    NOTHING,
    /** Only the status that answers each renewal. */
    HEIGHTS,
    /** Frequent statuses, and the batches while a change of leader moves the regular route. */
    STANDBY,
    BATCHES
  }

  /** Why a batch was sent. */
  enum Delivery {
    /** The receiver subscribed to its chain. */
    SUBSCRIPTION,
    /** The sender is in the receiver's cluster, and received it from another cluster. */
    SPREAD,
    FETCH
  }

  /**
   * The heights that the sender holds, its wall clock, and the age of its process.
   *
   * @param deprioritized whether subscribers should prefer another voter of its cluster
   * @param echoNanos in the answer to a {@link Subscribe}, its timestamp plus the time for which
   *     the answer waited; otherwise {@link #NO_ECHO}
   */
  record Status(
      ChainHeights heights,
      long wallClockMillis,
      long uptimeMillis,
      boolean deprioritized,
      long echoNanos)
      implements ExchangeMessage {
    static final long NO_ECHO = Long.MIN_VALUE;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(VERSION).writeEnum(Type.STATUS).write(heights).writeLong(wallClockMillis);
      writer.writeLong(uptimeMillis).writeBoolean(deprioritized).writeLong(echoNanos);
    }
  }

  /**
   * Asks for {@code content} of a chain for one lease. It replaces the previous subscription.
   *
   * @param resumes whether a new stream starts above {@code heldHeight}, or else with the next new
   *     batch
   * @param streamId a higher value than before starts a new stream
   * @param hasSpareCapacity whether the link can carry more than the batches
   */
  record Subscribe(
      int clusterId,
      Content content,
      long heldHeight,
      boolean resumes,
      long streamId,
      long timestamp,
      boolean hasSpareCapacity)
      implements ExchangeMessage {
    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeByte(VERSION)
          .writeEnum(Type.SUBSCRIBE)
          .writeShort(clusterId)
          .writeEnum(content)
          .writeLong(heldHeight)
          .writeBoolean(resumes)
          .writeLong(streamId)
          .writeLong(timestamp)
          .writeBoolean(hasSpareCapacity);
    }
  }

  /** Asks local peers to leave the sender the relay of a chain for one lease. */
  record Pin(int clusterId) implements ExchangeMessage {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(VERSION).writeEnum(Type.PIN).writeShort(clusterId);
    }
  }

  /** Tells local peers that the sender's route has delivered a later batch than {@code height}. */
  record Gap(int clusterId, long height) implements ExchangeMessage {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(VERSION).writeEnum(Type.GAP).writeShort(clusterId).writeLong(height);
    }
  }

  /** Asks a local peer to pass the batch that follows on to {@code receivers}. */
  record Forward(int clusterId, long height, List<PublicKey> receivers) implements ExchangeMessage {
    /** The square root of the largest cluster's size. */
    static final int MAX_RECEIVER_COUNT = 16;

    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeByte(VERSION)
          .writeEnum(Type.FORWARD)
          .writeShort(clusterId)
          .writeLong(height)
          .writeList(receivers);
    }
  }

  /**
   * Asks for a range of batches, except those at {@code heldOffsets} from the first. They arrive in
   * order, followed by a {@link FetchEnd}.
   */
  record Fetch(int clusterId, long firstHeight, long lastHeight, BitSet heldOffsets)
      implements ExchangeMessage {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(VERSION).writeEnum(Type.FETCH).writeShort(clusterId);
      writer.writeLong(firstHeight).writeLong(lastHeight).writeBytes(heldOffsets.toByteArray());
    }
  }

  /**
   * Ends the answer to a {@link Fetch}. The sender has pruned the batches up to its base height.
   */
  record FetchEnd(int clusterId, long baseHeight) implements ExchangeMessage {
    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeByte(VERSION)
          .writeEnum(Type.FETCH_END)
          .writeShort(clusterId)
          .writeLong(baseHeight);
    }
  }

  /** A certified batch that is left encoded, so that a copy already held costs no hashing. */
  record BatchDelivery(Delivery delivery, int clusterId, long height, byte[] buffer, int offset)
      implements ExchangeMessage {
    private static final int PREFIX_SIZE = 13;

    /** Returns the message that delivers {@code batch}. */
    public static byte[] encodeMessage(Delivery delivery, CertifiedBatch batch) {
      byte[] payload = batch.batch().getPayloadBytes();
      // With the exact size, a large payload is copied once.
      int sizeBytes =
          PREFIX_SIZE
              + batch.certificate().toBytes().length
              + batch.getHeader().toBytes().length
              + Integer.BYTES
              + payload.length;
      ByteWriter writer = new ByteWriter(sizeBytes);
      writePrefix(writer, delivery, batch.getHeader().clusterId(), batch.getHeader().height());
      return writer.write(batch).takeBytes();
    }

    public CertifiedBatch decodeBatch() {
      ByteReader reader = new ByteReader(buffer, offset, buffer.length - offset);
      CertifiedBatch batch = CertifiedBatch.decode(reader);
      reader.expectEnd();
      BatchHeader header = batch.getHeader();
      if (header.clusterId() != clusterId || header.height() != height) {
        throw new DecodeException(
            "batch has clusterId=%d height=%d, expected clusterId=%d height=%d"
                .formatted(header.clusterId(), header.height(), clusterId, height));
      }
      return batch;
    }

    @Override
    public void encode(ByteWriter writer) {
      writePrefix(writer, delivery, clusterId, height);
      writer.writeRaw(buffer, offset, buffer.length - offset);
    }

    private static void writePrefix(
        ByteWriter writer, Delivery delivery, int clusterId, long height) {
      writer.writeByte(VERSION).writeEnum(Type.BATCH).writeEnum(delivery);
      writer.writeShort(clusterId).writeLong(height);
    }
  }

  /**
   * Returns how an encoded message crosses between regions. A fetch and its answer keep their
   * order.
   */
  static DeliveryMode selectWideAreaMode(byte[] message) {
    if (message.length < 3) {
      return DeliveryMode.ORDERED;
    }
    int type = message[1];
    if (type == Type.BATCH.ordinal()) {
      return message[2] == Delivery.FETCH.ordinal() ? DeliveryMode.ORDERED : DeliveryMode.UNORDERED;
    }
    return type == Type.FETCH.ordinal() || type == Type.FETCH_END.ordinal()
        ? DeliveryMode.ORDERED
        : DeliveryMode.BEST_EFFORT;
  }

  static ExchangeMessage decode(ByteReader reader) {
    reader.expectVersion("exchange message", VERSION);
    return switch (reader.readEnum(Type.values())) {
      case STATUS ->
          new Status(
              ChainHeights.decode(reader),
              reader.readNonNegativeLong("wallClockMillis"),
              reader.readNonNegativeLong("uptimeMillis"),
              reader.readBoolean(),
              reader.readLong());
      case SUBSCRIBE ->
          new Subscribe(
              reader.readShort(),
              reader.readEnum(Content.values()),
              reader.readNonNegativeLong("heldHeight"),
              reader.readBoolean(),
              reader.readLong(),
              reader.readLong(),
              reader.readBoolean());

      case PIN -> new Pin(reader.readShort());
      case GAP -> new Gap(reader.readShort(), reader.readNonNegativeLong("height"));
      case FORWARD ->
          new Forward(
              reader.readShort(),
              reader.readNonNegativeLong("height"),
              reader.readList(Forward.MAX_RECEIVER_COUNT, PublicKey::decode));
      case FETCH ->
          new Fetch(
              reader.readShort(),
              reader.readNonNegativeLong("firstHeight"),
              reader.readNonNegativeLong("lastHeight"),
              BitSet.valueOf(reader.readBytes(BatchPublisher.MAX_FETCH_BATCH_COUNT / Byte.SIZE)));
      case FETCH_END -> new FetchEnd(reader.readShort(), reader.readNonNegativeLong("baseHeight"));

      case BATCH -> {
        BatchDelivery batch =
            new BatchDelivery(
                reader.readEnum(Delivery.values()),
                reader.readShort(),
                reader.readNonNegativeLong("height"),
                reader.getBuffer(),
                reader.getOffset());
        reader.skip(reader.getRemaining());
        yield batch;
      }
    };
  }
}
