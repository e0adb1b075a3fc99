package io.kestrel.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Times the audit of a data directory, from the page cache. It runs only when named with -Dtest.
 */
class AuditBenchmark {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"100, 50000", "1, 500000"})
  void measureAudit(int transfersPerRequest, int requestCount) throws IOException {
    SampleLedger sample = new SampleLedger();
    for (int count = 0; count < requestCount; count++) {
      sample.addTransfers(transfersPerRequest);
    }
    sample.writeFiles(directory);
    int entryCount = sample.entries.size();
    sample.entries.clear();
    for (int round = 0; round < 3; round++) {
      long startNanos = System.nanoTime();
      CommandResult result =
          CommandResult.runCommand(
              "audit",
              "--genesis",
              directory.resolve("genesis.toml"),
              "--data-directory",
              directory.resolve("data"));
      System.out.printf(
          "transfersPerRequest=%d: %d entries at %.0f entries/s%n",
          transfersPerRequest, entryCount, entryCount * 1e9 / (System.nanoTime() - startNanos));
      assertThat(result.exitCode()).isZero();
    }
  }
}
