package io.kestrel.testkit.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TransferIdIndexTest {
  private int durableCount;

  @ParameterizedTest
  @MethodSource("io.kestrel.testkit.disk.StorageHarness#listSeeds")
  void findsEveryInsertAtOnceAndEveryCoveredIdAfterACrash(long seed) {
    StorageHarness harness = new StorageHarness(seed);
    for (int crashCount = 0; crashCount < 4; crashCount++) {
      harness.runUntilCrash(
          40,
          storage -> {
            TransferIdIndex index = storage.idIndex();
            byte[] coverage = index.readCoverage();
            int count = coverage.length == 0 ? 0 : new ByteReader(coverage).readInt();
            assertThat(count).isGreaterThanOrEqualTo(durableCount);
            while (true) {
              assertThat(index.findPositions(createKeys(0, count)))
                  .isEqualTo(LongStream.range(0, count).toArray());
              assertThat(index.findPositions(createKeys(-3, 0)))
                  .containsOnly(TransferIdIndex.ABSENT);
              count = insertMoreIds(harness, index, count);
            }
          });
    }
  }

  private int insertMoreIds(StorageHarness harness, TransferIdIndex index, int start) {
    int end = start + harness.random.nextInt(100);
    if (harness.random.nextBoolean()) {
      index.insertAll(createKeys(start, end), LongStream.range(start, end).toArray());
    } else {
      index.insertConsecutive(createKeys(start, end), start);
    }
    if (harness.random.nextBoolean()) {
      index.flush(new ByteWriter().writeInt(end).toByteArray(), () -> durableCount = end);
    }
    harness.runTasks(harness.random.nextInt(4));
    return end;
  }

  private static List<TransferKey> createKeys(int start, int end) {
    return IntStream.range(start, end)
        .mapToObj(position -> new TransferKey(position & 3, 0, position))
        .toList();
  }
}
