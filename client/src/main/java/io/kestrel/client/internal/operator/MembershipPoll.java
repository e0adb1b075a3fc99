package io.kestrel.client.internal.operator;

import io.kestrel.client.AgreedMembership;
import io.kestrel.client.internal.ConnectionCore;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.VoterPoll;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.GetMembership;
import io.kestrel.protocol.api.MemberStatus;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.api.RequestedChange;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.membership.Configuration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Asks the voters of one cluster for their views of the membership, and keeps what f + 1 agree on.
 */
public final class MembershipPoll {
  private record Times(long chainMillis, long networkMillis) {}

  private final Configuration source;

  /** The answers, by the part that depends on the executed ledger alone. */
  private final Map<Membership, List<Membership>> viewsByState = new LinkedHashMap<>();

  private MembershipPoll(Configuration source) {
    this.source = source;
  }

  /**
   * Repeats the poll until f + 1 voters agree, at or after the ledger size that the client has
   * verified.
   */
  public static CompletableFuture<AgreedMembership> start(
      ConnectionCore core, CallContext callContext) {
    long minSize = core.getTrustedState().getVerifiedSize();
    return callContext.retryUntilPresent(
        core.getScheduler(), () -> pollVoters(core, callContext, minSize));
  }

  private static CompletableFuture<Optional<AgreedMembership>> pollVoters(
      ConnectionCore core, CallContext callContext, long minSize) {
    ClusterSession session = core.getRouter().findReadSession();
    if (session == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    MembershipPoll poll = new MembershipPoll(session.getLinkedConfiguration());
    return VoterPoll.start(
            core.getScheduler(),
            callContext,
            session,
            ClientFrame.newBuilder()
                .setGetMembership(
                    GetMembership.newBuilder()
                        .setChecksStoredHistory(true)
                        .setChecksLossBound(true))
                .setMinSize(minSize),
            session.getLinks().size(),
            (link, reply) -> poll.addReply(reply))
        .thenApply(isDecided -> poll.findAgreement(computeTimes(core, session)));
  }

  /** More than f voters of a configuration that is not confirmed may have been removed, and lie. */
  private static Times computeTimes(ConnectionCore core, ClusterSession session) {
    if (!session.equals(core.getRouter().findHomeSession()) || !session.isConfirmed()) {
      return new Times(0, 0);
    }
    return new Times(
        Math.max(
            session.getChainTimeMillis(),
            session.computeLowerBound(
                state -> Math.max(state.getChainTimeMillis(), state.getNetworkTimeMillis()))),
        session.computeLowerBound(ReplicaState::getNetworkTimeMillis));
  }

  /** Returns whether the remaining voters need not answer. */
  private boolean addReply(ServerFrame reply) {
    if (!reply.hasMembership()) {
      throw new VerificationException(
          "reply has body=" + reply.getBodyCase() + ", expected MEMBERSHIP");
    }
    List<Membership> views =
        viewsByState.computeIfAbsent(
            extractState(reply.getMembership()), state -> new ArrayList<>());
    views.add(reply.getMembership());
    return views.size() >= source.getQuorumSize()
        && isAffirmed(views, Membership::getStoresHistory);
  }

  private static Membership extractState(Membership view) {
    Membership.Builder state =
        view.toBuilder()
            .clearLedgerSize()
            .clearStoresHistory()
            .clearAwaitedMembers()
            .clearLossBoundRenewed();
    for (ClusterMembership.Builder cluster : state.getClustersBuilderList()) {
      cluster.getMembersBuilderList().forEach(MemberStatus.Builder::clearResponsive);
      cluster.getRequestedChangesBuilderList().forEach(RequestedChange.Builder::clearWaitReason);
    }
    return state.build();
  }

  private Optional<AgreedMembership> findAgreement(Times times) {
    return viewsByState.entrySet().stream()
        .filter(group -> group.getValue().size() >= source.getWeakQuorumSize())
        .map(group -> mergeViews(group.getKey(), group.getValue(), times))
        .max(Comparator.comparingLong(agreed -> agreed.view().getLedgerSize()))
        // The voters of a later epoch decide, once the connection has followed them.
        .filter(agreed -> getSourceEpoch(agreed.view()) <= source.epoch());
  }

  private AgreedMembership mergeViews(Membership state, List<Membership> views, Times times) {
    Membership.Builder merged = state.toBuilder();
    for (int index = 0; index < merged.getClustersCount(); index++) {
      int clusterIndex = index;
      mergeObservations(
          merged.getClustersBuilder(index),
          views.stream().map(view -> view.getClusters(clusterIndex)).toList());
    }
    long[] sizes = views.stream().mapToLong(Membership::getLedgerSize).sorted().toArray();
    int storingCount =
        getSourceEpoch(state) == source.epoch()
            ? (int) views.stream().filter(Membership::getStoresHistory).count()
            : 0;
    merged
        .setLedgerSize(sizes[sizes.length - source.getWeakQuorumSize()])
        .setLossBoundRenewed(isAffirmed(views, Membership::getLossBoundRenewed))
        .setStoresHistory(storingCount >= source.getWeakQuorumSize());
    if (getSourceEpoch(state) == source.epoch()
        && isAffirmed(
            views, view -> view.getStoresHistory() || view.getAwaitedMembersCount() > 0)) {
      views.stream()
          .flatMap(view -> view.getAwaitedMembersList().stream())
          .distinct()
          .filter(name -> !isAffirmed(views, view -> AgreedMembership.confirmsHistory(view, name)))
          .forEach(merged::addAwaitedMembers);
    }
    return new AgreedMembership(
        merged.build(), source, storingCount, times.chainMillis(), times.networkMillis());
  }

  /** Sets the fields in which correct voters may differ. */
  private void mergeObservations(ClusterMembership.Builder merged, List<ClusterMembership> views) {
    for (int index = 0; index < merged.getMembersCount(); index++) {
      int memberIndex = index;
      merged
          .getMembersBuilder(index)
          .setResponsive(isAffirmed(views, view -> view.getMembers(memberIndex).getResponsive()));
    }
    for (int index = 0; index < merged.getRequestedChangesCount(); index++) {
      int changeIndex = index;
      List<String> reasons =
          views.stream()
              .map(view -> view.getRequestedChanges(changeIndex).getWaitReason())
              .toList();
      merged
          .getRequestedChangesBuilder(index)
          .setWaitReason(
              reasons.stream()
                  .filter(reason -> isAffirmed(reasons, reason::equals))
                  .findFirst()
                  .orElse("the voters give different reasons"));
    }
  }

  private <T> boolean isAffirmed(List<T> answers, Predicate<T> claim) {
    return answers.stream().filter(claim).count() >= source.getWeakQuorumSize();
  }

  private long getSourceEpoch(Membership state) {
    return state.getClustersList().stream()
        .filter(cluster -> cluster.getClusterId() == source.clusterId())
        .mapToLong(ClusterMembership::getEpoch)
        .findFirst()
        .orElse(-1);
  }
}
