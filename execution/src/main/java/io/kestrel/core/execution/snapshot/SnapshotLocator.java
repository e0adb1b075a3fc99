package io.kestrel.core.execution.snapshot;

import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.PinnedConfiguration;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.sync.message.SnapshotManifest;
import io.kestrel.core.sync.message.SnapshotOffer;
import io.kestrel.core.sync.message.SyncMessage;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.KnownPeers;
import io.kestrel.core.sync.request.RequestOutcome;
import io.kestrel.core.sync.request.SyncClient;
import io.kestrel.core.sync.trust.AdditionFollower;
import io.kestrel.core.sync.trust.ProofImporter;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.LedgerSnapshot;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Searches for a certified snapshot that is ahead of this replica. Used on the execution stage.
 *
 * <ol>
 *   <li>Each round polls a few voters of the own cluster and of one other, in rotation, for offers.
 *       It also asks a voter and a seed for configuration proofs, since the voters may have
 *       changed. The proofs before a pinned configuration are left to {@code ProofBackfill}.
 *   <li>An offer of a later epoch makes it ask that voter for the proofs. An offer of a newer
 *       snapshot than any certified one makes it poll the other voters. No claim has any further
 *       effect.
 *   <li>A manifest counts once f + 1 voters of a proved configuration have signed it.
 *   <li>The other clusters include those that the {@link AdditionFollower} has proved.
 * </ol>
 */
public final class SnapshotLocator {
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int POLLED_VOTER_COUNT = 2;

  /** Each polled voter of another cluster costs a TLS handshake. */
  private static final int MAX_SOURCE_VOTER_COUNT = 48;

  private static final int MAX_SEED_PEER_COUNT = 16;

  private final SigningContext signing;
  private final ReplicaSettings settings;
  private final Ledger ledger;
  private final SnapshotSchedule schedule;
  private final KnownPeers directory;
  private final ProofImporter importer;
  private final SyncClient client;
  private final Network network;
  private final AdditionFollower additions;
  private final Consumer<CertifiedSnapshot> onCertified;

  /** For each cluster, the offers of its newest proved configuration. */
  private final Map<Integer, OfferTally> tallies = new HashMap<>();

  private final Set<PendingQuery> pendingQueries = new HashSet<>();
  private final Set<PublicKey> votersPolledInRound = new HashSet<>();

  /** The peers that connected most recently, which include the seeds. */
  private final List<PublicKey> seedPeers = new ArrayList<>();

  private int roundIndex;
  private boolean expectsDownload;

  /** Limits each peer to one open request of a type for a cluster. */
  private record PendingQuery(PublicKey peer, SyncMessage.Type type, int clusterId) {}

  public SnapshotLocator(
      ReplicaSettings settings,
      Ledger ledger,
      SnapshotSchedule schedule,
      KnownPeers directory,
      ProofImporter importer,
      SyncClient client,
      Network network,
      Consumer<CertifiedSnapshot> onCertified) {
    this.signing = importer.signing();
    this.settings = settings;
    this.ledger = ledger;
    this.schedule = schedule;
    this.directory = directory;
    this.importer = importer;
    this.client = client;
    this.network = network;
    this.additions =
        new AdditionFollower(
            ledger,
            directory,
            importer,
            client,
            settings.pinnedConfiguration(),
            this::requestProofs);
    this.onCertified = onCertified;
  }

  /** Searches among the voters of an audited backup, until the ledger has reached that. */
  public void startFromBackup(LedgerSnapshot backupState) {
    additions.startFromBackup(backupState);
  }

  /** Continues from the proofs on disk, which this replica or its operator has verified. Blocks. */
  public void loadStoredProofs() {
    for (int clusterId : additions.listTrustedClusterIds()) {
      adoptIfNewer(importer.followStoredProofs(additions.getBaseConfiguration(clusterId)));
    }
  }

  /** Returns the ledger's configuration of a cluster, or a later one that has been proved. */
  public Configuration getNewestConfiguration(int clusterId) {
    return getTally(clusterId).getConfiguration();
  }

  /** Returns the clusters of the executed topology, and those that are proved beyond it. */
  public List<Integer> listTrustedClusterIds() {
    return additions.listTrustedClusterIds();
  }

  public void onPeerConnected(PublicKey peer) {
    if (!seedPeers.contains(peer)) {
      seedPeers.add(peer);
      if (seedPeers.size() > MAX_SEED_PEER_COUNT) {
        seedPeers.removeFirst();
      }
    }
  }

  public void onPeerDisconnected(PublicKey peer) {
    seedPeers.remove(peer);
  }

  /** Forgets all offers, so that only voters that still respond certify a snapshot. */
  void discardOffers() {
    tallies.replaceAll((_, tally) -> new OfferTally(tally.getConfiguration()));
  }

  /**
   * Runs one round.
   *
   * @param ownClusterOnly has no effect while the ledger does not list that cluster
   * @param expectsDownload whether to ask enough remote voters at once, and on the connections of
   *     the download. That saves five wide-area round trips.
   */
  void runRound(boolean ownClusterOnly, boolean expectsDownload) {
    this.expectsDownload = expectsDownload;
    roundIndex++;
    votersPolledInRound.clear();
    if (!settings.seedAddresses().isEmpty()) {
      network.connectToSeed(selectInRotation(settings.seedAddresses(), roundIndex));
    }
    if (!settings.bootstrapAddresses().isEmpty() && !isListedInLedger()) {
      network.connectToSeed(selectInRotation(settings.bootstrapAddresses(), roundIndex));
    }
    List<Integer> remoteClusterIds = additions.listTrustedClusterIds();
    boolean ownClusterListed = remoteClusterIds.remove(Integer.valueOf(settings.clusterId()));
    if (ownClusterListed) {
      pollCluster(settings.clusterId(), roundIndex);
    }
    if (!(ownClusterListed && ownClusterOnly)) {
      seedPeers.forEach(additions::pollPeer);
    }
    if (!remoteClusterIds.isEmpty() && !(ownClusterListed && ownClusterOnly)) {
      List<Integer> polledIds =
          expectsDownload ? limitVoterCount(remoteClusterIds) : remoteClusterIds;
      // Replicas that stall together start their rotations at different clusters and voters.
      int clusterOffset = expectsDownload ? 0 : settings.clusterId();
      int voterOffset =
          directory.getVoters(settings.clusterId()).indexOf(directory.getIdentityKey());
      pollCluster(
          selectInRotation(polledIds, clusterOffset + roundIndex),
          voterOffset + roundIndex / polledIds.size());
    }
  }

  /**
   * Returns the fewest clusters after the own one that have {@link #MAX_SOURCE_VOTER_COUNT} voters,
   * or else all. All clusters search after a stall of the network, and must not share their
   * sources.
   */
  private List<Integer> limitVoterCount(List<Integer> clusterIds) {
    int firstIndex = (int) clusterIds.stream().filter(id -> id < settings.clusterId()).count();
    Set<Integer> selectedIds = new HashSet<>();
    int voterCount = 0;
    while (selectedIds.size() < clusterIds.size() && voterCount < MAX_SOURCE_VOTER_COUNT) {
      int clusterId = selectInRotation(clusterIds, firstIndex + selectedIds.size());
      selectedIds.add(clusterId);
      voterCount += getNewestConfiguration(clusterId).voters().size();
    }
    return clusterIds.stream().filter(selectedIds::contains).toList();
  }

  /** A member's links carry agreement, and must not pass through a bootstrap address's proxy. */
  private boolean isListedInLedger() {
    ClusterState cluster = ledger.findCluster(settings.clusterId());
    return cluster != null && cluster.findMember(directory.getIdentityKey()) != null;
  }

  private void pollCluster(int clusterId, int pollIndex) {
    OfferTally tally = getTally(clusterId);
    List<PublicKey> voters = listOtherVoters(tally);
    int polledCount =
        expectsDownload && clusterId != settings.clusterId()
            ? tally.getConfiguration().getQuorumSize()
            : POLLED_VOTER_COUNT;
    for (int step = 0; step < polledCount; step++) {
      requestOffer(selectInRotation(voters, pollIndex * POLLED_VOTER_COUNT + step), tally);
    }
    requestProofs(selectInRotation(voters, pollIndex), clusterId);
    if (!seedPeers.isEmpty()) {
      requestProofs(selectInRotation(seedPeers, pollIndex), clusterId);
    }
  }

  private void pollAllVoters(OfferTally tally) {
    listOtherVoters(tally).forEach(voter -> requestOffer(voter, tally));
  }

  private void requestOffer(PublicKey voter, OfferTally tally) {
    Configuration configuration = tally.getConfiguration();
    if (!votersPolledInRound.add(voter)) {
      return;
    }
    Configuration executed = additions.getBaseConfiguration(configuration.clusterId());
    sendQuery(
        new PendingQuery(voter, SyncMessage.Type.GET_OFFER, configuration.clusterId()),
        new SyncRequest.GetOffer(schedule.getSequence()),
        response -> {
          SyncResponse.Offer signed = response.requireType(SyncResponse.Offer.class);
          if (signed.offer().epoch() > configuration.epoch()) {
            return Optional.of(signed.offer());
          }
          Optional<Configuration> keys =
              findSigningConfiguration(executed, configuration, signed.offer().epoch());
          keys.ifPresent(found -> OfferTally.verifyOffer(signing, found, voter, signed));
          return keys.map(_ -> signed.offer());
        },
        offer -> offer.ifPresent(usable -> onOffer(voter, tally, usable)));
  }

  /**
   * Returns the configuration whose keys sign an offer of {@code epoch}, if that offer counts. The
   * voters of {@code proved} sign with their previous keys until they have executed the change, and
   * that may need this replica's cluster. Blocks.
   */
  private Optional<Configuration> findSigningConfiguration(
      Configuration executed, Configuration proved, long epoch) {
    if (epoch == proved.epoch()) {
      return Optional.of(proved);
    }
    if (epoch != proved.epoch() - 1 || epoch < executed.epoch()) {
      return Optional.empty();
    }
    return importer.findConfiguration(executed, epoch);
  }

  /** An {@code offer} has been verified unless it is of a later epoch than the tally. */
  private void onOffer(PublicKey voter, OfferTally tally, SnapshotOffer offer) {
    Configuration configuration = tally.getConfiguration();
    if (offer.epoch() > configuration.epoch()) {
      requestProofs(voter, configuration.clusterId());
    } else if (!offer.manifests().isEmpty()) {
      tally.addVerified(voter, offer);
      if (offer.manifests().stream().anyMatch(this::isNewerThanCertified)) {
        pollAllVoters(tally);
      }
      CertifiedSnapshot certified = tally.findNewestCertified();
      if (certified != null && certified.manifest().sequence() > schedule.getSequence()) {
        onCertified.accept(addLocalSigners(certified));
      }
    }
  }

  private boolean isNewerThanCertified(SnapshotManifest manifest) {
    return tallies.values().stream()
        .map(OfferTally::findNewestCertified)
        .allMatch(found -> found == null || found.manifest().sequence() < manifest.sequence());
  }

  /** Local voters that offer the same manifest hold the same bytes, and are nearer. */
  private CertifiedSnapshot addLocalSigners(CertifiedSnapshot certified) {
    Set<PublicKey> signers = new LinkedHashSet<>(certified.signers());
    OfferTally local = tallies.get(settings.clusterId());
    if (local != null) {
      signers.addAll(local.listSigners(certified.manifest()));
    }
    return new CertifiedSnapshot(certified.manifest(), List.copyOf(signers));
  }

  private void requestProofs(PublicKey peer, int clusterId) {
    Configuration known = getTally(clusterId).getConfiguration();
    PendingQuery query = new PendingQuery(peer, SyncMessage.Type.GET_PROOFS, clusterId);
    PinnedConfiguration pin = settings.pinnedConfiguration();
    if (pin != null && pin.clusterId() == clusterId && pin.epoch() > known.epoch()) {
      sendQuery(
          query,
          new SyncRequest.GetProofs(clusterId, pin.epoch() - 1),
          response -> ProofImporter.extractPinned(pin, response),
          pinned -> onConfigurationProved(peer, pinned));
    } else {
      sendQuery(
          query,
          new SyncRequest.GetProofs(clusterId, known.epoch()),
          response -> importer.importInParallel(known, response),
          proved -> onConfigurationProved(peer, proved));
    }
  }

  private void onConfigurationProved(PublicKey peer, Configuration proved) {
    if (adoptIfNewer(proved)) {
      requestProofs(peer, proved.clusterId());
      OfferTally tally = getTally(proved.clusterId());
      listOtherVoters(tally).forEach(votersPolledInRound::remove);
      pollAllVoters(tally);
    }
  }

  private boolean adoptIfNewer(Configuration proved) {
    boolean newer = proved.epoch() > getTally(proved.clusterId()).getConfiguration().epoch();
    if (newer) {
      tallies.put(proved.clusterId(), new OfferTally(proved));
      directory.addDiscovered(proved);
    }
    return newer;
  }

  private <T> void sendQuery(
      PendingQuery query,
      SyncRequest request,
      Function<SyncResponse, T> verifier,
      Consumer<T> onVerified) {
    if (pendingQueries.add(query)) {
      client.sendRequest(
          query.peer(),
          expectsDownload && !directory.isLocalPeer(query.peer()) ? Topic.BULK_SYNC : Topic.SYNC,
          request,
          REQUEST_TIMEOUT_NANOS,
          verifier,
          outcome -> {
            pendingQueries.remove(query);
            if (outcome instanceof RequestOutcome.Verified<T> verified) {
              onVerified.accept(verified.value());
            }
          });
    }
  }

  private OfferTally getTally(int clusterId) {
    Configuration executed = additions.getBaseConfiguration(clusterId);
    return tallies.compute(
        clusterId,
        (_, tally) ->
            tally != null && tally.getConfiguration().epoch() >= executed.epoch()
                ? tally
                : new OfferTally(executed));
  }

  private List<PublicKey> listOtherVoters(OfferTally tally) {
    return tally.getConfiguration().voters().stream()
        .map(Voter::getIdentityKey)
        .filter(voter -> !voter.equals(directory.getIdentityKey()))
        .toList();
  }

  private static <T> T selectInRotation(List<T> values, int index) {
    return values.get(Math.floorMod(index, values.size()));
  }
}
