package io.kestrel.client.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to the files of sent IDs makes no sent ID look new. */
@SuppressWarnings("FutureReturnValueIgnored")
class DamagedSentIdsTest {
  private static final int BANK_ID = 1;
  private static final List<UUID> SENT_IDS = createIds(1, 1_000);
  private static final List<UUID> NEW_IDS = createIds(-1, 1_000);

  enum Damage {
    ZEROED_SECTOR,
    RANDOM_SECTOR,
    FLIPPED_BIT,
    ZEROED_END,
    TRUNCATION
  }

  @TempDir private Path directory;

  @ParameterizedTest
  @EnumSource
  void detectsADamagedLog(Damage damage) throws IOException {
    recordIds(SENT_IDS);

    damageFile(getLogPath(), damage);

    assertThat(countRefusable(openIds(), SENT_IDS)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void remembersALostLogAfterFurtherAppends(boolean isRemoved) throws IOException {
    recordIds(SENT_IDS);
    if (isRemoved) {
      Files.delete(getLogPath());
    } else {
      damageFile(getLogPath(), Damage.TRUNCATION);
    }
    assertThat(countRefusable(openIds(), SENT_IDS)).isZero();

    recordIds(createIds(2, 2_000));

    assertThat(countRefusable(openIds(), SENT_IDS)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsThatAnOlderFileWasRemoved(boolean isArchived) throws IOException {
    recordGenerations(1, 2);
    recordIds(createIds(3, 1));
    assertThat(countRefusable(openIds(), NEW_IDS)).isEqualTo(NEW_IDS.size());

    Files.delete(isArchived ? listRuns().get(0) : directory.resolve("state.sent.old"));

    assertThat(countRefusable(openIds(), createIds(isArchived ? 1 : 2, 100))).isZero();
  }

  @Test
  void refusesNewIdsOnceTheExtentFileIsRemovedToo() throws IOException {
    recordIds(SENT_IDS);

    Files.delete(getLogPath());
    Files.delete(directory.resolve("state.extent"));

    assertThat(countRefusable(openIds(), NEW_IDS)).isEqualTo(NEW_IDS.size());
  }

  @Test
  void remembersTheDamageOfALogThatItArchives() throws IOException {
    recordIds(SENT_IDS);
    damageFile(getLogPath(), Damage.ZEROED_SECTOR);

    recordGenerations(2, 3);

    assertThat(listRuns()).hasSize(1);
    assertThat(countRefusable(openIds(), SENT_IDS)).isZero();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "ZEROED_END")
  void detectsADamagedRunAndMergesOnlyTheOthers(Damage damage) throws IOException {
    recordGenerations(1, 2);
    Path damagedRun = listRuns().get(0);
    damageFile(damagedRun, damage);

    recordGenerations(3, 4);

    // The lowest 1/128 of the keys fill the first 32 KiB of the run.
    List<UUID> firstIds =
        createIds(1, IdMap.GENERATION_ENTRY_COUNT).stream()
            .filter(
                id -> SentIds.computeKeys(BANK_ID, List.of(id))[0] < Long.MIN_VALUE + (1L << 57))
            .toList();
    assertThat(countRefusable(openIds(), firstIds)).isZero();
    assertThat(listRuns()).hasSize(2).contains(damagedRun);
    if (damage != Damage.TRUNCATION) {
      assertThat(countRefusable(openIds(), NEW_IDS)).isGreaterThan(990);
    }
  }

  /** A read beyond the end of an open file fails like one of a bad sector. */
  @Test
  void treatsAnUnreadablePageOfAnOpenRunAsDamage() throws IOException {
    recordGenerations(1, 2);
    SentIds ids = openIds();
    assertThat(countRefusable(ids, NEW_IDS)).isEqualTo(NEW_IDS.size());

    try (FileChannel run = FileChannel.open(listRuns().get(0), StandardOpenOption.WRITE)) {
      run.truncate(8192);
    }

    assertThat(countRefusable(ids, SENT_IDS)).isZero();
  }

  /** The assertions run before the other machine's last step, as if it had died or paused. */
  @Test
  void detectsThatAnotherMachineOverwroteAnAppend() throws IOException {
    SentIds ids = recordIds(createIds(2, 1));
    byte[] prefix = Files.readAllBytes(getLogPath());
    byte[] records = IdLogFormat.addTrailers(encodeWithoutChecksums(createIds(3, SENT_IDS.size())));

    assertThatThrownBy(
            () ->
                openOwnerFileOfOtherMachine()
                    .runAppend(
                        () -> {
                          recordIds(SENT_IDS);
                          // NFS writes at the offset that the other machine read at its start.
                          Files.write(getLogPath(), prefix);
                          Files.write(getLogPath(), records, StandardOpenOption.APPEND);
                          assertThat(countRefusable(ids, SENT_IDS)).isZero();
                          assertThat(countRefusable(openIds(), SENT_IDS)).isZero();
                        }))
        .hasMessageContaining("another machine");

    recordIds(createIds(4, 1));
    assertThat(countRefusable(ids, SENT_IDS)).isZero();
    assertThat(countRefusable(openIds(), SENT_IDS)).isZero();
  }

  @Test
  void refusesNewIdsAfterMachinesHaveAppendedInTurn() throws IOException {
    recordIds(createIds(2, 1));
    byte[] records = IdLogFormat.addTrailers(encodeWithoutChecksums(SENT_IDS));
    openOwnerFileOfOtherMachine()
        .runAppend(() -> Files.write(getLogPath(), records, StandardOpenOption.APPEND));

    SentIds ids = recordIds(createIds(3, 1));

    assertThat(countRefusable(ids, SENT_IDS)).isZero();
    assertThat(countRefusable(ids, NEW_IDS)).isEqualTo(NEW_IDS.size());
  }

  @Test
  void refusesNewIdsAfterAnotherMachinesAppendHasFailed() {
    assertThatThrownBy(
            () ->
                openOwnerFileOfOtherMachine()
                    .runAppend(
                        () -> {
                          throw new IOException("No space left on device");
                        }))
        .hasMessageContaining("No space");

    assertThat(countRefusable(recordIds(SENT_IDS), NEW_IDS)).isEqualTo(NEW_IDS.size());
  }

  /** A restart of the machine changes its hash. */
  @Test
  void leavesNoIntentOnALocalFileSystem() throws IOException {
    Set<String> localTypes = Set.of(Files.getFileStore(directory).type());

    assertThat(new AppendIntents(getLogPath(), localTypes).createIntent(1)).isNull();
  }

  private OwnerFile openOwnerFileOfOtherMachine() {
    return new OwnerFile(
        getLogPath(),
        new ExtentFile(getLogPath()),
        new AppendIntents(getLogPath(), /* localTypes= */ Set.of()),
        SenderLock.hashBootId() + 1);
  }

  @Test
  void detectsThatItsOwnRecordsWereDeleted() throws IOException {
    SentIds ids = recordIds(SENT_IDS);
    Files.delete(getLogPath());
    recordIds(NEW_IDS);

    assertThat(countRefusable(ids, SENT_IDS)).isZero();
  }

  @Test
  void readsTheRecordsOfRelease020BetweenItsOwn() throws IOException {
    recordIds(createIds(2, 3));
    Files.write(getLogPath(), encodeWithoutChecksums(SENT_IDS), StandardOpenOption.APPEND);
    recordIds(createIds(3, 3));

    assertThat(countRefusable(openIds(), SENT_IDS)).isZero();
    assertThat(countRefusable(openIds(), NEW_IDS)).isEqualTo(NEW_IDS.size());
  }

  @ParameterizedTest
  @EnumSource(names = {"ZEROED_SECTOR", "RANDOM_SECTOR"})
  void detectsALostSectorInARunOfRelease020(Damage damage) throws IOException {
    Path run = Files.createDirectory(getArchivePath()).resolve(new UUID(0, 0) + ".run");
    Files.write(run, encodeWithoutChecksums(SENT_IDS));
    assertThat(countRefusable(openIds(), NEW_IDS)).isEqualTo(NEW_IDS.size());

    damageFile(run, damage);

    assertThat(countRefusable(openIds(), SENT_IDS)).isZero();
  }

  private static void damageFile(Path file, Damage damage) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    switch (damage) {
      case ZEROED_SECTOR -> Arrays.fill(bytes, 4096, 8192, (byte) 0);
      case RANDOM_SECTOR -> {
        byte[] sector = new byte[4096];
        new Random(1).nextBytes(sector);
        System.arraycopy(sector, 0, bytes, 4096, sector.length);
      }
      case FLIPPED_BIT -> bytes[4096 + 7] ^= 1;
      case ZEROED_END -> Arrays.fill(bytes, bytes.length - 32, bytes.length, (byte) 0);
      case TRUNCATION -> bytes = Arrays.copyOf(bytes, 8192);
    }
    Files.write(file, bytes);
  }

  private static byte[] encodeWithoutChecksums(List<UUID> ids) {
    ByteBuffer records = ByteBuffer.allocate(ids.size() * IdRun.RECORD_BYTES);
    Arrays.stream(SentIds.computeKeys(BANK_ID, ids))
        .sorted()
        .forEach(key -> records.putLong(key).putLong(14));
    return records.array();
  }

  private static long countRefusable(SentIds sentIds, List<UUID> ids) {
    return ids.stream().filter(id -> isRefusable(sentIds, id)).count();
  }

  private static boolean isRefusable(SentIds sentIds, UUID id) {
    try {
      return sentIds.findOpenExpiryMillis(BANK_ID, id) == 0;
    } catch (IOException damaged) {
      return false;
    }
  }

  private static List<UUID> createIds(long high, int idCount) {
    return LongStream.range(0, idCount).mapToObj(low -> new UUID(high, low)).toList();
  }

  private void recordGenerations(int... generations) {
    for (int generation : generations) {
      recordIds(createIds(generation, IdMap.GENERATION_ENTRY_COUNT));
    }
  }

  private SentIds recordIds(List<UUID> ids) {
    SentIds sentIds = openIds();
    sentIds.recordSent(BANK_ID, ids, 7);
    sentIds.sync();
    return sentIds;
  }

  private SentIds openIds() {
    StateLock lock = new StateLock(directory.resolve("state.lock"));
    return new SentIds(new IdLog(getLogPath(), lock, Runnable::run));
  }

  private List<Path> listRuns() throws IOException {
    try (Stream<Path> files = Files.list(getArchivePath())) {
      return files.filter(file -> file.toString().endsWith(".run")).toList();
    }
  }

  private Path getLogPath() {
    return directory.resolve("state.sent");
  }

  private Path getArchivePath() {
    return directory.resolve("state.sent.archive");
  }
}
