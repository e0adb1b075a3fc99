package io.kestrel.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.storage.entries.IntactBlockScanner;
import io.kestrel.storage.entries.SegmentLayout;
import io.kestrel.support.GenesisFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The daily {@code backup verify} of a ledger that is longer than one ID run. */
class IncrementalVerificationTest {
  @Test
  void keepsAFindingInTheStateDirectory(@TempDir Path directory) throws IOException {
    SampleLedger sample = new SampleLedger();
    sample.addTransfers(50);
    sample.addRequest(new long[] {7}, SampleLedger.TIMESTAMP_MILLIS);
    while (sample.entries.size() < 280_000) {
      sample.addTransfers(1000);
    }
    Path backup = directory.resolve("backup");
    sample.writeBackup(backup, /* isCertified= */ true);
    GenesisFile.write(directory.resolve("genesis.toml"), sample.genesis);
    String genesis = "--genesis=" + directory.resolve("genesis.toml");
    String state = "--state-directory=" + directory.resolve("state");

    for (int run = 0; run < 2; run++) {
      assertThat(CommandResult.runCommand("backup", "verify", backup, genesis, state).output())
          .contains("The backup is valid", "position=51 has a finding");
    }
    CommandResult audit =
        CommandResult.runCommand("audit", "--data-directory", backup, genesis, state);

    assertThat(audit.output()).contains("failed at position=51");
    assertThat(audit.exitCode()).isEqualTo(1);
  }

  @Test
  void findsDamageInAFileThatAnEarlierRunHasAudited(@TempDir Path directory) throws IOException {
    SampleLedger sample = new SampleLedger();
    while (sample.entries.size() < 280_000) {
      sample.addTransfers(1000);
    }
    Path backup = directory.resolve("backup");
    Path genesis = directory.resolve("genesis.toml");
    sample.writeBackup(backup, /* isCertified= */ true);
    GenesisFile.write(genesis, sample.genesis);
    Object[] verification = {
      "backup",
      "verify",
      backup,
      "--genesis",
      genesis,
      "--state-directory",
      directory.resolve("state")
    };
    assertThat(CommandResult.runCommand(verification).exitCode()).isZero();
    assertThat(CommandResult.runCommand(verification).output())
        .contains("the entries below position 262144");
    Path file =
        backup.resolve(
            "entries", IntactBlockScanner.formatFileName(SegmentLayout.DEFAULT.getSegmentRange(1)));
    byte[] intact = Files.readAllBytes(file);

    for (int offset : new int[] {5_000, intact.length - 100}) {
      byte[] damaged = intact.clone();
      damaged[offset] ^= 1;
      Files.write(file, damaged);

      CommandResult result = CommandResult.runCommand(verification);

      assertThat(result.errorOutput()).as("offset=%d", offset).contains("is damaged");
      assertThat(result.exitCode()).isEqualTo(1);
    }

    SampleLedger fork = new SampleLedger();
    fork.addTransfers(1);
    while (fork.entries.size() < 140_000) {
      fork.addTransfers(1000);
    }
    fork.writeBackup(directory.resolve("fork"), /* isCertified= */ true);
    for (Path replacement :
        List.of(
            file.resolveSibling(
                IntactBlockScanner.formatFileName(SegmentLayout.DEFAULT.getSegmentRange(2))),
            directory.resolve("fork").resolve(backup.relativize(file)))) {
      Files.write(file, Files.readAllBytes(replacement));

      CommandResult result = CommandResult.runCommand(verification);

      assertThat(result.errorOutput()).as("%s", replacement).contains("is damaged");
      assertThat(result.exitCode()).isEqualTo(1);
    }
  }
}
