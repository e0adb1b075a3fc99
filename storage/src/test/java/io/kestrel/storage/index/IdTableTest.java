package io.kestrel.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class IdTableTest {
  @Property(tries = 200)
  void behavesLikeASortedMap(@ForAll long seed, @ForAll @IntRange(max = 1000) int insertCount) {
    Random random = new Random(seed);
    IdHash hash = new IdHash(seed);
    IdTable table = new IdTable(hash, 0);
    Map<TransferKey, Long> expected = new TreeMap<>();
    for (long position = 0; position < insertCount; position++) {
      TransferKey key =
          random.nextBoolean()
              ? new TransferKey(random.nextInt() >> random.nextInt(32), random.nextLong(), 0)
              : new TransferKey(
                  random.nextInt(-1, 3), random.nextInt(-5, 5), random.nextInt(-9, 9));
      assertThat(table.findPosition(key, hash.compute(key)))
          .isEqualTo(expected.getOrDefault(key, TransferIdIndex.ABSENT));
      table.insert(key, hash.compute(key), position);
      expected.putIfAbsent(key, position);
    }

    assertThat(table.listSortedMappings())
        .isEqualTo(
            expected.entrySet().stream()
                .map(row -> new IdMapping(row.getKey(), row.getValue()))
                .toList());
  }
}
