package io.kestrel.storage.entries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.storage.FileStorage;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads a segment in a process whose heap is smaller than the file. */
class LargeSegmentTest {
  private static final int ENTRY_COUNT = 3_000;
  private static final int ENTRY_BYTES = 35_000;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scansAndOpensASegmentThatExceedsTheHeap(boolean hasDamagedLength) throws Exception {
    MerkleFrontier frontier;
    try (FileStorage storage = openStorage(directory)) {
      for (int position = 0; position < ENTRY_COUNT; position++) {
        storage.getStorage().entries().append(createEntry(position), 0, ENTRY_BYTES);
      }
      frontier = storage.getStorage().entries().copyFrontier();
    }
    if (hasDamagedLength) {
      Files.write(
          directory.resolve("entries").resolve(SegmentFile.getPartialName(0)),
          ByteBuffer.allocate(4).putInt(100_000_000).array(),
          StandardOpenOption.WRITE);
    }

    Process reader =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                Reader.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(reader.getInputStream().readAllBytes(), UTF_8))
        .contains("entryCount=" + (hasDamagedLength ? 0 : ENTRY_COUNT));
    assertThat(reader.waitFor()).isZero();
    try (FileStorage storage = openStorage(directory)) {
      storage.getStorage().entries().reset(frontier);
      assertThat(
              storage
                  .getStorage()
                  .entries()
                  .readEntries(new PositionRange(ENTRY_COUNT - 1, ENTRY_COUNT), 1))
          .containsExactlyElementsOf(
              hasDamagedLength ? List.of() : List.of(createEntry(ENTRY_COUNT - 1)));
    }
  }

  private static byte[] createEntry(int position) {
    return ByteBuffer.allocate(ENTRY_BYTES).putInt(position).array();
  }

  private static FileStorage openStorage(Path directory) {
    return FileStorage.open(directory, Runnable::run, Throwable::printStackTrace);
  }

  static final class Reader {
    public static void main(String[] arguments) {
      Path directory = Path.of(arguments[0]);
      long entryCount = FileStorage.scanEntries(directory, (_, _) -> {});
      openStorage(directory).close();
      System.out.println("entryCount=" + entryCount);
    }
  }
}
