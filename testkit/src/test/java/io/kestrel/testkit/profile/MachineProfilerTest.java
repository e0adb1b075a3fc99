package io.kestrel.testkit.profile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineProfilerTest {
  private static final List<MachineProfiler.Target> TARGETS =
      List.of(new MachineProfiler.Target("lagos-1", MachineProfile.Role.REPLICA, 7));

  @TempDir private Path root;

  @Test
  void reportsTheAllowedCoresAndTheBusiestThreadOfEachName() throws IOException {
    writeFile("self/schedstat", "0 0 0");
    writeFile("self/status", "Name:\tjava\nCpus_allowed_list:\t1-2,64\n");
    writeMachine(0);
    MachineProfiler profiler = new MachineProfiler("node0", new ProcFiles(root));
    for (int second = 0; second <= 2; second++) {
      writeMachine(second);
      writeThread(1, "api-2-1", 100L * second, 0, 0);
      writeThread(2, "api-2-2", 500L * second, 10L * second, second == 2 ? 450 : 0);
      writeThread(3, "a) b#0", 0, 0, 0);
      double timeSeconds = second;
      profiler.takeSample(TARGETS, () -> timeSeconds);
    }

    MachineProfile.ProcessProfile process =
        new MachineProfile.ProcessProfile(
            "lagos-1",
            MachineProfile.Role.REPLICA,
            Map.of(
                "api", new MachineProfile.ThreadGroupProfile(0.6, 50, 10, 22.5, 50),
                "a) b", new MachineProfile.ThreadGroupProfile(0, 0, 0, 0, 0)));
    assertThat(profiler.buildProfile())
        .usingRecursiveComparison()
        .withEqualsForType((actual, expected) -> Math.abs(actual - expected) < 1e-6, Double.class)
        .isEqualTo(new MachineProfile("node0", 2, 40, 15, 5.0, 3, List.of(process)));
  }

  @Test
  void givesNoProfileWithoutTheFiles() throws IOException, InterruptedException {
    MachineProfiler profiler = new MachineProfiler("node0", new ProcFiles(root));

    assertThat(profiler.profileMachine(Duration.ofHours(1), () -> TARGETS)).isEmpty();
  }

  /** Core 0, which the run may not use, is always busy. */
  private void writeMachine(int second) throws IOException {
    writeFile(
        "stat",
        "cpu  9 9 9 9 9 9 9 9\ncpu0 %d 0 0 0 0 0 0 0\ncpu1 %d 0 %d 7 7 0 %d 0\ncpu2 0 0 0 7 7 0 0 %d\nctxt 1\n"
            .formatted(100 * second, 50 * second, 20 * second, 10 * second, 30 * second));
    writeFile(
        "pressure/io",
        "some avg10=0.00 total=%d\nfull avg10=0.00 total=0\n".formatted(50_000 * second));
    writeFile(
        "self/net/dev",
        "Inter-| Receive\n face |bytes\n  lo: 1 0 0 0 0 0 0 0 %d 0\neth0:1 0 0 0 0 0 0 0 %d 0\n"
            .formatted(1_000_000 * second, 2_000_000 * second));
  }

  private void writeThread(
      int threadId, String name, long runningMillis, long kernelTicks, long queuedMillis)
      throws IOException {
    writeFile(
        "7/task/%d/stat".formatted(threadId),
        "%d (%s) S 1 1 1 0 -1 0 0 0 0 0 99 %d 0\n".formatted(threadId, name, kernelTicks));
    writeFile(
        "7/task/%d/schedstat".formatted(threadId),
        "%d %d 1\n".formatted(runningMillis * 1_000_000, queuedMillis * 1_000_000));
  }

  private void writeFile(String name, String text) throws IOException {
    Files.createDirectories(root.resolve(name).getParent());
    Files.writeString(root.resolve(name), text);
  }
}
