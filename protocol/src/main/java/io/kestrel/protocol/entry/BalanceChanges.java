package io.kestrel.protocol.entry;

import io.kestrel.protocol.transfer.TransferLayout;

/**
 * What one entry does to balances and held amounts. Execution and every reader of entries take it
 * from here.
 *
 * @param movedAmount leaves the payer account and enters the payee account
 * @param heldChange is added to the payer account's held amount
 */
public record BalanceChanges(
    long payerAccount, long payeeAccount, long movedAmount, long heldChange) {
  /** The side of a payment that another entry books: see {@link TransferEntry#isCreditCopy}. */
  public static final long NO_ACCOUNT = -1;

  public static final BalanceChanges NONE = new BalanceChanges(0, 0, 0, 0);

  /** Returns the changes of an entry of any kind. */
  public static BalanceChanges compute(byte[] entry) {
    return EntryLayout.getKind(entry) == EntryKind.TRANSFER
        ? compute(entry, EntryLayout.getTransferOffset(entry), EntryLayout.getResult(entry, 0))
            .restrictTo(EntryLayout.decodeLinks(entry))
        : NONE;
  }

  /** Returns the changes of the encoded transfer at {@code offset}, if it has {@code result}. */
  public static BalanceChanges compute(byte[] buffer, int offset, ResultCode result) {
    long amount = TransferLayout.getAmount(buffer, offset);
    long heldChange = 0;
    if (result == ResultCode.RESERVED) {
      heldChange = amount;
    } else if (TransferLayout.getKind(buffer, offset).endsReservation() && result.isSuccess()) {
      heldChange = -TransferLayout.getReservedAmount(buffer, offset);
    }
    return new BalanceChanges(
        TransferLayout.getPayerAccount(buffer, offset),
        TransferLayout.getPayeeAccount(buffer, offset),
        result == ResultCode.OK ? amount : 0,
        heldChange);
  }

  /** A balance changes only in the entries of its account's statement. */
  BalanceChanges restrictTo(TransferLinks links) {
    return movedAmount == 0
        ? this
        : new BalanceChanges(
            links.payerAccountDistance() == TransferLinks.UNLINKED ? NO_ACCOUNT : payerAccount,
            links.payeeAccountDistance() == TransferLinks.UNLINKED ? NO_ACCOUNT : payeeAccount,
            movedAmount,
            heldChange);
  }

  public long getBalanceChange(long account) {
    return (account == payeeAccount ? movedAmount : 0)
        - (account == payerAccount ? movedAmount : 0);
  }

  public long getHeldChange(long account) {
    return account == payerAccount ? heldChange : 0;
  }
}
