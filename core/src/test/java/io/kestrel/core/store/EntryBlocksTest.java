package io.kestrel.core.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryBlocksTest {
  private static final List<byte[]> ENTRIES =
      List.of(new byte[] {1, 2}, new byte[0], new byte[300]);

  private final byte[] encoded = EntryBlocks.copyOf(ENTRIES).toBytes();

  @Test
  void decodesWhatItEncodes() {
    assertThat(decodeEntries(encoded, ENTRIES.size())).containsExactlyElementsOf(ENTRIES);
  }

  @Test
  void rejectsEveryTruncation() {
    for (int length = 0; length < encoded.length; length++) {
      byte[] truncated = Arrays.copyOf(encoded, length);
      assertThatThrownBy(() -> decodeEntries(truncated, ENTRIES.size()))
          .isInstanceOf(DecodeException.class);
    }
  }

  @Test
  void rejectsMoreEntriesThanTheLimit() {
    assertThatThrownBy(() -> decodeEntries(encoded, 2))
        .hasMessageContaining("entryCount=3, expected at most 2");
  }

  private static List<byte[]> decodeEntries(byte[] bytes, int maxCount) {
    return ByteReader.decode(bytes, reader -> EntryBlocks.decode(reader, maxCount));
  }
}
