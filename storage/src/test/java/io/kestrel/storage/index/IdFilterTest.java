package io.kestrel.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdFilterTest {
  @Test
  void containsAllAddedIdsAndFewOthersAtFullLoad() {
    IdFilter filter = new IdFilter(1 << 14);
    int idCount = 6 << 14;
    filter.addAll(createHashes(1, idCount));

    assertThat(countCandidates(filter, createHashes(1, idCount))).isEqualTo(idCount);
    assertThat(countCandidates(filter, createHashes(2, idCount))).isLessThan(idCount / 50);
  }

  private static long countCandidates(IdFilter filter, long[] keyHashes) {
    boolean[] isAbsent = filter.findAbsent(keyHashes);
    return IntStream.range(0, isAbsent.length).filter(index -> !isAbsent[index]).count();
  }

  private static long[] createHashes(int bankId, int count) {
    IdHash hash = new IdHash(1);
    return IntStream.range(0, count).mapToLong(id -> hash.compute(bankId, 0, id)).toArray();
  }
}
