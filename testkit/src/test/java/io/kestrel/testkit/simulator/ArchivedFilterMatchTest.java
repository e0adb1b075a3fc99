package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.core.store.IdRows;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.RunFilter;
import io.kestrel.core.store.RunManifest;
import io.kestrel.core.store.SecondFilter;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.storage.DirectoryStorage;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.testkit.disk.SimulatedObjectStore;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A new ID matches the filter of an archived run, while no archive is reachable. */
@Execution(ExecutionMode.CONCURRENT)
class ArchivedFilterMatchTest extends ArchiveScenarioSteps {
  private TransferReceipt oldReceipt;
  private SimulatedObjectStore store;

  @BeforeEach
  void archiveFirstRun() {
    oldReceipt = startSmallNetwork(4);
    store = setNewArchive(FRANKFURT);
    dropFirstRun(FRANKFURT);
    simulation.getBanks().stopTraffic();
    simulation.runFor(TIME_TO_VOTE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newIdIsPaid(boolean replacesVoters) {
    store.setDown(true);
    for (SimulatedReplica voter :
        replacesVoters ? simulation.getVoters(FRANKFURT) : List.<SimulatedReplica>of()) {
      waitUntilVoting(replaceMember(voter));
      switchOff(voter);
      simulation.runFor(Duration.ofSeconds(2));
    }

    assertMatchingIdIsPaid();
    store.setDown(false);
    assertRetryKeepsPosition(oldReceipt);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lostOrDamagedSecondFiltersHideNoIdAndAreBuiltAgain(boolean isLost) {
    for (SimulatedReplica voter : simulation.getVoters(FRANKFURT)) {
      Directory directory =
          voter.getDisk().getRoot().openSubdirectory(DirectoryStorage.ID_INDEX_DIRECTORY);
      for (String name : directory.listFiles(".second")) {
        try (DiskFile file = directory.openForWriting(name)) {
          file.write(0, new byte[(int) file.getSize()], (int) file.getSize());
        }
        if (isLost) {
          directory.delete(name);
        }
      }
      restartReplica(voter);
      waitUntilVoting(voter);
      assertThat(
              voter
                  .getStorage()
                  .idIndex()
                  .findPositions(
                      List.of(TransferKey.create(BANK_ID, oldReceipt.getTransfer().id()))))
          .doesNotContain(TransferIdIndex.ABSENT);
    }

    assertRetryKeepsPosition(oldReceipt);
    simulation.runFor(TIME_TO_VOTE);
    store.setDown(true);
    assertMatchingIdIsPaid();
  }

  @Test
  @ExpectedToFail(
      value = "only the archive has the keys that could refute a match of both filters",
      withExceptions = AssertionError.class)
  void newIdThatMatchesBothFiltersIsPaid() {
    store.setDown(true);
    UUID id = streamMatchingIds().findFirst().orElseThrow();
    simulation.getVoters(FRANKFURT).forEach(voter -> addToSecondFilter(voter, id));

    var outcome = simulation.getBanks().submit(BANK_ID, oldReceipt.getTransfer().withId(id));
    simulation.runFor(TIME_TO_VOTE);

    assertThat(outcome).isCompletedWithValueMatching(Outcome.Saved.class::isInstance);
  }

  /** A search for an ID that matches both filters takes minutes, so this builds the match. */
  private void addToSecondFilter(SimulatedReplica voter, UUID id) {
    IdStore index = voter.getStorage().idIndex();
    RunManifest manifest =
        requireNonNull(
            index.findManifest(simulation.getNewestLedger().getCertifiedRuns().runs().getFirst()));
    RunManifest.Header header = manifest.getHeader();
    long[] key = IdRows.encodeKeys(List.of(TransferKey.create(BANK_ID, id)));
    int partition = manifest.findPartition(key, 0);
    long offset = header.getFilterOffset(partition);
    byte[] filter =
        RunFilter.buildFilter(
            SecondFilter.computeSalt(header), offset, header.getFilterBytes(partition), key, 1);
    SecondFilter.verifyLines(header, offset, filter.length, filter);
    Directory directory =
        voter.getDisk().getRoot().openSubdirectory(DirectoryStorage.ID_INDEX_DIRECTORY);
    String name = directory.listFiles(".second").stream().sorted().findFirst().orElseThrow();
    try (DiskFile file = directory.openForWriting(name)) {
      file.write(offset, filter, filter.length);
    }
  }

  private void assertMatchingIdIsPaid() {
    Transfer transfer =
        oldReceipt.getTransfer().withId(streamMatchingIds().findFirst().orElseThrow());

    assertThat(awaitResult(simulation.getBanks().submit(BANK_ID, transfer)))
        .isInstanceOf(Outcome.Saved.class);
  }

  /** Returns new IDs that match the first filter of the archived run. */
  private Stream<UUID> streamMatchingIds() {
    IdStore index = getLeader(FRANKFURT).getStorage().idIndex();
    RunManifest manifest =
        requireNonNull(
            index.findManifest(simulation.getNewestLedger().getCertifiedRuns().runs().getFirst()));
    byte[] filters =
        requireNonNull(
            index.readFilters(manifest.getRun(), 0, manifest.getHeader().getPartitionCount()));
    long[] words = MemorySegment.ofArray(filters).toArray(RunFilter.WORD);
    RandomGenerator random = new SplittableRandom(1);
    long salt = manifest.getHeader().computeSalt();
    // Millions of candidates share this row.
    long[] key = new long[IdRows.WORD_COUNT];
    return random
        .longs()
        .filter(
            idHigh -> {
              IdRows.putKey(key, 0, BANK_ID, idHigh, 1);
              return matchesFilter(manifest, words, salt, key);
            })
        .mapToObj(idHigh -> new UUID(idHigh, 1));
  }

  private static boolean matchesFilter(RunManifest manifest, long[] words, long salt, long[] key) {
    RunManifest.Header header = manifest.getHeader();
    int partition = manifest.findPartition(key, 0);
    long keyHash = IdRows.computeKeyHash(salt, key, 0);
    long offset =
        header.getFilterOffset(partition)
            + RunFilter.selectLineOffset(keyHash, header.getFilterBytes(partition));
    return RunFilter.mayContainKey(keyHash, words, (int) offset / Long.BYTES);
  }
}
