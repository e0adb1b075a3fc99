package io.kestrel.core.api.read;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ReadQuota;
import io.kestrel.core.api.call.StageQueries;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.api.session.Principal;
import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.core.stage.ApiToExecution;
import io.kestrel.ledger.Account;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Charges each read to a quota on arrival, so that a refusal waits for nothing. */
public final class ReadAdmission {
  private static final int NO_BANK = -1;

  /** Keeps the reads of all principals together below a third of the API's thread. */
  static final int MAX_READS_PER_SECOND = 8_000;

  private final StageQueries<ApiToExecution> execution;
  private final BooleanSupplier isOverloaded;
  private final TokenBucket reads;

  public ReadAdmission(
      StageQueries<ApiToExecution> execution, BooleanSupplier isOverloaded, Scheduler scheduler) {
    this.isOverloaded = isOverloaded;
    this.execution = execution;
    this.reads = new TokenBucket(scheduler, MAX_READS_PER_SECOND);
  }

  /**
   * Sets the quota of {@code call} and runs {@code step}, or fails the call. It authorizes nothing.
   * Where several principals share a session, the read of an account first waits for its owner.
   */
  public void admitRead(Call call, Permissions permissions, Runnable step) {
    Principal anyPrincipal = permissions.requireAny(call);
    Long accountId = findAccountId(call.getFrame());
    if (accountId == null || permissions.principals().size() == 1) {
      chargeRead(call, permissions, findBankId(call.getFrame()));
      step.run();
      return;
    }
    ReadQuota holder = anyPrincipal.sharedReads;
    holder.holdCall(call);
    call.setOnFinished(() -> holder.releaseCall(call));
    execution.<@Nullable Account>ask(
        call,
        1,
        target -> target.findAccount(accountId),
        account -> {
          call.setOnFinished(() -> {});
          holder.releaseCall(call);
          chargeRead(call, permissions, account == null ? NO_BANK : account.bankId());
          step.run();
        });
  }

  private void chargeRead(Call call, Permissions permissions, int bankId) {
    ReadQuota quota = selectQuota(call, permissions, bankId);
    quota.countRead();
    int weight = isOverloaded.getAsBoolean() ? getOverloadWeight(call.getFrame()) : 1;
    if (permissions.operator() == null
        && !reads.tryAcquire(weight)
        && !quota.tryCountGuaranteedReads(weight)) {
      throw new CallException(
          ErrorCode.OVERLOADED,
          "this replica serves its limit of "
              + MAX_READS_PER_SECOND / weight
              + " reads per second; use another replica");
    }
    call.setQuota(quota);
  }

  /**
   * Returns how many reads {@code frame} counts as while payments are throttled. A heavier read
   * finds too few tokens first, and each principal's guarantee still admits one per second.
   */
  private static int getOverloadWeight(ClientFrame frame) {
    return switch (frame.getCallCase()) {
      // Receipts cannot be verified without these.
      case GET_CONFIGURATION_PROOFS,
          CONFIRM_CONFIGURATION,
          GET_TOPOLOGY_PROOF,
          GET_ADDITION_PROOFS,
          GET_CHECKPOINT,
          SUBSCRIBE ->
          1;
      // The outcomes of requests that were sent.
      case FIND_TRANSFERS, FIND_SETTLEMENT -> 2;
      // A feed's catch-up.
      case SCAN_FEED -> 16;
      default -> 4;
    };
  }

  private static ReadQuota selectQuota(Call call, Permissions permissions, int bankId) {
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
          Objects.requireNonNullElse(permissions.findBankReader(bankId), anyPrincipal).ownReads;
    };
  }

  /** Returns the bank that {@code frame} names, or {@link #NO_BANK}. */
  private static int findBankId(ClientFrame frame) {
    return switch (frame.getCallCase()) {
      case FIND_TRANSFERS -> frame.getFindTransfers().getBankId();
      case GET_IDENTITY -> frame.getGetIdentity().getBankId();
      case SCAN_FEED -> frame.getScanFeed().getBankId();
      case SUBSCRIBE -> frame.getSubscribe().getBankId();
      case GET_ENTRIES ->
          frame.getGetEntries().hasBankId() ? frame.getGetEntries().getBankId() : NO_BANK;
      case GET_CLOSED_DAY ->
          frame.getGetClosedDay().hasBankId() ? frame.getGetClosedDay().getBankId() : NO_BANK;
      case FIND_SETTLEMENT ->
          frame.getFindSettlement().hasBankId() ? frame.getFindSettlement().getBankId() : NO_BANK;
      case GET_LINKED_ENTRIES ->
          frame.getGetLinkedEntries().hasBankId()
              ? frame.getGetLinkedEntries().getBankId()
              : NO_BANK;
      default -> NO_BANK;
    };
  }

  private static @Nullable Long findAccountId(ClientFrame frame) {
    return switch (frame.getCallCase()) {
      case SCAN_STATEMENT -> frame.getScanStatement().getAccountId();
      case GET_BALANCE -> frame.getGetBalance().getAccountId();
      case GET_LINKED_ENTRIES ->
          frame.getGetLinkedEntries().hasAccountId()
              ? Long.valueOf(frame.getGetLinkedEntries().getAccountId())
              : null;
      default -> null;
    };
  }
}
