package io.kestrel.client.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.TreeHead;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("FutureReturnValueIgnored")
class SentIdsTest {
  private static final int BANK_ID = 1;
  private static final UUID ID = new UUID(1, 1);

  @TempDir private Path directory;

  @Test
  void anAbsenceCoversOnlyTheRequestsThatExpiredBeforeIt() throws IOException {
    SentIds ids = SentIds.createInMemory();
    ids.recordSent(BANK_ID, List.of(ID), 2_000);
    ids.recordSent(BANK_ID, List.of(ID), 1_000);

    ids.recordAbsent(BANK_ID, ID, 2_000, 0, 0);
    assertThat(ids.findOpenExpiryMillis(BANK_ID, ID)).isEqualTo(2_000);
    assertThat(ids.findOpenExpiryMillis(BANK_ID + 1, ID)).isZero();

    ids.recordAbsent(BANK_ID, ID, 2_001, 0, 0);
    assertThat(ids.findOpenExpiryMillis(BANK_ID, ID)).isZero();
  }

  @Test
  void lookupBatchRereadsTheFilesOnlyAfterItsOwnSyncOrAnInvalidation() {
    IdLog log = openLog();
    IdLog otherLog = openLog();

    log.runLookupBatch(
        () -> {
          assertValue(log, 1, 0);
          writeValue(otherLog, 1, 2);
          assertValue(log, 1, 0);

          writeValue(log, 2, 2);
          assertValue(log, 1, 2);
          assertValue(log, 2, 2);

          writeValue(otherLog, 1, 4);
          log.invalidateLookupBatch();
          assertValue(log, 1, 4);
          writeValue(otherLog, 1, 6);
        });

    assertValue(log, 1, 6);
  }

  private IdLog openLog() {
    return new IdLog(
        directory.resolve("state.sent"),
        new StateLock(directory.resolve("state.lock")),
        Runnable::run);
  }

  private static void writeValue(IdLog log, long key, long value) {
    log.putAll(new long[] {key}, value);
    log.sync();
  }

  private static void assertValue(IdLog log, long key, long expectedValue) {
    assertThat(assertDoesNotThrow(() -> log.getValues(new long[] {key})))
        .containsExactly(expectedValue);
  }

  @Test
  void sharedFilesKeepEveryGenerationInFewRuns() throws IOException {
    Path file = directory.resolve("state.sent");
    StateLock lock = new StateLock(directory.resolve("state.lock"));
    SentIds reader = new SentIds(new IdLog(file, lock, Runnable::run));

    assertKeepsEveryGeneration(new SentIds(new IdLog(file, lock, Runnable::run)), reader);

    SentIds restarted = new StateFile(directory.resolve("state")).getSentIds();
    assertThat(restarted.findOpenExpiryMillis(BANK_ID, new UUID(1, 0))).isEqualTo(1);
    assertThat(new IdArchive(directory.resolve("state.sent.archive"), Runnable::run).openRuns())
        .hasSizeBetween(1, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {".", "absent-directory"})
  void clientWithoutStateFileKeepsEveryGeneration(String temporaryDirectory) throws IOException {
    SentIds ids =
        new SentIds(new TemporaryIdMap(directory.resolve(temporaryDirectory), Runnable::run));

    assertKeepsEveryGeneration(ids, ids);

    assertThat(directory).isEmptyDirectory();
  }

  private static void assertKeepsEveryGeneration(SentIds writer, SentIds reader)
      throws IOException {
    int idCount = IdMap.GENERATION_ENTRY_COUNT;
    for (long generation = 1; generation <= 6; generation++) {
      long high = generation;
      writer.recordSent(
          BANK_ID,
          LongStream.range(0, idCount).mapToObj(low -> new UUID(high, low)).toList(),
          generation);
      if (generation == 2) {
        writer.recordAbsent(BANK_ID, ID, 2, 0, 0);
      }
      writer.sync();
      for (long earlier = 1; earlier <= generation; earlier++) {
        for (long low = 0; low < idCount; low += 1023) {
          assertThat(reader.findOpenExpiryMillis(BANK_ID, new UUID(earlier, low)))
              .isEqualTo(earlier);
          assertThat(reader.findOpenExpiryMillis(BANK_ID, new UUID(-earlier, low))).isZero();
        }
      }
    }
    assertThat(reader.findOpenExpiryMillis(BANK_ID, ID)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 15})
  void keepsTheIdsAfterAnIncompleteRecord(int byteCount) throws IOException {
    SentIds writer = new StateFile(directory.resolve("state")).getSentIds();
    writer.recordSent(BANK_ID, List.of(ID), 7);
    writer.sync();
    Files.write(directory.resolve("state.sent"), new byte[byteCount], StandardOpenOption.APPEND);

    writer.recordSent(BANK_ID + 1, List.of(ID), 8);
    writer.sync();

    SentIds reader = new StateFile(directory.resolve("state")).getSentIds();
    assertThat(reader.findOpenExpiryMillis(BANK_ID, ID)).isEqualTo(7);
    assertThat(reader.findOpenExpiryMillis(BANK_ID + 1, ID)).isEqualTo(8);
  }

  @Test
  void sharesItsIdsThroughASymbolicLinkToAFileThatDoesNotExistYet() throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("state"));
    StateFile linked = new StateFile(link);
    linked.getSentIds().recordSent(BANK_ID, List.of(ID), 7);
    linked.getSentIds().sync();
    linked.save(new ClientState(Hash.ZERO, 0, List.of(), new TreeHead(1, Hash.ZERO)));

    StateFile target = new StateFile(directory.resolve("state"));

    assertThat(target.getSentIds().findOpenExpiryMillis(BANK_ID, ID)).isEqualTo(7);
    assertThat(target.load()).isNotNull().isEqualTo(linked.load());
  }

  @Test
  void tellsApartTwoGenerationsThatStartWithTheSameWrite() throws IOException {
    StateLock lock = new StateLock(directory.resolve("state.lock"));
    SentIds writer = new SentIds(new IdLog(directory.resolve("state.sent"), lock, Runnable::run));
    SentIds reader = new StateFile(directory.resolve("state")).getSentIds();
    for (long generation = 1; generation <= 2; generation++) {
      long high = generation;
      writer.recordUnsavedSize(1);
      writer.sync();
      writer.recordSent(
          BANK_ID,
          LongStream.range(0, IdMap.GENERATION_ENTRY_COUNT)
              .mapToObj(low -> new UUID(high, low))
              .toList(),
          7);
      writer.sync();

      assertThat(reader.findOpenExpiryMillis(BANK_ID, new UUID(high, 0))).isEqualTo(7);
    }
  }

  @Test
  void aLaterRefusalExceedsTheSequenceOfAProcessWithUnsyncedRefusals() throws IOException {
    SentIds stalled = new StateFile(directory.resolve("state")).getSentIds();
    SentIds other = new StateFile(directory.resolve("state")).getSentIds();
    stalled.cancelWaiting(BANK_ID + 1, ID);
    long sequence = stalled.findRefusalSequence();

    other.cancelWaiting(BANK_ID, ID);
    other.sync();

    assertThat(stalled.findRefusalSequence()).isGreaterThan(sequence);
    assertThat(stalled.findRefusalSequences(BANK_ID, List.of(ID))[0]).isGreaterThan(sequence);
  }

  @Test
  void doesNotTakeAnInaccessibleLogForAnEmptyOne() throws IOException {
    SentIds ids = new StateFile(directory.resolve("volume/state")).getSentIds();
    assertThat(ids.findOpenExpiryMillis(BANK_ID, ID)).isZero();

    Files.createSymbolicLink(directory.resolve("volume"), directory.resolve("volume"));

    assertThatThrownBy(() -> ids.findOpenExpiryMillis(BANK_ID, ID)).isInstanceOf(IOException.class);
  }

  @Test
  @Timeout(120)
  void neitherRotatesNorBlocksWhileAnotherProcessHoldsTheLock() throws Exception {
    StateFile file = new StateFile(directory.resolve("state"));
    SentIds ids = file.getSentIds();
    ids.recordSent(
        BANK_ID,
        LongStream.range(0, IdMap.GENERATION_ENTRY_COUNT)
            .mapToObj(low -> new UUID(1, low))
            .toList(),
        7);

    Process holder = LockHolder.startProcess(directory.resolve("state.lock"));
    try {
      ids.recordUnsavedSize(1);
      ids.sync();

      assertThat(directory.resolve("state.sent.old")).doesNotExist();
      assertThatThrownBy(
              () -> file.save(new ClientState(Hash.ZERO, 0, List.of(), new TreeHead(1, Hash.ZERO))))
          .hasMessageContaining("state.lock: locked by another process");
    } finally {
      holder.destroyForcibly().waitFor();
    }

    ids.recordUnsavedSize(2);
    ids.sync();
    assertThat(directory.resolve("state.sent.old")).exists();
    assertThat(ids.findOpenExpiryMillis(BANK_ID, ID)).isEqualTo(7);
  }

  @Test
  @Timeout(120)
  void detectsTheSenderLockOfAnotherProcessUntilItIsKilled() throws Exception {
    Path lockFile = directory.resolve("state.sent.lock");
    SenderLock lock = new SenderLock(lockFile);
    assertThat(lock.mayHaveOtherHolders()).isFalse();

    Process holder = LockHolder.startProcess(lockFile);
    try {
      assertThat(lock.mayHaveOtherHolders()).isTrue();
      lock.acquireLock();
      assertThat(lock.mayHaveOtherHolders()).isTrue();
    } finally {
      holder.destroyForcibly().waitFor();
    }

    assertThat(lock.mayHaveOtherHolders()).isFalse();
    lock.close();
  }

  @Test
  void acceptsOnlyTheAbsenceOfTheLatestHomeGeneration() throws IOException {
    SentIds ids = SentIds.createInMemory();
    ids.recordHome(BANK_ID, 0, 0);
    ids.recordHome(BANK_ID, 1, 1);
    ids.recordSent(BANK_ID, List.of(ID), 7);

    ids.recordAbsent(BANK_ID, ID, 100, 0, 0);
    assertThat(ids.findOpenExpiryMillis(BANK_ID, ID)).isEqualTo(7);
    ids.recordAbsent(BANK_ID, ID, 100, 0, 1);
    assertThat(ids.findOpenExpiryMillis(BANK_ID, ID)).isZero();
    ids.recordHome(BANK_ID, 0, 2);
    assertThat(ids.findOpenExpiryMillis(BANK_ID, ID)).isEqualTo(7);
    ids.recordAbsent(BANK_ID, ID, 100, 0, 2);
    assertThat(ids.findOpenExpiryMillis(BANK_ID, ID)).isZero();
    // A process has sent to a successor, and has not verified the retirement.
    ids.recordHome(BANK_ID, 2, 2);
    assertThat(ids.findOpenExpiryMillis(BANK_ID, ID)).isEqualTo(7);
  }

  @Test
  @Timeout(120)
  void appendsNothingWhileAnotherMachineUsesTheStateFile() throws Exception {
    Path lockFile = directory.resolve("state.sent.lock");
    SenderLock lock = new SenderLock(lockFile);
    SentIds ids = new StateFile(directory.resolve("state")).getSentIds();

    Process holder = LockHolder.startProcess(lockFile, SenderLock.hashBootId() + 1);
    try {
      var write = ids.recordSent(BANK_ID, List.of(ID), 7);
      ids.sync();
      assertThatThrownBy(write::join).hasMessageContaining("another machine");
      assertThatThrownBy(lock::acquireLock).hasMessageContaining("another machine");
      assertThat(lock.mayHaveOtherHolders()).isTrue();
      assertThat(directory.resolve("state.sent")).doesNotExist();
    } finally {
      holder.destroyForcibly().waitFor();
    }

    lock.acquireLock();
    var write = ids.recordSent(BANK_ID, List.of(ID), 7);
    ids.sync();
    assertThat(write).isCompleted();
    lock.close();
  }

  @Test
  void followsAnotherProcessThroughRotationsInBoundedFiles() throws IOException {
    SentIds writer = new StateFile(directory.resolve("state")).getSentIds();
    SentIds reader = new StateFile(directory.resolve("state")).getSentIds();
    writer.recordSent(BANK_ID, List.of(ID), 7);
    int idCount = IdMap.GENERATION_ENTRY_COUNT / 2;

    for (long step = 1; step <= 7; step++) {
      long high = 1 + step;
      writer.recordSent(
          BANK_ID,
          LongStream.range(0, idCount).mapToObj(low -> new UUID(high, low)).toList(),
          step);
      writer.sync();
      for (long earlier = Math.max(1, step - 1); earlier <= step; earlier++) {
        assertThat(reader.findOpenExpiryMillis(BANK_ID, new UUID(1 + earlier, 0)))
            .isEqualTo(earlier);
      }
    }

    assertThat(reader.findOpenExpiryMillis(BANK_ID, ID)).isEqualTo(7);
    assertThat(Files.getPosixFilePermissions(directory.resolve("state.sent")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThat(
            Files.size(directory.resolve("state.sent"))
                + Files.size(directory.resolve("state.sent.old")))
        .isLessThan(8 << 20);
  }
}
