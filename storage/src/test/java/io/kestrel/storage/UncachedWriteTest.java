package io.kestrel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.FileSystemDirectory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UncachedWriteTest {
  @Test
  void cachedReadsSeeWritesOfAnyAlignmentAndLength(@TempDir Path path) {
    byte[] expected = new byte[4 << 20];
    new Random(1).nextBytes(expected);
    int size = 0;
    try (DiskFile file = new FileSystemDirectory(path).openForWriting("file")) {
      for (int length : new int[] {65_536, 1, 65_535, 40_000, 0, 4_096, 2_500_001, 100_000}) {
        file.writeUncached(size, Arrays.copyOfRange(expected, size, size + length + 9), length);
        size += length;
        assertThat(file.read(0, expected.length)).isEqualTo(Arrays.copyOf(expected, size));
      }
    }
  }
}
