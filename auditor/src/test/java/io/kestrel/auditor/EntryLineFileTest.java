package io.kestrel.auditor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(strings = {"", "{\"cur", "{\"cursor\":\"0:01"})
  void startsAgainIfTheFirstLineNeverReachedTheDisk(String writtenPart, @TempDir Path directory)
      throws IOException {
    Path path = directory.resolve("ledger.jsonl");
    for (String laterPages : List.of("", "}\n{\"cursor\":\"30:0123456789abcdef\"}\n")) {
      Files.writeString(path, writtenPart + "\0".repeat(4096) + laterPages);

      try (EntryLineFile file = new EntryLineFile(path)) {
        assertThat(file.resumeWriting()).isNull();
      }

      assertThat(path).isEmptyFile();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"other\0", "\0\0\0\30ftyp", "\0\0header\nother content\n"})
  void keepsAForeignFileWithNulBytes(String content, @TempDir Path directory) throws IOException {
    Path path = Files.writeString(directory.resolve("other.bin"), content);

    try (EntryLineFile file = new EntryLineFile(path)) {
      assertThatThrownBy(file::resumeWriting).hasMessageContaining("has other content");
    }

    assertThat(Files.readString(path)).isEqualTo(content);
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
