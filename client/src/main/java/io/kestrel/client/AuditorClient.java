package io.kestrel.client;

import io.kestrel.client.internal.ConnectionCore;
import io.kestrel.client.internal.lookup.LookupResults;
import io.kestrel.client.internal.session.Principal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Reads any part of the ledger. */
public final class AuditorClient extends AccountReader {
  private final Principal principal;

  AuditorClient(ConnectionCore core, Duration timeout, Principal principal) {
    super(core, timeout);
    this.principal = principal;
  }

  /** Returns a client of the same auditor whose calls have another deadline. */
  public AuditorClient withTimeout(Duration timeout) {
    return new AuditorClient(core, timeout, principal);
  }

  /** Looks up a transfer ID of a bank whose home is the connection's region. */
  public CompletableFuture<Verified<Optional<TransferReceipt>>> findTransfer(int bankId, UUID id) {
    return findBankTransfer(bankId, id);
  }

  /** Does what {@link BankClient#findOutcomes} does, for a bank of the connection's region. */
  public CompletableFuture<Verified<Map<UUID, Outcome>>> findOutcomes(int bankId, List<UUID> ids) {
    return findPayments(bankId, ids, LookupResults::findOutcome);
  }

  /** Reads any bank's migration and key policy. */
  public CompletableFuture<Verified<BankIdentity>> getIdentity(int bankId) {
    return readBankIdentity(bankId);
  }

  /** Opens any bank's feed at {@code firstPosition}. Use one feed per bank and connection. */
  public Feed openFeed(int bankId, long firstPosition) {
    return openFeed(bankId, firstPosition, 0);
  }

  /**
   * Does the same for a position that was read at {@code recoveryCount}; see {@link
   * #checkPosition}.
   */
  public Feed openFeed(int bankId, long firstPosition, int recoveryCount) {
    return openBankFeed(bankId, firstPosition, recoveryCount);
  }

  @Override
  Principal getPrincipal() {
    return principal;
  }
}
