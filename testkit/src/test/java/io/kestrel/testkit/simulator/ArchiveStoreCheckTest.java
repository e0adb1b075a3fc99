package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.store.ArchiveOwner;
import io.kestrel.core.store.EntryStore;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.storage.archive.ObjectStores;
import io.kestrel.storage.disk.ByteRangeSource;
import io.kestrel.testkit.disk.SimulatedObjectStore;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stores that respond, and yet must not be relied on. */
@Execution(ExecutionMode.CONCURRENT)
class ArchiveStoreCheckTest extends ArchiveScenarioSteps {
  @Test
  void uploadWithoutVersionsIsNotRecordedInAWriteOnceBucket() {
    startSmallNetwork(4);
    var location = new ArchiveLocation("http://127.0.0.1:1/bucket?region=test");
    simulation.getArchives().initializeStore(location, FRANKFURT);
    var _ = simulation.getArchives().setArchive(FRANKFURT, location, RETAINED_ENTRY_COUNT);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(getArchiveStatus(FRANKFURT).problem()).isEmpty();

    simulation.getArchives().getStore(location).setMutable(true);
    growLedger(500);

    runUntil("the report", () -> getArchiveStatus(FRANKFURT).problem().contains("write-once"));
    assertThat(getArchiveStatus(FRANKFURT).heldSize()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void storeIsUsedOnlyByTheNetworkThatItNames(boolean isOwnNetwork) {
    startSmallNetwork(4);
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    store.deleteObjects("owner");
    Hash networkId = isOwnNetwork ? simulation.getGenesis().getNetworkId() : Hash.ZERO;
    var owner = new ArchiveOwner(simulation.getRegions().get(FRANKFURT), networkId);
    var _ = ObjectStores.assignStore(store, owner.formatText());

    growLedger(500);
    simulation.runFor(TIME_TO_VOTE);

    assertThat(getArchiveStatus(FRANKFURT).problem().isEmpty()).isEqualTo(isOwnNetwork);
    assertThat(getArchiveStatus(FRANKFURT).heldSize() > 0).isEqualTo(isOwnNetwork);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherNetworksClaimOnAStoreWithoutANetworkIdCountsOnlyBeforeTheFirstRecord(
      boolean hasRecords) {
    startSmallNetwork(4);
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    String regionName = simulation.getRegions().get(FRANKFURT);
    store.deleteObjects("owner");
    var _ = ObjectStores.assignStore(store, regionName);
    if (hasRecords) {
      dropFirstRun(FRANKFURT);
      assertThat(store.listNames("network")).as("the voters' claim").hasSize(1);
      store.deleteObjects("network");
    }

    store.createObject(
        "network",
        ByteRangeSource.wrap(
            new ArchiveOwner(regionName, Hash.ZERO).formatText().getBytes(StandardCharsets.UTF_8)));
    growLedger(2_000);
    simulation.runFor(TIME_TO_VOTE);

    assertThat(getArchiveStatus(FRANKFURT).problem().isEmpty()).isEqualTo(hasRecords);
    assertThat(getArchiveStatus(FRANKFURT).heldSize() > 1_500).isEqualTo(hasRecords);
  }

  @Test
  void noRegionDeletesEntriesWhileAnotherRegionsStoreIsDown() {
    startSmallNetwork(4, 4);
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    ArchiveLocation other = simulation.getArchives().createStore(SINGAPORE);
    var _ = simulation.getArchives().setArchive(SINGAPORE, other, 1_000);
    dropFirstRun(FRANKFURT);
    store.setDown(true);
    simulation.runFor(TIME_TO_VOTE);
    EntryStore entries = getLeader(SINGAPORE).getStorage().entries();
    long firstPosition = entries.getFirstFilePosition();

    growLedger(2_500);
    simulation.runFor(TIME_TO_VOTE);

    assertThat(entries.getFirstFilePosition()).isEqualTo(firstPosition);
    assertThat(getArchiveStatus(SINGAPORE).overdueEntryCount()).isGreaterThan(1_000);
    store.setDown(false);
    runUntil("the deletion", () -> entries.getFirstFilePosition() > 1_000);
  }

  @Test
  void noRegionDeletesEntriesWhileTheStoreOfARegionThatDroppedNothingIsDown() {
    startSmallNetwork(4, 4);
    var _ =
        simulation
            .getArchives()
            .setArchive(FRANKFURT, simulation.getArchives().createStore(FRANKFURT), 2_000);
    growLedger(1_300);
    runUntil("the upload", () -> getArchiveStatus(FRANKFURT).heldSize() > 1_000);
    simulation
        .getArchives()
        .getStore(
            requireNonNull(simulation.getArchives().getHistory(FRANKFURT).archive()).location())
        .setDown(true);

    setNewArchive(SINGAPORE);
    waitUntilDropped(SINGAPORE, 512);
    simulation.runFor(TIME_TO_VOTE);

    assertThat(getArchiveStatus(FRANKFURT).retentionFloor()).isZero();
    assertThat(getLeader(SINGAPORE).getStorage().entries().getFirstFilePosition()).isZero();
  }

  @Test
  void refillReadsNoFormerStoreThatDoesNotRespond() {
    startSmallNetwork(4, 4);
    SimulatedObjectStore former = setNewArchive(FRANKFURT);
    dropFirstRun(FRANKFURT);
    former.setDown(true);
    simulation.runFor(TIME_TO_VOTE);
    int callCount = former.getSegmentCallCount();

    setNewArchive(FRANKFURT);
    waitUntilIntact(FRANKFURT);

    assertThat(former.getSegmentCallCount()).isEqualTo(callCount);
  }

  @Test
  void failingUploadIsReported() {
    startSmallNetwork(4);
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    simulation.runFor(Duration.ofSeconds(3));

    store.setFull(true);
    growLedger(500);

    runUntil("the report", () -> getArchiveStatus(FRANKFURT).problem().contains("upload fails"));
    store.setFull(false);
    runUntil("its end", () -> getArchiveStatus(FRANKFURT).problem().isEmpty());
  }

  @Test
  void storeThatLosesEachUploadIsReportedAndNotFilled() {
    startSmallNetwork(4);
    growLedger(200);
    simulation.getBanks().stopTraffic();
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    store.setNewObjectsUnreadable(true);

    simulation.runFor(Duration.ofMinutes(5));

    assertThat(getArchiveStatus(FRANKFURT).problem()).contains("could not be read back");
    assertThat(store.listNames("segment-0.")).hasSizeLessThanOrEqualTo(4 * 6);
  }
}
