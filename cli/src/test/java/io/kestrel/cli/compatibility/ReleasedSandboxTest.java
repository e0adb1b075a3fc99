package io.kestrel.cli.compatibility;

import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.client.state.ClientState;
import io.kestrel.client.state.StateFile;
import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.server.local.PortReservations;
import io.kestrel.storage.Backup;
import io.kestrel.storage.FileStorage;
import io.kestrel.support.GenesisFile;
import io.kestrel.testkit.fixture.KestrelProcess;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens what a released distribution wrote for a sandbox of three regions. Each ledger has limits,
 * a suspension and a replaced voter; that of 0.1.0 also has changes of keys and operators, and a
 * pending voter. That of 0.3.0 has paid the archive's {@code files}. The expected values are that
 * distribution's output.
 */
@Timeout(300)
@ParameterizedClass
@CsvSource({
  "0.1.0, 227:d27c5132b6cae63c4078545be15ab65e5f8ffdcea288aff3c3780c98b51a2a11,"
      + " 226:a931590a6cf142e13404f9691c747c2dc85913efc00136e53fa20a63ffb55ac3, 225",
  "0.2.0, 223:39998cbfe857e71cbef50ac21ea3f0ad1c5748a938d948ba013f8fab5b475237,"
      + " 222:86724e6d0b1ccd4628149347ad43bf2be9d2cbc4ace7c6ad421cb385770d8a87, 221",
  "0.3.0, 59:5befbfacfc1ed24837845ffbc5c7a13d693dfbdae45dca79e1f296b6f4a8fbfc,"
      + " 58:1cdd9edad52dcf8b2fb3c3062e02d20e0b0f26177200d5bc00fcef90d38075ca, 57"
})
class ReleasedSandboxTest {
  @Parameter(0)
  private String version;

  @Parameter(1)
  private String head;

  @Parameter(2)
  private String backupHead;

  @Parameter(3)
  private long overLimitPosition;

  private StoredLedger ledger;

  @BeforeEach
  void unpackArchive(@TempDir Path directory) throws IOException {
    ledger = StoredLedger.unpackArchive(getArchive(), directory);
  }

  @Test
  void dataDirectoryPassesTheAuditBeforeAndAfterAReplicaUsesIt() throws Exception {
    assertAuditPasses(head);
    OfflineReplica.assertRecovery(ledger, head);
    assertAuditPasses(head);
  }

  @Test
  void backupVerifiesAndRestoresAReplica() throws Exception {
    Path backup = ledger.directory().resolve("backup");
    assertThat(
            runCommand(
                "backup",
                "verify",
                backup,
                "--genesis",
                ledger.getGenesisFile(),
                "--checkpoint",
                backupHead))
        .startsWith("The backup is valid");

    PathUtils.deleteDirectory(ledger.getDataDirectory());
    try (PortReservations ports = new PortReservations()) {
      runCommand(
          "backup",
          "restore",
          backup,
          "--config",
          OfflineReplica.writeConfiguration(ledger, ports));
    }

    OfflineReplica.assertEmptyLedger(ledger);
    assertAuditPasses(backupHead);

    // This replica has no peers, so the test supplies their snapshot.
    PathUtils.copyDirectory(
        backup.resolve("snapshots"), ledger.getDataDirectory().resolve("snapshots"));
    OfflineReplica.assertRecovery(ledger, backupHead);
    assertAuditPasses(backupHead);
  }

  @Test
  void backupOpensOnAFileSystemThatCannotSyncADirectory() throws IOException {
    try (FileSystem archive =
        FileSystems.newFileSystem(getArchive(), Map.of("accessMode", "readOnly"))) {
      Snapshot snapshot = Backup.open(archive.getPath("/backup")).getSnapshot();

      assertThat(StoredLedger.formatTreeHead(snapshot.frontier().getTreeHead()))
          .isEqualTo(backupHead);
    }
  }

  @Test
  void backupOfAnOutdatedLedgerFailsIfItsReplicaRunsAndWarnsOtherwise() throws IOException {
    try (PortReservations ports = new PortReservations()) {
      Path configuration = OfflineReplica.writeConfiguration(ledger, ports);
      Path directory = ledger.directory();
      assertThat(
              runCommand(
                  "backup", "create", directory.resolve("stopped"), "--config", configuration))
          .contains("Warning: the backup is stale");

      try (var _ = FileStorage.open(ledger.getDataDirectory(), Runnable::run, Assertions::fail)) {
        CommandResult result =
            CommandResult.runCommand(
                "backup", "create", directory.resolve("running"), "--config", configuration);

        assertThat(result.errorOutput()).contains("the backup is stale");
        assertThat(result.exitCode()).isEqualTo(1);
      }
    }
  }

  @Test
  void receiptsVerify() {
    assertReceiptVerifies("first-epoch", 13, "ok");
    assertReceiptVerifies("over-limit", overLimitPosition, "transfer_limit_exceeded");
    assertReceiptVerifies("after-backup", overLimitPosition + 1, "ok");
  }

  private void assertReceiptVerifies(String name, long position, String result) {
    assertThat(
            CommandResult.runCommand(
                    "receipt",
                    "verify",
                    ledger.getReceiptDirectory().resolve(name),
                    "--genesis",
                    ledger.getGenesisFile())
                .output())
        .startsWith(result.equals("ok") ? "Valid" : "Not paid, although the receipt is authentic")
        .containsIgnoringCase("position " + position)
        .contains("result " + result);
  }

  @Test
  void clientStateKeepsItsEpochAndItsReadHead() throws IOException {
    ClientState state = new StateFile(ledger.directory().resolve("client.state")).load();

    assertThat(state.networkId())
        .isEqualTo(GenesisFile.read(ledger.getGenesisFile()).getNetworkId());
    assertThat(state.findCluster(1).configuration().epoch()).isEqualTo(1);
    assertThat(StoredLedger.formatTreeHead(state.readHead())).isEqualTo(head);
  }

  @Test
  void proposalKeepsItsSignatures() {
    String description =
        runCommand("proposal", "show", ledger.directory().resolve("proposal.toml"));

    assertThat(description).contains("resume_bank(bank_id=6)");
    assertThat(description.lines()).filteredOn(line -> line.startsWith("Signed by")).hasSize(2);
  }

  private Path getArchive() {
    return KestrelProcess.CHECKOUT.resolve("cli/src/test/sandboxes/" + version + ".zip");
  }

  private void assertAuditPasses(String expectedHead) {
    assertThat(
            runCommand(
                "audit",
                "--genesis",
                ledger.getGenesisFile(),
                "--data-directory",
                ledger.getDataDirectory(),
                "--checkpoint",
                expectedHead))
        .contains("Audit passed");
  }
}
