package io.kestrel.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EntryLineFileTest {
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
