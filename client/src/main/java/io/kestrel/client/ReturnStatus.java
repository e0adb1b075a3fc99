package io.kestrel.client;

import io.kestrel.protocol.entry.Returns;
import java.util.Optional;

/**
 * How much of a settled transfer has been paid back.
 *
 * @param lastReturn the latest return, settled or not, which states the total of the earlier ones
 */
public record ReturnStatus(TransferReceipt original, Optional<TransferReceipt> lastReturn) {
  public long getReturnedAmount() {
    return lastReturn.map(receipt -> Returns.getReturnedAmount(receipt.getEntry())).orElse(0L);
  }

  public long getReturnableAmount() {
    return original.getTransfer().amount() - getReturnedAmount();
  }
}
