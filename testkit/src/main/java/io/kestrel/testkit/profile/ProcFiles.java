package io.kestrel.testkit.profile;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the counters in the files of proc(5) under {@code root}. */
record ProcFiles(Path root) {
  /** USER_HZ, which is part of the kernel's interface on every architecture that has a JDK. */
  private static final double TICKS_PER_SECOND = 100;

  private static final Pattern WHITESPACE = Pattern.compile("\\s+");

  /** The indexes of user, nice, system, irq and softirq in a core's line of {@code stat}. */
  private static final int[] BUSY_FIELDS = {1, 2, 3, 6, 7};

  private static final int STEAL_FIELD = 8;

  /** The index of stime among the fields after a thread's name. */
  private static final int KERNEL_TICKS_FIELD = 12;

  private static final int SENT_BYTES_FIELD = 8;

  /** Totals since the boot. The first two are sums over some cores. */
  record MachineCounters(
      double busySeconds, double stealSeconds, @Nullable Double diskWaitSeconds, long sentBytes) {}

  /** Totals since the thread's start. */
  record ThreadCounters(
      String name, double runningSeconds, double kernelSeconds, double queuedSeconds) {}

  /** Returns whether the system has these files. Only Linux does. */
  boolean isSupported() {
    return Files.isReadable(root.resolve("self/schedstat"));
  }

  /** Returns the cores on which this process may run. */
  BitSet readAllowedCores() throws IOException {
    BitSet cores = new BitSet();
    for (String line : readLines("self/status")) {
      if (line.startsWith("Cpus_allowed_list:")) {
        for (String range : splitFields(line)[1].split(",", -1)) {
          String[] bounds = range.split("-", -1);
          cores.set(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1);
        }
      }
    }
    // The mask also has the cores that are offline.
    cores.and(readCoreFields().keySet().stream().collect(BitSet::new, BitSet::set, BitSet::or));
    return cores;
  }

  MachineCounters readMachine(BitSet cores) throws IOException {
    long busyTicks = 0;
    long stealTicks = 0;
    for (Map.Entry<Integer, String[]> core : readCoreFields().entrySet()) {
      if (cores.get(core.getKey())) {
        for (int field : BUSY_FIELDS) {
          busyTicks += Long.parseLong(core.getValue()[field]);
        }
        stealTicks += Long.parseLong(core.getValue()[STEAL_FIELD]);
      }
    }
    long sentBytes =
        readLines("self/net/dev").stream()
            .filter(line -> line.contains(":"))
            .map(line -> splitFields(line.substring(line.lastIndexOf(':') + 1)))
            .mapToLong(fields -> Long.parseLong(fields[SENT_BYTES_FIELD]))
            .sum();
    return new MachineCounters(
        busyTicks / TICKS_PER_SECOND,
        stealTicks / TICKS_PER_SECOND,
        readDiskWaitSeconds(),
        sentBytes);
  }

  /** Returns a process's threads by thread ID, without those that end meanwhile. */
  Map<String, ThreadCounters> readThreads(long processId) {
    Map<String, ThreadCounters> threads = new HashMap<>();
    String[] threadIds = root.resolve(processId + "/task").toFile().list();
    for (String threadId : threadIds == null ? new String[0] : threadIds) {
      try {
        threads.put(threadId, readThread(processId + "/task/" + threadId));
      } catch (IOException _) {
        // The thread has ended, so its previous sample stands.
      }
    }
    return threads;
  }

  private ThreadCounters readThread(String directory) throws IOException {
    String stat = Files.readString(root.resolve(directory + "/stat"), ISO_8859_1);
    String[] nanos = splitFields(Files.readString(root.resolve(directory + "/schedstat")));
    int nameEnd = stat.lastIndexOf(')');
    return new ThreadCounters(
        stat.substring(stat.indexOf('(') + 1, nameEnd),
        Long.parseLong(nanos[0]) / 1e9,
        Long.parseLong(splitFields(stat.substring(nameEnd + 1))[KERNEL_TICKS_FIELD])
            / TICKS_PER_SECOND,
        Long.parseLong(nanos[1]) / 1e9);
  }

  private Map<Integer, String[]> readCoreFields() throws IOException {
    return readLines("stat").stream()
        .filter(line -> line.startsWith("cpu") && !line.startsWith("cpu "))
        .map(ProcFiles::splitFields)
        .collect(
            Collectors.toMap(fields -> Integer.parseInt(fields[0].substring(3)), fields -> fields));
  }

  private @Nullable Double readDiskWaitSeconds() {
    try {
      String line = readLines("pressure/io").getFirst();
      return Long.parseLong(line.substring(line.lastIndexOf('=') + 1)) / 1e6;
    } catch (IOException _) {
      // Pressure stall information is an option of the kernel.
      return null;
    }
  }

  private List<String> readLines(String file) throws IOException {
    return Files.readAllLines(root.resolve(file), ISO_8859_1);
  }

  private static String[] splitFields(String line) {
    return WHITESPACE.split(line.strip(), -1);
  }
}
