package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Observation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RotationOperation;
import io.kestrel.protocol.command.RotationPolicy;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.MembershipEntry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Checks one cluster's rotation from the ledger's entries alone, with none of the ledger's code.
 *
 * <ol>
 *   <li>Only the first approved spare that is still in the pool becomes a voter, and none during a
 *       pause.
 *   <li>Each such change replaces one voter, for a recorded reason, within the policy's rate.
 *   <li>Only a machine that the scenario has made faulty is found unreachable or stalled.
 * </ol>
 */
final class RotationChecker {
  private final int clusterId;
  private final Set<PublicKey> faultyKeys = new HashSet<>();
  private final SequencedMap<PublicKey, Long> expiryMillisBySpare = new LinkedHashMap<>();
  private final Set<PublicKey> operatorAdmittedKeys = new HashSet<>();
  private final Set<PublicKey> retiringKeys = new HashSet<>();
  private final Set<PublicKey> unreachableKeys = new HashSet<>();
  private final List<Long> changeTimesMillis = new ArrayList<>();
  private Configuration configuration;
  private @Nullable RotationPolicy policy;
  private boolean isPaused;
  private int checkedSize;

  RotationChecker(Configuration firstConfiguration) {
    clusterId = firstConfiguration.clusterId();
    configuration = firstConfiguration;
  }

  void recordFault(PublicKey identityKey) {
    faultyKeys.add(identityKey);
  }

  int getChangeCount() {
    return changeTimesMillis.size();
  }

  /** Checks the entries that it has not seen yet. */
  void checkEntries(List<Entry> entries) {
    while (checkedSize < entries.size()) {
      Entry entry = entries.get(checkedSize++);
      if (entry instanceof CommandEntry recorded && recorded.result() == ResultCode.OK) {
        Scope scope = recorded.getCommand().scope();
        if (isOwnScope(scope)) {
          recorded
              .getCommand()
              .operations()
              .forEach(operation -> recordOperation(scope, operation, entry));
        }
      } else if (entry instanceof MembershipEntry change
          && entry.origin().clusterId() == clusterId) {
        checkChange(change.nextConfiguration(), entry.origin().timestampMillis());
      }
    }
  }

  private boolean isOwnScope(Scope scope) {
    return scope.equals(new Scope.RegionScope(clusterId))
        || scope.equals(new Scope.AnyOperatorScope(clusterId))
        || (scope instanceof Scope.ReplicaScope replica && replica.clusterId() == clusterId);
  }

  private void recordOperation(Scope scope, Operation operation, Entry entry) {
    if (operation instanceof RotationOperation && scope instanceof Scope.ReplicaScope) {
      expiryMillisBySpare.values().removeIf(expiry -> expiry < entry.origin().timestampMillis());
    }
    switch (operation) {
      case RotationOperation.ApproveSpares(List<Member> members, long expiryMillis) ->
          members.forEach(member -> expiryMillisBySpare.put(member.identityKey(), expiryMillis));
      case RotationOperation.SetRotationPolicy(RotationPolicy newPolicy) -> policy = newPolicy;
      case RotationOperation.PauseRotation _ -> isPaused = true;
      case RotationOperation.ResumeRotation _ -> isPaused = false;
      case RotationOperation.RevokeSpare(PublicKey key) -> expiryMillisBySpare.remove(key);
      case RotationOperation.RequestRetirement _ ->
          retiringKeys.add(((Scope.ReplicaScope) scope).identityKey());
      case RotationOperation.ReportReachable _ ->
          unreachableKeys.remove(((Scope.ReplicaScope) scope).identityKey());
      case RotationOperation.CertifyObservation(Observation observation, _) ->
          checkObservation(observation);
      case MemberOperation.AddMember(Member member) ->
          operatorAdmittedKeys.add(member.identityKey());
      case MemberOperation.ReplaceMember(_, Member member) ->
          operatorAdmittedKeys.add(member.identityKey());
      default -> {}
    }
  }

  private void checkObservation(Observation observation) {
    PublicKey subject = observation.subject();
    SimulationFailure.check(
        observation.kind() == Observation.Kind.DISK_RELEASED || faultyKeys.contains(subject),
        "P5",
        "the ledger records %s of the correct member %s",
        observation.kind(),
        subject);
    switch (observation.kind()) {
      case VOTER_UNREACHABLE -> unreachableKeys.add(subject);
      case SPARE_STALLED -> expiryMillisBySpare.remove(subject);
      case DISK_RELEASED, FURTHER_SPARE_NEEDED -> {}
    }
  }

  private void checkChange(Configuration next, long timeMillis) {
    List<Member> added = next.listMembersNotIn(configuration);
    List<Member> removed = configuration.listMembersNotIn(next);
    configuration = next;
    require(removed.size() == added.size(), "changes the count of voters");
    if (added.isEmpty() || operatorAdmittedKeys.contains(added.getFirst().identityKey())) {
      return;
    }
    RotationPolicy current = requireNonNull(policy);
    Map.Entry<PublicKey, Long> first = expiryMillisBySpare.pollFirstEntry();
    require(
        added.size() == 1 && first != null && first.getKey().equals(added.getFirst().identityKey()),
        "adds a voter that is not the first approved spare");
    require(!isPaused, "takes effect during a pause");
    PublicKey removedKey = removed.getFirst().identityKey();
    require(
        retiringKeys.contains(removedKey)
            || unreachableKeys.contains(removedKey)
            || current.maxAgeMillis() != RotationPolicy.NO_MAX_AGE,
        "removes a voter without a reason");
    changeTimesMillis.add(timeMillis);
    long hourStartMillis = timeMillis - TimeUnit.HOURS.toMillis(1);
    require(
        changeTimesMillis.stream().filter(time -> time > hourStartMillis).count()
            <= current.maxChangesPerHour(),
        "exceeds the rate of the policy");
  }

  private void require(boolean condition, String violation) {
    SimulationFailure.check(condition, "P5", "epoch=%d %s", configuration.epoch(), violation);
  }
}
