package io.kestrel.core.chain;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.Transfer;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogRecordTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({"0, 1", "7, 1", "8, 1", "1, 255", "2, 128", "300, 3", "3, 1024"})
  void packedBatchHasItsPayload(int requestCount, int transfersPerRequest) {
    Batch batch = createBatch(requestCount, transfersPerRequest);
    assertThat(decodePayload(new LogRecord.ProposedBatch(batch).toBytes()))
        .isEqualTo(batch.getPayloadBytes());
  }

  @Test
  void packingSavesAQuarterOfLargeRequests() {
    Batch batch = createBatch(4, 200);
    assertThat(new LogRecord.ProposedBatch(batch).toBytes())
        .hasSizeLessThan(batch.getPayloadBytes().length * 3 / 4);
  }

  @Test
  void readsThePlainBatchOfAnEarlierRelease() {
    Batch batch = createBatch(2, 10);
    byte[] record = new ByteWriter().writeByte(1).writeByte(1).write(batch).toByteArray();
    assertThat(decodePayload(record)).isEqualTo(batch.getPayloadBytes());
  }

  private static byte[] decodePayload(byte[] record) {
    return ((LogRecord.ProposedBatch) ByteReader.decode(record, LogRecord::decode))
        .batch()
        .getPayloadBytes();
  }

  private Batch createBatch(int requestCount, int transfersPerRequest) {
    List<MarkedRequest> requests =
        Stream.generate(() -> new MarkedRequest(createRequest(transfersPerRequest), new BitSet()))
            .limit(requestCount)
            .toList();
    return Batch.create(
        new Payload(requests, List.of(), List.of(), List.of(), null).toBytes(),
        hash ->
            new BatchHeader(
                Hash.ZERO,
                0,
                0,
                Hash.ZERO,
                1,
                Hash.ZERO,
                1,
                hash,
                null,
                ChainHeights.EMPTY,
                MergeFields.INITIAL));
  }

  private Request createRequest(int transferCount) {
    Signature signature = Signature.decode(new ByteReader(createBytes(Signature.SIZE)));
    List<Transfer> transfers = Stream.generate(this::createTransfer).limit(transferCount).toList();
    return Request.create(0, 1, 0, 1, transfers, _ -> signature);
  }

  private Transfer createTransfer() {
    return new Transfer(
        new UUID(random.nextLong(), random.nextLong()),
        random.nextInt(50_000),
        random.nextInt(50_000),
        random.nextInt(1_000_000),
        "EUR",
        createBytes(random.nextInt(30)));
  }

  private byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
