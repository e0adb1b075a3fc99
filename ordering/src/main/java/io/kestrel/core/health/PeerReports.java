package io.kestrel.core.health;

import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.merge.MergeRules;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The health of the local peers, and the aggregates over the voters that f liars cannot set. */
final class PeerReports {
  private final ChainStore chains;
  private final PeerDirectory directory;
  private final Map<PublicKey, PeerHealth> peers = new HashMap<>();

  PeerReports(ChainStore chains, PeerDirectory directory) {
    this.chains = chains;
    this.directory = directory;
  }

  PeerHealth getPeer(PublicKey key) {
    return peers.computeIfAbsent(key, _ -> new PeerHealth());
  }

  void recordDisconnection(PublicKey key) {
    PeerHealth peer = peers.get(key);
    if (peer != null) {
      peer.recordDisconnection();
    }
  }

  void removeFormerPeers() {
    peers.keySet().removeIf(key -> !directory.isLocalPeer(key));
  }

  boolean hasMatchingPeer(Predicate<PeerHealth> condition) {
    return peers.values().stream().anyMatch(condition);
  }

  /** Returns whether this replica and the peers with {@code hasSymptom} are most of the voters. */
  boolean isSharedByMajority(Predicate<PeerHealth> hasSymptom) {
    return countMatchingVoters(hasSymptom) > listVoters().size() / 2;
  }

  /** Returns whether this replica and the peers that meet {@code condition} are a quorum. */
  boolean isSharedByQuorum(Predicate<PeerHealth> condition) {
    int voterCount = listVoters().size();
    return voterCount > 0
        && countMatchingVoters(condition)
            >= voterCount - Configuration.computeFaultTolerance(voterCount);
  }

  /** Returns the highest value that most voters reach. */
  long computeMedian(long ownValue, ToLongFunction<PeerHealth> getValue) {
    return MergeRules.findHighestReachedBy(
        listVoters().size() / 2 + 1,
        listVoters().stream()
            .mapToLong(key -> isOwnKey(key) ? ownValue : getValue.applyAsLong(getPeer(key)))
            .toArray());
  }

  /** Returns the highest value that f + 1 of the other voters reach. */
  long findWeakQuorumValue(ToLongFunction<PeerHealth> getValue) {
    return MergeRules.findHighestReachedBy(
        Configuration.computeFaultTolerance(listVoters().size()) + 1,
        streamOtherVoters().mapToLong(getValue).toArray());
  }

  private long countMatchingVoters(Predicate<PeerHealth> condition) {
    return listVoters().stream()
        .filter(key -> isOwnKey(key) || condition.test(getPeer(key)))
        .count();
  }

  private Stream<PeerHealth> streamOtherVoters() {
    return listVoters().stream().filter(key -> !isOwnKey(key)).map(this::getPeer);
  }

  private boolean isOwnKey(PublicKey key) {
    return key.equals(directory.getIdentityKey());
  }

  private List<PublicKey> listVoters() {
    return directory.getVoters(chains.getOwnClusterId());
  }
}
