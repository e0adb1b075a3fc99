package io.kestrel.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.storage.FileStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdRunAuditTest {
  private static final int RANGE_ENTRY_COUNT = 1 << 18;

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void auditAcceptsOnlyTheRunThatLedgerIndexBuilds(boolean isGenuine) throws IOException {
    SampleLedger ledger = new SampleLedger();
    while (ledger.entries.size() < RANGE_ENTRY_COUNT) {
      ledger.addTransfers(1000);
    }
    ledger.writeFiles(directory);
    for (int count = 0; count < 2; count++) {
      assertThat(runCommand("ledger", "index").output())
          .contains("Indexed " + ledger.entries.size() + " entries");
    }
    IdRun run;
    try (FileStorage storage =
        FileStorage.open(directory.resolve("data"), Runnable::run, Throwable::printStackTrace)) {
      run = storage.getStorage().idIndex().listLocalRuns().getFirst();
      assertThat(runCommand("ledger", "index").toString()).contains("is in use");
    }

    ledger.certifyRun(isGenuine ? run : new IdRun(run.start(), run.end(), Hash.ZERO));
    Files.delete(directory.resolve("genesis.toml"));
    ledger.writeFiles(directory);

    assertThat(ledger.entries)
        .last()
        .matches(entry -> EntryLayout.getKind(entry) == EntryKind.COMMAND);
    CommandResult audit = runCommand("audit");
    assertThat(audit.toString()).contains(isGenuine ? "Audit passed" : "its entries do not yield");
    assertThat(audit.exitCode()).isEqualTo(isGenuine ? 0 : 1);
  }

  private CommandResult runCommand(String... words) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(words),
                Stream.of(
                    "--genesis=" + directory.resolve("genesis.toml"),
                    "--data-directory=" + directory.resolve("data")))
            .toArray());
  }
}
