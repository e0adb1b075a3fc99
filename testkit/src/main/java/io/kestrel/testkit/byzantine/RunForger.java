package io.kestrel.testkit.byzantine;

import io.kestrel.core.store.IdRows;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.RunFilter;
import io.kestrel.core.store.RunManifest;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.command.IdRun;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** Forges parts of ID runs that are well-formed, and by which every recorded ID would be new. */
public final class RunForger {
  private RunForger() {}

  /**
   * Returns filters without any key, with checksums that are valid where {@code genuine} belongs.
   */
  public static byte[] createEmptyFilters(IdStore store, byte[] genuine) {
    for (IdRun run : store.listLocalRuns()) {
      RunManifest manifest = store.findManifest(run);
      int partitionCount = manifest == null ? 0 : manifest.getHeader().getPartitionCount();
      for (int first = 0;
          manifest != null && first < partitionCount;
          first += SyncRequest.GetRunFilters.MAX_PARTITION_COUNT) {
        if (startsAtPartition(manifest.getHeader(), first, genuine)) {
          return buildEmptyFilters(manifest.getHeader(), first, genuine.length);
        }
      }
    }
    return new byte[genuine.length];
  }

  /** Returns the block with another transfer ID in each row. */
  public static RunManifest.ProvedBlock replaceKeys(RunManifest.ProvedBlock genuine) {
    byte[] block = genuine.block().clone();
    for (int end = IdRows.SIZE_BYTES; end <= block.length; end += IdRows.SIZE_BYTES) {
      block[end - Integer.BYTES - 1] ^= 1;
    }
    return new RunManifest.ProvedBlock(genuine.directory(), block);
  }

  private static boolean startsAtPartition(
      RunManifest.Header header, int partition, byte[] filters) {
    long[] line =
        MemorySegment.ofArray(Arrays.copyOf(filters, RunFilter.LINE_BYTES)).toArray(RunFilter.WORD);
    return RunFilter.isLineIntact(
        header.computeSalt() + header.getFilterOffset(partition), line, 0);
  }

  private static byte[] buildEmptyFilters(
      RunManifest.Header header, int firstPartition, int sizeBytes) {
    ByteWriter filters = new ByteWriter();
    for (int partition = firstPartition; filters.getSize() < sizeBytes; partition++) {
      filters.writeRaw(
          RunFilter.buildFilter(
              header.computeSalt(),
              header.getFilterOffset(partition),
              header.getFilterBytes(partition),
              new long[0],
              0));
    }
    return filters.toByteArray();
  }
}
