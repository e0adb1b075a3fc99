package io.kestrel.testkit.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.storage.index.RunLayout;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each store reports its write backlog before an append uses the disk. */
class StoreBacklogTest {
  private static final byte[] MEBIBYTE = new byte[1 << 20];

  private final SimulatedDisk disk = new SimulatedDisk();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final ReplicaStorage storage =
      SimulatedStorage.open(
          RunLayout.DEFAULT,
          _ -> new SimulatedObjectStore(),
          disk,
          tasks::add,
          tasks::add,
          tasks::add,
          Ed25519.INSTANCE,
          new Random(1));

  @BeforeEach
  void openStoresAndForbidWrites() {
    storage.log().replay((_, _) -> {});
    storage.entries().reset(new MerkleFrontier());
    storage.idIndex().reset(0);
    disk.scheduleFailure(0);
  }

  @Test
  void logHasRoomForSeveralBatchesAfterReportingABacklog() {
    appendBeyondBacklog(
        () -> storage.log().append(writer -> writer.writeRaw(MEBIBYTE)),
        storage.log()::hasWriteBacklog,
        12);
  }

  @Test
  void entryStoreHasRoomForACutAfterReportingABacklog() {
    appendBeyondBacklog(
        () -> storage.entries().append(MEBIBYTE, 0, 100), storage::hasWriteBacklog, 100_000);
  }

  @Test
  void entryStoreReportsItsPendingWriteLongBeforeABacklog() {
    EntryStore entries = storage.entries();
    while (entries.getPendingWritePosition() == EntryStore.NO_PENDING_WRITE) {
      entries.append(MEBIBYTE, 0, 100);
    }
    assertThat(entries.getPendingWritePosition()).isZero();
    assertThat(entries.getSize()).isLessThan(100_000);

    disk.cancelFailure();
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }

    assertThat(entries.getPendingWritePosition()).isEqualTo(EntryStore.NO_PENDING_WRITE);
  }

  @Test
  void idIndexHasRoomForACutAfterReportingABacklogThatMaintenanceEnds() {
    byte[] entry = TransferEntries.createEntry(TransferKey.create(1, new UUID(1, 1)));
    IdStore index = storage.idIndex();
    appendBeyondBacklog(
        () -> index.append(entry, 0, entry.length), storage::hasWriteBacklog, 100_000);

    disk.cancelFailure();
    var _ = index.runMaintenanceStep(0, Set.of());

    assertThat(storage.hasWriteBacklog()).isFalse();
  }

  private static void appendBeyondBacklog(
      Runnable append, BooleanSupplier hasBacklog, int furtherCount) {
    assertThat(hasBacklog.getAsBoolean()).isFalse();
    while (!hasBacklog.getAsBoolean()) {
      append.run();
    }
    for (int count = 0; count < furtherCount; count++) {
      append.run();
    }
    assertThat(hasBacklog.getAsBoolean()).isTrue();
  }
}
