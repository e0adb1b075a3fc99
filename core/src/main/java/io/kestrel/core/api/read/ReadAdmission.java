package io.kestrel.core.api.read;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ReadQuota;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.api.session.Principal;
import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.ledger.Account;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.GetLinkedEntries;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Objects;

/** Charges each read to a quota on arrival, so that a refusal waits for nothing. */
public final class ReadAdmission {
  /** Keeps the reads of all principals together below a third of the replica thread. */
  static final int MAX_READS_PER_SECOND = 8_000;

  private final Ledger ledger;
  private final TokenBucket reads;

  public ReadAdmission(Ledger ledger, Scheduler scheduler) {
    this.ledger = ledger;
    this.reads = new TokenBucket(scheduler, MAX_READS_PER_SECOND);
  }

  /** Sets the quota of {@code call}, or throws {@link CallException}. It authorizes nothing. */
  public void admitRead(Call call, Permissions permissions) {
    ReadQuota quota = selectQuota(call, permissions);
    quota.countRead();
    if (permissions.operator() == null && !reads.tryAcquire() && !quota.tryCountGuaranteedRead()) {
      throw new CallException(
          ErrorCode.OVERLOADED,
          "this replica serves its limit of "
              + MAX_READS_PER_SECOND
              + " reads per second; use another replica");
    }
    call.setQuota(quota);
  }

  private ReadQuota selectQuota(Call call, Permissions permissions) {
    ClientFrame frame = call.getFrame();
    Principal anyPrincipal = permissions.requireAny(call);
    return switch (frame.getCallCase()) {
      case GET_CONFIGURATION_PROOFS,
          CONFIRM_CONFIGURATION,
          GET_TOPOLOGY_PROOF,
          GET_ADDITION_PROOFS,
          GET_CHECKPOINT,
          GET_BALANCES ->
          anyPrincipal.sharedReads;
      case SUBMIT_COMMAND,
          MOVE_LEADER,
          MOVE_COORDINATOR,
          GET_OPERATOR_STATUS,
          GET_MEMBERSHIP,
          LIST_REGISTRY ->
          Objects.requireNonNullElse(permissions.operator(), anyPrincipal).ownReads;
      default ->
          Objects.requireNonNullElse(permissions.findBankReader(findBankId(frame)), anyPrincipal)
              .ownReads;
    };
  }

  /** Returns the bank whose data {@code frame} asks for, or -1. */
  private int findBankId(ClientFrame frame) {
    return switch (frame.getCallCase()) {
      case FIND_TRANSFERS -> frame.getFindTransfers().getBankId();
      case GET_IDENTITY -> frame.getGetIdentity().getBankId();
      case SCAN_FEED -> frame.getScanFeed().getBankId();
      case SUBSCRIBE -> frame.getSubscribe().getBankId();
      case GET_ENTRIES ->
          frame.getGetEntries().hasBankId() ? frame.getGetEntries().getBankId() : -1;
      case GET_CLOSED_DAY ->
          frame.getGetClosedDay().hasBankId() ? frame.getGetClosedDay().getBankId() : -1;
      case FIND_SETTLEMENT ->
          frame.getFindSettlement().hasBankId() ? frame.getFindSettlement().getBankId() : -1;
      case SCAN_STATEMENT -> findOwnerId(frame.getScanStatement().getAccountId());
      case GET_BALANCE -> findOwnerId(frame.getGetBalance().getAccountId());
      case GET_LINKED_ENTRIES -> {
        GetLinkedEntries read = frame.getGetLinkedEntries();
        yield read.hasBankId() ? read.getBankId() : findOwnerId(read.getAccountId());
      }
      default -> -1;
    };
  }

  private int findOwnerId(long accountId) {
    Account account = ledger.findAccount(accountId);
    return account == null ? -1 : account.bankId();
  }
}
