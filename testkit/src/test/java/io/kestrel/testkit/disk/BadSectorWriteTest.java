package io.kestrel.testkit.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.storage.disk.BadSectorDirectory;
import io.kestrel.storage.disk.DiskFile;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes a part of an unreadable sector, in a file of two and a half sectors. */
class BadSectorWriteTest {
  private static final int SECTOR_BYTES = 4096;
  private static final int FILE_BYTES = 10_000;

  private final StorageHarness harness = new StorageHarness(1);
  private final byte[] content = harness.createBytes(FILE_BYTES);
  private final DiskFile file =
      new BadSectorDirectory(harness.disk.getRoot()).openForWriting("file");

  @BeforeEach
  void writeContent() {
    file.write(0, content, FILE_BYTES);
    file.sync();
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, 17",
    "1, 4000, 200",
    "1, 8000, 1000",
    "2, 9000, 10",
    "2, 10000, 10",
    "2, 100, 9000"
  })
  void writeReplacesOnlyTheUnreadableSector(int sectorIndex, int offset, int length) {
    harness.disk.makeUnreadable("file", sectorIndex * SECTOR_BYTES);
    byte[] expected =
        Arrays.copyOf(file.read(0, FILE_BYTES), Math.max(FILE_BYTES, offset + length));
    byte[] bytes = harness.createBytes(length);
    System.arraycopy(bytes, 0, expected, offset, length);

    file.write(offset, bytes, length);

    assertThat(harness.disk.getRoot().readFile("file")).isEqualTo(expected);
  }

  @Test
  void truncatesInsideAnUnreadableSector() {
    harness.disk.makeUnreadable("file", SECTOR_BYTES);

    file.truncate(5000);

    assertThat(harness.disk.getRoot().readFile("file"))
        .isEqualTo(Arrays.copyOf(Arrays.copyOf(content, SECTOR_BYTES), 5000));
  }

  @Test
  void doesNotRepeatAWriteThatFailsOnReadableSectors() {
    harness.disk.setFull(true);

    assertThatThrownBy(() -> file.write(FILE_BYTES, content, 1))
        .hasMessageContaining("No space left");
    assertThat(harness.disk.getRoot().readFile("file")).isEqualTo(content);
  }
}
