package io.kestrel.testkit.simulator;

import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.merkle.MerkleFrontier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * P2: every replica holds the same batch at each height of each chain, and has the same Merkle root
 * at each ledger size. The first replica to reach a position defines the canonical entry there.
 */
public final class OrderChecker {
  private final Map<ChainPosition, Hash> headerHashes = new HashMap<>();
  private final Map<Long, Hash> rootBySize = new HashMap<>();
  private final MerkleFrontier frontier = new MerkleFrontier();
  private final List<Entry> entries = new ArrayList<>();
  private final BiConsumer<Long, Entry> onEntry;

  private record ChainPosition(int clusterId, long height) {}

  OrderChecker(BiConsumer<Long, Entry> onEntry) {
    this.onEntry = onEntry;
    rootBySize.put(0L, frontier.getRoot());
  }

  /** Returns the canonical ledger. */
  public List<Entry> getEntries() {
    return Collections.unmodifiableList(entries);
  }

  @Nullable Hash findHeaderHash(int clusterId, long height) {
    return headerHashes.get(new ChainPosition(clusterId, height));
  }

  void checkBatch(String replicaName, Batch batch) {
    BatchHeader header = batch.getHeader();
    Hash known =
        headerHashes.putIfAbsent(
            new ChainPosition(header.clusterId(), header.height()), batch.getHeaderHash());
    SimulationFailure.check(
        known == null || known.equals(batch.getHeaderHash()),
        "P2",
        "%s holds a second certified batch at clusterId=%d height=%d",
        replicaName,
        header.clusterId(),
        header.height());
  }

  void checkLedger(String replicaName, EntryStore store) {
    if (store.getSize() > entries.size()) {
      for (byte[] bytes :
          store.readEntries(
              new PositionRange(entries.size(), store.getSize()), Integer.MAX_VALUE)) {
        appendEntry(bytes);
        onEntry.accept(entries.size() - 1L, entries.getLast());
      }
    }
    checkRoot("P2", replicaName, store.getSize(), store.copyFrontier().getRoot());
  }

  void appendEntry(byte[] bytes) {
    frontier.append(bytes, 0, bytes.length);
    entries.add(Entry.fromBytes(bytes));
    rootBySize.put(frontier.getSize(), frontier.getRoot());
  }

  void checkRoot(String promise, String observer, long size, Hash root) {
    SimulationFailure.check(
        root.equals(rootBySize.get(size)),
        promise,
        "%s has a root at size=%d that is not the canonical one",
        observer,
        size);
  }
}
