package io.kestrel.testkit.network;

import com.sun.management.OperatingSystemMXBean;
import io.kestrel.server.ServerJvmOptions;
import java.io.File;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds the command lines of further JVMs, with this JVM's runtime and class path. */
public final class JavaLauncher {
  /** A replica's usual peak. With less memory for each, heaps start small and untouched. */
  private static final long FULL_HEAP_RESIDENT_BYTES = 850L << 20;

  private final List<String> command = new ArrayList<>();

  /** Creates a launcher for a machine that runs {@code replicaCount} replicas. */
  JavaLauncher(int replicaCount) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    command.add(getJavaExecutable());
    // Each JVM sizes its thread pools for its share of the machine.
    List<String> options = new ArrayList<>();
    options.add("-XX:ActiveProcessorCount=" + Math.max(2, coreCount / Math.max(1, replicaCount)));
    if (replicaCount > coreCount) {
      // A pause would otherwise last until each of its threads has been given a core.
      options.add("-XX:ParallelGCThreads=1");
    }
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    if (replicaCount * FULL_HEAP_RESIDENT_BYTES > memoryBytes) {
      options.addAll(
          List.of("-Xms192m", "-Xmn32m", "-XX:G1HeapRegionSize=2m", "-XX:-AlwaysPreTouch"));
    }
    command.addAll(ServerJvmOptions.listOptions(options));
    command.addAll(List.of("-cp", getAbsoluteClassPath()));
  }

  /** Returns a builder whose process appends its standard error to the replica's log. */
  ProcessBuilder createBuilder(List<String> mainClassAndArguments, ReplicaFiles files) {
    List<String> arguments = new ArrayList<>(command);
    // SIGKILL would leave unpacked native libraries in the system's temporary directory.
    arguments.add("-Djava.io.tmpdir=" + files.getTemporaryDirectory());
    arguments.addAll(mainClassAndArguments);
    return new ProcessBuilder(arguments).redirectError(Redirect.appendTo(files.logFile().toFile()));
  }

  /** Returns the command of a JVM with this one's options, followed by {@code arguments}. */
  public static List<String> createOwnCommand(List<String> arguments) {
    return Stream.of(
            List.of(getJavaExecutable()),
            ManagementFactory.getRuntimeMXBean().getInputArguments(),
            List.of("-cp", getAbsoluteClassPath()),
            arguments)
        .flatMap(List::stream)
        .toList();
  }

  private static String getJavaExecutable() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  private static String getAbsoluteClassPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
        .map(entry -> new File(entry).getAbsolutePath())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
