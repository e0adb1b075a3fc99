package io.kestrel.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.Returns;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.storage.disk.FileSystemDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Audits that continue after more than one ID run of entries. */
class IncrementalAuditTest {
  private static final int RUN_ENTRY_COUNT = 1 << 18;

  private final SampleLedger ledger = new SampleLedger();
  private TransferEntry original;
  private TransferEntry firstReturn;
  private TreeHead earlyHead;
  private int auditedSize;

  @TempDir private Path directory;

  @BeforeEach
  void auditPrefix() throws IOException {
    original = ledger.addTransfer(new Transfer(new UUID(1, 0), 1, 2, 100, "EUR", new byte[0]));
    firstReturn = ledger.addTransfer(createReturn(1, null));
    earlyHead = ledger.computeTreeHead();
    while (ledger.entries.size() < RUN_ENTRY_COUNT) {
      ledger.addTransfers(1000);
    }
    auditedSize = ledger.entries.size();
    assertThat(writeAndAudit().output()).contains("Audit passed").doesNotContain("Not reread");
  }

  @Test
  void reportsWhatAFullAuditDoesAndNamesWhatItSkipped() throws IOException {
    ledger.addTransfer(createReturn(2, firstReturn));
    ledger.addTransfer(createReturn(3, null), 1);
    ledger.changeEpoch();
    ledger.addTransfers(10);

    assertThat(writeAndAudit().output())
        .startsWith(runAudit().output().strip())
        .contains(
            "Audit passed",
            "at position " + auditedSize,
            "Not reread: the entries below position " + RUN_ENTRY_COUNT);
    assertThat(continueAudit("--checkpoint=3:" + earlyHead.root()).exitCode()).isZero();
    assertThat(continueAudit("--checkpoint=2:" + earlyHead.root()).output())
        .contains("up to size=2 differs");

    damageFile(directory.resolve("data/entries"), ".segment");
    assertThat(runAudit().exitCode()).isEqualTo(1);
    damageFile(directory.resolve("state"), "audit.state");
    assertThat(continueAudit().errorOutput()).contains("are damaged");
  }

  @Test
  void findsEachFaultThatInvolvesAnAuditedEntryAndKeepsItsState() throws IOException {
    Transfer wrongTotal = createReturn(2, firstReturn).withAction(new Action.Return(1, 100, 1, 0));
    Transfer wrongOriginal =
        createReturn(2, firstReturn).withAction(new Action.Return(1, 200, 1, 30));

    assertFinding(
        other -> other.addRequest(new long[] {7}, SampleLedger.TIMESTAMP_MILLIS),
        "also at position=10");
    assertFinding(
        other -> other.addRequest(new long[] {RUN_ENTRY_COUNT}, SampleLedger.TIMESTAMP_MILLIS),
        "also at position=262147");
    assertFinding(other -> other.addTransfer(wrongTotal), "no earlier entry records");
    assertFinding(other -> other.addTransfer(wrongOriginal), "does not reverse");
    assertFinding(other -> other.addTransfer(createReturn(2, null)), "also at position=2");
    assertFinding(
        other -> other.certifyRun(new IdRun(0, RUN_ENTRY_COUNT, Hash.ZERO)), "do not yield");
    assertFinding(
        other -> Collections.swap(other.entries, auditedSize - 1, auditedSize - 2), "differs");
    assertFinding(
        other -> other.entries.subList(auditedSize - 1000, auditedSize).clear(),
        "reached size=" + auditedSize);

    assertThat(writeAndAudit().output()).contains("Audit passed", "at position " + auditedSize);
  }

  @Test
  void continuesAnAuditThatEndedAtTheEndOfARun() throws IOException {
    while (ledger.entries.size() < 2 * RUN_ENTRY_COUNT) {
      ledger.addTransfers(Math.min(1000, 2 * RUN_ENTRY_COUNT - ledger.entries.size()));
    }
    assertThat(ledger.entries).hasSize(2 * RUN_ENTRY_COUNT);
    assertThat(writeAndAudit().output()).contains("Audit passed");

    assertFinding(
        other -> other.addRequest(new long[] {7}, SampleLedger.TIMESTAMP_MILLIS),
        "also at position=10");
    ledger.addTransfers(1);
    assertThat(writeAndAudit().output()).contains("Audit passed");
  }

  @Test
  void damagedRunNeverMakesAnIdNew() throws IOException {
    ledger.addRequest(new long[] {7}, SampleLedger.TIMESTAMP_MILLIS);
    Path run = findFile(directory.resolve("state"), ".run");
    byte[] bytes = Files.readAllBytes(run);
    Arrays.fill(bytes, 4096, bytes.length, (byte) 0);
    Files.write(run, bytes);

    assertThat(List.of(writeAndAudit(), continueAudit()))
        .allSatisfy(
            result -> {
              assertThat(result.errorOutput()).contains("are damaged: an ID run");
              assertThat(result.exitCode()).isEqualTo(1);
            });
  }

  private void assertFinding(Consumer<SampleLedger> fault, String reason) throws IOException {
    Runnable rollback = ledger.createSavepoint();
    fault.accept(ledger);
    CommandResult result = writeAndAudit();
    assertThat(result.output()).contains(reason);
    assertThat(result.exitCode()).isEqualTo(1);
    rollback.run();
  }

  private Transfer createReturn(long id, @Nullable TransferEntry previous) {
    return Returns.createReturn(new UUID(1, id), 30, new byte[0], 1, original, previous);
  }

  private CommandResult writeAndAudit() throws IOException {
    if (Files.deleteIfExists(directory.resolve("genesis.toml"))) {
      PathUtils.deleteDirectory(directory.resolve("data"));
    }
    ledger.writeFiles(directory);
    return continueAudit();
  }

  private CommandResult continueAudit(String... options) {
    return runAudit(
        Stream.concat(
                Stream.of("--state-directory=" + directory.resolve("state")), Stream.of(options))
            .toArray(String[]::new));
  }

  private CommandResult runAudit(String... options) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(
                    "audit",
                    "--genesis=" + directory.resolve("genesis.toml"),
                    "--data-directory=" + directory.resolve("data")),
                Stream.of(options))
            .toArray());
  }

  private static void damageFile(Path parent, String suffix) throws IOException {
    Path file = findFile(parent, suffix);
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  private static Path findFile(Path parent, String suffix) {
    return parent.resolve(new FileSystemDirectory(parent).listFiles(suffix).getFirst());
  }
}
