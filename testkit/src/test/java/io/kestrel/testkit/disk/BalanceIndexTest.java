package io.kestrel.testkit.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.store.BalanceIndex;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.entry.TransferLinks;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.storage.balances.FileBalanceIndex;
import io.kestrel.storage.disk.StorageThreads;
import io.kestrel.storage.entries.SegmentLayout;
import io.kestrel.storage.entries.SegmentStore;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BalanceIndexTest {
  /** Enough for the index to save its state once. */
  private static final int SAVED_ENTRY_COUNT = 280_000;

  private static final long PAYER = 1;
  private static final long PAYEE = 2;

  private final SimulatedDisk disk = new SimulatedDisk();

  @Test
  void findsTheNextSampleOfEveryPosition() {
    assertSamples(buildIndex(createEntries(20_000, 3)), 20_000, 3);
  }

  @Test
  void resumesAfterAPowerLossButNotOnOtherEntries() {
    EntryStore entries = createEntries(SAVED_ENTRY_COUNT, 3);
    buildIndex(entries);
    disk.losePower(new Random(1));

    BalanceIndex resumed = new FileBalanceIndex(disk.getRoot(), entries);
    resumed.indexEntries();
    assertThat(resumed.getIndexedSize()).isGreaterThan(1 << 18);
    assertSamples(completeIndex(resumed), SAVED_ENTRY_COUNT, 3);

    assertSamples(buildIndex(createEntries(SAVED_ENTRY_COUNT, 5)), SAVED_ENTRY_COUNT, 5);
    assertSamples(buildIndex(createEntries(1_000, 5)), 1_000, 5);
  }

  @Test
  void samplesHeldAmountsAcrossARestart() {
    EntryStore entries =
        createEntries(2 * SAVED_ENTRY_COUNT, 3, new Action.Reservation(1), ResultCode.RESERVED);
    buildIndex(entries);
    BalanceIndex resumed = buildIndex(entries);
    for (long position = 127; position < 2 * SAVED_ENTRY_COUNT; position += 128) {
      long total = 3 * (position + 1) / 2;
      assertThat(resumed.findSample(PAYER, position - 5))
          .isEqualTo(new BalanceIndex.Sample(position, -total, total));
    }
    assertThat(resumed.findSample(PAYEE, 0)).isEqualTo(new BalanceIndex.Sample(255, 3 * 128, 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"samples", "state"})
  void rebuildsAfterDamage(String path) {
    EntryStore entries = createEntries(SAVED_ENTRY_COUNT, 3);
    buildIndex(entries);
    disk.flipBit(path, 20, 0);

    BalanceIndex index = buildIndex(entries);
    assertThat(index.findSample(PAYER, 0))
        .isEqualTo(path.equals("samples") ? null : new BalanceIndex.Sample(127, -3 * 64, 0));
    assertSamples(completeIndex(index), SAVED_ENTRY_COUNT, 3);
  }

  @Test
  void rebuildsOnceItsEntriesAreRefuted() {
    EntryStore entries = createEntries(20_000, 3);
    EntryStore correctEntries = createEntries(20_000, 5);
    BalanceIndex index = buildIndex(entries);

    entries.flush(() -> {});
    entries.quarantineConflicts(correctEntries.copyFrontier()::forEachNode, () -> {});
    assertThat(index.findSample(PAYER, 0)).isNull();
    // The refuted entries stay in memory until the snapshot install.
    completeIndex(index);
    entries.reset(correctEntries.copyFrontier());
    entries.fillMissingRange(
        0, correctEntries.readEntries(new PositionRange(0, 20_000), Integer.MAX_VALUE), _ -> {});

    assertSamples(completeIndex(index), 20_000, 5);
  }

  private static void assertSamples(BalanceIndex index, int entryCount, long amount) {
    for (long position = 0; position < entryCount; position += 1 + entryCount / 25_000) {
      long payerPosition = position | 127;
      long payeePosition = position | 255;
      assertThat(index.findSample(PAYER, position))
          .isEqualTo(
              payerPosition < entryCount
                  ? new BalanceIndex.Sample(payerPosition, -amount * (payerPosition + 1) / 2, 0)
                  : null);
      assertThat(index.findSample(PAYEE, position))
          .isEqualTo(
              payeePosition < entryCount
                  ? new BalanceIndex.Sample(payeePosition, amount * (payeePosition + 1) / 2, 0)
                  : null);
    }
  }

  private BalanceIndex buildIndex(EntryStore entries) {
    return completeIndex(new FileBalanceIndex(disk.getRoot(), entries));
  }

  private static BalanceIndex completeIndex(BalanceIndex index) {
    boolean hasAdvanced = true;
    while (hasAdvanced) {
      hasAdvanced = index.indexEntries();
    }
    return index;
  }

  /** The transfers at even positions fail, and so are only in the payer's statement. */
  private static EntryStore createEntries(int entryCount, long amount) {
    return createEntries(entryCount, amount, Action.PAYMENT, ResultCode.INSUFFICIENT_FUNDS);
  }

  private static EntryStore createEntries(
      int entryCount, long amount, Action evenAction, ResultCode evenResult) {
    EntryStore entries =
        new SegmentStore(
            new SimulatedDisk().getRoot(),
            SegmentLayout.DEFAULT,
            8 << 20,
            new StorageThreads(_ -> Runnable::run, Runnable::run));
    entries.reset(new MerkleFrontier());
    for (int position = 0; position < entryCount; position++) {
      boolean isSettled = position % 2 == 1;
      byte[] entry =
          new TransferEntry(
                  new EntryOrigin(0, 0, 0),
                  0,
                  new Transfer(new UUID(0, position), PAYER, PAYEE, amount, "EUR", new byte[0])
                      .withAction(isSettled ? Action.PAYMENT : evenAction),
                  isSettled ? ResultCode.OK : evenResult,
                  new TransferLinks(
                      1, isSettled ? 2 : TransferLinks.UNLINKED, 1, TransferLinks.UNLINKED, 0),
                  null)
              .toBytes();
      entries.append(entry, 0, entry.length);
    }
    return entries;
  }
}
