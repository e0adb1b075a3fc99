package io.kestrel.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServerJvmOptionsTest {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int LIVE_CHUNK_COUNT = (120 << 20) / CHUNK_BYTES;
  private static final int YOUNG_CHUNKS_PER_LIVE_CHUNK = 20;
  private static final int REPLACEMENT_COUNT = 10;

  @Test
  void promotedGarbageCausesNoFullCollectionAndDoesNotFillTheMaximumHeap()
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ServerJvmOptions.listOptions(List.of("-XX:MaxRAM=8g")));
    command.addAll(List.of("-Xlog:gc:stdout", "-cp", System.getProperty("java.class.path")));
    command.add(ServerJvmOptionsTest.class.getName());
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

    List<String> output = process.inputReader().lines().toList();

    assertThat(process.waitFor()).as("%s", output).isZero();
    assertThat(output).anyMatch(line -> line.contains("Pause Young"));
    assertThat(output).noneMatch(line -> line.contains("Pause Full"));
    assertThat(Long.parseLong(output.getLast()))
        .as("the largest heap in bytes")
        .isLessThan(1L << 30);
  }

  /** Replaces its long-lived data again and again, and prints the heap's largest size. */
  public static void main(String[] arguments) {
    byte[][] liveChunks = new byte[LIVE_CHUNK_COUNT][];
    long maxHeapBytes = 0;
    for (int step = 0; step < REPLACEMENT_COUNT * LIVE_CHUNK_COUNT; step++) {
      for (int count = 0; count < YOUNG_CHUNKS_PER_LIVE_CHUNK; count++) {
        liveChunks[step % LIVE_CHUNK_COUNT] = new byte[CHUNK_BYTES];
      }
      maxHeapBytes = Math.max(maxHeapBytes, Runtime.getRuntime().totalMemory());
    }
    System.out.println(maxHeapBytes);
  }
}
