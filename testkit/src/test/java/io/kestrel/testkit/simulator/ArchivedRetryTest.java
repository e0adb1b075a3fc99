package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.Signer;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.disk.SimulatedStorage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A bank retries more archived transfers than a slow archive can deliver before their deadline. */
class ArchivedRetryTest extends ArchiveScenarioSteps {
  private static final int ARCHIVED_COUNT = 2_560;
  private static final int RETRY_STRIDE = 64;
  private static final Duration READ_DELAY = Duration.ofSeconds(3);

  @Test
  void backlogDelaysNoRetainedRetryAndEndsWithItsCalls() {
    runLayout = SimulatedStorage.SETTINGS.runLayout();
    startSmallNetwork(4);
    setNewArchive(FRANKFURT);
    growLedger(RETAINED_ENTRY_COUNT);
    simulation.getBanks().stopTraffic();
    List<Transfer> transfers =
        Stream.generate(() -> simulation.getBanks().submitNew(BANK_ID))
            .limit(ARCHIVED_COUNT + 300)
            .toList()
            .stream()
            .map(outcome -> ((Outcome.Saved) awaitResult(outcome)).receipt().getTransfer())
            .toList();
    waitUntilDropped(FRANKFURT, ARCHIVED_COUNT);
    Transfer retained = saveTransfer(FRANKFURT).getTransfer();
    Signer signer =
        Signer.create(FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(BANK_ID));
    // Unlike the simulation's banks, this client has the default timeout of 30 s.
    BankClient client =
        simulation
            .openCustomConnection("retrying", FRANKFURT, builder -> builder)
            .openBank(BANK_ID, 0, signer);
    simulation.getArchives().setDelay(FRANKFURT, READ_DELAY);

    List<CompletableFuture<Outcome>> retries =
        IntStream.range(0, ARCHIVED_COUNT / RETRY_STRIDE)
            .mapToObj(index -> client.submit(transfers.get(index * RETRY_STRIDE)))
            .toList();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(
            simulation.await("the retained retry", client.submit(retained), Duration.ofSeconds(1)))
        .isInstanceOf(Outcome.Saved.class);
    retries.forEach(this::awaitResult);
    simulation.runFor(READ_DELAY.multipliedBy(10));
    long readCount = getEventCount("archive_read");
    simulation.runFor(READ_DELAY.multipliedBy(3));
    assertThat(getEventCount("archive_read")).isEqualTo(readCount);
  }
}
