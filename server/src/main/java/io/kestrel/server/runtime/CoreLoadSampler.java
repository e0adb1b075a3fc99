package io.kestrel.server.runtime;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;

/** Measures the load of the cores on which this process may run. Used on one thread. */
final class CoreLoadSampler {
  private static final String AFFINITY_PREFIX = "Cpus_allowed:";

  // Columns of a core's line in /proc/stat, after its name. The later ones repeat earlier ones.
  private static final int IDLE_COLUMN = 4;
  private static final int IO_WAIT_COLUMN = 5;
  private static final int LAST_COLUMN = 8;

  private final Path procDirectory;
  private long previousTotalTicks;
  private long previousIdleTicks;

  CoreLoadSampler(Path procDirectory) {
    this.procDirectory = procDirectory;
  }

  /**
   * Returns the share of the time since the previous call in which those cores were not idle.
   * Returns 1 if the kernel has no such statistics.
   */
  double sampleLoad() {
    long totalTicks = 0;
    long idleTicks = 0;
    try {
      BigInteger affinity = readAffinity();
      for (String line : Files.readAllLines(procDirectory.resolve("stat"))) {
        if (!line.startsWith("cpu") || line.startsWith("cpu ")) {
          continue;
        }
        String[] columns = line.split(" ", -1);
        if (affinity.testBit(Integer.parseInt(columns[0].substring("cpu".length())))) {
          for (int column = 1; column <= LAST_COLUMN; column++) {
            long ticks = Long.parseLong(columns[column]);
            totalTicks += ticks;
            idleTicks += column == IDLE_COLUMN || column == IO_WAIT_COLUMN ? ticks : 0;
          }
        }
      }
    } catch (IOException _) {
      return 1;
    }
    long elapsedTicks = totalTicks - previousTotalTicks;
    long elapsedIdleTicks = idleTicks - previousIdleTicks;
    previousTotalTicks = totalTicks;
    previousIdleTicks = idleTicks;
    return elapsedTicks <= 0 ? 1 : Math.clamp(1 - (double) elapsedIdleTicks / elapsedTicks, 0, 1);
  }

  private BigInteger readAffinity() throws IOException {
    return Files.readAllLines(procDirectory.resolve("self/status")).stream()
        .filter(line -> line.startsWith(AFFINITY_PREFIX))
        .map(line -> line.substring(AFFINITY_PREFIX.length()).strip().replace(",", ""))
        .map(mask -> new BigInteger(mask, 16))
        .findFirst()
        .orElse(BigInteger.ZERO);
  }
}
