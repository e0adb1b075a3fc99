package io.kestrel.consensus;

/**
 * Detects that the leader of one view sends this voter its proposals, but too few of their commit
 * certificates. The voter then fetches them from its peers, so no timeout notices it.
 *
 * <p>It counts how rounds end, and no messages, so a late, invalid or repeated certificate is the
 * same as none.
 */
final class WithholdingDetector {
  private static final int MAX_SCORE = 16;

  /** Rises with each fetched batch, and falls with each one that a certificate committed. */
  private int score;

  /** Records the end of a round whose proposal this voter held. */
  void recordRound(boolean committedByCertificate) {
    score = Math.clamp(score + (committedByCertificate ? -1 : 1), 0, MAX_SCORE);
  }

  boolean isWithholding() {
    return score == MAX_SCORE;
  }
}
