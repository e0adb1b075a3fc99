package io.kestrel.ledger;

import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The queries that both the live {@link Ledger} and an immutable {@link LedgerView} answer. */
public abstract sealed class LedgerReader permits Ledger, LedgerView {
  /** The most by which one region's fast clocks can shorten a deadline. */
  private static final long MAX_LEAD_MILLIS = 2000;

  abstract SigningContext getSigning();

  abstract Governance getGovernance();

  abstract RegistryCounts getRegistryCounts();

  abstract int countDirectoryItems(int bankId);

  public abstract long getSize();

  /**
   * Returns a local counter that changes with each entry but a transfer's, and with a restore. A
   * migration is a transfer, so a bank can change while this stays.
   */
  public abstract long getMembershipVersion();

  public abstract @Nullable Bank findBank(int bankId);

  /** Returns all banks in the order of admission. */
  public abstract List<Bank> listBanks();

  /** Returns the sum of all banks' home generations. */
  public abstract long getMoveCount();

  /** Returns whether the last cut reached its limit of expiries. This is no part of the state. */
  public abstract boolean hasExpiryBacklog();

  /** Returns the number of open reservations. */
  public int getReservationCount() {
    return getRegistryCounts().reservationCount();
  }

  long countWithdrawnHashes() {
    return Stream.concat(
            Stream.of(Scope.NETWORK), listClusterIds().stream().map(Scope.RegionScope::new))
        .flatMap(scope -> Stream.ofNullable(findOperatorState(scope)))
        .flatMap(state -> state.recentCommands().stream())
        .mapToLong(command -> command.withdrawnHashes().size())
        .sum();
  }

  /** Returns the version of the rules under which the next entry executes. */
  public int getRulesVersion() {
    return getGovernance().getRulesVersion();
  }

  public Rules getRules() {
    return getGovernance().getRules();
  }

  /** Returns whether the bank has moved since the home generation that {@code request} names. */
  public boolean isVoid(Request request) {
    return isVoid(request.getHeader());
  }

  public boolean isVoid(RequestHeader request) {
    Bank bank = getMoveCount() == 0 ? null : findBank(request.bankId());
    return bank != null && request.getHomeGeneration() < bank.homeGeneration();
  }

  /**
   * Returns what executes of the next batch. The marks of a void request miss the IDs that other
   * homes have recorded.
   */
  public Payload removeVoidRequests(Payload payload) {
    return getMoveCount() == 0
        ? payload
        : payload.withRequests(
            payload.requests().stream().filter(marked -> !isVoid(marked.request())).toList());
  }

  /** Returns whether the bank of {@code request} exists, and may use its format now. */
  public boolean acceptsFormat(Request request) {
    Bank bank = findBank(request.getHeader().bankId());
    return bank != null && bank.acceptsFormat(request.getHeader(), request.getKind(0), getRules());
  }

  /**
   * Returns the estimated time of a batch: the network time, which lags while other regions are
   * idle, or the batch's own time within {@link #MAX_LEAD_MILLIS} after it. Every earlier deadline
   * has passed.
   */
  public static long estimateTimeMillis(long timestampMillis, long networkTimeMillis) {
    return Math.clamp(timestampMillis - networkTimeMillis, 0, MAX_LEAD_MILLIS) + networkTimeMillis;
  }

  /**
   * Returns why execution would now drop {@code encoded} from a batch with {@code timestampMillis},
   * or null if it would become an entry. A replica's command needs that time: its rate limits count
   * in the chain that orders it, and other chains may be far ahead. The caller checks the expiry.
   */
  public @Nullable CommandError findCommandError(EncodedCommand encoded, long timestampMillis) {
    Command command;
    try {
      command =
          CommandAuthenticator.authenticateCommand(getSigning(), getGovernance(), encoded)
              .command();
    } catch (CommandRejection rejection) {
      return rejection.toError(0);
    }
    if (command.scope().hasThreshold()) {
      // Such a command is recorded whatever its result, so it need not run.
      return null;
    }
    CommandError error = findSingleSignerError(command, timestampMillis);
    return error == null || CommandExecution.isRecorded(command, error) ? null : error;
  }

  /**
   * Returns why the operations of a command without a {@linkplain Scope#hasThreshold threshold}
   * would fail in a batch with {@code timestampMillis}, or null.
   */
  public @Nullable CommandError findSingleSignerError(Command command, long timestampMillis) {
    try {
      CommandAuthenticator.requireRules(getGovernance(), command);
    } catch (CommandRejection rejection) {
      return rejection.toError(0);
    }
    // No such operation reads or writes the registry.
    return new CommandExecution(
            getSigning(), new Registry(), getGovernance(), command, getSize(), timestampMillis)
        .applyOperations();
  }

  /** Returns whether {@code key} is an operator's, of the network or of any listed region. */
  public boolean isOperator(PublicKey key) {
    return getGovernance().requireOperatorState(Scope.NETWORK).operators().keys().contains(key)
        || getClusters().stream()
            .filter(ClusterState::isListed)
            .anyMatch(cluster -> cluster.operatorState.operators().keys().contains(key));
  }

  /** Returns the operators and sequence numbers of the network or a listed region, or null. */
  public @Nullable OperatorState findOperatorState(Scope scope) {
    return getGovernance().findOperatorState(scope);
  }

  public CertifiedRuns getCertifiedRuns() {
    return getGovernance().getCertifiedRuns();
  }

  /** Returns every cluster that was ever listed, indexed by cluster ID. */
  public List<ClusterState> getClusters() {
    return getGovernance().getClusters();
  }

  public @Nullable ClusterState findCluster(int clusterId) {
    return getGovernance().findCluster(clusterId);
  }

  public @Nullable MemberState findMember(int clusterId, PublicKey identityKey) {
    ClusterState cluster = findCluster(clusterId);
    return cluster == null ? null : cluster.findMember(identityKey);
  }

  /** Returns the IDs of the active and the pending clusters, in ascending order. */
  public List<Integer> listClusterIds() {
    return getClusters().stream()
        .filter(ClusterState::isListed)
        .map(ClusterState::getClusterId)
        .toList();
  }

  /** Returns the voters, learners and retiring members; none if the cluster is not listed. */
  public List<Member> listMembers(int clusterId) {
    ClusterState cluster = findCluster(clusterId);
    return cluster == null
        ? List.of()
        : cluster.members.stream().map(MemberState::getMember).toList();
  }

  /** Returns the executed configuration of a cluster that is or was active. */
  public Configuration getConfiguration(int clusterId) {
    return getClusters().get(clusterId).getConfiguration();
  }

  public @Nullable Configuration findDecidedConfiguration(int clusterId) {
    ClusterState cluster = findCluster(clusterId);
    return cluster == null ? null : cluster.findDecidedConfiguration();
  }

  /** Returns the retired clusters whose banks {@code clusterId} serves, through any successions. */
  public List<ClusterState> listPredecessors(int clusterId) {
    List<ClusterState> predecessors = new ArrayList<>();
    for (ClusterState cluster : getClusters()) {
      if (cluster.status == ClusterStatus.RETIRED && cluster.successorId == clusterId) {
        predecessors.addAll(listPredecessors(cluster.getClusterId()));
        predecessors.add(cluster);
      }
    }
    return predecessors;
  }

  public Topology getTopology() {
    return getNetworkEpochs().getLast().topology();
  }

  /** Returns the topology of {@code networkEpoch}, which must have begun. */
  public Topology getTopology(int networkEpoch) {
    return getNetworkEpochs().get(networkEpoch).topology();
  }

  /** Returns all network epochs so far, indexed by their number. */
  public List<NetworkEpoch> getNetworkEpochs() {
    return getGovernance().getNetworkEpochs();
  }
}
