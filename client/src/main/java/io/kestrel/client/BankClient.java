package io.kestrel.client;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.session.CallFailedException;
import io.kestrel.client.session.ClusterSession;
import io.kestrel.client.session.Principal;
import io.kestrel.client.session.Router;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.receipt.AbsenceStatement;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Submits one bank's transfers, and reads its accounts. */
public final class BankClient extends AccountReader {
  public static final int MAX_LOOKUP_COUNT = AbsenceStatement.MAX_ID_COUNT;

  private final BankQueue bank;
  private final long timeoutNanos;

  BankClient(ConnectionCore core, Duration timeout, BankQueue bank) {
    super(core, timeout);
    this.bank = bank;
    this.timeoutNanos = timeout.toNanos();
  }

  public int getBankId() {
    return bank.getBankId();
  }

  /** Returns a client of the same bank whose calls have another deadline. */
  public BankClient withTimeout(Duration timeout) {
    return new BankClient(core, timeout, bank);
  }

  /**
   * Submits a transfer, and retries it until it has an outcome or the deadline passes. The future
   * never fails, and cancelling it does not stop the transfer. Transfers that are open at the same
   * time may be recorded in any order.
   */
  public CompletableFuture<Outcome> submit(Transfer transfer) {
    return submitTransfer(transfer, /* isResubmission= */ false);
  }

  /**
   * Submits a transfer that a client with another state, or with none, may have sent before. The
   * outcome is unknown wherever that of {@link #submit} would be refused.
   */
  public CompletableFuture<Outcome> resubmit(Transfer transfer) {
    return submitTransfer(transfer, /* isResubmission= */ true);
  }

  private CompletableFuture<Outcome> submitTransfer(Transfer transfer, boolean isResubmission) {
    return core.getSubmitter()
        .submit(bank, requireNonNull(transfer, "transfer"), timeoutNanos, isResubmission);
  }

  /**
   * Looks up one of the bank's transfer IDs. An empty answer is certified by f + 1 voters, but a
   * submission that is still open, or ended as unknown, may record the ID afterwards.
   */
  public CompletableFuture<Verified<Optional<TransferReceipt>>> findTransfer(UUID id) {
    return findBankTransfer(bank.getBankId(), id);
  }

  /**
   * Looks up at most {@link #MAX_LOOKUP_COUNT} IDs in one call. For each ID that the result lacks,
   * f + 1 voters have signed that it is absent.
   */
  public CompletableFuture<Verified<Map<UUID, TransferReceipt>>> findTransfers(List<UUID> ids) {
    ClientSettings.requireInRange("ids.size()", ids.size(), 1, MAX_LOOKUP_COUNT);
    Set<UUID> openIds = new LinkedHashSet<>(ids);
    return runRead(
        (callContext, head) ->
            core.getTransferReads()
                .findTransfers(callContext, getBankId(), openIds)
                .thenApply(receipts -> new Verified<>(receipts, head)));
  }

  /**
   * Fails with the reason unless the home region takes transfers now. It uses the voters' latest
   * reports, and sends nothing.
   */
  public CompletableFuture<Void> checkWritable() {
    return runCall(
            callContext -> {
              Router router = core.getRouter();
              ClusterSession home = router.findHomeSession();
              if (home == null || !home.isWritable()) {
                throw new CallFailedException(ErrorCode.NO_QUORUM, router.describeProblem());
              }
              return CompletableFuture.completedFuture(home);
            })
        .thenAccept(home -> {});
  }

  /** Opens the bank's feed at {@code firstPosition}. Use one feed per bank and connection. */
  public Feed openFeed(long firstPosition) {
    return openBankFeed(bank.getBankId(), firstPosition);
  }

  /**
   * Signs with another of the bank's registered keys from now on. Requests that are in flight keep
   * their signature, so revoke the old key only once they have an outcome.
   */
  public void rotateKey(int keyId, Signer signer) {
    bank.setPrincipal(core.addBankPrincipal(bank.getBankId(), keyId, signer));
  }

  @Override
  Principal getPrincipal() {
    return bank.getPrincipal();
  }
}
