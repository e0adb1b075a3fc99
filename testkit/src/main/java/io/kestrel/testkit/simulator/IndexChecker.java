package io.kestrel.testkit.simulator;

import io.kestrel.core.replica.Replica;
import io.kestrel.core.stage.IndexCoverage;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.ledger.Bank;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.TransferKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * P4 before any ID is repeated: a replica that checks a bank's duplicates finds each of that bank's
 * IDs in the canonical ledger, up to its own size.
 */
public final class IndexChecker {
  private record Lookup(
      SimulatedReplica member, Replica process, CompletableFuture<long[]> positions) {
    boolean hasEnded() {
      return positions.isDone() || !member.isRunning() || !member.getReplica().equals(process);
    }
  }

  private IndexChecker() {}

  static void checkIndex(String name, Replica replica, int clusterId, List<Entry> canonical) {
    IndexCoverage coverage = replica.getStateSync().getIndexCoverage();
    if (!coverage.isOwnClusterComplete()) {
      return;
    }
    long size = Math.min(canonical.size(), replica.getLedger().getSize());
    for (int position = 0; position < size; position++) {
      if (canonical.get(position) instanceof TransferEntry entry
          && isHome(replica.getLedger().findBank(entry.bankId()), clusterId)
          && coverage.isComplete(replica.getLedger().findBank(entry.bankId()))) {
        long[] actual =
            replica.getStateSync().getIdIndex().findPositions(listCoveredKeys(replica, entry));
        SimulationFailure.check(
            Arrays.stream(actual).noneMatch(found -> found == TransferIdIndex.ABSENT),
            "P4",
            "%s claims a complete index, but lacks the ID of position=%d",
            name,
            position);
      }
    }
  }

  /** Checks that no running replica takes one of {@code keys}, which have no entry, as recorded. */
  public static void checkAbsentKeys(Simulation simulation, List<TransferKey> keys) {
    for (SimulatedReplica member : simulation.getReplicas()) {
      SimulationFailure.check(
          !member.isRunning()
              || Arrays.stream(member.getReplica().getStateSync().getIdIndex().findPositions(keys))
                  .noneMatch(TransferIdIndex::isRecorded),
          "P4",
          "%s knows one of keys=%s, which have no entry",
          member.getName(),
          keys);
    }
  }

  /**
   * Looks up every recorded ID on each running replica, with the blocks of its remote runs. Each
   * look-up must end unless a fault stops its process.
   */
  public static void checkResolvedIds(Simulation simulation, Duration timeout) {
    List<Entry> canonical = simulation.getOrderChecker().getEntries();
    List<Lookup> lookups = new ArrayList<>();
    for (SimulatedReplica member : simulation.getReplicas()) {
      Map<Integer, List<TransferKey>> keysByBankId = new TreeMap<>();
      long size = member.isRunning() ? member.getReplica().getLedger().getSize() : 0;
      for (Entry entry : canonical.subList(0, (int) Math.min(size, canonical.size()))) {
        if (entry instanceof TransferEntry transfer
            && isHome(
                member.getReplica().getLedger().findBank(transfer.bankId()), member.getClusterId())
            && member
                .getReplica()
                .getStateSync()
                .getIndexCoverage()
                .isComplete(member.getReplica().getLedger().findBank(transfer.bankId()))) {
          keysByBankId
              .computeIfAbsent(transfer.bankId(), _ -> new ArrayList<>())
              .addAll(listCoveredKeys(member.getReplica(), transfer));
        }
      }
      keysByBankId.values().removeIf(List::isEmpty);
      keysByBankId
          .values()
          .forEach(
              keys ->
                  lookups.add(
                      new Lookup(
                          member, member.getReplica(), resolveKeys(member.getReplica(), keys))));
    }
    for (Lookup lookup : lookups) {
      simulation.runUntil("a look-up of " + lookup.member().getName(), lookup::hasEnded, timeout);
      SimulationFailure.check(
          Arrays.stream(lookup.positions().getNow(new long[0]))
              .noneMatch(position -> position == TransferIdIndex.ABSENT),
          "P4",
          "a replica claims a complete index, but finds a recorded ID absent");
    }
  }

  /**
   * Returns the keys of a covered bank's {@code entry} that {@code replica} must find. The key of a
   * reservation's end belongs to no bank, and the replica reports its coverage separately.
   */
  private static List<TransferKey> listCoveredKeys(Replica replica, TransferEntry entry) {
    IndexCoverage coverage = replica.getStateSync().getIndexCoverage();
    return RecordedKeys.listKeys(entry).stream()
        .filter(
            key ->
                !key.equals(TransferKey.createReservationEndKey(key.idHigh()))
                    || coverage.isComplete(replica.getLedger().findBank(key.bankId())))
        .toList();
  }

  /** Runs both stages of a look-up of one bank's {@code keys}. */
  static CompletableFuture<long[]> resolveKeys(Replica replica, List<TransferKey> keys) {
    TransferIdIndex index = replica.getStateSync().getIdIndex();
    long[] positions = index.findPositions(keys);
    CompletableFuture<long[]> resolved = new CompletableFuture<>();
    index.resolvePositions(keys, positions, () -> true, () -> resolved.complete(positions));
    return resolved;
  }

  private static boolean isHome(@Nullable Bank bank, int clusterId) {
    return bank != null && bank.homeClusterId() == clusterId;
  }
}
