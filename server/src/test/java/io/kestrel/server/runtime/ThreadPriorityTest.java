package io.kestrel.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.server.ServerJvmOptions;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ThreadPriorityTest {
  private static final int NICE_FIELD_INDEX = 16;

  @Test
  @EnabledOnOs(OS.LINUX)
  @Timeout(120)
  void threadsThatShareLocksWithTheReplicaThreadHaveASimilarPriority()
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ServerJvmOptions.listOptions(List.of()));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), getClass().getName()));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();

    try {
      assertThat(process.inputReader().readLine()).isEqualTo("started");
      Map<String, Integer> niceByName = readNiceValues(process.pid());
      // A thread gets its native name only when it first runs.
      while (!niceByName
          .keySet()
          .containsAll(List.of("replica", "maintenance", "C1 CompilerThre", "C2 CompilerThre"))) {
        Thread.sleep(10);
        niceByName = readNiceValues(process.pid());
      }
      int replicaNice = niceByName.get("replica");
      assertThat(niceByName.get("C1 CompilerThre")).isEqualTo(replicaNice);
      assertThat(niceByName.get("C2 CompilerThre")).isEqualTo(replicaNice);
      assertThat(niceByName.get("maintenance")).isBetween(replicaNice, replicaNice + 3);
    } finally {
      process.destroyForcibly();
    }
  }

  /** Starts a thread of each priority, and runs until its input ends. */
  public static void main(String[] arguments) throws IOException {
    Runnable block = new Semaphore(0)::acquireUninterruptibly;
    Thread.ofPlatform().daemon().name("replica").priority(Thread.NORM_PRIORITY).start(block);
    Thread.ofPlatform().daemon().name("maintenance").priority(Thread.MIN_PRIORITY).start(block);
    System.out.println("started");
    System.in.readAllBytes();
  }

  private static Map<String, Integer> readNiceValues(long processId) throws IOException {
    Map<String, Integer> niceByName = new HashMap<>();
    try (DirectoryStream<Path> tasks =
        Files.newDirectoryStream(Path.of("/proc/" + processId + "/task"))) {
      for (Path task : tasks) {
        String[] parts = Files.readString(task.resolve("stat")).split("\\(|\\) ", -1);
        niceByName.put(parts[1], Integer.parseInt(parts[2].split(" ", -1)[NICE_FIELD_INDEX]));
      }
    }
    return niceByName;
  }
}
