package io.kestrel.cli.compatibility;

import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.client.EntryReceipt;
import io.kestrel.client.TransferReceipt;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.storage.Backup;
import io.kestrel.storage.FileStorage;
import io.kestrel.support.GenesisFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** This version opens the data directory, and verifies the receipts, of each earlier one. */
@Timeout(300)
@ParameterizedClass
@MethodSource("listArchives")
class StoredLedgerTest {
  @Parameter private Path archive;
  private StoredLedger ledger;

  static List<Path> listArchives() throws IOException {
    return listFiles(StoredLedger.ARCHIVE_DIRECTORY);
  }

  @BeforeEach
  void unpackArchive(@TempDir Path directory) throws IOException {
    ledger = StoredLedger.unpackArchive(archive, directory);
  }

  @Test
  void receiptsVerifyAndMatchTheAuditedEntries() throws IOException {
    List<Object> audit = new ArrayList<>(List.of("audit", "--genesis", ledger.getGenesisFile()));
    audit.addAll(List.of("--data-directory", ledger.getDataDirectory()));
    audit.add("--checkpoint=" + Files.readString(ledger.getTreeHeadFile()));
    for (Path file : listFiles(ledger.getReceiptDirectory())) {
      boolean isOverdraft = file.toString().endsWith("overdraft");
      CommandResult result =
          CommandResult.runCommand("receipt", "verify", file, "--genesis", ledger.getGenesisFile());
      assertThat(result.exitCode()).isEqualTo(isOverdraft ? 1 : 0);
      assertThat(result.output())
          .startsWith(isOverdraft ? "Not paid, although the receipt is authentic" : "Valid")
          .contains(isOverdraft ? "insufficient_funds" : "result ok");
      audit.add(
          "--checkpoint="
              + StoredLedger.formatTreeHead(readReceipt(file).getCheckpoint().getTreeHead()));
    }

    assertThat(runCommand(audit.toArray())).contains("Audit passed");
    assertThat(ledger.getDataDirectory().resolve("entries"))
        .isDirectoryContaining("glob:**.segment")
        .isDirectoryContaining("glob:**.partial");
  }

  /** A replica would rebuild or fetch these unnoticed, so the stores are opened without one. */
  @Test
  void idIndexProofsAndEpochKeysAreReadable() throws IOException {
    Genesis genesis = GenesisFile.read(ledger.getGenesisFile());
    try (FileStorage files =
        FileStorage.open(ledger.getDataDirectory(), Runnable::run, Throwable::printStackTrace)) {
      ReplicaStorage storage = files.getStorage();
      MerkleFrontier frontier = new MerkleFrontier();
      FileStorage.scanEntries(ledger.getDataDirectory(), (_, entry) -> frontier.append(entry));
      storage.entries().reset(frontier);
      storage.idIndex().reset(frontier.getSize());
      assertThat(storage.idIndex().indexEntries(new PositionRange(0, frontier.getSize()))).isTrue();

      for (String name : List.of("before-join-payment", "after-join-overdraft")) {
        TransferReceipt receipt = readReceipt(ledger.getReceiptDirectory().resolve(name));
        TransferKey key = TransferKey.create(receipt.getBankId(), receipt.getTransfer().id());
        assertThat(storage.idIndex().findPositions(List.of(key)))
            .containsExactly(receipt.getPosition());
      }
      assertThat(ledger.getDataDirectory().resolve("id-index")).doesNotExist();
      Configuration configuration =
          ConfigurationProof.verifyChain(
              new SigningContext(Ed25519.INSTANCE, genesis.getNetworkId()),
              genesis.getConfigurations().getFirst(),
              storage.proofs().read(0, 0, 1));
      assertThat(configuration.epoch()).isEqualTo(1);
      assertThat(storage.epochKeys().listPublicKeys()).isNotEmpty();
    }
  }

  @Test
  void replicaRecoversTheLedgerFromItsSnapshotAndLog() throws Exception {
    String expectedHead = Files.readString(ledger.getTreeHeadFile());
    assertThat(Backup.open(ledger.getDataDirectory()).getSnapshot().frontier().getSize())
        .isPositive()
        .isLessThan(Long.parseLong(expectedHead.substring(0, expectedHead.indexOf(':'))));

    OfflineReplica.assertRecovery(ledger, expectedHead);
  }

  private static TransferReceipt readReceipt(Path file) throws IOException {
    ReceiptFile receiptFile = ByteReader.decode(Files.readAllBytes(file), ReceiptFile::decode);
    return (TransferReceipt) EntryReceipt.listEntries(receiptFile.receipt()).getFirst();
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }
}
