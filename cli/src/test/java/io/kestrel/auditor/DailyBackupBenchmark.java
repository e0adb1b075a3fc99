package io.kestrel.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.OperatingSystemMXBean;
import io.kestrel.cli.CommandResult;
import io.kestrel.core.store.EntryStore;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.storage.Backup;
import io.kestrel.storage.BackupWriter;
import io.kestrel.storage.FileStorage;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.support.GenesisFile;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Adds a day's entries to a ledger again and again, and times each incremental backup and its
 * verification. It empties the segments that no later run reads, to save disk space. It is not part
 * of the test suite:
 *
 * <pre>
 * mvn -pl cli -am test -Dtest=DailyBackupBenchmark -Dsurefire.failIfNoSpecifiedTests=false
 * </pre>
 */
class DailyBackupBenchmark {
  private static final int DAY_COUNT = Integer.getInteger("dayCount", 40);

  /** Two billion a year. */
  private static final int DAY_ENTRY_COUNT = 5_500_000;

  private static final int TRANSFERS_PER_SIGNATURE = 100;
  private static final int RETAINED_SEGMENT_COUNT = 8;

  @Test
  @Timeout(7200)
  void timeEachDay(@TempDir Path directory) throws IOException {
    SampleLedger ledger = new SampleLedger();
    Path genesisFile = directory.resolve("genesis.toml");
    Path source = directory.resolve("data");
    Path backup = directory.resolve("backup");
    GenesisFile.write(genesisFile, ledger.genesis);
    for (int day = 1; day <= DAY_COUNT; day++) {
      addDay(ledger, source, day);
      long[] start = readClocks();
      new BackupWriter(Backup.open(source), ledger.genesis.getNetworkId(), _ -> {})
          .extendCopy(backup);
      long[] copied = readClocks();
      CommandResult result =
          CommandResult.runCommand(
              "backup",
              "verify",
              backup,
              "--genesis",
              genesisFile,
              "--state-directory",
              directory.resolve("state"),
              "--temporary-directory",
              directory);
      long[] verified = readClocks();
      assertThat(result.toString()).contains("The backup is valid");
      System.out.printf(
          "day=%d createMillis=%d createCpuMillis=%d verifyMillis=%d verifyCpuMillis=%d%n",
          day,
          copied[0] - start[0],
          copied[1] - start[1],
          verified[0] - copied[0],
          verified[1] - copied[1]);
      emptyOldSegments(source.resolve("entries"));
      emptyOldSegments(backup.resolve("entries"));
    }
  }

  private static void addDay(SampleLedger ledger, Path source, int day) throws IOException {
    MerkleFrontier frontier =
        day == 1 ? new MerkleFrontier() : Backup.open(source).getSnapshot().frontier();
    try (FileStorage storage =
        FileStorage.open(source, Runnable::run, Throwable::printStackTrace)) {
      EntryStore store = storage.getStorage().entries();
      store.reset(frontier);
      while (store.getSize() < (long) day * DAY_ENTRY_COUNT) {
        ledger.addTransfers(TRANSFERS_PER_SIGNATURE);
        ledger.entries.forEach(entry -> store.append(entry, 0, entry.length));
        ledger.entries.clear();
      }
      storage
          .getStorage()
          .snapshots()
          .write(day, ledger.createSnapshot(day, store.copyFrontier()).toBytes());
    }
  }

  private static void emptyOldSegments(Path entries) throws IOException {
    List<String> names = new FileSystemDirectory(entries).listFiles(".segment");
    for (String name : names.subList(0, names.size() - RETAINED_SEGMENT_COUNT)) {
      Files.write(entries.resolve(name), new byte[0]);
    }
  }

  /** Returns the elapsed and the CPU time in milliseconds. */
  private static long[] readClocks() {
    long cpuNanos =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    return new long[] {System.nanoTime() / 1_000_000, cpuNanos / 1_000_000};
  }
}
