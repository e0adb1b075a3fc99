package io.kestrel.core.chain;

import io.kestrel.core.runtime.EventLoopLag;
import io.kestrel.core.stage.Peer;
import io.kestrel.core.stage.PeerTable;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The replicas that this one talks to, and which of them respond. It decides routing alone: no
 * signature is ever checked against it.
 */
public final class PeerDirectory implements ChainListener {
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * Intervals are set for networks of up to this many clusters, and signatures in their quorums.
   */
  private static final double BASE_CLUSTER_COUNT = 5;

  private static final double BASE_SIGNATURE_COUNT = 75;

  private static final double FACTOR_PER_CLUSTER = 0.4;

  /** A non-acceptor has a batch in about this share of a large network's rounds. */
  private static final double NON_ACCEPTOR_WEIGHT = 0.25;

  /** Keeps the default batch interval below the heartbeat interval. */
  private static final double MAX_CLUSTER_FACTOR = 40;

  private final PublicKey identityKey;
  private final ChainStore chains;
  private final ViewHolder views;
  private final AcceptorChains acceptors;
  private final Scheduler scheduler;
  private final NavigableMap<Integer, Configuration> discovered = new TreeMap<>();
  private final Map<PublicKey, Contact> contacts = new LinkedHashMap<>();
  private final Map<Integer, List<PublicKey>> votersByClusterId = new HashMap<>();
  private final Map<Integer, List<PublicKey>> relaysByClusterId = new HashMap<>();
  private final Map<PublicKey, String> retiredSourceAddresses = new LinkedHashMap<>();
  private final EventLoopLag eventLoopLag = new EventLoopLag();
  private PeerTable table = PeerTable.EMPTY;
  private long membershipVersion = -1;
  private double intervalFactor = 1;
  private double roundFactor = 1;
  private boolean stale = true;

  /** Falls when a retired cluster's chain is pruned, which ends its voters' access. */
  private int chainCount;

  /** The other clusters that were retired before the last restored snapshot. */
  private List<Integer> excludedClusterIds = List.of();

  private static final class Contact {
    Peer peer;
    long responsiveUntilNanos;
    boolean deprioritized;

    Contact(Peer peer, long responsiveUntilNanos) {
      this.peer = peer;
      this.responsiveUntilNanos = responsiveUntilNanos;
    }
  }

  public PeerDirectory(
      PublicKey identityKey, ChainStore chains, ViewHolder views, Scheduler scheduler) {
    this.identityKey = identityKey;
    this.chains = chains;
    this.views = views;
    this.acceptors = new AcceptorChains(chains, views);
    this.scheduler = scheduler;
  }

  public AcceptorChains getAcceptors() {
    return acceptors;
  }

  public PublicKey getIdentityKey() {
    return identityKey;
  }

  @Override
  public void onBatchAppended(Chain chain, CertifiedBatch batch, Payload payload) {
    stale |= payload.nextConfiguration() != null;
  }

  /** A snapshot install leaves the chains of clusters that may have lost their access long ago. */
  public void excludeRetiredClusters() {
    excludedClusterIds =
        views.getLedger().getClusters().stream()
            .filter(cluster -> cluster.getStatus() == ClusterStatus.RETIRED)
            .map(ClusterState::getClusterId)
            .filter(clusterId -> clusterId != chains.getOwnClusterId())
            .toList();
    stale = true;
  }

  /** Adds the voters of a configuration that was proved ahead of this replica's chains. */
  public void addDiscovered(Configuration configuration) {
    discovered.merge(
        configuration.clusterId(),
        configuration,
        (known, offered) -> offered.epoch() > known.epoch() ? offered : known);
    stale = true;
  }

  public @Nullable Peer findPeer(PublicKey peerKey) {
    refresh();
    Contact contact = contacts.get(peerKey);
    return contact == null ? null : contact.peer;
  }

  /** Returns the address of a peer or of one from {@link #addRetiredSources}, or null. */
  public @Nullable String findAddress(PublicKey peerKey) {
    Peer peer = findPeer(peerKey);
    return peer != null ? peer.member().peerAddress() : retiredSourceAddresses.get(peerKey);
  }

  /**
   * Lets this replica connect to the last voters of retired clusters. They do not become peers, so
   * they are served only what is public.
   */
  public void addRetiredSources(List<Member> members) {
    for (Member member : members) {
      retiredSourceAddresses.put(member.identityKey(), member.peerAddress());
    }
  }

  public PeerTable getTable() {
    refresh();
    return table;
  }

  public boolean isLocalPeer(PublicKey peerKey) {
    Peer peer = findPeer(peerKey);
    return peer != null && peer.clusterId() == chains.getOwnClusterId();
  }

  /** Returns the other voters, learners and retiring members of this replica's cluster. */
  public List<PublicKey> getLocalPeers() {
    refresh();
    return table.localPeers();
  }

  /** Returns a cluster's newest known voters in order; its future voters if it is being added. */
  public List<PublicKey> getVoters(int clusterId) {
    refresh();
    return votersByClusterId.getOrDefault(clusterId, List.of());
  }

  /** Returns the number of voters in the largest cluster. */
  int getMaxVoterCount() {
    refresh();
    return votersByClusterId.values().stream().mapToInt(List::size).reduce(1, Math::max);
  }

  /** Returns the voters that relay batches: those that neither backfill nor leave, if enough. */
  public List<PublicKey> getRelays(int clusterId) {
    refresh();
    return relaysByClusterId.getOrDefault(clusterId, List.of());
  }

  /**
   * Lengthens an interval in a large network. Each replica receives a batch of every cluster per
   * batch interval and may verify its certificate, so this keeps its work per second constant.
   */
  public long scaleInterval(long intervalNanos) {
    refresh();
    return Math.round(intervalNanos * intervalFactor);
  }

  /** Does the same for the interval between cuts, which only the acceptors answer with a batch. */
  public long scaleRoundInterval(long intervalNanos) {
    refresh();
    return Math.round(intervalNanos * roundFactor);
  }

  /** Does the same for the interval between the own cluster's batches. */
  public long scaleBatchInterval(long intervalNanos) {
    return acceptors.isNonAcceptor(chains.getOwnClusterId())
        ? scaleInterval(intervalNanos)
        : scaleRoundInterval(intervalNanos);
  }

  /**
   * Returns how many batches an acceptor makes in the time that {@code count} take in a small
   * network.
   */
  public int scaleBatchCount(int count) {
    refresh();
    return (int) Math.ceil(count / roundFactor);
  }

  public void recordEventLoopLag(long sampleNanos) {
    eventLoopLag.recordSample(sampleNanos);
  }

  /** Returns how late a message may be for a shortage of CPU; see {@link EventLoopLag}. */
  public long getEventLoopLagNanos() {
    return eventLoopLag.getLagNanos();
  }

  /** Notes the exchange's verdict on a local replica, which may be this one. */
  public void recordDeprioritized(PublicKey replica, boolean isDeprioritized) {
    Contact contact = contacts.get(replica);
    if (contact != null) {
      contact.deprioritized = isDeprioritized;
    }
  }

  /** Returns whether this replica's cluster coordinates whenever it is healthy. */
  public boolean isPreferredCoordinator() {
    return views.getLedger().getTopology().getCoordinatorId(0) == chains.getOwnClusterId();
  }

  /** Returns whether {@code replica} had just started, or lagged behind, at the last status. */
  public boolean isDeprioritized(PublicKey replica) {
    Contact contact = contacts.get(replica);
    return contact != null && contact.deprioritized;
  }

  /** Returns whether another local voter responds, and could take over this replica's roles. */
  public boolean hasSuccessor() {
    return getVoters(chains.getOwnClusterId()).stream()
        .anyMatch(
            voter -> !voter.equals(identityKey) && isResponsive(voter) && !isDeprioritized(voter));
  }

  /** Notes a message from {@code peerKey}, and returns whether that is a known peer. */
  public boolean recordMessage(PublicKey peerKey) {
    refresh();
    Contact contact = contacts.get(peerKey);
    if (contact != null) {
      contact.responsiveUntilNanos =
          scheduler.getMonotonicNanos() + RESPONSE_TIMEOUT_NANOS + 2 * getEventLoopLagNanos();
    }
    return contact != null;
  }

  public void recordDisconnection(PublicKey peerKey) {
    Contact contact = contacts.get(peerKey);
    if (contact != null) {
      contact.responsiveUntilNanos = scheduler.getMonotonicNanos();
    }
  }

  /** Returns whether {@code peerKey} is this replica, or is connected and was heard recently. */
  public boolean isResponsive(PublicKey peerKey) {
    Contact contact = contacts.get(peerKey);
    return peerKey.equals(identityKey)
        || (contact != null && contact.responsiveUntilNanos > scheduler.getMonotonicNanos());
  }

  /** Counts the voters of {@code configuration} that have a key and respond. */
  public int countResponsiveVoters(Configuration configuration) {
    int count = 0;
    for (Voter voter : configuration.voters()) {
      if (voter.signingKey() != null && isResponsive(voter.getIdentityKey())) {
        count++;
      }
    }
    return count;
  }

  private void refresh() {
    if (!stale
        && membershipVersion == views.getLedger().getMembershipVersion()
        && chainCount == chains.getChains().size()) {
      return;
    }
    stale = false;
    chainCount = chains.getChains().size();
    membershipVersion = views.getLedger().getMembershipVersion();
    Map<PublicKey, Peer> peers = new LinkedHashMap<>();
    votersByClusterId.clear();
    for (int clusterId : views.getLedger().listClusterIds()) {
      addVoters(peers, clusterId, views.getLedger().listMembers(clusterId));
    }
    for (Chain chain : chains.getChains()) {
      if (!excludedClusterIds.contains(chain.getClusterId())) {
        addVoters(peers, chain.getConfiguration());
      }
    }
    for (int clusterId : views.getLedger().listClusterIds()) {
      // A key that has joined another cluster may still be in a retired cluster's chain.
      for (Member member : views.getLedger().listMembers(clusterId)) {
        peers.computeIfPresent(
            member.identityKey(),
            (_, peer) -> isRetired(peer.clusterId()) ? new Peer(clusterId, member) : peer);
      }
    }
    discovered.values().removeIf(this::isSuperseded);
    for (Configuration configuration : discovered.values()) {
      addVoters(peers, configuration);
    }
    relaysByClusterId.clear();
    for (int clusterId : views.getLedger().listClusterIds()) {
      relaysByClusterId.put(clusterId, selectRelays(clusterId));
    }
    contacts.keySet().retainAll(peers.keySet());
    List<PublicKey> local = new ArrayList<>();
    peers.forEach(
        (peerKey, peer) -> {
          contacts.computeIfAbsent(peerKey, _ -> new Contact(peer, Long.MIN_VALUE)).peer = peer;
          if (peer.clusterId() == chains.getOwnClusterId() && !peerKey.equals(identityKey)) {
            local.add(peerKey);
          }
        });
    table = new PeerTable(peers, local, votersByClusterId);
    computeFactors();
  }

  private void computeFactors() {
    intervalFactor = computeFactor(/* nonAcceptorWeight= */ 1);
    roundFactor = computeFactor(NON_ACCEPTOR_WEIGHT);
  }

  private double computeFactor(double nonAcceptorWeight) {
    double clusterCount = 0;
    double signatureCount = 0;
    for (int clusterId : acceptors.getTopology().clusterIds()) {
      double weight = acceptors.isNonAcceptor(clusterId) ? nonAcceptorWeight : 1;
      clusterCount += weight;
      signatureCount += weight * views.getLedger().getConfiguration(clusterId).getQuorumSize();
    }
    double signatureFactor = Math.max(1, signatureCount / BASE_SIGNATURE_COUNT);
    // A further cluster adds a batch to each round, and an import to every header.
    double clusterFactor = 1 + (clusterCount - BASE_CLUSTER_COUNT) * FACTOR_PER_CLUSTER;
    return Math.max(Math.min(clusterFactor, MAX_CLUSTER_FACTOR), signatureFactor);
  }

  private List<PublicKey> selectRelays(int clusterId) {
    List<PublicKey> voters = votersByClusterId.getOrDefault(clusterId, List.of());
    List<PublicKey> relays = new ArrayList<>(voters);
    relays.removeIf(
        voter -> {
          MemberState member = views.getLedger().findMember(clusterId, voter);
          return member != null && (!member.isComplete() || isLeaving(clusterId, member));
        });
    // A stalled chain is requested from a relay other than the leader, and f may withhold it.
    return relays.size() < Configuration.computeFaultTolerance(voters.size()) + 2
        ? voters
        : List.copyOf(relays);
  }

  /** Returns whether a pending change removes or replaces {@code localVoter}. */
  public boolean isRemovalPending(PublicKey localVoter) {
    MemberState member = views.getLedger().findMember(chains.getOwnClusterId(), localVoter);
    return member != null
        && getVoters(chains.getOwnClusterId()).contains(localVoter)
        && isLeaving(chains.getOwnClusterId(), member);
  }

  private boolean isLeaving(int clusterId, MemberState voter) {
    Configuration decided = views.getLedger().findDecidedConfiguration(clusterId);
    ClusterState cluster = Objects.requireNonNull(views.getLedger().findCluster(clusterId));
    return (decided != null && decided.findVoter(voter.getIdentityKey()) == null)
        || cluster.getPendingChanges().stream()
            .anyMatch(change -> voter.getName().equals(change.removedName()));
  }

  private boolean isSuperseded(Configuration configuration) {
    Chain chain = chains.findChain(configuration.clusterId());
    if (chain != null && !excludedClusterIds.contains(chain.getClusterId())) {
      return chain.getConfiguration().epoch() >= configuration.epoch();
    }
    return isRetired(configuration.clusterId());
  }

  private boolean isRetired(int clusterId) {
    ClusterState cluster = views.getLedger().findCluster(clusterId);
    return cluster != null && cluster.getStatus() == ClusterStatus.RETIRED;
  }

  private void addVoters(Map<PublicKey, Peer> peers, Configuration configuration) {
    List<Member> members = configuration.voters().stream().map(Voter::member).toList();
    addVoters(peers, configuration.clusterId(), members);
  }

  /** Later calls for a cluster replace its voter list, and keep the earlier members as peers. */
  private void addVoters(Map<PublicKey, Peer> peers, int clusterId, List<Member> members) {
    for (Member member : members) {
      peers.put(member.identityKey(), new Peer(clusterId, member));
    }
    votersByClusterId.put(clusterId, members.stream().map(Member::identityKey).toList());
  }
}
