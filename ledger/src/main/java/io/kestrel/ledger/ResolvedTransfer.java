package io.kestrel.ledger;

import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import io.kestrel.protocol.transfer.TransferLayout;

/**
 * The encoded transfer at {@code offset} of {@code buffer}, with the rows of its accounts. A row is
 * {@link RowTable#NO_ROW} if the account does not exist, or if the kind has no accounts.
 */
@SuppressWarnings("ArrayRecordComponent") // A view of a request's buffer, which is never compared.
record ResolvedTransfer(byte[] buffer, int offset, int payerRow, int payeeRow) {
  TransferKind getKind() {
    return TransferLayout.getKind(buffer, offset);
  }

  long getAmount() {
    return TransferLayout.getAmount(buffer, offset);
  }

  int getCurrencyCode() {
    return TransferLayout.getCurrencyCode(buffer, offset);
  }

  Transfer decodeTransfer() {
    return TransferLayout.readTransfer(buffer, offset);
  }
}
