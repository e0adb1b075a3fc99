package io.kestrel.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.support.GenesisFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The ledger records a key at positions 8 and 51, as version 0.4.0 could. */
class RepeatedKeyBackupTest {
  private final SampleLedger sample = new SampleLedger();

  @TempDir private Path directory;
  private Path backup;

  @BeforeEach
  void createLedger() throws IOException {
    backup = directory.resolve("backup");
    sample.addTransfers(50);
    sample.writeBackup(directory.resolve("earlier"), /* isCertified= */ true);
    sample.addRequest(new long[] {7}, SampleLedger.TIMESTAMP_MILLIS);
    sample.addTransfers(5);
    GenesisFile.write(directory.resolve("genesis.toml"), sample.genesis);
  }

  @Test
  void verifiesAndRecoversACertifiedBackupAndNamesTheFinding() throws IOException {
    sample.writeBackup(backup, /* isCertified= */ true);

    for (CommandResult result : runChecks()) {
      assertThat(result.exitCode()).as("%s", result).isZero();
      assertThat(result.output()).contains("Warning: the certified entry at position=51");
    }
    assertThat(runCommand("backup", "verify", "--json", backup).output())
        .containsPattern("\"position\" ?: ?51");
    assertThat(runCommand("audit", "--data-directory", backup).exitCode()).isEqualTo(1);
  }

  @Test
  void rejectsARepeatedKeyThatNoVotersHaveCertified() throws IOException {
    sample.writeBackup(backup, /* isCertified= */ false);

    CommandResult result = runCommand("backup", "verify", backup);

    assertThat(result.exitCode()).as("%s", result).isEqualTo(1);
    assertThat(result.errorOutput()).contains("position=51");
  }

  @Test
  void keepsTheUnprovedEntriesBeforeARepeatedKeyOfTheOnlySource() throws IOException {
    sample.writeBackup(backup, /* isCertified= */ false);

    CommandResult result = runCommand("recover", "inspect", "--json", backup);

    assertThat(result.output())
        .as("%s", result)
        .containsPattern("\"surviving_size\" ?: ?51\\b")
        .containsPattern("\"proved_size\" ?: ?0\\b")
        .containsPattern("(?s)\"loss_evidence\".*unproved position=51");
  }

  @Test
  void keepsOnlyTheProvedEntriesIfAnUnprovedOneRepeatsAKey() throws IOException {
    sample.writeBackup(backup, /* isCertified= */ false);

    CommandResult result =
        runCommand("recover", "inspect", "--json", directory.resolve("earlier"), backup);

    assertThat(result.output())
        .as("%s", result)
        .containsPattern("\"surviving_size\" ?: ?51\\b")
        .containsPattern("(?s)\"loss_evidence\".*unproved position=51");
  }

  private List<CommandResult> runChecks() {
    return List.of(
        runCommand("backup", "verify", backup),
        runCommand("recover", "inspect", "--full-audit", backup));
  }

  private CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(arguments), Stream.of("--genesis=" + directory.resolve("genesis.toml")))
            .toArray());
  }
}
