package io.kestrel.consensus;

import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import org.jspecify.annotations.Nullable;

/**
 * Selects the views that this voter suspects as soon as they start: those whose leader is
 * unreachable, or is to be avoided. The rotation keeps its order, so no voter can claim a turn. See
 * journal/role-placement.md.
 */
final class LeaderSkipRule {
  private final AgreementHost host;

  /** The views that this voter has skipped since its last commit. */
  private int skipCount;

  LeaderSkipRule(AgreementHost host) {
    this.host = host;
  }

  void onCommit() {
    skipCount = 0;
  }

  /**
   * Returns why the view of {@code leader} is skipped, or null.
   *
   * <p>The f + 1 remaining candidates include a correct voter, so liars cannot keep the role among
   * themselves. Voters may disagree on the candidates, so after one rotation without a commit only
   * timeouts end a view.
   */
  @Nullable String takeSkipReason(Configuration configuration, Voter leader) {
    long candidateCount = configuration.voters().stream().filter(this::isCandidate).count();
    if (isCandidate(leader)
        || candidateCount < configuration.getWeakQuorumSize()
        || skipCount >= configuration.voters().size()) {
      return null;
    }
    skipCount++;
    return host.isPeerResponsive(leader.getIdentityKey())
        ? "it is slow, has just started or is leaving"
        : "it is unreachable";
  }

  private boolean isCandidate(Voter voter) {
    return voter.canLead()
        && host.isPeerResponsive(voter.getIdentityKey())
        && !host.shouldAvoidAsLeader(voter.getIdentityKey());
  }
}
