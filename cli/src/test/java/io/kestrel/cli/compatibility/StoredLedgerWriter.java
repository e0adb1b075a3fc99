package io.kestrel.cli.compatibility;

import static io.kestrel.cli.compatibility.StoredLedger.REGION;
import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.cli.training.EmbeddedNetwork;
import io.kestrel.core.store.EntryStore;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.server.config.ReplicaConfiguration;
import io.kestrel.server.local.Polling;
import io.kestrel.storage.Backup;
import io.kestrel.storage.FileStorage;
import io.kestrel.support.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Writes a fixture for {@link StoredLedgerTest}; docs/process-tests.md has the command. */
@EnabledIfSystemProperty(named = StoredLedgerWriter.NAME_PROPERTY, matches = ".+")
class StoredLedgerWriter {
  static final String NAME_PROPERTY = "ledger.name";

  private static final String JOINER = "lagos-5";

  /** More than one block of a segment. */
  private static final int TRANSFER_COUNT_PER_PHASE = 150;

  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void writeFixture(@TempDir Path networkDirectory, @TempDir Path fixtureDirectory)
      throws IOException, InterruptedException {
    StoredLedger ledger = new StoredLedger(fixtureDirectory);
    Files.createDirectory(ledger.getReceiptDirectory());
    try (EmbeddedNetwork network = new EmbeddedNetwork(networkDirectory)) {
      network.start(REGION, "sydney");
      network.admitBank(7, "bank", REGION, "--account=1", "--count=2", "--credit-limit=1000");
      submitTransfers(network, ledger, "before-join");
      Path memberFile = network.createReplica(REGION, JOINER);
      network.startReplica(JOINER);
      network.runApprovedCommand("member", "replace", "lagos-4", memberFile);
      network.stopReplica("lagos-4");
      long indexedPosition = submitTransfers(network, ledger, "after-join");
      // An admission causes a snapshot, which also writes the ID index to disk.
      network.runApprovedCommand(
          "member", "add", network.createReplica(REGION, "lagos-6"), "--no-wait");
      Path joinerDirectory = network.readConfiguration(JOINER).dataDirectory();
      assertThat(
              Polling.waitUntil(() -> readSnapshotSize(joinerDirectory) > indexedPosition, TIMEOUT))
          .isTrue();
      long lastPosition = submitTransfers(network, ledger, "after-snapshot");

      ReplicaConfiguration joiner = network.readConfiguration(JOINER);
      assertThat(Polling.waitUntil(() -> readJoinerLedgerSize(network) > lastPosition, TIMEOUT))
          .isTrue();
      network.stopReplica(JOINER);
      assertThat(readSnapshotSize(joinerDirectory))
          .as("size of the newest snapshot; a periodic one left no entry to replay, so run again")
          .isLessThanOrEqualTo(lastPosition);
      copyFiles(joiner, ledger);
    }
    ledger.writeArchive(
        Files.createDirectories(StoredLedger.ARCHIVE_DIRECTORY)
            .resolve(System.getProperty(NAME_PROPERTY) + ".zip"));
  }

  private static long readSnapshotSize(Path dataDirectory) {
    try {
      return Backup.open(dataDirectory).getSnapshot().frontier().getSize();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Keeps the receipts of a payment and of an overdraft, and returns the last position. */
  private static long submitTransfers(EmbeddedNetwork network, StoredLedger ledger, String phase)
      throws IOException {
    Path profile = network.getFile("bank.toml");
    Path file =
        Files.writeString(
            network.getFile(phase + ".csv"),
            "from,to,amount,currency\n" + "1,2,0.01,EUR\n".repeat(TRANSFER_COUNT_PER_PHASE));
    runCommand("transfer", "submit", "--file", file, "--batch", phase, "--profile", profile);
    submitTransfer(profile, "12.50", ledger.getReceiptDirectory().resolve(phase + "-payment"));
    return submitTransfer(
        profile, "5000", ledger.getReceiptDirectory().resolve(phase + "-overdraft"));
  }

  private static long submitTransfer(Path profile, String amount, Path receiptFile) {
    CommandResult result =
        CommandResult.runCommand(
            "transfer",
            "submit",
            "--json",
            "--from=1",
            "--to=2",
            "--currency=EUR",
            "--reference=invoice-7",
            "--amount=" + amount,
            "--receipt-file=" + receiptFile,
            "--profile=" + profile);
    assertThat(receiptFile).as(result.toString()).exists();
    return Json.parseLeniently(result.output()).at("/transfer/position").longValue();
  }

  /** Asks the replica, because its last entries reach the disk only with a snapshot or a stop. */
  private static long readJoinerLedgerSize(EmbeddedNetwork network) {
    CommandResult status =
        CommandResult.runCommand(network.addProfile("status", "--json", "--region", REGION));
    return Json.parseLeniently(status.output())
        .at("/0/voters")
        .valueStream()
        .filter(voter -> voter.path("name").asString().equals(JOINER))
        .mapToLong(voter -> voter.path("ledger_size").asLong(0))
        .sum();
  }

  private static void copyFiles(ReplicaConfiguration replica, StoredLedger ledger)
      throws IOException {
    Files.copy(replica.genesisFile(), ledger.getGenesisFile());
    Files.copy(replica.identityKeyFile(), ledger.getIdentityKeyFile());
    PathUtils.copyDirectory(replica.dataDirectory(), ledger.getDataDirectory());
    List<byte[]> entries = readEntries(ledger.getDataDirectory());
    Files.writeString(
        ledger.getTreeHeadFile(),
        StoredLedger.formatTreeHead(computeFrontier(entries).getTreeHead()));
    storeWithLateBackfill(ledger.getDataDirectory(), entries);
  }

  /**
   * Stores the entries again, as a joiner does whose backfill ends after its first cut. That seals
   * a segment file, which would otherwise take 65,536 entries.
   */
  private static void storeWithLateBackfill(Path dataDirectory, List<byte[]> entries)
      throws IOException {
    List<byte[]> history = entries.subList(0, TRANSFER_COUNT_PER_PHASE);
    PathUtils.deleteDirectory(dataDirectory.resolve("entries"));
    CompletableFuture<Void> flushed = new CompletableFuture<>();
    try (FileStorage files =
        FileStorage.open(dataDirectory, Runnable::run, flushed::completeExceptionally)) {
      EntryStore store = files.getStorage().entries();
      store.reset(computeFrontier(history));
      entries.stream().skip(history.size()).forEach(entry -> store.append(entry, 0, entry.length));
      store.flush(() -> flushed.complete(null));
      flushed.join();
      store.fillMissingRange(0, history, _ -> {});
    }
  }

  private static List<byte[]> readEntries(Path dataDirectory) {
    List<byte[]> entries = new ArrayList<>();
    FileStorage.scanEntries(dataDirectory, (_, entry) -> entries.add(entry));
    return entries;
  }

  private static MerkleFrontier computeFrontier(List<byte[]> entries) {
    MerkleFrontier frontier = new MerkleFrontier();
    entries.forEach(frontier::append);
    return frontier;
  }
}
