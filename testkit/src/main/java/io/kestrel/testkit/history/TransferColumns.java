package io.kestrel.testkit.history;

import io.kestrel.protocol.transfer.TransferKind;

/**
 * A fixed number of {@link TransferFields} in primitive arrays, which cost the garbage collector
 * nothing however many rows there are.
 */
final class TransferColumns {
  private static final TransferKind[] KINDS = TransferKind.values();

  private final int[] bankIds;
  private final long[] idHighs;
  private final long[] idLows;
  private final long[] payerAccounts;
  private final long[] payeeAccounts;
  private final long[] amounts;
  private final int[] currencyCodes;
  private final byte[] referenceLengths;
  private final byte[] kinds;

  TransferColumns(int rowCount) {
    bankIds = new int[rowCount];
    idHighs = new long[rowCount];
    idLows = new long[rowCount];
    payerAccounts = new long[rowCount];
    payeeAccounts = new long[rowCount];
    amounts = new long[rowCount];
    currencyCodes = new int[rowCount];
    referenceLengths = new byte[rowCount];
    kinds = new byte[rowCount];
  }

  void setRow(int row, TransferFields transfer) {
    bankIds[row] = transfer.bankId();
    idHighs[row] = transfer.idHigh();
    idLows[row] = transfer.idLow();
    payerAccounts[row] = transfer.payerAccount();
    payeeAccounts[row] = transfer.payeeAccount();
    amounts[row] = transfer.amount();
    currencyCodes[row] = transfer.currencyCode();
    referenceLengths[row] = (byte) transfer.referenceLength();
    kinds[row] = (byte) transfer.kind().ordinal();
  }

  TransferFields getRow(int row) {
    return new TransferFields(
        bankIds[row],
        idHighs[row],
        idLows[row],
        payerAccounts[row],
        payeeAccounts[row],
        amounts[row],
        currencyCodes[row],
        Byte.toUnsignedInt(referenceLengths[row]),
        KINDS[kinds[row]]);
  }

  int getBankId(int row) {
    return bankIds[row];
  }

  boolean hasSameKey(int row, TransferFields transfer) {
    return idLows[row] == transfer.idLow()
        && idHighs[row] == transfer.idHigh()
        && bankIds[row] == transfer.bankId();
  }
}
