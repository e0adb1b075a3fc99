package io.kestrel.protocol.entry;

import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.protocol.transfer.TransferKind;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Relates a return to earlier entries, which execution cannot read. A bank builds its return here,
 * and the home voters and the audit verify it here.
 */
public final class Returns {
  private Returns() {}

  /** Returns whether {@code original} moved money to {@code bankId}, and is no return itself. */
  public static boolean isReturnable(TransferEntry original, int bankId) {
    return original.result() == ResultCode.OK
        && original.transfer().getKind() != TransferKind.RETURN
        && !original.hasCreditCopy()
        && original.getPayeeBankId() == bankId;
  }

  /**
   * Creates the next return of {@code original}.
   *
   * @param previous the entry that records the original's last return key, or null if none does
   */
  public static Transfer createReturn(
      UUID id,
      long amount,
      byte[] reference,
      long originalPosition,
      TransferEntry original,
      @Nullable TransferEntry previous) {
    Transfer paid = original.transfer();
    return new Transfer(
            id, paid.payeeAccount(), paid.payerAccount(), amount, paid.currency(), reference)
        .withAction(
            new Action.Return(
                originalPosition,
                paid.amount(),
                previous == null ? 0 : getAction(previous.transfer()).returnIndex() + 1,
                previous == null ? 0 : getReturnedAmount(previous)));
  }

  /**
   * Returns the total that has been returned of the original, up to and including {@code entry}.
   */
  public static long getReturnedAmount(TransferEntry entry) {
    return getAction(entry.transfer()).previouslyReturnedAmount()
        + entry.getBalanceChanges().movedAmount();
  }

  /** Returns the key of the return before {@code transfer}, or null if that is the first. */
  public static @Nullable TransferKey findPreviousKey(int bankId, Transfer transfer) {
    Action.Return action = getAction(transfer);
    return action.returnIndex() == 0
        ? null
        : TransferKey.createReturnKey(bankId, action.originalPosition(), action.returnIndex() - 1);
  }

  /**
   * Returns what the return {@code transfer} of {@code bankId} states wrongly, or null. The text
   * reveals nothing about an entry that the bank may not read.
   *
   * @param original the entry at the return's {@code originalPosition}
   * @param previous the entry that records {@link #findPreviousKey}, or null if none does
   */
  public static @Nullable String findMismatch(
      int bankId, Transfer transfer, Entry original, @Nullable TransferEntry previous) {
    Action.Return action = getAction(transfer);
    if (!(original instanceof TransferEntry paid) || !isReturnable(paid, bankId)) {
      return "originalPosition=%d, expected a settled payment, commit or leg to bankId=%d"
          .formatted(action.originalPosition(), bankId);
    }
    TransferKey previousKey = findPreviousKey(bankId, transfer);
    if (previousKey != null
        && (previous == null || !EntryKeys.listKeys(previous.toBytes()).contains(previousKey))) {
      return "returnIndex=%d, but return %d of originalPosition=%d is not recorded"
          .formatted(action.returnIndex(), action.returnIndex() - 1, action.originalPosition());
    }
    long returnedAmount = previousKey == null || previous == null ? 0 : getReturnedAmount(previous);
    if (action.previouslyReturnedAmount() != returnedAmount) {
      return "previouslyReturnedAmount=%d, expected %d"
          .formatted(action.previouslyReturnedAmount(), returnedAmount);
    }
    Transfer expected = paid.transfer();
    boolean isReverse =
        transfer.payerAccount() == expected.payeeAccount()
            && transfer.payeeAccount() == expected.payerAccount()
            && transfer.currency().equals(expected.currency())
            && action.originalAmount() == expected.amount();
    return isReverse
        ? null
        : "%s with originalAmount=%d, expected the reverse of %s"
            .formatted(transfer, action.originalAmount(), expected);
  }

  private static Action.Return getAction(Transfer transfer) {
    if (transfer.action() instanceof Action.Return action) {
      return action;
    }
    throw new IllegalArgumentException(
        "kind=" + transfer.getKind().getName() + ", expected return");
  }
}
