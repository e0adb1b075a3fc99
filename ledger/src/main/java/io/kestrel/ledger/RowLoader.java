package io.kestrel.ledger;

import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.TransferKind;
import io.kestrel.protocol.transfer.TransferLayout;
import java.util.List;

/**
 * Finds the accounts of a chunk of requests, and loads the other rows that their execution will
 * read into the processor's caches. Each pass has no dependency between its transfers, so its cache
 * misses overlap (journal/settlement-from-bytes.md). It changes no state.
 */
final class RowLoader {
  /** A chunk ends with the request that reaches this many entries. */
  private static final int MIN_CHUNK_SIZE = 128;

  /** A group is the only transfer of its request. */
  static final int MAX_CHUNK_SIZE =
      MIN_CHUNK_SIZE + Math.max(RequestHeader.MAX_TRANSFER_COUNT, 1 + Group.MAX_LEG_COUNT);

  private static final int ACCOUNTS_PER_TRANSFER = 2;

  private final BankTable banks;
  private final AccountTable accounts;
  private final ReservationTable reservations;

  // The payer and the payee of each entry: a transfer that is no duplicate, or a group's leg.
  private final long[] accountNumbers = new long[ACCOUNTS_PER_TRANSFER * MAX_CHUNK_SIZE];
  private final int[] accountRows = new int[accountNumbers.length];
  private int entryCount;

  // The transfers that open or end a reservation: their indexes, and the reservations' positions.
  private final int[] holdIndexes = new int[MAX_CHUNK_SIZE];
  private final long[] reservationPositions = new long[MAX_CHUNK_SIZE];
  private int holdCount;

  private final long[] keys = new long[accountNumbers.length];
  private final int[] rows = new int[accountNumbers.length];

  /** Keeps the compiler from removing the reads. */
  @SuppressWarnings("unused")
  private long loadedBits;

  RowLoader(Registry registry) {
    this.banks = registry.banks;
    this.accounts = registry.accounts;
    this.reservations = registry.reservations;
  }

  /**
   * Loads the chunk that begins with the request at {@code startIndex} and the entry at {@code
   * firstPosition}. Returns the index of the next chunk's first request.
   */
  int loadChunk(List<MarkedRequest> requests, int startIndex, long firstPosition) {
    entryCount = 0;
    holdCount = 0;
    int endIndex = startIndex;
    while (endIndex < requests.size() && entryCount < MIN_CHUNK_SIZE) {
      collectKeys(requests.get(endIndex++), firstPosition);
    }
    accounts.rows.findRows(accountNumbers, ACCOUNTS_PER_TRANSFER * entryCount, accountRows);
    loadBanks(requests, startIndex, Math.min(endIndex - startIndex, keys.length));
    if (holdCount > 0) {
      loadReservations();
    }
    return endIndex;
  }

  /** Makes the encoded {@code transfer} the only one of the chunk, and loads only its accounts. */
  void loadTransfer(byte[] transfer) {
    entryCount = 0;
    collectAccounts(transfer, 0, TransferLayout.getKind(transfer, 0));
    accounts.rows.findRows(accountNumbers, ACCOUNTS_PER_TRANSFER * entryCount, accountRows);
  }

  /** {@code entryIndex} counts from the chunk's first entry. */
  int getPayerRow(int entryIndex) {
    return accountRows[ACCOUNTS_PER_TRANSFER * entryIndex];
  }

  int getPayeeRow(int entryIndex) {
    return accountRows[ACCOUNTS_PER_TRANSFER * entryIndex + 1];
  }

  private void collectKeys(MarkedRequest marked, long firstPosition) {
    Request request = marked.request();
    byte[] buffer = request.getBuffer();
    for (int index = 0; index < request.getTransferCount(); index++) {
      if (!marked.duplicates().get(index)) {
        int offset = request.getTransferOffset(index);
        TransferKind kind = TransferLayout.getKind(buffer, offset);
        if (kind == TransferKind.RESERVATION || kind.endsReservation()) {
          holdIndexes[holdCount] = entryCount;
          reservationPositions[holdCount++] =
              kind == TransferKind.RESERVATION
                  ? firstPosition + entryCount
                  : TransferLayout.getReservationPosition(buffer, offset);
        }
        collectAccounts(buffer, offset, kind);
      }
    }
  }

  private void collectAccounts(byte[] buffer, int offset, TransferKind kind) {
    int accountIndex = ACCOUNTS_PER_TRANSFER * entryCount++;
    accountNumbers[accountIndex] = TransferLayout.getPayerAccount(buffer, offset);
    accountNumbers[accountIndex + 1] = TransferLayout.getPayeeAccount(buffer, offset);
    if (kind == TransferKind.GROUP) {
      TransferLayout.copyLegAccounts(
          buffer, offset, accountNumbers, accountIndex + ACCOUNTS_PER_TRANSFER);
      entryCount += TransferLayout.getLegCount(buffer, offset);
    }
  }

  private void loadBanks(List<MarkedRequest> requests, int startIndex, int requestCount) {
    int bankCount = 0;
    for (int index = 0; index < ACCOUNTS_PER_TRANSFER * entryCount; index++) {
      if (accountRows[index] != RowTable.NO_ROW) {
        rows[bankCount++] = accounts.getBankRow(accountRows[index]);
      }
    }
    long bits = 0;
    for (int index = 0; index < bankCount; index++) {
      bits |= banks.getLastPosition(rows[index]) | banks.getBank(rows[index]).migrationPosition();
    }
    for (int index = 0; index < requestCount; index++) {
      keys[index] = requests.get(startIndex + index).request().getHeader().bankId();
    }
    banks.rows.findRows(keys, requestCount, rows);
    for (int index = 0; index < requestCount; index++) {
      bits |= rows[index] != RowTable.NO_ROW && banks.getBank(rows[index]).isKeyRevoked(0) ? 1 : 0;
    }
    loadedBits = bits;
  }

  private void loadReservations() {
    reservations.rows.findRows(reservationPositions, holdCount, rows);
    for (int index = 0; index < holdCount; index++) {
      keys[ACCOUNTS_PER_TRANSFER * index] = getPayerRow(holdIndexes[index]);
      keys[ACCOUNTS_PER_TRANSFER * index + 1] = getPayeeRow(holdIndexes[index]);
    }
    accounts.holds.findRows(keys, ACCOUNTS_PER_TRANSFER * holdCount, rows);
    for (int index = 0; index < holdCount; index++) {
      int payerRow = getPayerRow(holdIndexes[index]);
      keys[index] = payerRow == RowTable.NO_ROW ? payerRow : accounts.getBankRow(payerRow);
    }
    reservations.bankCounts.findRows(keys, holdCount, rows);
  }
}
