package io.kestrel.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.storage.disk.WriteQueue;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DatabaseFilterTest {
  private static final long[] ABSENT_KEY_HASHES = {123};

  private final CountingDatabase database = new CountingDatabase();

  @Test
  void startDoesNotScanADatabaseThatExceedsTheLargestFilter() {
    database.idCount = 30_000_000;

    try (DatabaseFilter filter = openFilter()) {
      assertThat(filter.findAbsent(ABSENT_KEY_HASHES)).containsExactly(false);
    }
    assertThat(database.scanCount).isZero();
  }

  @Test
  void keepsAFilterUntilHalfOfItsAnswersWouldBeFalsePositives() {
    try (DatabaseFilter filter = openFilter()) {
      database.idCount = 30_000_000;
      filter.addWritten(new long[0]);
      assertThat(filter.findAbsent(ABSENT_KEY_HASHES)).containsExactly(true);

      database.idCount = 101_000_000;
      filter.addWritten(new long[0]);
      assertThat(filter.findAbsent(ABSENT_KEY_HASHES)).containsExactly(false);
    }
    assertThat(database.scanCount).isOne();
  }

  @Test
  void databaseCompactsLessOnlyWhileTheLargestFilterHasRoom() {
    try (DatabaseFilter filter = openFilter()) {
      assertThat(database.isFiltered).isTrue();

      database.idCount = 30_000_000;
      filter.addWritten(new long[0]);
      assertThat(database.isFiltered).isFalse();
    }
  }

  private DatabaseFilter openFilter() {
    WriteQueue scanQueue = new WriteQueue(_ -> {});
    DatabaseFilter filter = new DatabaseFilter(database, new IdHash(1), 64, scanQueue);
    scanQueue.drain();
    return filter;
  }

  /** An empty database that reports a chosen size. */
  private static final class CountingDatabase implements IdDatabase {
    long idCount;
    int scanCount;
    boolean isFiltered;

    @Override
    public void setFiltered(boolean isFiltered) {
      this.isFiltered = isFiltered;
    }

    @Override
    public List<TransferKey> listKeys(@Nullable TransferKey previousKey, int maxCount) {
      scanCount++;
      return List.of();
    }

    @Override
    public long estimateIdCount() {
      return idCount;
    }

    @Override
    public void write(List<IdMapping> mappings, byte @Nullable [] coverage) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long findPosition(TransferKey key) {
      throw new UnsupportedOperationException();
    }

    @Override
    public byte[] readCoverage() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }
}
