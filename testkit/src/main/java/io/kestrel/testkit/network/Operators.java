package io.kestrel.testkit.network;

import io.kestrel.client.AgreedMembership;
import io.kestrel.client.Verified;
import io.kestrel.client.admin.ChangeAssessor;
import io.kestrel.client.admin.ChangeProgress;
import io.kestrel.client.admin.MembershipViews;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.RotationOperation;
import io.kestrel.protocol.command.RotationPolicy;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SetArchive;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.testkit.fixture.CommandSigner;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Changes a network as its operators would, through the SDK. Each method blocks until the change is
 * in the ledger, retrying through outages, so the caller bounds it by interrupting. The caller also
 * orders the changes of one region, and those of the set of regions.
 */
public final class Operators {

  private final NetworkPlan plan;
  private final ClientPool clients;
  private final @Nullable CommandSigner signer;

  /** With a null {@code signer}, another machine submits the commands and this one only waits. */
  public Operators(NetworkPlan plan, ClientPool clients, @Nullable CommandSigner signer) {
    this.plan = plan;
    this.clients = clients;
    this.signer = signer;
  }

  /** Returns once {@code learner} is a voter. */
  public Configuration addMember(ReplicaPlan learner) throws InterruptedException {
    return changeVoters(learner, new MemberOperation.AddMember(learner.member()), true);
  }

  public Configuration removeMember(ReplicaPlan voter) throws InterruptedException {
    return changeVoters(voter, new MemberOperation.RemoveMember(voter.getName(), true), false);
  }

  public Configuration replaceMember(ReplicaPlan voter, ReplicaPlan learner)
      throws InterruptedException {
    return changeVoters(
        learner, new MemberOperation.ReplaceMember(voter.getName(), learner.member()), true);
  }

  /**
   * Returns once a removed voter has erased its keys, and f + 1 voters of its cluster confirm that
   * they store the history. Without a rotation policy, the voter must be running.
   */
  public void awaitRelease(ReplicaPlan removed) throws InterruptedException {
    ClientPool.retryUntil(
        () -> clients.getOperator(removed.region()).readMembership(),
        answer ->
            assessRemoval(removed, answer).state() == ChangeProgress.State.COMPLETED
                && MembershipViews.findCluster(answer.value().view(), removed.clusterId())
                    .flatMap(cluster -> MembershipViews.findMember(cluster, removed.getName()))
                    .isEmpty());
  }

  /**
   * Waits as {@code kestrel member replace} does, also for a dead voter, and returns its advice.
   */
  public String awaitDiskRelease(ReplicaPlan removed) throws InterruptedException {
    Verified<AgreedMembership> released =
        ClientPool.retryUntil(
            () -> clients.getOperator(removed.region()).readMembership(),
            answer -> assessRemoval(removed, answer).state() == ChangeProgress.State.COMPLETED);
    return assessRemoval(removed, released).description();
  }

  private static ChangeProgress assessRemoval(
      ReplicaPlan removed, Verified<AgreedMembership> answer) {
    return ChangeAssessor.assessRemoval(removed.clusterId(), removed.getName(), answer);
  }

  public void addRegion(List<ReplicaPlan> voters, String viaRegion) throws InterruptedException {
    ReplicaPlan first = voters.getFirst();
    Operation addition =
        new RegionOperation.AddRegion(
            first.region(),
            plan.getGenesis().getClusters().getFirst().engineName(),
            plan.getKeys().createOperators(new Scope.RegionScope(first.clusterId())),
            voters.stream().map(ReplicaPlan::member).toList());
    executeOperation(Scope.NETWORK, addition, viaRegion);
    awaitCluster(
        viaRegion,
        first.clusterId(),
        cluster -> cluster.getState() == ClusterMembership.State.STATE_ACTIVE);
  }

  /** Approves spares of one region without an expiry, and sets its policy. */
  public void approveSpares(List<ReplicaPlan> spares, RotationPolicy policy)
      throws InterruptedException {
    ReplicaPlan first = spares.getFirst();
    Scope scope = new Scope.RegionScope(first.clusterId());
    List<Member> members = spares.stream().map(ReplicaPlan::member).toList();
    executeOperation(
        scope, new RotationOperation.ApproveSpares(members, Long.MAX_VALUE), first.region());
    executeOperation(scope, new RotationOperation.SetRotationPolicy(policy), first.region());
  }

  public void setArchive(String region, SetArchive settings) throws InterruptedException {
    executeOperation(new Scope.RegionScope(plan.getRegions().indexOf(region)), settings, region);
  }

  public void retireRegion(String region, String successor, String viaRegion)
      throws InterruptedException {
    int clusterId = plan.getRegions().indexOf(region);
    Operation retirement =
        new RegionOperation.RetireRegion(clusterId, plan.getRegions().indexOf(successor));
    executeOperation(Scope.NETWORK, retirement, viaRegion);
    awaitCluster(
        viaRegion,
        clusterId,
        cluster -> cluster.getState() == ClusterMembership.State.STATE_RETIRED);
  }

  private Configuration changeVoters(ReplicaPlan replica, Operation change, boolean becomesVoter)
      throws InterruptedException {
    Scope scope = new Scope.RegionScope(replica.clusterId());
    executeOperation(scope, change, replica.region());
    return awaitVoter(replica, becomesVoter);
  }

  /**
   * Returns the first configuration that lists {@code replica}, or else the first that does not.
   */
  public Configuration awaitVoter(ReplicaPlan replica, boolean becomesVoter)
      throws InterruptedException {
    return ClientPool.retryUntil(
        () -> clients.getConnection(replica.region()).getConfiguration(replica.clusterId(), 0),
        configuration ->
            (configuration.findVoterIndex(replica.member().identityKey()) >= 0) == becomesVoter);
  }

  private void executeOperation(Scope scope, Operation operation, String viaRegion)
      throws InterruptedException {
    // The connection needs a principal to follow the configuration, with or without a command.
    clients.getOperator(viaRegion);
    if (signer != null) {
      clients.executeCommand(signer.signCommand(scope, List.of(operation)), viaRegion);
    }
  }

  private void awaitCluster(String viaRegion, int clusterId, Predicate<ClusterMembership> condition)
      throws InterruptedException {
    ClientPool.retryUntil(
        () -> clients.getOperator(viaRegion).getMembership(),
        membership ->
            membership.getClustersList().stream()
                .anyMatch(
                    cluster -> cluster.getClusterId() == clusterId && condition.test(cluster)));
  }
}
