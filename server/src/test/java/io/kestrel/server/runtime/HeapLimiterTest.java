package io.kestrel.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.server.ServerJvmOptions;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapLimiterTest {
  private static final int ARRAY_BYTES = 1 << 20;

  /** More than a survivor space holds, so that the arrays are promoted before they die. */
  private static final int LIVE_ARRAY_COUNT = 96;

  private static final int TOTAL_ARRAY_COUNT = 3_000;
  private static final long DEFAULT_LIMIT_BYTES = 320L << 20;

  /** The peak may exceed the limit by 96 MiB, since one young collection promotes up to 72. */
  @ParameterizedTest
  @CsvSource({"192, 288", "320, 416"})
  @Timeout(120)
  void promotedGarbageDoesNotGrowTheHeapToItsMaximum(long limitMebibytes, long maxPeakMebibytes)
      throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ServerJvmOptions.listOptions(List.of()));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), getClass().getName()));
    command.add(Long.toString(limitMebibytes << 20));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

    List<String> output = process.inputReader().lines().toList();

    assertThat(process.waitFor()).as("%s", output).isZero();
    assertThat(Long.parseLong(output.getLast()))
        .isBetween(limitMebibytes << 20, maxPeakMebibytes << 20);
  }

  /** Promotes garbage, and prints the old generation's peak. Waits for each due collection. */
  public static void main(String[] arguments) {
    long limitBytes = Long.parseLong(arguments[0]);
    if (limitBytes == DEFAULT_LIMIT_BYTES) {
      HeapLimiter.install();
    } else {
      HeapLimiter.install(limitBytes);
    }
    MemoryPoolMXBean oldGeneration =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getName().contains("Old"))
            .findFirst()
            .orElseThrow();
    Queue<byte[]> liveArrays = new ArrayDeque<>();
    for (int count = 0; count < TOTAL_ARRAY_COUNT; count++) {
      liveArrays.add(new byte[ARRAY_BYTES]);
      if (liveArrays.size() > LIVE_ARRAY_COUNT) {
        liveArrays.remove();
      }
      while (oldGeneration.getUsage().getUsed() >= oldGeneration.getUsageThreshold()) {
        Thread.yield();
      }
    }
    System.out.println(oldGeneration.getPeakUsage().getCommitted());
  }
}
