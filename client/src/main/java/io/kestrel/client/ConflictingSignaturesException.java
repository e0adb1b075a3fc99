package io.kestrel.client;

import java.util.concurrent.CompletableFuture;

/**
 * Copies of a group have one bank's signatures under two keys. Only the ledger knows which key is
 * active, and a wrong choice fails the group for good.
 */
@SuppressWarnings("serial")
public final class ConflictingSignaturesException extends IllegalArgumentException {
  private final GroupProposal proposal;

  ConflictingSignaturesException(String message, GroupProposal proposal) {
    super(message);
    this.proposal = proposal;
  }

  /** Returns one of the copies. It can read the group's state, which no signature affects. */
  public GroupProposal getProposal() {
    return proposal;
  }

  /** Completes with whether the group has an entry, so that any copy only repeats its outcome. */
  public CompletableFuture<Boolean> isRecorded(AccountReader reader) {
    return reader
        .getGroupStatus(proposal)
        .thenApply(status -> status.value().receipt().isPresent());
  }
}
