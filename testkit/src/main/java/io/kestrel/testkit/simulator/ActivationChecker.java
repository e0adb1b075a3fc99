package io.kestrel.testkit.simulator;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.store.EpochKeyStore;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * P5: checks each new configuration against the keys that the machines really hold, when the first
 * replica appends the batch that carries it.
 *
 * <ol>
 *   <li>A quorum of its voters, with every added one, recently ran with their listed keys.
 *   <li>Every added voter listens on its API address.
 *   <li>A voter that stays and holds its current key also holds its next one, or recently ran with
 *       it. One that was restored from a copy of a disk is exempt: it may lack keys that it
 *       registered. So is a single key whose file the scenario has corrupted.
 * </ol>
 */
final class ActivationChecker {
  /** A proof's maximum age, and as much again for the drift of chain time. */
  private static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Simulation simulation;
  private final Map<Integer, CertifiedTip> tipByClusterId = new HashMap<>();
  private final Map<PublicKey, Long> lastHeldNanosByKey = new HashMap<>();
  private final Map<Member, List<PublicKey>> lastKeysByMember = new HashMap<>();
  private final Set<SimulatedDisk> knownDisks = new HashSet<>();
  private final Set<Member> restoredMembers = new HashSet<>();
  private final Map<SimulatedDisk, Set<PublicKey>> corruptedKeysByDisk = new HashMap<>();

  private record CertifiedTip(long height, Configuration configuration, long certifiedNanos) {}

  ActivationChecker(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Notes that {@code replica} has opened its disk and found {@code keyStore} on it. */
  void recordDisk(SimulatedReplica replica, EpochKeyStore keyStore) {
    if (knownDisks.add(replica.getDisk()) && !keyStore.listPublicKeys().isEmpty()) {
      restoredMembers.add(replica.getMember());
    }
    recordCorruptedKeys(replica, keyStore);
  }

  /** Each corrupted key file explains the loss of one key between a stop and the next start. */
  private void recordCorruptedKeys(SimulatedReplica replica, EpochKeyStore keyStore) {
    SimulatedDisk disk = replica.getDisk();
    Set<PublicKey> lostKeys =
        new HashSet<>(lastKeysByMember.getOrDefault(replica.getMember(), List.of()));
    keyStore.listPublicKeys().forEach(lostKeys::remove);
    lostKeys.addAll(corruptedKeysByDisk.getOrDefault(disk, Set.of()));
    if (lostKeys.size() <= disk.countCorruptedFiles("epoch-keys")) {
      corruptedKeysByDisk.put(disk, lostKeys);
    }
  }

  /** Notes the keys that the running {@code replica} holds now. */
  void recordKeys(SimulatedReplica replica) {
    List<PublicKey> keys = replica.getStorage().epochKeys().listPublicKeys();
    keys.forEach(key -> lastHeldNanosByKey.put(key, simulation.getEvents().getNowNanos()));
    lastKeysByMember.put(replica.getMember(), keys);
  }

  void checkTip(Chain chain) {
    CertifiedTip parent = tipByClusterId.get(chain.getClusterId());
    if (parent != null && chain.getHeight() <= parent.height()) {
      return;
    }
    Configuration next = chain.getConfiguration();
    tipByClusterId.put(
        chain.getClusterId(),
        new CertifiedTip(chain.getHeight(), next, simulation.getEvents().getNowNanos()));
    if (parent != null && next.epoch() > parent.configuration().epoch()) {
      simulation.getReplicas(next.clusterId()).stream()
          .filter(SimulatedReplica::isRunning)
          .forEach(this::recordKeys);
      // The batch was built after its parent's certificate, but a stall may delay its own.
      checkChange(parent.configuration(), next, parent.certifiedNanos() - RECENT_NANOS);
    }
  }

  private void checkChange(Configuration current, Configuration next, long sinceNanos) {
    int holderCount = 0;
    for (Voter voter : next.voters()) {
      Member member = voter.member();
      boolean heldKey =
          lastHeldNanosByKey.getOrDefault(voter.signingKey(), Long.MIN_VALUE) >= sinceNanos;
      holderCount += heldKey ? 1 : 0;
      Voter previous = current.findVoter(member.identityKey());
      if (previous == null) {
        SimulationFailure.check(
            heldKey && isApiReachable(next.clusterId(), member),
            "P5",
            "epoch=%d adds %s, which is dead or unreachable",
            next.epoch(),
            member.name());
      } else {
        List<PublicKey> keys = lastKeysByMember.getOrDefault(member, List.of());
        SimulationFailure.check(
            heldKey
                || hasKey(keys, voter)
                || !hasKey(keys, previous)
                || isKeyCorrupted(voter)
                || restoredMembers.contains(member),
            "P5",
            "epoch=%d takes the vote from %s",
            next.epoch(),
            member.name());
      }
    }
    SimulationFailure.check(
        holderCount >= next.getQuorumSize(),
        "P5",
        "clusterId=%d begins epoch=%d with keyHolderCount=%d, expected a quorum",
        next.clusterId(),
        next.epoch(),
        holderCount);
  }

  private boolean isKeyCorrupted(Voter voter) {
    return corruptedKeysByDisk.values().stream()
        .anyMatch(keys -> keys.contains(voter.signingKey()));
  }

  private boolean isApiReachable(int clusterId, Member member) {
    return simulation.getReplicas(clusterId).stream()
        .anyMatch(replica -> replica.getMember().equals(member) && replica.isApiReachable());
  }

  private static boolean hasKey(List<PublicKey> keys, Voter voter) {
    return voter.signingKey() != null && keys.contains(voter.signingKey());
  }
}
