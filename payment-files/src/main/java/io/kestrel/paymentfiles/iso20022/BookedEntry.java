package io.kestrel.paymentfiles.iso20022;

import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Transfer;
import org.jspecify.annotations.Nullable;

/**
 * What a camt message shows of an entry that moved money. Unlike a receipt, it retains no proof.
 */
public record BookedEntry(long position, long timestampMillis, int payerBankId, Transfer transfer) {
  public static BookedEntry create(TransferReceipt receipt) {
    TransferEntry entry = receipt.getEntry();
    return new BookedEntry(
        receipt.getPosition(),
        entry.origin().timestampMillis(),
        entry.getPayerBankId(),
        entry.transfer());
  }

  /** Returns null unless {@code receipt} raised the balance of an account of {@code bankId}. */
  public static @Nullable BookedEntry findCredit(TransferReceipt receipt, int bankId) {
    TransferEntry entry = receipt.getEntry();
    return entry.getPayeeBankId() == bankId
            && receipt.getBalanceChange(entry.transfer().payeeAccount()) > 0
        ? create(receipt)
        : null;
  }
}
