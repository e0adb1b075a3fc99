package io.kestrel.core.command;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.command.AcceptorChange;
import io.kestrel.protocol.command.ActivateRules;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The preconditions of commands that depend on who responds: a removal leaves a live quorum of
 * voters, a retirement or a change of roles leaves a live majority of acceptors, a new cluster has
 * a live quorum, and new rules stop no live cluster. That is one replica's view and not ledger
 * state, so each voter checks it before it votes for a batch with the command.
 */
public final class LivenessCheck {
  /** A live cluster certifies several batches per second, even when idle. */
  private static final long CHAIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ViewHolder views;
  private final ChainStore chains;
  private final PeerDirectory directory;
  private final Scheduler scheduler;

  LivenessCheck(ViewHolder views, ChainStore chains, PeerDirectory directory, Scheduler scheduler) {
    this.views = views;
    this.chains = chains;
    this.directory = directory;
    this.scheduler = scheduler;
  }

  /**
   * Returns the only cluster that may order {@code command}, or null if any may. Only a cluster's
   * own replicas hear from all its voters.
   */
  static @Nullable Integer findOrderingClusterId(@Nullable Command command) {
    return command != null
            && command.scope() instanceof Scope.RegionScope(int clusterId)
            && !listOperations(command, MemberOperation.RemoveMember.class).isEmpty()
        ? clusterId
        : null;
  }

  /** Returns whether this replica may vote for a batch with {@code command} now. */
  boolean canOrder(Command command) {
    Integer clusterId = findOrderingClusterId(command);
    return (clusterId == null || clusterId == chains.getOwnClusterId())
        && findRefusal(command) == null;
  }

  /**
   * Returns the precondition that fails in this replica's view, or null. The command need not be
   * valid.
   */
  public @Nullable String findRefusal(Command command) {
    if (command.scope() instanceof Scope.RegionScope(int clusterId)) {
      return findRemovalRefusal(clusterId, command);
    }
    if (command.scope() instanceof Scope.ReplicaScope scope) {
      return findLastReportRefusal(scope);
    }
    String refusal = findAcceptorRefusal(command, this::isLive);
    return refusal != null ? refusal : findActivationRefusal(command);
  }

  /**
   * Returns a check that gives null once a majority of the acceptors that {@code command} leaves
   * have given a new sign of life, and the reason until then. {@link #findRefusal} alone still
   * counts a cluster that has just failed. A current acceptor must accept a cut that is unknown
   * now, and another cluster make a batch after the one that may be in flight. The own cluster
   * proves itself by ordering the command.
   */
  public Supplier<@Nullable String> startAcceptorCheck(Command command) {
    CutId newestCut =
        chains.getChains().stream()
            .map(LivenessCheck::getAcceptedCut)
            .reduce(CutId.GENESIS, CutId::selectLater);
    ChainHeights heights =
        ChainHeights.create(
            chains.getChains().stream()
                .collect(
                    Collectors.toMap(
                        Chain::getClusterId, Chain::getHeight, Math::max, TreeMap::new)));
    return () ->
        findAcceptorRefusal(
            command,
            clusterId ->
                clusterId == chains.getOwnClusterId()
                    || (directory.getAcceptors().isNonAcceptor(clusterId)
                        ? chains.getHeight(clusterId) > heights.getHeight(clusterId) + 1
                        : getAcceptedCut(chains.getChain(clusterId)).isAfter(newestCut)));
  }

  private static CutId getAcceptedCut(Chain chain) {
    return chain.getTip().header().merge().acceptedCut();
  }

  private @Nullable String findRemovalRefusal(int clusterId, Command command) {
    List<String> removedNames =
        listOperations(command, MemberOperation.RemoveMember.class).stream()
            .map(MemberOperation.RemoveMember::name)
            .toList();
    Chain chain = chains.findOwnChain();
    if (chain == null || chain.getClusterId() != clusterId) {
      return null;
    }
    List<Voter> remaining = new ArrayList<>(chain.getConfiguration().voters());
    if (!remaining.removeIf(voter -> removedNames.contains(voter.member().name()))) {
      return null;
    }
    long liveCount =
        remaining.stream()
            .filter(
                voter ->
                    voter.signingKey() != null && directory.isResponsive(voter.getIdentityKey()))
            .count();
    int quorumSize = remaining.size() - Configuration.computeFaultTolerance(remaining.size());
    return liveCount >= quorumSize
        ? null
        : "removing %s would leave responsiveVoterCount=%d, expected at least quorumSize=%d; restore or replace the unresponsive voters first"
            .formatted(removedNames, liveCount, quorumSize);
  }

  /**
   * The last report activates a pending cluster, and several can share a batch, at any time.
   * Members that have yet to report always count, so that they cannot divide the voters by
   * responding to some.
   */
  private @Nullable String findLastReportRefusal(Scope.ReplicaScope author) {
    ClusterState cluster = findActivatedCluster(author);
    if (cluster == null) {
      return null;
    }
    long liveCount =
        cluster.getMembers().stream()
            .filter(
                member ->
                    isReportAwaited(member, author)
                        || directory.isResponsive(member.getIdentityKey()))
            .count();
    int quorumSize = computeQuorumSize(cluster);
    return liveCount >= quorumSize
        ? null
        : "pending region %s has responsiveMemberCount=%d, expected at least quorumSize=%d"
            .formatted(cluster.getName(), liveCount, quorumSize);
  }

  /**
   * Returns the pending cluster that a command of {@code scope} may activate without a live quorum,
   * or null.
   */
  @Nullable ClusterState findActivatedCluster(Scope scope) {
    if (!(scope instanceof Scope.ReplicaScope author)) {
      return null;
    }
    ClusterState cluster = views.getLedger().findCluster(author.clusterId());
    if (cluster == null || cluster.getStatus() != ClusterStatus.PENDING) {
      return null;
    }
    long awaitedCount =
        cluster.getMembers().stream().filter(member -> isReportAwaited(member, author)).count();
    return awaitedCount < computeQuorumSize(cluster) ? cluster : null;
  }

  private static int computeQuorumSize(ClusterState pending) {
    int memberCount = pending.getMembers().size();
    return memberCount - Configuration.computeFaultTolerance(memberCount);
  }

  private static boolean isReportAwaited(MemberState member, Scope.ReplicaScope author) {
    return !member.isReady()
        || !member.isComplete()
        || member.getIdentityKey().equals(author.identityKey());
  }

  private @Nullable String findAcceptorRefusal(Command command, IntPredicate isLive) {
    AcceptorChange change = AcceptorChange.derive(views.getLedger().getTopology(), command);
    if (change == null) {
      return null;
    }
    if (change.selection() != null
        && change.selection().networkEpoch() > change.previous().networkEpoch()) {
      return "set_acceptors has networkEpoch=%d, expected %d"
          .formatted(change.selection().networkEpoch(), change.previous().networkEpoch());
    }
    // An earlier command that has yet to execute may change the acceptors too.
    long nextSequence =
        Objects.requireNonNull(views.getLedger().findOperatorState(Scope.NETWORK)).nextSequence();
    if (command.sequence() > nextSequence) {
      return "the change of regions has sequence=%d, expected %d"
          .formatted(command.sequence(), nextSequence);
    }
    Topology next = change.next();
    int liveCount = next.countAcceptors(isLive);
    return liveCount >= next.getMajoritySize()
        ? null
        : "the command would leave acceptorIds=%s with liveClusterCount=%d, expected at least majority=%d; restore the other regions first"
            .formatted(next.acceptorIds(), liveCount, next.getMajoritySize());
  }

  private @Nullable String findActivationRefusal(Command command) {
    for (ActivateRules activation : listOperations(command, ActivateRules.class)) {
      List<Integer> reportingIds = activation.listClusterIds();
      for (int clusterId : views.getLedger().getTopology().clusterIds()) {
        if (!reportingIds.contains(clusterId) && isLive(clusterId)) {
          return "region %s is live, expected a quorum of its voters to report rulesVersion=%d; upgrade them first, and see 'kestrel status'"
              .formatted(
                  views.getLedger().getClusters().get(clusterId).getName(),
                  activation.rulesVersion());
        }
      }
    }
    return null;
  }

  /** Returns whether a cluster of the topology has recently certified a batch. */
  public boolean isLive(int clusterId) {
    long arrivalNanos = chains.getChain(clusterId).getLastLink().getArrivalNanos();
    return scheduler.getMonotonicNanos() - arrivalNanos <= CHAIN_TIMEOUT_NANOS;
  }

  private static <T extends Operation> List<T> listOperations(Command command, Class<T> type) {
    return command.operations().stream().filter(type::isInstance).map(type::cast).toList();
  }
}
