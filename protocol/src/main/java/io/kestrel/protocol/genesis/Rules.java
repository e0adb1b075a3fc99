package io.kestrel.protocol.genesis;

/**
 * The rules by which a ledger executes, with one predicate per difference between their versions. A
 * network starts with the version that its genesis names, and changes it only by an operators'
 * command, at that command's position.
 */
public record Rules(int version) {
  /** The rules of Kestrel 0.1.0. */
  public static final int V1 = 1;

  /** The rules of Kestrel 0.2.0. */
  public static final int V2 = 2;

  /** The rules of Kestrel 0.3.0. */
  public static final int V3 = 3;

  /** The rules of Kestrel 0.4.0. */
  public static final int V4 = 4;

  /** The rules of Kestrel 0.5.0. */
  public static final int V5 = 5;

  /** The rules of Kestrel 0.6.0. */
  public static final int V6 = 6;

  /** The newest version that this software executes, and the one that a new network starts with. */
  public static final int LATEST = V6;

  /** The largest version that the formats can hold. */
  public static final int MAX_VERSION = 9999;

  /**
   * Returns whether commands have an expiry and a range of sequence numbers, and can be withdrawn.
   */
  public boolean hasPendingCommands() {
    return version >= V2;
  }

  /** Returns whether each new operator key must sign the command that adds it. */
  public boolean requiresNewKeySignatures() {
    return version >= V2;
  }

  /** Returns whether a cluster decides several next configurations, which can be cancelled. */
  public boolean hasAlternativeDecisions() {
    return version >= V2;
  }

  public boolean validatesAddresses() {
    return version >= V2;
  }

  public boolean closesDays() {
    return version >= V2;
  }

  /** Returns whether every snapshot lists the ended terms. */
  public boolean hasTermHistory() {
    return version >= V2;
  }

  /** Returns whether execution knows the latest time that a majority of the chains has reached. */
  public boolean hasNetworkTime() {
    return version >= V3;
  }

  /** Returns whether a command can allow for a chain time that is ahead of the network time. */
  public boolean hasChainTimeLeads() {
    return version >= V4;
  }

  /** Returns whether a command fails if it shares a key or blocks a queued removal. */
  public boolean checksCommandConflicts() {
    return version >= V3;
  }

  /** Returns whether banks can migrate, and then submit every kind of transfer. */
  public boolean hasPaymentIdentity() {
    return version >= V4;
  }

  /** Returns whether a daily total that is dated in the future moves to the current day. */
  public boolean correctsLimitDays() {
    return version >= V4;
  }

  public boolean hasArchives() {
    return version >= V4;
  }

  /** Returns whether regions have spares and a policy, by which they replace their voters. */
  public boolean hasRotation() {
    return version >= V6;
  }

  public boolean hasIdRuns() {
    return version >= V4;
  }

  /** Returns whether a successful command's entry has the day of the network time. */
  public boolean recordsNetworkDays() {
    return version >= V5;
  }

  /** Returns whether open reservations follow a correction of their daily total's day. */
  public boolean correctsReservationDays() {
    return version >= V5;
  }

  /** Returns whether a batch can limit the size to which its commands take the state. */
  public boolean limitsStateSize() {
    return version >= V5;
  }

  /** Returns whether voters require that a proposal's requests arrived before their deadlines. */
  public boolean hasDeadlineVotes() {
    return version >= V5;
  }

  /** Returns whether voters reject a proposal with too many returns of one request or bank. */
  public boolean limitsReturns() {
    return version >= V5;
  }

  /** Returns whether only some regions can be acceptors. */
  public boolean hasAcceptors() {
    return version >= V6;
  }

  /** Returns whether a cluster drops a request for a term that no majority has joined. */
  public boolean expiresTermRequests() {
    return version >= V5;
  }
}
