package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowTableTest {
  private static final int VALUE = 1;

  private final RowTable table = new RowTable(2);

  @Test
  void releasedImageLeavesTheOriginalPagesWithTheNewValues() {
    table.addRow(7);
    TableImage image = table.capture();
    long[] originalPage = image.copyPageReferences()[0];
    table.setValue(0, VALUE, 5);
    assertThat(originalPage[VALUE]).isZero();

    table.release(image);

    assertThat(table.getValue(0, VALUE)).isEqualTo(5);
    assertThat(table.capture().copyPageReferences()[0]).isSameAs(originalPage);
  }

  @Test
  void sharedRowsMissAWriteUnderAnImageAlsoAfterItsRelease() {
    table.addRow(7);
    RowTable shared = table.shareRows();
    TableImage image = table.capture();
    table.setValue(0, VALUE, 5);

    table.release(image);

    assertThat(shared.getValue(0, VALUE)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void matchesAMapWhileOverlappingImagesKeepTheirBytes(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    Map<Long, Long> expectedValues = new HashMap<>();
    List<Map.Entry<TableImage, byte[]>> images = new ArrayList<>();
    long[] keys = random.longs(100).toArray();
    for (int step = 0; step < 5_000; step++) {
      long key = keys[random.nextInt(keys.length)];
      int draw = random.nextInt(40);
      if (draw == 0 && images.size() < 3) {
        TableImage image = table.capture();
        images.add(Map.entry(image, image.toBytes()));
      } else if (draw <= 2 && !images.isEmpty()) {
        table.release(images.remove(random.nextInt(images.size())).getKey());
      } else if (draw < (step / 500 % 2 == 0 ? 10 : 35)) {
        if (expectedValues.remove(key) != null) {
          table.removeRow(table.findRow(key));
        }
      } else {
        table.setValue(table.findOrAddRow(key), VALUE, step);
        expectedValues.put(key, (long) step);
      }
      assertThat(readValues(keys)).isEqualTo(expectedValues);
      images.forEach(image -> assertThat(image.getKey().toBytes()).isEqualTo(image.getValue()));
    }
  }

  private Map<Long, Long> readValues(long[] keys) {
    int[] rows = new int[keys.length];
    table.findRows(keys, keys.length, rows);
    Map<Long, Long> values = new HashMap<>();
    for (int index = 0; index < keys.length; index++) {
      assertThat(table.findRow(keys[index])).isEqualTo(rows[index]);
      if (rows[index] != RowTable.NO_ROW) {
        values.put(keys[index], table.getValue(rows[index], VALUE));
      }
    }
    return values;
  }
}
