package io.kestrel.testkit.simulator;

import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.command.HistoryStatement;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SetArchive;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.runtime.Cancellable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * P1: from its first execution on, each entry is durable on f + 1 replicas in each of a majority of
 * the acceptors that ordered it. So it survives f faulty replicas per region and the destruction of
 * any minority of regions. Those count cumulatively: a destroyed or retired region keeps the count
 * that it had. A replica does not count from its release until it is admitted again.
 *
 * <p>A region's archive takes the place of its replicas, once it has the entry and every other
 * active region holds it too.
 *
 * <p>An entry is checked when it is first executed, and whenever a replica drops it.
 */
final class DurabilityChecker {
  /** A cut with entries, after which the ledger has {@code ledgerSize}. */
  record ExecutedCut(BatchHeader header, Topology topology, int ledgerSize) {}

  /** How far a snapshot has executed the ledger and each chain. */
  record SnapshotPoint(long sequence, int ledgerSize, Map<Integer, Long> heights) {
    static final SnapshotPoint GENESIS = new SnapshotPoint(0, 0, Map.of());
  }

  /** A diverged replica's snapshot may have another size than its peers' of that sequence. */
  private record SnapshotKey(long sequence, long checksum) {}

  private final OrderChecker orderChecker;
  private final ArchiveRecords archives;
  private final NavigableMap<Integer, ExecutedCut> cutByLedgerSize = new TreeMap<>();
  private final Map<SnapshotKey, SnapshotPoint> snapshotByKey = new HashMap<>();

  /** By cluster ID and identity key. Twins share an identity, and count once. */
  private final Map<Integer, Map<PublicKey, List<DurableState>>> states = new HashMap<>();

  /** By cluster ID, the lowest f of any of its configurations. */
  private final Map<Integer, Integer> faultTolerances = new HashMap<>();

  private final Set<PublicKey> releasedKeys = new HashSet<>();
  private int checkedSize;

  DurabilityChecker(OrderChecker orderChecker, ArchiveRecords archives) {
    this.archives = archives;
    this.orderChecker = orderChecker;
  }

  /** Leaves out the entries of a recovered prefix, which no cut has added. */
  void skipPrefix(int prefixSize) {
    checkedSize = prefixSize;
  }

  DurableState addReplica(int clusterId, PublicKey identityKey) {
    DurableState state = new DurableState(this, clusterId);
    getStates(clusterId).computeIfAbsent(identityKey, _ -> new ArrayList<>()).add(state);
    return state;
  }

  /**
   * Keeps counting what a replica has synced to a disk that is detached but intact. The
   * cancellation follows the disk's return, and checks every cut against what the replica found.
   */
  Cancellable recordDetachedDisk(int clusterId, PublicKey identityKey, DurableState state) {
    DurableState detached = state.copyState();
    List<DurableState> twins = Objects.requireNonNull(getStates(clusterId).get(identityKey));
    twins.add(detached);
    return () -> {
      twins.remove(detached);
      checkAllCuts();
    };
  }

  /** Checks the cut that {@code ledger} has just executed. A baseline's merge has no cuts. */
  void checkCut(BatchHeader cut, Ledger ledger) {
    if (!cut.isCut() || ledger.getSize() <= checkedSize) {
      return;
    }
    Topology topology = ledger.getTopology(cut.merge().networkEpoch());
    for (int clusterId : topology.clusterIds()) {
      faultTolerances.merge(
          clusterId, ledger.getConfiguration(clusterId).getFaultTolerance(), Math::min);
    }
    int firstPosition = checkedSize;
    checkedSize = (int) ledger.getSize();
    cutByLedgerSize.put(checkedSize, new ExecutedCut(cut, topology, checkedSize));
    checkPosition(firstPosition);
    orderChecker
        .getEntries()
        .subList(firstPosition, checkedSize)
        .forEach(entry -> checkCommand(entry, topology));
  }

  void checkPosition(int position) {
    Topology topology = Objects.requireNonNull(findCut(position)).topology();
    List<Integer> holderIds =
        topology.acceptorIds().stream().filter(clusterId -> isHeldBy(clusterId, position)).toList();
    // A check through Topology.hasMajority would share its faults.
    SimulationFailure.check(
        2 * holderIds.size() > topology.acceptorIds().size(),
        "P1",
        "position=%d is durable only in clusterIds=%s, expected a majority of %s",
        position,
        holderIds,
        topology.acceptorIds());
  }

  /** Checks that a replica may drop the entries, or the ID runs, below {@code end}. */
  void checkDrop(int clusterId, long end) {
    SimulationFailure.check(
        end <= archives.getDroppableSize(clusterId),
        "P1",
        "a replica of clusterId=%d drops the positions below %d, but its archive and all other"
            + " regions hold only %d",
        clusterId,
        end,
        archives.getDroppableSize(clusterId));
  }

  /** Returns the cut that adds the entry at {@code position}, or null if none has executed. */
  @Nullable ExecutedCut findCut(int position) {
    Map.Entry<Integer, ExecutedCut> entry = cutByLedgerSize.higherEntry(position);
    return entry == null ? null : entry.getValue();
  }

  @Nullable Hash findHeaderHash(int clusterId, long height) {
    return orderChecker.findHeaderHash(clusterId, height);
  }

  SnapshotPoint decodeSnapshot(long sequence, byte[] buffer, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer, 0, length);
    return snapshotByKey.computeIfAbsent(
        new SnapshotKey(sequence, checksum.getValue()),
        _ -> {
          Snapshot snapshot = Snapshot.fromBytes(Arrays.copyOf(buffer, length));
          return new SnapshotPoint(
              sequence, (int) snapshot.frontier().getSize(), snapshot.point().getHeights());
        });
  }

  /** Checks every cut without the copies of a replica whose disk may be wiped. */
  void recordRelease(PublicKey identityKey) {
    releasedKeys.add(identityKey);
    checkAllCuts();
  }

  private void checkCommand(Entry entry, Topology topology) {
    if (!(entry instanceof CommandEntry command) || command.result() != ResultCode.OK) {
      return;
    }
    for (Operation operation : command.getCommand().operations()) {
      switch (operation) {
        case ReplicaOperation.ReportKeysErased _ ->
            recordRelease(((Scope.ReplicaScope) command.getCommand().scope()).identityKey());
        case MemberOperation.AddMember addition ->
            releasedKeys.remove(addition.member().identityKey());
        case MemberOperation.ReplaceMember change ->
            releasedKeys.remove(change.replacement().identityKey());
        case SetArchive settings ->
            archives.recordSettings(
                ((Scope.RegionScope) command.getCommand().scope()).clusterId(), settings, topology);
        case ReplicaOperation.CertifyHistory(HistoryStatement statement, _) ->
            checkRecord(statement, topology);
        default -> {}
      }
    }
  }

  private void checkRecord(HistoryStatement statement, Topology topology) {
    int clusterId = statement.clusterId();
    SimulationFailure.check(
        archives.hasArchive(clusterId)
            || LongStream.range(statement.range().start(), statement.range().end())
                .allMatch(position -> isHeldByReplicas(clusterId, (int) position)),
        "P1",
        "the ledger records that clusterId=%d stores %s, but fewer than f + 1 replicas do",
        clusterId,
        statement.range());
    archives.recordRange(statement, topology, orderChecker.getEntries());
  }

  private void checkAllCuts() {
    cutByLedgerSize.keySet().forEach(ledgerSize -> checkPosition(ledgerSize - 1));
  }

  private boolean isHeldBy(int clusterId, int position) {
    return position < archives.getDroppableSize(clusterId) || isHeldByReplicas(clusterId, position);
  }

  private boolean isHeldByReplicas(int clusterId, int position) {
    long holderCount =
        getStates(clusterId).entrySet().stream()
            .filter(replica -> !releasedKeys.contains(replica.getKey()))
            .map(Map.Entry::getValue)
            .filter(twins -> twins.stream().anyMatch(state -> state.holdsPosition(position)))
            .count();
    return holderCount > Objects.requireNonNull(faultTolerances.get(clusterId));
  }

  private Map<PublicKey, List<DurableState>> getStates(int clusterId) {
    return states.computeIfAbsent(clusterId, _ -> new HashMap<>());
  }
}
