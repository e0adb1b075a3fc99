package io.kestrel.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class BitPackingTest {
  @Property(tries = 3_000)
  void blockHasItsEntriesWhicheverBitsVary(@ForAll long seed) {
    List<byte[]> expected = createEntries(new SplittableRandom(seed));

    EntryBlock block = ByteReader.decode(packEntries(expected), EntryBlock::decode);

    assertThat(block.readEntries().toArray()).isEqualTo(expected.toArray());
    assertThat(block.getEncodedBytes())
        .isLessThanOrEqualTo(EntryBlock.copyOf(0, expected).getEncodedBytes());
  }

  @Property(tries = 3_000)
  void damagedBlockHasItsStatedSizeOrIsRejected(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    byte[] bytes = packEntries(createEntries(random));
    bytes[random.nextInt(Math.min(bytes.length, 1 << random.nextInt(4, 12)))] =
        (byte) random.nextInt();
    try {
      EntryBlock block = ByteReader.decode(bytes, EntryBlock::decode);
      assertThat(EntryBlock.copyOf(0, block.readEntries()).getPlainBytes())
          .isEqualTo(block.getPlainBytes());
    } catch (DecodeException exception) {
      assertThat(exception).message().isNotBlank();
    }
  }

  /** Each word of the entries has no varying bit, only varying bits, or a random selection. */
  private static List<byte[]> createEntries(SplittableRandom random) {
    int minLength = random.nextInt(90);
    byte[] common = new byte[200];
    byte[] mask = new byte[common.length];
    random.nextBytes(common);
    for (int offset = 0, kind = 0; offset < mask.length; offset++) {
      kind = offset % Long.BYTES == 0 ? random.nextInt(3) : kind;
      mask[offset] = (byte) (kind == 2 ? random.nextInt() : -kind);
    }
    return Stream.generate(
            () -> {
              byte[] entry = new byte[random.nextInt(minLength, common.length)];
              for (int offset = 0; offset < entry.length; offset++) {
                entry[offset] = (byte) (common[offset] ^ (random.nextInt() & mask[offset]));
              }
              return entry;
            })
        .limit(random.nextInt(1, 40))
        .toList();
  }

  private static byte[] packEntries(List<byte[]> entries) {
    ByteWriter plain = new ByteWriter();
    int[] offsets = new int[entries.size()];
    int[] lengths = entries.stream().mapToInt(entry -> entry.length).toArray();
    for (int index = 0; index < offsets.length; index++) {
      offsets[index] = plain.writeVarLong(lengths[index]).getSize();
      plain.writeRaw(entries.get(index));
    }
    return EntryBlock.writeBitPacked(new ByteWriter(), 0, plain.getBuffer(), 0, offsets, lengths)
        .toByteArray();
  }
}
