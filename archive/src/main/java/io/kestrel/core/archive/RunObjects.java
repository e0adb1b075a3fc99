package io.kestrel.core.archive;

import io.kestrel.core.store.ArchiveStore;
import io.kestrel.core.store.IdRows;
import io.kestrel.core.store.RunManifest;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The objects of an archived ID run: its manifest, and its partitions in groups. A partition is its
 * filter, its directory and its rows. Thread-safe; methods with a store block, and verify what they
 * read.
 */
public record RunObjects(ArchivedRange range, RunManifest manifest) {
  /** About 7 MB. */
  private static final int GROUP_PARTITION_COUNT = 16;

  public static RunManifest readManifest(ArchiveStore store, ArchivedRange range, IdRun run) {
    return RunManifest.decodeVerified(
        run, store.readObject(range, formatManifestKey(run), 0, RunManifest.MAX_SIZE_BYTES));
  }

  public static String formatManifestKey(IdRun run) {
    return "run-" + run.start();
  }

  public String formatGroupKey(int group) {
    return formatManifestKey(manifest.getRun()) + "-" + group;
  }

  public int getGroupCount() {
    return Math.ceilDiv(manifest.getHeader().getPartitionCount(), GROUP_PARTITION_COUNT);
  }

  /** Returns the first partition of {@code group}, which may be the count of groups. */
  public int getFirstPartition(int group) {
    return Math.min(group * GROUP_PARTITION_COUNT, manifest.getHeader().getPartitionCount());
  }

  public byte[] readPartition(ArchiveStore store, int partition) {
    byte[] bytes =
        readBytes(store, partition, 0, manifest.getHeader().getPartitionBytes(partition));
    manifest.verifyPartition(partition, bytes);
    return bytes;
  }

  /** Reads all partitions of {@code group} with one request. */
  byte[] readGroup(ArchiveStore store, int group) {
    RunManifest.Header header = manifest.getHeader();
    int firstPartition = getFirstPartition(group);
    int endPartition = getFirstPartition(group + 1);
    int length = IntStream.range(firstPartition, endPartition).map(header::getPartitionBytes).sum();
    byte[] bytes = readBytes(store, firstPartition, 0, length);
    if (bytes.length != length) {
      throw new VerificationException(
          "group=%d has length=%d, expected %d".formatted(group, bytes.length, length));
    }
    int offset = 0;
    for (int partition = firstPartition; partition < endPartition; partition++) {
      int end = offset + header.getPartitionBytes(partition);
      manifest.verifyPartition(partition, Arrays.copyOfRange(bytes, offset, end));
      offset = end;
    }
    return bytes;
  }

  RunManifest.ProvedBlock readBlock(ArchiveStore store, TransferKey key) {
    RunManifest.Header header = manifest.getHeader();
    long[] row = IdRows.encodeKeys(List.of(key));
    int partition = manifest.findPartition(row, 0);
    int directoryOffset = header.getFilterBytes(partition);
    byte[] directory =
        readBytes(
            store,
            partition,
            directoryOffset,
            header.getBlockCount(partition) * RunManifest.DIRECTORY_RECORD_BYTES);
    manifest.verifyDirectory(partition, directory);
    int blockBytes = IdRows.SIZE_BYTES << header.blockLevel();
    int offset =
        directoryOffset + directory.length + RunManifest.findBlock(directory, row, 0) * blockBytes;
    var proved =
        new RunManifest.ProvedBlock(
            directory,
            readBytes(
                store,
                partition,
                offset,
                Math.min(blockBytes, header.getPartitionBytes(partition) - offset)));
    var _ = manifest.findPosition(row, 0, proved);
    return proved;
  }

  private byte[] readBytes(ArchiveStore store, int partition, int offset, int length) {
    long partitionOffset =
        (long) (partition % GROUP_PARTITION_COUNT) * manifest.getHeader().getPartitionBytes(0);
    return store.readObject(
        range, formatGroupKey(partition / GROUP_PARTITION_COUNT), partitionOffset + offset, length);
  }
}
