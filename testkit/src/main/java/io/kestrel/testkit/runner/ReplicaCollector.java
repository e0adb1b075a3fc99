package io.kestrel.testkit.runner;

import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.testkit.agent.Observation;
import io.kestrel.testkit.history.ReplicaRecord;
import io.kestrel.testkit.network.LocalNetwork;
import io.kestrel.testkit.network.LocalReplica;
import io.kestrel.testkit.network.ReplicaPlan;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The end of a run for this machine's replicas: catching up, their records, and their shutdown. */
final class ReplicaCollector {
  private static final Duration LEDGER_SOURCE_TIMEOUT = Duration.ofSeconds(10);

  private final List<LocalReplica> replicas;
  private final Set<ReplicaPlan> members;

  ReplicaCollector(LocalNetwork network, Set<ReplicaPlan> members) {
    this.replicas = network.getReplicas().stream().filter(LocalReplica::wasStarted).toList();
    this.members = members;
  }

  /**
   * Waits for the correct members to hold all that any of them holds now, and returns that size.
   */
  long awaitCatchUp(Duration timeout) throws InterruptedException {
    List<LocalReplica> correctMembers = listCorrectMembers();
    LocalNetwork.refreshObservations(correctMembers);
    long size = findMaxSize(correctMembers);
    LocalNetwork.waitForReplicas(
        correctMembers,
        observation -> observation.ledgerSize() >= size && observation.hasWholeLedger(),
        timeout);
    return size;
  }

  List<ReplicaRecord> collectRecords() {
    LocalNetwork.refreshObservations(replicas);
    return replicas.stream().map(this::createRecord).toList();
  }

  /** Stops every replica, and returns the longest whole ledger of a correct member. */
  Optional<StoppedLedger> stopReplicas() throws InterruptedException {
    Optional<LocalReplica> source =
        listCorrectMembers().stream()
            .filter(replica -> replica.matchesObservation(Observation::hasWholeLedger))
            .max(Comparator.comparingLong(ReplicaCollector::getLedgerSize));
    if (source.isPresent()) {
      long maxSize = findMaxSize(replicas);
      LocalNetwork.waitForReplicas(
          List.of(source.get()),
          observation -> observation.ledgerSize() >= maxSize,
          LEDGER_SOURCE_TIMEOUT);
      LocalNetwork.refreshObservations(List.of(source.get()));
      source.get().shutDown();
    }
    replicas.forEach(LocalReplica::kill);
    return source.map(
        replica -> new StoppedLedger(replica.getDataDirectory(), getLedgerSize(replica)));
  }

  private List<LocalReplica> listCorrectMembers() {
    return replicas.stream()
        .filter(replica -> isMember(replica) && replica.countLieAttempts().isEmpty())
        .toList();
  }

  private ReplicaRecord createRecord(LocalReplica replica) {
    Map<String, Long> lieAttempts = new TreeMap<>();
    replica
        .countLieAttempts()
        .forEach(
            (behavior, count) -> {
              // A removed replica that has erased its keys has nothing to lie with.
              if (count > 0 || isMember(replica)) {
                lieAttempts.put(behavior.name().toLowerCase(Locale.ROOT), count);
              }
            });
    Observation observation = replica.findLastObservation();
    return new ReplicaRecord(
        replica.getPlan().getName(),
        replica.getPlan().region(),
        isMember(replica),
        observation == null ? 0 : observation.ledgerSize(),
        observation == null ? new MerkleFrontier().getRoot().toString() : observation.ledgerRoot(),
        lieAttempts,
        replica.findFailure(),
        replica.hasUnrecoveredDisk(),
        replica.getResourceUsage());
  }

  private boolean isMember(LocalReplica replica) {
    return members.contains(replica.getPlan());
  }

  private static long findMaxSize(List<LocalReplica> replicas) {
    return replicas.stream().mapToLong(ReplicaCollector::getLedgerSize).max().orElse(0);
  }

  private static long getLedgerSize(LocalReplica replica) {
    Observation observation = replica.findLastObservation();
    return observation == null ? 0 : observation.ledgerSize();
  }
}
