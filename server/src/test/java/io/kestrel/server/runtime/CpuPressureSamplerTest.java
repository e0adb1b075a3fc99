package io.kestrel.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuPressureSamplerTest {
  @TempDir Path directory;

  @Test
  void relatesTheWaitToTheRunTimeSinceThePreviousSample() throws IOException {
    Path file = Files.writeString(directory.resolve("schedstat"), "1000 250 7\n");
    CpuPressureSampler sampler = new CpuPressureSampler(file, () -> 1, () -> 0);
    assertThat(sampler.samplePercent()).isEqualTo(25);

    Files.writeString(file, "1100 550 9\n");

    assertThat(sampler.samplePercent()).isEqualTo(300);
    assertThat(sampler.samplePercent()).isZero();
  }

  @Test
  void workThatMovesToAnotherStageAddsNoPressure() throws IOException {
    Path file = Files.writeString(directory.resolve("schedstat"), "400 250 7\n");

    assertThat(new CpuPressureSampler(file, () -> 1, () -> 600).samplePercent()).isEqualTo(25);
  }

  @Test
  void reportsNoPressureWithoutStatistics() {
    assertThat(
            new CpuPressureSampler(directory.resolve("absent"), () -> 1, () -> 0).samplePercent())
        .isZero();
    assertThat(new CoreLoadSampler(directory).sampleShares().load()).isOne();
  }

  @Test
  void waitBesideIdleCoresIsLittlePressure() throws IOException {
    Path file = Files.writeString(directory.resolve("schedstat"), "1000 900 7\n");

    assertThat(new CpuPressureSampler(file, () -> 0.5, () -> 0).samplePercent()).isEqualTo(33);
    assertThat(new CpuPressureSampler(file, () -> 0.9, () -> 0).samplePercent()).isEqualTo(90);
  }

  @Test
  void loadCountsOnlyTheAllowedCoresSinceThePreviousSample() throws IOException {
    Files.writeString(
        Files.createDirectory(directory.resolve("self")).resolve("status"),
        "Name:\tjava\nCpus_allowed:\t00000001,00000002\nCpus_allowed_list:\t1,32\n");
    String template =
        """
        cpu  9 9 9 9 9 9 9 9 0 0
        cpu0 0 0 0 %d 0 0 0 0 0 0
        cpu1 %<d 0 0 100 0 0 0 0 %<d 0
        cpu32 0 0 0 0 %d 0 0 %<d 0 0
        intr 1 2
        """;
    CoreLoadSampler sampler = new CoreLoadSampler(directory);
    Files.writeString(directory.resolve("stat"), template.formatted(0, 0));
    assertThat(sampler.sampleShares().load()).isZero();

    Files.writeString(directory.resolve("stat"), template.formatted(100, 50));

    assertThat(sampler.sampleShares()).isEqualTo(new CoreLoadSampler.Shares(0.75, 0.25));
  }
}
