package io.kestrel.cli.compatibility;

import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.client.state.ClientState;
import io.kestrel.client.state.StateFile;
import io.kestrel.server.config.GenesisFile;
import io.kestrel.server.local.PortReservations;
import io.kestrel.testkit.fixture.KestrelProcess;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens what the distribution of 0.1.0 wrote for a sandbox of three regions. Its ledger has limits,
 * a suspension, changes of keys and operators, a replaced voter and a pending one. The expected
 * values are that distribution's output.
 */
@Timeout(300)
class ReleasedSandboxTest {
  private static final String HEAD =
      "227:d27c5132b6cae63c4078545be15ab65e5f8ffdcea288aff3c3780c98b51a2a11";
  private static final String BACKUP_HEAD =
      "226:a931590a6cf142e13404f9691c747c2dc85913efc00136e53fa20a63ffb55ac3";

  private StoredLedger ledger;

  @BeforeEach
  void unpackArchive(@TempDir Path directory) throws IOException {
    ledger =
        StoredLedger.unpackArchive(
            KestrelProcess.CHECKOUT.resolve("cli/src/test/sandboxes/0.1.0.zip"), directory);
  }

  @Test
  void dataDirectoryPassesTheAuditBeforeAndAfterAReplicaUsesIt() throws Exception {
    assertAuditPasses(HEAD);
    OfflineReplica.assertRecovery(ledger, HEAD);
    assertAuditPasses(HEAD);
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
                BACKUP_HEAD))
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

    OfflineReplica.assertRecovery(ledger, BACKUP_HEAD);
    assertAuditPasses(BACKUP_HEAD);
  }

  @ParameterizedTest
  @CsvSource({
    "first-epoch, 13, ok",
    "over-limit, 225, transfer_limit_exceeded",
    "after-backup, 226, ok"
  })
  void receiptVerifies(String name, long position, String result) {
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
    assertThat(StoredLedger.formatTreeHead(state.readHead())).isEqualTo(HEAD);
  }

  @Test
  void proposalKeepsItsSignatures() {
    String description =
        runCommand("proposal", "show", ledger.directory().resolve("proposal.toml"));

    assertThat(description).contains("ResumeBank[bankId=6]");
    assertThat(description.lines()).filteredOn(line -> line.startsWith("Signed by")).hasSize(2);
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
