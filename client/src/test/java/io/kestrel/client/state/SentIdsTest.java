package io.kestrel.client.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SentIdsTest {
  private static final int BANK_ID = 1;
  private static final UUID ID = new UUID(1, 1);

  @TempDir private Path directory;

  @Test
  void anAbsenceCoversOnlyTheRequestsThatExpiredBeforeIt() throws IOException {
    SentIds ids = SentIds.createInMemory();
    ids.recordSent(BANK_ID, List.of(ID), 2_000);
    ids.recordSent(BANK_ID, List.of(ID), 1_000);

    ids.recordAbsent(BANK_ID, List.of(ID), 2_000);
    assertThat(ids.findOpenExpiryMillis(BANK_ID, ID)).isEqualTo(2_000);
    assertThat(ids.findOpenExpiryMillis(BANK_ID + 1, ID)).isZero();

    ids.recordAbsent(BANK_ID, List.of(ID), 2_001);
    assertThat(ids.findOpenExpiryMillis(BANK_ID, ID)).isZero();
  }

  @Test
  void sharedFilesKeepEveryGenerationInFewRuns() throws IOException {
    Path file = directory.resolve("state.sent");
    SentIds reader = new SentIds(new IdLog(file, Runnable::run));

    assertKeepsEveryGeneration(new SentIds(new IdLog(file, Runnable::run)), reader);

    SentIds restarted = new StateFile(directory.resolve("state")).getSentIds();
    assertThat(restarted.findOpenExpiryMillis(BANK_ID, new UUID(1, 0))).isEqualTo(1);
    assertThat(new IdArchive(directory.resolve("state.sent.archive"), Runnable::run).mapRuns())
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
        writer.recordAbsent(BANK_ID, List.of(ID), 2);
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
