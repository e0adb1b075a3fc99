package io.kestrel.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.codec.BigEndian;
import io.kestrel.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageReaderTest {
  @ParameterizedTest
  @CsvSource({"1, 1024", "1024, 1024", "20000, 1024", "20000, 300", "1500, 1"})
  void readsEachPositionOnceInOrder(int size, int maxPageCount) {
    PageReader<byte[]> reader =
        new PageReader<>(
            0,
            size,
            (position, maxCount) ->
                CompletableFuture.completedFuture(
                    LongStream.range(position, position + Math.min(maxCount, maxPageCount))
                        .mapToObj(value -> new ByteWriter().writeLong(value).toByteArray())
                        .toList()));
    List<Long> positions = new ArrayList<>();
    while (positions.size() < size) {
      reader.readNextPage().join().forEach(entry -> positions.add(BigEndian.getLong(entry, 0)));
    }

    assertThat(positions).isEqualTo(LongStream.range(0, size).boxed().toList());
  }
}
