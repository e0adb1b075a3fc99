package io.kestrel.ledger;

import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.GenesisVoter;
import io.kestrel.protocol.genesis.Rules;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies a member's reports about itself. Any member may lie, so each report that succeeds changes
 * the state in a way that cannot be repeated at will, and a report that fails leaves no entry.
 *
 * <p>The exception is an invalid key. Validation is slow, and a liar could repeat a dropped report
 * in every batch. So keys are validated after all other checks, and that failure is recorded and
 * bars the member from registering keys for an interval.
 */
final class ReplicaRules {
  /** A member may cause this many epochs at once, and then one per interval. */
  static final int REKEY_BURST_COUNT = 4;

  static final long REKEY_INTERVAL_MILLIS = 60_000;

  private final ClusterState cluster;
  private final MemberState member;
  private final long timestampMillis;
  private final int rulesVersion;

  ReplicaRules(Governance draft, Scope.ReplicaScope scope, long timestampMillis) {
    this.cluster = draft.editCluster(scope.clusterId());
    this.member = draft.requireMember(scope);
    this.timestampMillis = timestampMillis;
    this.rulesVersion = draft.getRulesVersion();
  }

  static void validateKeys(SignatureScheme scheme, Operation operation) {
    List<PublicKey> keys =
        switch (operation) {
          case ReplicaOperation.RegisterEpochKeys register -> register.keys();
          case ReplicaOperation.ReplaceEpochKeys replace -> replace.keys();
          default -> List.of();
        };
    keys.forEach(key -> CommandRejection.requireValidKey(scheme, key));
  }

  void recordInvalidKey() {
    member.nextSequence++;
    member.keysRefusedUntilMillis = timestampMillis + REKEY_INTERVAL_MILLIS;
  }

  void applyOperation(ReplicaOperation operation) {
    boolean isRetiring = member.role == MemberRole.RETIRING;
    requireState(
        isRetiring == (operation instanceof ReplicaOperation.ReportKeysErased),
        isRetiring ? "is retiring" : "is not retiring");
    switch (operation) {
      case ReplicaOperation.RegisterEpochKeys(List<PublicKey> keys) -> registerKeys(keys);
      case ReplicaOperation.ReplaceEpochKeys(List<PublicKey> keys, boolean complete) ->
          replaceKeys(keys, complete);
      case ReplicaOperation.ReportReady _ -> reportReady();
      case ReplicaOperation.ReportComplete _ -> {
        requireState(!member.complete, "is complete already");
        member.complete = true;
        member.knowsOnlyIds = false;
      }
      case ReplicaOperation.ReportIdsKnown _ -> {
        // A learner could miss a snapshot's entries again before its promotion.
        requireState(member.role == MemberRole.VOTER, "is not a voter");
        requireState(!member.knowsAllIds(), "knows every ID already");
        member.knowsOnlyIds = true;
      }
      case ReplicaOperation.ReportKeysErased _ -> RotationRules.releaseMember(cluster, member);
      case ReplicaOperation.CertifyIdRuns _, ReplicaOperation.CertifyHistory _ ->
          throw new InvariantViolation(operation.getType() + " is not about one member");
    }
  }

  private void registerKeys(List<PublicKey> keys) {
    // A decision that was made while it had no key leads to a renewal, even if it needs none yet.
    if (member.epochKeys.isEmpty()
        && (new Rules(rulesVersion).hasAlternativeDecisions()
            || ConfigurationRules.needsKey(cluster, member))) {
      spendRekeyBudget();
    }
    appendKeys(keys);
  }

  private void replaceKeys(List<PublicKey> keys, boolean complete) {
    spendRekeyBudget();
    member.epochKeys = List.of();
    cluster.decisions.clear();
    appendKeys(keys);
    member.signingKeyLost = cluster.findLatestVoter(member) != null;
    member.knowsOnlyIds = false;
    if (!complete && member.complete) {
      member.complete = false;
      // At the limit it stays listed as complete, and so abstains until it has closed its gap.
      member.complete = ConfigurationRules.exceedsIncompleteLimit(cluster.listLatestVoters());
    }
  }

  private void reportReady() {
    requireState(!member.ready, "is ready already");
    if (member.epochKeys.isEmpty()) {
      throw new CommandRejection(
          ResultCode.TOO_FEW_EPOCH_KEYS,
          "member %s has no epoch key; register one before reporting ready",
          member.getName());
    }
    member.ready = true;
  }

  /**
   * Only the member's own keys count as used. Copying another's key gains a liar no vote, whereas
   * refusing copies would let it block a registration by submitting the same keys first.
   */
  private void appendKeys(List<PublicKey> keys) {
    requireTime(member.keysRefusedUntilMillis, "has submitted an invalid key");
    List<PublicKey> listedKeys = cluster.listKeys(member);
    List<PublicKey> registered = new ArrayList<>(member.epochKeys);
    CommandRejection.requireCapacity(
        "epochKeyCount", (long) registered.size() + keys.size(), GenesisVoter.MAX_EPOCH_KEY_COUNT);
    for (PublicKey key : keys) {
      if (registered.contains(key)
          || key.equals(member.getIdentityKey())
          || listedKeys.contains(key)) {
        throw new CommandRejection(
            ResultCode.KEY_IN_USE,
            "member %s has key=%s already, expected a new key for each epoch",
            member.getName(),
            key);
      }
      registered.add(key);
    }
    member.epochKeys = List.copyOf(registered);
  }

  private void requireTime(long allowedMillis, String reason) {
    if (timestampMillis < allowedMillis) {
      throw new CommandRejection(
          ResultCode.RATE_LIMITED,
          "member %s %s; retry in %d ms",
          member.getName(),
          reason,
          allowedMillis - timestampMillis);
    }
  }

  private void spendRekeyBudget() {
    requireTime(
        member.rekeyBudgetFullMillis - (REKEY_BURST_COUNT - 1) * REKEY_INTERVAL_MILLIS,
        "re-keys too often");
    member.rekeyBudgetFullMillis =
        Math.max(member.rekeyBudgetFullMillis, timestampMillis) + REKEY_INTERVAL_MILLIS;
  }

  private void requireState(boolean condition, String actualState) {
    if (!condition) {
      throw new CommandRejection(
          ResultCode.WRONG_MEMBER_STATE, "member %s %s", member.getName(), actualState);
    }
  }
}
