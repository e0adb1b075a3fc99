package io.kestrel.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoreContentionTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @TempDir Path directory;

  @Test
  void waitInTheRunQueueIsContentionWhileItLasts() throws IOException {
    Path file = directory.resolve("schedstat");
    CoreContention contention = new CoreContention(file, () -> 0.3, 0);

    Files.writeString(file, "500000000 50000000 9000\n");
    assertThat(contention.isContended(SECOND_NANOS)).isFalse();
    Files.writeString(file, "900000000 600000000 18000\n");
    assertThat(contention.isContended(2 * SECOND_NANOS)).isTrue();
    Files.writeString(file, "1400000000 850000000 27000\n");
    assertThat(contention.isContended(3 * SECOND_NANOS)).isFalse();
  }

  @Test
  void loadOfOtherProcessesIsContention() throws IOException {
    Path file = Files.writeString(directory.resolve("schedstat"), "0 0 0\n");

    assertThat(new CoreContention(file, () -> 0.7, 0).isContended(SECOND_NANOS)).isTrue();
  }

  @Test
  void kernelWithoutStatisticsCountsAsContended() {
    assertThat(
            new CoreContention(directory.resolve("absent"), () -> 0, 0).isContended(SECOND_NANOS))
        .isTrue();
  }
}
