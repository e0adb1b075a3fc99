package io.kestrel.protocol.genesis;

/**
 * The versions of the rules by which a ledger executes. A network starts with the version that its
 * genesis names, and changes it only by an operators' command, at that command's position.
 */
public final class RulesVersions {
  /** The rules of Kestrel 0.1.0. */
  public static final int V1 = 1;

  /** The rules of Kestrel 0.2.0. */
  public static final int V2 = 2;

  public static final int V3 = 3;

  /** The newest version that this software executes, and the one that a new network starts with. */
  public static final int LATEST = V3;

  /** The largest version that the formats can hold. */
  public static final int MAX_VERSION = 9999;

  private RulesVersions() {}
}
