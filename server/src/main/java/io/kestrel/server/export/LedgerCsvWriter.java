package io.kestrel.server.export;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.runtime.Futures;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes a ledger as CSV. Decoding and formatting cost several times more than reading and writing,
 * so they run on the common pool, in chunks. Not thread-safe.
 */
public final class LedgerCsvWriter {
  private static final int CHUNK_ENTRY_BYTES = 128 << 10;
  private static final int MAX_PENDING_CHUNK_COUNT = 32;

  private final Genesis genesis;
  private final OutputStream output;
  private final boolean hasCommandColumns;
  private final Map<Integer, String> regionNames = new HashMap<>();
  private final Queue<CompletableFuture<byte[]>> pendingChunks = new ArrayDeque<>();
  private List<byte[]> chunk = new ArrayList<>();
  private @Nullable Hash namesNetworkId;
  private int chunkBytes;
  private long chunkPosition;

  /**
   * Writes the header row. The caller calls {@link #flush}, and closes {@code output}.
   *
   * @param hasCommandColumns whether to add the parameters and signers of commands. A cell with
   *     thousands of operations exceeds the default limit of some CSV readers.
   */
  public LedgerCsvWriter(Genesis genesis, OutputStream output, boolean hasCommandColumns)
      throws IOException {
    this.hasCommandColumns = hasCommandColumns;
    this.output = output;
    this.genesis = genesis;
    String header = CsvRowFormatter.HEADER + (hasCommandColumns ? CommandCells.HEADER : "") + "\n";
    output.write(header.getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Adds the next encoded entry, counting from position 0. The caller must not change the array.
   */
  public void writeEntry(byte[] entry) throws IOException {
    Genesis current = genesis.getGenesisAt(chunkPosition + chunk.size());
    if (!current.getNetworkId().equals(namesNetworkId)) {
      submitChunk();
      namesNetworkId = current.getNetworkId();
      regionNames.clear();
      current.getClusters().forEach(cluster -> regionNames.put(regionNames.size(), cluster.name()));
    }
    if (EntryLayout.getKind(entry) == EntryKind.TOPOLOGY
        && Entry.fromBytes(entry) instanceof TopologyEntry topology) {
      submitChunk();
      topology
          .additions()
          .forEach(added -> regionNames.put(added.configuration().clusterId(), added.name()));
    }
    chunk.add(entry);
    chunkBytes += entry.length;
    if (chunkBytes >= CHUNK_ENTRY_BYTES) {
      submitChunk();
    }
  }

  /** Writes the rows of all entries that were added. */
  public void flush() throws IOException {
    submitChunk();
    writeChunksBeyond(0);
  }

  private void submitChunk() throws IOException {
    long firstPosition = chunkPosition;
    List<byte[]> entries = chunk;
    Map<Integer, String> names = Map.copyOf(regionNames);
    pendingChunks.add(
        CompletableFuture.supplyAsync(
            () -> CsvRowFormatter.formatRows(firstPosition, entries, names, hasCommandColumns)));
    chunkPosition += entries.size();
    chunk = new ArrayList<>(entries.size());
    chunkBytes = 0;
    writeChunksBeyond(MAX_PENDING_CHUNK_COUNT);
  }

  private void writeChunksBeyond(int pendingCount) throws IOException {
    while (pendingChunks.size() > pendingCount) {
      output.write(Futures.joinUnwrapped(pendingChunks.remove()));
    }
  }
}
