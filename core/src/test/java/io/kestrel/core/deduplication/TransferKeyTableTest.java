package io.kestrel.core.deduplication;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TransferKeyTableTest {
  private static final class Keys extends TransferKeyTable.KeyList {
    final List<TransferKey> keys;

    Keys(List<TransferKey> keys) {
      this.keys = keys;
    }

    @Override
    protected TransferKey getKey(int index) {
      return keys.get(index);
    }
  }

  private record Occurrence(Keys list, int index) {}

  private final Random random = new Random(1);
  private final TransferKeyTable<Keys> table = new TransferKeyTable<>(random.nextLong());
  private final Map<TransferKey, List<Occurrence>> expected = new HashMap<>();
  private final List<Occurrence> occurrences = new ArrayList<>();

  @Test
  void agreesWithAHashMapWhileItGrowsAndShrinks() {
    for (int targetCount : new int[] {20_000, 300, 5_000, 0}) {
      while (occurrences.size() < targetCount) {
        addList();
      }
      Collections.shuffle(occurrences, random);
      while (occurrences.size() > targetCount) {
        Occurrence removed = occurrences.removeLast();
        TransferKey key = removed.list().getKey(removed.index());
        assertThat(table.removeKey(removed.list(), key)).isTrue();
        assertThat(table.removeKey(removed.list(), key)).isFalse();
        getExpected(key).remove(removed);
      }

      assertThat(table.getRowCount()).isEqualTo(targetCount);
      expected.forEach(
          (key, lists) ->
              assertThat(findOccurrences(key)).containsExactlyInAnyOrderElementsOf(lists));
    }
  }

  @Test
  void removesAWholeListAndKeepsTheEqualKeysOfAnother() {
    List<TransferKey> keys =
        IntStream.range(0, 5_000).mapToObj(id -> new TransferKey(1, 0, id)).toList();
    Keys removed = new Keys(keys);
    Keys kept = new Keys(keys.reversed());
    table.addKeys(removed, keys.size());
    table.addKeys(kept, keys.size());

    table.removeKeys(removed);

    assertThat(removed.getRowCount()).isZero();
    for (int index = 0; index < keys.size(); index++) {
      assertThat(findOccurrences(kept.getKey(index))).containsExactly(new Occurrence(kept, index));
    }
  }

  /** The keys come from a small set, so that lists share many of them. */
  private void addList() {
    Keys list =
        new Keys(
            Stream.generate(
                    () ->
                        new TransferKey(random.nextInt(3), random.nextInt(3), random.nextInt(999)))
                .distinct()
                .limit(1 + random.nextInt(20))
                .toList());
    for (int index = 0; index < list.keys.size(); index++) {
      table.addKey(list, index);
      occurrences.add(new Occurrence(list, index));
      getExpected(list.getKey(index)).add(occurrences.getLast());
    }
    assertThat(list.getRowCount()).isEqualTo(list.keys.size());
  }

  private List<Occurrence> getExpected(TransferKey key) {
    return expected.computeIfAbsent(key, _ -> new ArrayList<>());
  }

  private List<Occurrence> findOccurrences(TransferKey key) {
    List<Occurrence> found = new ArrayList<>();
    for (int slot = table.findSlot(key);
        slot != TransferKeyTable.NO_SLOT;
        slot = table.findNextSlot(key, slot)) {
      found.add(new Occurrence(table.getList(slot), table.getIndex(slot)));
    }
    return found;
  }
}
