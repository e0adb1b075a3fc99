package io.kestrel.core.divergence;

/** How a replica's state compares with the digests that its peers have signed. */
public enum DivergenceStatus {
  NONE,
  /** f + 1 voters signed another state. They may be one diverged voter and f liars. */
  DISPUTED,
  /** The state is proved wrong. The replica neither votes nor answers until it has replaced it. */
  DIVERGED
}
