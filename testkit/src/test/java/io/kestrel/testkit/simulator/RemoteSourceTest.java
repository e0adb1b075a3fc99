package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A voter needs data of the history that no peer of its region serves. */
class RemoteSourceTest extends ArchiveScenarioSteps {
  @Test
  void voterOfALargeRegionFetchesSegmentRootsFromAnotherRegion() {
    startSmallNetwork(10, 4);
    setNewArchive(FRANKFURT);
    dropFirstRun(FRANKFURT);
    simulation.runFor(LONG_OUTAGE);
    interceptor.setRule(
        transmission ->
            transmission.deliverInstead(
                transmission.getMessage() instanceof SyncResponse.Roots
                        && transmission.sender().getClusterId() == FRANKFURT
                    ? new SyncResponse.Unavailable()
                    : transmission.getMessage()));
    SimulatedReplica voter = listFollowers(FRANKFURT).getFirst();

    voter.restartOnDisk(new SimulatedDisk());
    waitUntilVoting(voter);

    waitUntilComplete(voter);
    assertServesAllEntries(voter);
  }

  @Test
  void checkOfLookupsEndsForAProcessThatAFaultStops() {
    startSmallNetwork(4);
    growLedger(2 * FINAL_RUN_ENTRY_COUNT);
    simulation.runFor(LONG_OUTAGE);
    SimulatedReplica voter = listFollowers(FRANKFURT).getFirst();
    interceptor.setRule(
        SyncInterceptor.dropOldEntries(
            transmission -> {
              if (!(transmission.getMessage() instanceof SyncResponse.RunBlocks)) {
                transmission.deliver();
              }
            }));
    voter.restartOnDisk(new SimulatedDisk());
    runUntil("known IDs", () -> isVoting(voter) && getSyncStatus(voter).knowsAllIds());
    long requestCount = getEventCount("id_blocks_requested");
    simulation.getEvents().schedule(Duration.ofSeconds(1).toNanos(), voter::kill);

    IndexChecker.checkResolvedIds(simulation, TIMEOUT);

    assertThat(getEventCount("id_blocks_requested")).isGreaterThan(requestCount);
    assertThat(voter.isRunning()).isFalse();
  }
}
