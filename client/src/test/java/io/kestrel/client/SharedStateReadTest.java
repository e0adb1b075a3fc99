package io.kestrel.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.scripted.ScriptedNetwork;
import io.kestrel.client.state.StateFile;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The processes of a state file share one lower bound on their reads. */
class SharedStateReadTest extends ScriptedTestBase {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "false, false", "true, false"})
  void readsNothingBehindAReceiptOfAnotherProcess(boolean isStale, boolean isStateSaved)
      throws IOException {
    network = createNetwork(4);
    ScriptedNetwork lagging = network;
    BankClient gateway = openSharingBank();
    await(gateway.getLedgerHead());
    if (isStale) {
      getHome().loseQuorum();
    }
    // The other process reaches voters that have executed more.
    network = createNetwork(4);
    Transfer transfer = createTransfer(1);
    if (!isStateSaved) {
      Files.createDirectory(directory.resolve("state.tmp"));
    }
    assertSaved(openSharingBank().submit(transfer), Duration.ofSeconds(1));
    Files.deleteIfExists(directory.resolve("state.tmp"));

    assertFails(gateway.getLedgerHead(), ErrorCode.DEADLINE_EXCEEDED);

    lagging.recordTransfer(BANK_ID, transfer);
    assertThat(await(gateway.getLedgerHead()).value().size()).isEqualTo(1);
  }

  @Test
  void savesTheLedgerOfAnEmptyFeedPage() throws IOException {
    network.recordTransfer(BANK_ID, createTransfer(1));

    Verified<List<TransferReceipt>> page = await(openSharingBank().openFeed(1).readAvailable());

    assertThat(page.value()).isEmpty();
    assertThat(directory.resolve("state")).exists();
    assertThat(requireNonNull(new StateFile(directory.resolve("state")).load()).readHead())
        .isEqualTo(page.checkpoint().getTreeHead());
  }

  @Test
  void savesARetirementBeforeACallWithoutAProofReturns() throws IOException {
    network.retireCluster(1, 0);
    RegionConnection connection =
        openConnection(createBuilder().stateFile(directory.resolve("state")));

    await(connection.openOperator(network.getBankSigner(BANK_ID, 0)).getStatus());

    assertThat(directory.resolve("state")).exists();
    assertThat(requireNonNull(new StateFile(directory.resolve("state")).load()).clusters())
        .anyMatch(cluster -> cluster.getClusterId() == 1 && cluster.isRetired());
  }

  private BankClient openSharingBank() {
    return openBank(createBuilder().stateFile(directory.resolve("state")));
  }
}
