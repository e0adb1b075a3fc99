package io.kestrel.storage.balances;

import io.kestrel.core.store.BalanceIndex;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.PackedEntries;
import io.kestrel.core.store.PositionRange;
import io.kestrel.ledger.RowTable;
import io.kestrel.ledger.TableImage;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MissingNodeException;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the stored entries from position 0, and samples each account's running balance. It needs
 * nothing from execution, so executed, backfilled and upgraded histories are indexed alike.
 *
 * <p>Only the holder of {@link #updateLock} changes the accounts and samples, under this object's
 * lock. That holder may therefore read them without it.
 */
public final class FileBalanceIndex implements BalanceIndex, AutoCloseable {
  private static final int STEP_BYTES = 256 << 10;

  private static final String SAMPLES_FILE_NAME = "samples";
  private static final String IMPORTED_FILE_NAME = "samples.tmp";

  // The interval of saves is near the larger of these, which keeps its writes near one byte per
  // entry.
  private static final long MIN_SEGMENTS_PER_SAVE = 4;
  private static final long ENTRIES_PER_SAVED_ACCOUNT = 16;

  private static final int COLUMN_COUNT = 3;
  private static final int BALANCE = 1;
  private static final int HELD_AMOUNT = 1;

  /** The number of the last sample times {@link #SAMPLE_INTERVAL}, plus the entries since. */
  private static final int SAMPLE_AND_COUNT = 2;

  private final Directory directory;
  private final EntryStore entries;
  private final Postings postings = new Postings();
  private final int[] postingRows = new int[postings.accountIds.length];
  private RowTable accounts = new RowTable(COLUMN_COUNT);

  /** Has only the accounts that have had a reservation. */
  private RowTable heldAmounts = new RowTable(IndexState.HELD_COLUMN_COUNT);

  /** Null until the first update, so that a replica's start does not wait for the index. */
  private @Nullable SampleFile samples;

  /** Held during a step or an import. */
  private final Object updateLock = new Object();

  private volatile long savedSampleBytes;
  private volatile long indexedSize;
  private volatile boolean isDamaged;

  /** The revision of {@link #entries} that the sums are of. */
  private volatile int indexedRevision;

  public FileBalanceIndex(Directory directory, EntryStore entries) {
    this.directory = directory;
    this.entries = entries;
  }

  @Override
  public long getIndexedSize() {
    return isObsolete() ? 0 : indexedSize;
  }

  @Override
  public boolean indexEntries() {
    synchronized (updateLock) {
      return indexNextPage();
    }
  }

  @Override
  public byte @Nullable [] readSavedPart(boolean isState, long offset, int length) {
    synchronized (updateLock) {
      if (isObsolete() || indexedSize == 0 || (!isState && offset > savedSampleBytes - length)) {
        return null;
      }
      try (DiskFile file =
          directory.openForReading(isState ? IndexState.FILE_NAME : SAMPLES_FILE_NAME)) {
        return file == null || offset > file.getSize() ? null : file.read(offset, length);
      }
    }
  }

  @Override
  public long countSampleBytes(byte[] state) {
    IndexState decoded = IndexState.decodeFile(state, entries, COLUMN_COUNT);
    return decoded == null || decoded.frontier().getSize() <= getIndexedSize()
        ? -1
        : decoded.sampleCount() * SampleFile.FRAME_BYTES;
  }

  @Override
  public void importSamples(long offset, byte[] bytes) {
    try (DiskFile file = directory.openForWriting(IMPORTED_FILE_NAME)) {
      file.write(offset, bytes, bytes.length);
      file.startWriteback();
    }
  }

  @Override
  public void importState(byte[] state) {
    synchronized (updateLock) {
      int revision = entries.getRevision();
      IndexState decoded = IndexState.decodeFile(state, entries, COLUMN_COUNT);
      if (decoded == null) {
        return;
      }
      try (DiskFile file = directory.openForWriting(IMPORTED_FILE_NAME)) {
        file.sync();
      }
      IndexState.deleteFile(directory);
      directory.rename(IMPORTED_FILE_NAME, SAMPLES_FILE_NAME);
      directory.sync();
      decoded.writeFile(directory);
      var _ = restoreState(decoded, revision);
    }
  }

  private long computeSaveInterval() {
    return Long.highestOneBit(
        Math.max(
            MIN_SEGMENTS_PER_SAVE * entries.getSegmentEntryCount(),
            ENTRIES_PER_SAVED_ACCOUNT * accounts.getRowCount()));
  }

  private boolean indexNextPage() {
    SampleFile file = samples;
    if (file == null || isObsolete()) {
      int revision = entries.getRevision();
      file =
          restoreState(
              isObsolete() ? null : IndexState.readFile(directory, entries, COLUMN_COUNT),
              revision);
    }
    long minInterval = MIN_SEGMENTS_PER_SAVE * entries.getSegmentEntryCount();
    long end = Math.min(entries.getSize(), (indexedSize / minInterval + 1) * minInterval);
    PackedEntries page = entries.readPackedEntries(new PositionRange(indexedSize, end), STEP_BYTES);
    addEntries(file, page);
    if (!isDamaged && !page.isEmpty() && indexedSize % computeSaveInterval() == 0) {
      saveState(file);
    }
    return !page.isEmpty();
  }

  @Override
  public synchronized @Nullable Sample findSample(long accountId, long minPosition) {
    int row = accounts.findRow(accountId);
    if (samples == null || isObsolete() || row == RowTable.NO_ROW) {
      return null;
    }
    try {
      return samples.findSample(
          accounts.getValue(row, SAMPLE_AND_COUNT) / SAMPLE_INTERVAL, minPosition);
    } catch (SampleFile.DamagedSampleException _) {
      isDamaged = true;
      return null;
    }
  }

  @Override
  public synchronized void close() {
    if (samples != null) {
      samples.close();
    }
  }

  private boolean isObsolete() {
    return isDamaged || indexedRevision != entries.getRevision();
  }

  /** Continues from {@code state}, or from position 0 if it is null. */
  private synchronized SampleFile restoreState(@Nullable IndexState state, int revision) {
    close();
    accounts = new RowTable(COLUMN_COUNT);
    heldAmounts = new RowTable(IndexState.HELD_COLUMN_COUNT);
    if (state == null) {
      IndexState.deleteFile(directory);
    } else {
      accounts.restore(state.accounts());
      heldAmounts.restore(state.heldAmounts());
    }
    samples =
        new SampleFile(
            directory.openForWriting(SAMPLES_FILE_NAME), state == null ? 0 : state.sampleCount());
    savedSampleBytes = samples.getSampleCount() * SampleFile.FRAME_BYTES;
    indexedSize = state == null ? 0 : state.frontier().getSize();
    isDamaged = false;
    indexedRevision = revision;
    return samples;
  }

  private void saveState(SampleFile file) {
    MerkleFrontier frontier;
    try {
      frontier = MerkleFrontier.load(entries, indexedSize);
    } catch (MissingNodeException _) {
      // A damaged segment is being fetched again; a later step saves the state.
      return;
    }
    if (isObsolete()) {
      // The frontier may be that of the repaired entries, and would make the sums look valid.
      return;
    }
    file.sync();
    TableImage image = accounts.capture();
    TableImage heldImage = heldAmounts.capture();
    new IndexState(frontier, file.getSampleCount(), image, heldImage).writeFile(directory);
    heldAmounts.release(heldImage);
    accounts.release(image);
    savedSampleBytes = file.getSampleCount() * SampleFile.FRAME_BYTES;
  }

  private synchronized void addEntries(SampleFile file, PackedEntries page) {
    long firstPosition = indexedSize;
    try {
      for (int first = 0; first < page.size(); first += Postings.MAX_ENTRY_COUNT) {
        int end = Math.min(page.size(), first + Postings.MAX_ENTRY_COUNT);
        page.visitEntries(first, end, postings.reset(firstPosition + first));
        // The accounts are looked up together, so that their cache misses overlap.
        accounts.findRows(postings.accountIds, postings.count, postingRows);
        for (int index = 0; index < postings.count; index++) {
          addPosting(file, index);
        }
      }
      file.writeFrames();
      indexedSize = firstPosition + page.size();
    } catch (SampleFile.DamagedSampleException _) {
      isDamaged = true;
    }
  }

  private void addPosting(SampleFile file, int index) throws SampleFile.DamagedSampleException {
    long accountId = postings.accountIds[index];
    int row =
        postingRows[index] == RowTable.NO_ROW
            ? findOrAddRow(accounts, accountId)
            : postingRows[index];
    long heldChange = postings.heldChanges[index];
    if (heldChange != 0) {
      int heldRow = findOrAddRow(heldAmounts, accountId);
      heldAmounts.setValue(
          heldRow, HELD_AMOUNT, heldAmounts.getValue(heldRow, HELD_AMOUNT) + heldChange);
    }
    long balance = accounts.getValue(row, BALANCE) + postings.balanceChanges[index];
    long previous = accounts.getValue(row, SAMPLE_AND_COUNT);
    long next = previous + 1;
    if (next % SAMPLE_INTERVAL == 0) {
      int heldRow = heldAmounts.findRow(accountId);
      long heldAmount = heldRow == RowTable.NO_ROW ? 0 : heldAmounts.getValue(heldRow, HELD_AMOUNT);
      Sample sample = new Sample(postings.positions[index], balance, heldAmount);
      next = SAMPLE_INTERVAL * file.appendSample(previous / SAMPLE_INTERVAL, sample);
    }
    accounts.setValue(row, BALANCE, balance);
    accounts.setValue(row, SAMPLE_AND_COUNT, next);
  }

  private static int findOrAddRow(RowTable table, long accountId) {
    int row = table.findRow(accountId);
    return row == RowTable.NO_ROW ? table.addRow(accountId) : row;
  }
}
