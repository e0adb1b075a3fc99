package io.kestrel.core.proposal;

import io.kestrel.core.command.ReadinessPool.Claim;
import io.kestrel.ledger.Decision;
import io.kestrel.protocol.batch.ReadinessProof;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.Voter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rule by which a decided configuration takes effect, applied to a set of recent proofs.
 * docs/membership.md has the argument.
 *
 * <ol>
 *   <li>A quorum of its voters prove that they hold their listed keys. The voter that it adds, or
 *       whose key it renews, is among them.
 *   <li>f + 1 current voters prove that they have reached the added voter at both its addresses.
 * </ol>
 *
 * <p>A voter with new addresses counts as added.
 */
final class Activation {
  private final Configuration current;
  private final Decision decision;
  private final Function<Claim, @Nullable ReadinessProof> proofFinder;
  private final long minTimestampMillis;
  private final List<ReadinessProof> proofs = new ArrayList<>();
  private final List<Member> unprovenVoters = new ArrayList<>();
  private final List<Member> unprovenRequiredVoters = new ArrayList<>();
  private final List<Member> unreachedVoters = new ArrayList<>();

  /** Applies the rule to the proofs of {@code proofFinder} from {@code minTimestampMillis} on. */
  Activation(
      Configuration current,
      Decision decision,
      Function<Claim, @Nullable ReadinessProof> proofFinder,
      long minTimestampMillis) {
    this.current = current;
    this.decision = decision;
    this.proofFinder = proofFinder;
    this.minTimestampMillis = minTimestampMillis;
    decision.configuration().voters().forEach(this::collectProofs);
  }

  boolean isAllowed() {
    return unprovenVoters.size() <= decision.configuration().getFaultTolerance()
        && unprovenRequiredVoters.isEmpty()
        && unreachedVoters.isEmpty();
  }

  /** Returns the proofs that count, in the order in which a batch lists them. */
  List<ReadinessProof> getProofs() {
    return proofs;
  }

  /** Returns what the configuration waits for, in words for an operator. */
  String explainWait() {
    if (isAllowed()) {
      return "the new configuration is being ordered";
    }
    if (!unprovenRequiredVoters.isEmpty()) {
      return "%s does not prove that it holds its epoch key; check that it runs, and its backfill"
          .formatted(unprovenRequiredVoters.getFirst().name());
    }
    if (!unreachedVoters.isEmpty()) {
      Member member = unreachedVoters.getFirst();
      return "fewer than %d voters reach %s at both peer_address=%s and api_address=%s"
          .formatted(
              current.getWeakQuorumSize(),
              member.name(),
              member.peerAddress(),
              member.apiAddress());
    }
    return "voters %s do not prove that they hold their epoch keys, expected at most f=%d"
        .formatted(
            unprovenVoters.stream().map(Member::name).toList(),
            decision.configuration().getFaultTolerance());
  }

  /** Keeps {@code leader} as the leader if it stays, and otherwise names a voter with a proof. */
  Configuration assignFirstLeader(PublicKey leader) {
    Configuration next = decision.configuration();
    int leaderIndex = next.firstLeaderIndex();
    for (int index = next.voters().size() - 1; index >= 0; index--) {
      Voter voter = next.voters().get(index);
      if (voter.canLead() && voter.getIdentityKey().equals(leader)) {
        return next.withFirstLeaderIndex(index);
      }
      if (voter.canLead() && !unprovenVoters.contains(voter.member())) {
        leaderIndex = index;
      }
    }
    return next.withFirstLeaderIndex(leaderIndex);
  }

  private void collectProofs(Voter voter) {
    boolean isAdded = !current.hasMember(voter.member());
    if (!collectProof(voter.signingKey(), voter.member())) {
      unprovenVoters.add(voter.member());
      if (isAdded || voter.getIdentityKey().equals(decision.renewedVoter())) {
        unprovenRequiredVoters.add(voter.member());
      }
    }
    if (isAdded && collectAddressProofs(voter.member()) < current.getWeakQuorumSize()) {
      unreachedVoters.add(voter.member());
    }
  }

  private int collectAddressProofs(Member added) {
    int proofCount = 0;
    for (Voter voter : current.voters()) {
      if (!voter.getIdentityKey().equals(added.identityKey())) {
        proofCount += collectProof(voter.signingKey(), added) ? 1 : 0;
      }
    }
    return proofCount;
  }

  private boolean collectProof(@Nullable PublicKey signingKey, Member member) {
    ReadinessProof proof =
        signingKey == null ? null : proofFinder.apply(new Claim(signingKey, member));
    return proof != null && proof.timestampMillis() >= minTimestampMillis && proofs.add(proof);
  }
}
