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
  private static final int STEAL_COLUMN = 8;

  private final Path procDirectory;
  private long previousTotalTicks;
  private long previousIdleTicks;
  private long previousStealTicks;

  /**
   * Shares of the cores' time.
   *
   * @param load the time in which they were not idle, which includes {@code steal}
   * @param steal the time that a virtual machine's host withheld
   */
  record Shares(double load, double steal) {
    static final Shares UNKNOWN = new Shares(1, 0);
  }

  CoreLoadSampler(Path procDirectory) {
    this.procDirectory = procDirectory;
  }

  /** Returns the shares since the previous call. */
  Shares sampleShares() {
    long stealTicks = 0;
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
          for (int column = 1; column <= STEAL_COLUMN; column++) {
            long ticks = Long.parseLong(columns[column]);
            totalTicks += ticks;
            idleTicks += column == IDLE_COLUMN || column == IO_WAIT_COLUMN ? ticks : 0;
            stealTicks += column == STEAL_COLUMN ? ticks : 0;
          }
        }
      }
    } catch (IOException _) {
      return Shares.UNKNOWN;
    }
    long elapsedTicks = totalTicks - previousTotalTicks;
    long elapsedIdleTicks = idleTicks - previousIdleTicks;
    long elapsedStealTicks = stealTicks - previousStealTicks;
    previousTotalTicks = totalTicks;
    previousIdleTicks = idleTicks;
    previousStealTicks = stealTicks;
    return elapsedTicks <= 0
        ? Shares.UNKNOWN
        : new Shares(
            Math.clamp(1 - (double) elapsedIdleTicks / elapsedTicks, 0, 1),
            Math.clamp((double) elapsedStealTicks / elapsedTicks, 0, 1));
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
