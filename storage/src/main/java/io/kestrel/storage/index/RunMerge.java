package io.kestrel.storage.index;

import io.kestrel.core.store.IdRows;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RunManifest;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.BigEndian;
import io.kestrel.protocol.merkle.MerkleHashes;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Merges a power of two of adjacent, equally long runs through a loser tree. Not thread-safe. */
final class RunMerge {
  private static final int READ_BLOCK_COUNT = 16;

  final List<RunFile> inputs;
  final RunWriter writer;

  private final Cursor[] cursors;

  /** The next row of each input; above every row once the input has ended. */
  private final long[] heads;

  /** The input that lost at each inner node. Node 1 is the root, and element 0 is the winner. */
  private final int[] losers;

  private final long[] partitionRows;
  private final Consumer<RunFile> onDamage;
  private boolean isStarted;

  /** Reads and verifies the rows of one input. */
  private static final class Cursor {
    final RunFile run;
    final long positionOffset;
    byte[] directory = new byte[0];
    byte[] blocks = new byte[0];
    int partition;
    int nextBlock;
    int offset;

    Cursor(RunFile run, long positionOffset) {
      this.run = run;
      this.positionOffset = positionOffset;
    }

    /** Returns false at the end of the run. */
    boolean readNextBlocks() {
      RunManifest.Header header = run.manifest.getHeader();
      if (nextBlock >= header.getBlockCount(partition)) {
        partition++;
        nextBlock = 0;
      }
      if (partition >= header.getPartitionCount()) {
        return false;
      }
      if (nextBlock == 0) {
        directory = run.reader.readDirectory(partition);
        run.manifest.verifyDirectory(partition, directory);
      }
      blocks = run.reader.readBlocks(partition, nextBlock, READ_BLOCK_COUNT);
      for (int start = 0; start < blocks.length; start += run.getBlockBytes()) {
        run.manifest.verifyBlock(
            directory,
            nextBlock++,
            blocks,
            start,
            Math.min(run.getBlockBytes(), blocks.length - start));
      }
      offset = 0;
      return true;
    }
  }

  RunMerge(
      List<RunFile> inputs,
      Function<RunManifest.Header, RunWriter> writerFactory,
      Consumer<RunFile> onDamage) {
    this.inputs = inputs;
    this.onDamage = onDamage;
    RunManifest.Header header = combineHeaders(inputs);
    writer = writerFactory.apply(header);
    cursors =
        inputs.stream()
            .map(input -> new Cursor(input, input.getRange().start() - header.range().start()))
            .toArray(Cursor[]::new);
    heads = new long[inputs.size() * IdRows.WORD_COUNT];
    losers = new int[inputs.size()];
    partitionRows = new long[header.getRowCount(0) * IdRows.WORD_COUNT];
  }

  /**
   * Writes up to {@code maxCount} partitions, and returns whether all are written.
   *
   * @throws VerificationException after it has reported a damaged input
   */
  boolean writePartitions(int maxCount) {
    if (!isStarted) {
      isStarted = true;
      losers[0] = buildTree(1);
    }
    for (int count = 0; count < maxCount && writer.getNextRowCount() > 0; count++) {
      int length = writer.getNextRowCount() * IdRows.WORD_COUNT;
      for (int offset = 0; offset < length; offset += IdRows.WORD_COUNT) {
        takeRow(offset);
      }
      writer.writePartition(partitionRows, /* isReadSoon= */ false);
    }
    return writer.getNextRowCount() == 0;
  }

  private static RunManifest.Header combineHeaders(List<RunFile> runs) {
    if (runs.size() == 1) {
      return runs.getFirst().manifest.getHeader();
    }
    RunManifest.Header left = combineHeaders(runs.subList(0, runs.size() / 2));
    RunManifest.Header right = combineHeaders(runs.subList(runs.size() / 2, runs.size()));
    return new RunManifest.Header(
        new PositionRange(left.range().start(), right.range().end()),
        MerkleHashes.hashChildren(left.root(), right.root()),
        left.rowCount() + right.rowCount(),
        left.blockLevel());
  }

  /** Returns the winner below {@code node}. */
  private int buildTree(int node) {
    if (node >= losers.length) {
      advanceInput(node - losers.length);
      return node - losers.length;
    }
    int left = buildTree(2 * node);
    int right = buildTree(2 * node + 1);
    losers[node] = isBefore(left, right) ? right : left;
    return left + right - losers[node];
  }

  private void takeRow(int targetOffset) {
    int winner = losers[0];
    IdRows.copyRow(heads, winner * IdRows.WORD_COUNT, partitionRows, targetOffset);
    advanceInput(winner);
    for (int node = (winner + losers.length) >> 1; node > 0; node >>= 1) {
      int other = losers[node];
      // A mask from the halved first words replaces a branch that the CPU would mispredict.
      long difference =
          (heads[other * IdRows.WORD_COUNT] >> 1) - (heads[winner * IdRows.WORD_COUNT] >> 1);
      if (difference == 0 && isBefore(other, winner)) {
        difference = -1;
      }
      int swap = (winner ^ other) & (int) (difference >> 63);
      losers[node] = other ^ swap;
      winner ^= swap;
    }
    losers[0] = winner;
  }

  private boolean isBefore(int input, int otherInput) {
    return IdRows.isBefore(heads, input * IdRows.WORD_COUNT, heads, otherInput * IdRows.WORD_COUNT);
  }

  private void advanceInput(int input) {
    Cursor cursor = cursors[input];
    int head = input * IdRows.WORD_COUNT;
    if (cursor.offset == cursor.blocks.length && !refillCursor(cursor)) {
      Arrays.fill(heads, head, head + IdRows.WORD_COUNT, Long.MAX_VALUE);
      return;
    }
    heads[head] = BigEndian.getLong(cursor.blocks, cursor.offset);
    heads[head + 1] = BigEndian.getLong(cursor.blocks, cursor.offset + Long.BYTES);
    heads[head + 2] =
        BigEndian.getLong(cursor.blocks, cursor.offset + 2 * Long.BYTES) + cursor.positionOffset;
    cursor.offset += IdRows.SIZE_BYTES;
  }

  private boolean refillCursor(Cursor cursor) {
    try {
      return cursor.readNextBlocks();
    } catch (VerificationException exception) {
      onDamage.accept(cursor.run);
      throw exception;
    }
  }
}
