package io.kestrel.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EntryLineFileTest {
  @Test
  void resumesBeforeAPageThatNeverReachedTheDisk(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("ledger.jsonl");
    String line = "{\"cursor\":\"%d:0123456789abcdef\"}\n";
    Files.writeString(
        path, line.formatted(6) + "{\"cur" + "\0".repeat(4096) + "}\n" + line.formatted(300));

    try (EntryLineFile file = new EntryLineFile(path)) {
      assertThat(file.resumeWriting().position()).isEqualTo(6);
    }

    assertThat(Files.readString(path)).isEqualTo(line.formatted(6));
  }

  @Test
  void appendsAtTheEndOfAFileThatWasTruncated(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("ledger.jsonl");
    try (EntryLineFile file = new EntryLineFile(path)) {
      assertThat(file.resumeWriting()).isNull();
      file.appendLines("first\n");
      Files.write(path, new byte[0]);

      file.appendLines("second\n");
    }

    assertThat(Files.readString(path)).isEqualTo("second\n");
  }
}
