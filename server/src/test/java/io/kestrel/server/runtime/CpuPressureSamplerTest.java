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
    CpuPressureSampler sampler = new CpuPressureSampler(file);
    assertThat(sampler.samplePercent()).isEqualTo(25);

    Files.writeString(file, "1100 550 9\n");

    assertThat(sampler.samplePercent()).isEqualTo(300);
    assertThat(sampler.samplePercent()).isZero();
  }

  @Test
  void reportsNoPressureWithoutStatistics() {
    assertThat(new CpuPressureSampler(directory.resolve("absent")).samplePercent()).isZero();
  }
}
