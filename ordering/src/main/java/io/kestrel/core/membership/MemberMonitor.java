package io.kestrel.core.membership;

import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.MemberRole;
import io.kestrel.ledger.MemberState;
import io.kestrel.ledger.PendingChange;
import io.kestrel.ledger.RotationPlan;
import io.kestrel.protocol.command.Observation;
import io.kestrel.protocol.command.RotationPolicy;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Measures how long each member of this voter's cluster has been silent, and how long each spare
 * has made no progress. Used on the ordering stage.
 *
 * <p>Time counts only while this voter executes cuts and hears from a quorum, so an outage of the
 * region or a pause of this process counts against nobody.
 */
final class MemberMonitor {
  /** A longer gap between two updates is a pause of this process. */
  private static final long MAX_STEP_MILLIS = 500;

  private static final long QUERY_INTERVAL_MILLIS = 1_000;

  /** A spare reports its progress itself, and may lie. So it gets this many timeouts in all. */
  private static final int MAX_TIMEOUT_COUNT = 10;

  /** One that is ready gets this much more for each entry of its backfill. */
  private static final long BACKFILL_MILLIS_PER_ENTRY = 1;

  /** An {@link Observation} without its time. */
  record Finding(Observation.Kind kind, PublicKey subject) {}

  private static final class Timers {
    long silentMillis;
    boolean wasUnreachable;
    long stepCount;

    /** Since the spare's last progress. */
    long stalledMillis;

    /** Since the spare was last usable with no replacement waiting. */
    long unusableMillis;
  }

  private final PeerDirectory directory;
  private final Network network;
  private final Scheduler scheduler;
  private final Map<PublicKey, Timers> timersByMember = new HashMap<>();
  private long lastUpdateMillis;
  private long nextQueryMillis = Long.MIN_VALUE;

  MemberMonitor(PeerDirectory directory, Environment environment) {
    this.directory = directory;
    this.network = environment.network();
    this.scheduler = environment.scheduler();
    this.lastUpdateMillis = getNowMillis();
  }

  void onProgress(PublicKey spare, long stepCount) {
    Timers timers = timersByMember.get(spare);
    if (timers != null && timers.stepCount != stepCount) {
      timers.stepCount = stepCount;
      timers.stalledMillis = 0;
    }
  }

  /** Advances the timers, and returns the findings on which the ledger would act. */
  List<Finding> collectFindings(
      ClusterState cluster,
      RotationPolicy policy,
      RotationPlan plan,
      long ledgerSize,
      List<PublicKey> handedOverKeys) {
    long nowMillis = getNowMillis();
    long stepMillis = Math.min(nowMillis - lastUpdateMillis, MAX_STEP_MILLIS);
    lastUpdateMillis = nowMillis;
    timersByMember.keySet().removeIf(key -> cluster.findMember(key) == null);
    Configuration configuration = cluster.getConfiguration();
    boolean hasQuorum =
        directory.countResponsiveVoters(configuration) >= configuration.getQuorumSize();
    boolean isQueryDue = nowMillis >= nextQueryMillis;
    nextQueryMillis = isQueryDue ? nowMillis + QUERY_INTERVAL_MILLIS : nextQueryMillis;
    List<Finding> findings = new ArrayList<>();
    for (MemberState member : cluster.getMembers()) {
      PublicKey key = member.getIdentityKey();
      Timers timers = timersByMember.computeIfAbsent(key, _ -> new Timers());
      updateSilence(cluster, member, timers, hasQuorum ? stepMillis : 0);
      boolean isSilent = timers.silentMillis >= policy.unreachableMillis();
      if (member.getRole() == MemberRole.VOTER && isSilent) {
        findings.add(new Finding(Observation.Kind.VOTER_UNREACHABLE, key));
      } else if (isSilent && handedOverKeys.contains(key)) {
        findings.add(new Finding(Observation.Kind.DISK_RELEASED, key));
      } else if (cluster.getRotation().findSpare(key) != null) {
        updateStall(cluster, policy, plan, member, timers, hasQuorum ? stepMillis : 0);
        if (isQueryDue && !plan.isWarm(key)) {
          network.send(key, Topic.ROTATION, new RotationMessage.ProgressQuery().toBytes());
        }
        if (isStalled(timers, policy, member.isReady() ? ledgerSize : 0)) {
          findings.add(new Finding(Observation.Kind.SPARE_STALLED, key));
          findings.add(new Finding(Observation.Kind.FURTHER_SPARE_NEEDED, key));
        }
      }
    }
    findings.removeIf(finding -> !plan.acceptsObservation(finding.kind(), finding.subject()));
    return findings;
  }

  /** A liar can pass on the report of a silent voter's return, so that restarts the timer too. */
  private void updateSilence(
      ClusterState cluster, MemberState member, Timers timers, long stepMillis) {
    boolean isUnreachable = cluster.getRotation().isUnreachable(member.getIdentityKey());
    boolean hasReturned =
        timers.wasUnreachable && !isUnreachable && member.getRole() == MemberRole.VOTER;
    timers.wasUnreachable = isUnreachable;
    boolean isResponsive = directory.isResponsive(member.getIdentityKey());
    if (isResponsive && timers.silentMillis > 0) {
      // The start of a spare's process is its first progress.
      timers.stalledMillis = 0;
    }
    timers.silentMillis = hasReturned || isResponsive ? 0 : timers.silentMillis + stepMillis;
  }

  /** A warm spare whose replacement stays pending withholds its proof, or has a blocked address. */
  private static void updateStall(
      ClusterState cluster,
      RotationPolicy policy,
      RotationPlan plan,
      MemberState spare,
      Timers timers,
      long stepMillis) {
    PendingChange change = RotationPlan.findPendingChange(cluster);
    if (timers.silentMillis > 0
        || !plan.isWarm(spare.getIdentityKey())
        || (change != null && change.involvesMember(spare.getName()))) {
      // A machine that starts long after its admission must not have used up its allowance.
      timers.unusableMillis +=
          timers.stalledMillis < policy.computeSpareTimeoutMillis() ? stepMillis : 0;
      timers.stalledMillis += stepMillis;
    } else {
      timers.stalledMillis = 0;
      if (plan.listReplacements().isEmpty()) {
        timers.unusableMillis = 0;
      }
    }
  }

  private static boolean isStalled(Timers timers, RotationPolicy policy, long backfillEntryCount) {
    long timeoutMillis = policy.computeSpareTimeoutMillis();
    return timers.stalledMillis >= timeoutMillis
        || timers.unusableMillis
            >= MAX_TIMEOUT_COUNT * timeoutMillis + backfillEntryCount * BACKFILL_MILLIS_PER_ENTRY;
  }

  private long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getMonotonicNanos());
  }
}
