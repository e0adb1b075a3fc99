package io.kestrel.core.acceptance;

import io.kestrel.core.acceptance.AcceptanceMessage.Votes;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainListener;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.LeaderLocator;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.merge.CutDispatcher;
import io.kestrel.core.merge.MergeRules;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Commits a cut once a majority of clusters has accepted it, each by a header or by a quorum of
 * votes.
 *
 * <p>Votes commit no cut that covers a command or the end of an epoch. Such a cut may end the
 * network epoch, after which no header would prove its commit to the replicas that missed the
 * votes.
 */
public final class AcceptanceCollector implements ChainListener {
  /** The headers that accept a cut this far above the executed one arrive before its majority. */
  static final int MAX_CUTS_AHEAD = 4;

  private final SigningContext signing;
  private final ChainStore chains;
  private final CutDispatcher dispatcher;
  private final ViewHolder views;
  private final PeerDirectory directory;
  private final LeaderLocator leaderLocator;
  private final Environment environment;
  private final Map<Integer, AcceptanceTally> talliesByClusterId = new HashMap<>();

  /** By cluster ID, the heights of the batches with a command or the end of an epoch. */
  private final Map<Integer, NavigableSet<Long>> commandHeights = new HashMap<>();

  private CutId committedCut = CutId.GENESIS;

  /** Creates the collector, which must listen to the chains before the log is replayed. */
  public AcceptanceCollector(
      SigningContext signing,
      ChainStore chains,
      CutDispatcher dispatcher,
      ViewHolder views,
      PeerDirectory directory,
      LeaderLocator leaderLocator,
      Environment environment) {
    this.signing = signing;
    this.chains = chains;
    this.dispatcher = dispatcher;
    this.views = views;
    this.directory = directory;
    this.leaderLocator = leaderLocator;
    this.environment = environment;
  }

  @Override
  public void onBatchAppended(Chain chain, CertifiedBatch batch, Payload payload) {
    int clusterId = chain.getClusterId();
    if (!payload.commands().isEmpty() || payload.nextConfiguration() != null) {
      getCommandHeights(clusterId).headSet(views.getExecutedHeight(clusterId), true).clear();
      getCommandHeights(clusterId).add(chain.getHeight());
    }
    if (!talliesByClusterId.isEmpty()) {
      commitAcceptedCut();
    }
  }

  /** Counts the votes that a commit waits for, or throws {@link VerificationException}. */
  void onVotes(PublicKey sender, Votes message) {
    for (AcceptanceVote vote : message.votes()) {
      if (isAwaited(vote.acceptance()) && getTally(vote.acceptance().clusterId()).isNew(vote)) {
        addVote(sender, vote);
      }
    }
  }

  /** Sends {@code message} to each of {@code receivers} except this replica. */
  void sendToOthers(List<PublicKey> receivers, AcceptanceMessage message) {
    byte[] bytes = message.toBytes();
    for (PublicKey receiver : receivers) {
      if (!receiver.equals(directory.getIdentityKey())) {
        environment.network().send(receiver, Topic.ACCEPTANCES, bytes);
      }
    }
  }

  private boolean isAwaited(Acceptance acceptance) {
    CutId cut = acceptance.cut();
    CutId executed = views.getExecutedCut();
    int clusterId = acceptance.clusterId();
    return views.getLedger().getTopology().clusterIds().contains(clusterId)
        && acceptance.epoch() == chains.getChain(clusterId).getConfiguration().epoch()
        && cut.hasSameTerm(executed)
        && cut.height() <= executed.height() + MAX_CUTS_AHEAD
        && cut.height() > Math.max(getAcceptedHeight(clusterId, cut), findMajorityHeight(cut));
  }

  private void addVote(PublicKey sender, AcceptanceVote vote) {
    Acceptance acceptance = vote.acceptance();
    Configuration configuration = chains.getChain(acceptance.clusterId()).getConfiguration();
    if (!sender.equals(directory.getIdentityKey())) {
      environment.diagnostics().countEvent("acceptance_vote_verified");
      new SignatureSet(List.of(vote.signature()))
          .verify(signing, configuration, 1, Domain.ACCEPTANCE, acceptance);
    }
    List<AcceptanceVote> quorum =
        getTally(acceptance.clusterId()).addVote(vote, configuration.getQuorumSize());
    if (quorum.isEmpty()) {
      return;
    }
    if (isOnlyLocalReceiver(sender, configuration)) {
      sendToOthers(directory.getVoters(chains.getOwnClusterId()), new Votes(quorum));
    }
    commitAcceptedCut();
  }

  /** Returns whether this replica is the relay or the leader that collects for its cluster. */
  private boolean isOnlyLocalReceiver(PublicKey sender, Configuration voters) {
    PublicKey identityKey = directory.getIdentityKey();
    return voters.clusterId() == chains.getOwnClusterId()
        ? voters.voters().size() > AcceptanceVoter.MAX_BROADCAST_VOTER_COUNT
            && identityKey.equals(leaderLocator.findLeader())
        : !directory.isLocalPeer(sender);
  }

  private void commitAcceptedCut() {
    CutId executed = views.getExecutedCut();
    if (executed.networkEpoch() != views.getLedger().getTopology().networkEpoch()) {
      return;
    }
    long majorityHeight =
        Math.min(findMajorityHeight(executed), executed.height() + MAX_CUTS_AHEAD);
    for (CutId cut = executed.withHeight(majorityHeight);
        cut.isAfter(executed) && cut.isAfter(committedCut);
        cut = cut.withHeight(cut.height() - 1)) {
      if (!dispatcher.getProtocol().isCommittedByHeaders(cut) && coversOnlyHeldTransfers(cut)) {
        committedCut = cut;
        environment.diagnostics().countEvent("cut_committed_by_votes");
        dispatcher.commitVotedCut(cut);
      }
    }
  }

  private boolean coversOnlyHeldTransfers(CutId cut) {
    BatchHeader header = chains.findCutHeader(cut);
    if (header == null) {
      return false;
    }
    for (int clusterId : views.getLedger().getTopology().clusterIds()) {
      long height = header.getCoveredHeight(clusterId);
      Long commandHeight = getCommandHeights(clusterId).higher(views.getExecutedHeight(clusterId));
      if (chains.getHeight(clusterId) < height
          || (commandHeight != null && commandHeight <= height)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the highest cut of the term of {@code term} that a majority has accepted, or 0. */
  private long findMajorityHeight(CutId term) {
    return MergeRules.findMajorityValue(
        views.getLedger().getTopology(), clusterId -> getAcceptedHeight(clusterId, term));
  }

  private long getAcceptedHeight(int clusterId, CutId term) {
    return Math.max(
        dispatcher.getProtocol().getAcceptedHeight(clusterId, term),
        getTally(clusterId).getAcceptedHeight(term));
  }

  private AcceptanceTally getTally(int clusterId) {
    return talliesByClusterId.computeIfAbsent(clusterId, _ -> new AcceptanceTally());
  }

  private NavigableSet<Long> getCommandHeights(int clusterId) {
    return commandHeights.computeIfAbsent(clusterId, _ -> new TreeSet<>());
  }
}
