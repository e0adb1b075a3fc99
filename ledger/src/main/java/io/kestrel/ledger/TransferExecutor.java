package io.kestrel.ledger;

import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.RequestSignature;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferLinks;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.TransferLayout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Executes transfers and appends their entries. It allocates nothing per transfer.
 *
 * <p>Requests execute in groups, in three passes: look up all accounts, execute and encode, append.
 * The cache misses of a pass then overlap, and the entry store is locked once
 * (journal/capacity.md).
 */
final class TransferExecutor {
  /** A group ends with the request that reaches this many transfers. */
  private static final int MIN_GROUP_SIZE = 128;

  private static final int MAX_GROUP_SIZE = MIN_GROUP_SIZE + RequestHeader.MAX_TRANSFER_COUNT;
  private static final int ACCOUNTS_PER_TRANSFER = 2;

  private final EntrySink entries;
  private final BankTable banks;
  private final AccountTable accounts;
  private final LimitTable limits;

  // The current group: the payer and the payee of each entry, and the encoded entries.
  private final long[] accountNumbers = new long[ACCOUNTS_PER_TRANSFER * MAX_GROUP_SIZE];
  private final int[] accountRows = new int[accountNumbers.length];
  private final ByteWriter writer = new ByteWriter();
  private final int[] entryOffsets = new int[MAX_GROUP_SIZE + 1];

  // The current request.
  private EntryOrigin origin = new EntryOrigin(0, 0, 0);
  private final ByteWriter entryPrefix = new ByteWriter();
  private int bankId;
  private int bankRow;
  private ResultCode requestResult = ResultCode.OK;

  TransferExecutor(Registry registry, EntrySink entries) {
    this.entries = entries;
    this.banks = registry.banks;
    this.accounts = registry.accounts;
    this.limits = registry.limits;
  }

  /** Executes {@code requests} from {@code firstPosition}, and returns the next free position. */
  long executeRequests(EntryOrigin batchOrigin, List<MarkedRequest> requests, long firstPosition) {
    long position = firstPosition;
    int start = 0;
    while (start < requests.size()) {
      int end = start;
      int accountCount = 0;
      while (end < requests.size() && accountCount < ACCOUNTS_PER_TRANSFER * MIN_GROUP_SIZE) {
        accountCount = collectAccountNumbers(requests.get(end++), accountCount);
      }
      accounts.rows.findRows(accountNumbers, accountCount, accountRows);
      writer.reset();
      int entryCount = 0;
      while (start < end) {
        entryCount = executeRequest(batchOrigin, requests.get(start++), position, entryCount);
      }
      entries.appendAll(writer.getBuffer(), entryOffsets, entryCount);
      position += entryCount;
    }
    return position;
  }

  /** Checks what applies to all transfers of a request. Its voters have verified the signature. */
  void beginRequest(EntryOrigin requestOrigin, RequestHeader header) {
    origin = requestOrigin;
    bankId = header.bankId();
    EntryLayout.writeTransferPrefix(entryPrefix.reset(), origin, bankId);
    bankRow = banks.rows.findRow(bankId);
    requestResult =
        bankRow == RowTable.NO_ROW
            ? ResultCode.UNKNOWN_BANK
            : checkBank(banks.getBank(bankRow), header.keyId());
  }

  /**
   * Executes one transfer of the current request by itself, as the entry at {@code position}.
   *
   * @param signedRequest the request, if this is its first entry
   */
  void executeTransfer(
      byte[] buffer, int offset, long position, @Nullable Encodable signedRequest) {
    writer.reset();
    int payerRow = accounts.rows.findRow(TransferLayout.getPayerAccount(buffer, offset));
    int payeeRow = accounts.rows.findRow(TransferLayout.getPayeeAccount(buffer, offset));
    applyTransfer(buffer, offset, payerRow, payeeRow, position);
    if (signedRequest == null) {
      writer.writeByte(RequestSignature.ABSENT);
    } else {
      writer.write(signedRequest);
    }
    entries.append(writer.getBuffer(), 0, writer.getSize());
  }

  /** Adds to {@link #accountNumbers} from {@code firstIndex}, and returns their new count. */
  private int collectAccountNumbers(MarkedRequest marked, int firstIndex) {
    Request request = marked.request();
    byte[] buffer = request.getBuffer();
    int accountCount = firstIndex;
    for (int index = 0; index < request.getTransferCount(); index++) {
      if (!marked.duplicates().get(index)) {
        int offset = request.getTransferOffset(index);
        accountNumbers[accountCount++] = TransferLayout.getPayerAccount(buffer, offset);
        accountNumbers[accountCount++] = TransferLayout.getPayeeAccount(buffer, offset);
      }
    }
    return accountCount;
  }

  /** Adds to the group's entries from {@code firstEntryIndex}, and returns their new count. */
  private int executeRequest(
      EntryOrigin batchOrigin, MarkedRequest marked, long groupPosition, int firstEntryIndex) {
    Request request = marked.request();
    beginRequest(batchOrigin, request.getHeader());
    int entryIndex = firstEntryIndex;
    for (int index = 0; index < request.getTransferCount(); index++) {
      if (!marked.duplicates().get(index)) {
        applyTransfer(
            request.getBuffer(),
            request.getTransferOffset(index),
            accountRows[ACCOUNTS_PER_TRANSFER * entryIndex],
            accountRows[ACCOUNTS_PER_TRANSFER * entryIndex + 1],
            groupPosition + entryIndex);
        if (entryIndex == firstEntryIndex) {
          RequestSignature.encode(writer, marked);
        } else {
          writer.writeByte(RequestSignature.ABSENT);
        }
        entryOffsets[++entryIndex] = writer.getSize();
      }
    }
    return entryIndex;
  }

  /** Changes the state, and writes the entry up to and including its links. */
  private void applyTransfer(byte[] buffer, int offset, int payerRow, int payeeRow, long position) {
    long amount = TransferLayout.getAmount(buffer, offset);
    int currencyCode = TransferLayout.getCurrencyCode(buffer, offset);
    ResultCode result =
        TransferLayout.isPlain(buffer, offset) ? requestResult : ResultCode.OUTDATED_REQUEST;
    if (result == ResultCode.OK) {
      result = checkFields(payerRow, payeeRow, amount, currencyCode);
    }
    if (result == ResultCode.OK) {
      result = settleAmount(payerRow, payeeRow, amount, currencyCode);
    }
    writer.writeRaw(entryPrefix.getBuffer(), 0, entryPrefix.getSize());
    writer.writeRaw(buffer, offset, TransferLayout.getSize(buffer, offset));
    result.encode(writer);
    writeLinks(payerRow, result == ResultCode.OK ? payeeRow : RowTable.NO_ROW, position);
  }

  /** Correct voters certify none of the first three, which confine a cluster to its own banks. */
  private ResultCode checkBank(Bank bank, int keyId) {
    if (bank.homeClusterId() != origin.clusterId()) {
      return ResultCode.WRONG_REGION;
    }
    if (bank.findKey(keyId) == null) {
      return ResultCode.UNKNOWN_KEY;
    }
    if (bank.isKeyRevoked(keyId)) {
      return ResultCode.KEY_REVOKED;
    }
    return bank.suspended() ? ResultCode.BANK_SUSPENDED : ResultCode.OK;
  }

  private ResultCode checkFields(int payerRow, int payeeRow, long amount, int currencyCode) {
    if (payerRow == RowTable.NO_ROW) {
      return ResultCode.UNKNOWN_PAYER_ACCOUNT;
    }
    if (accounts.getBankRow(payerRow) != bankRow) {
      return ResultCode.PAYER_ACCOUNT_NOT_OWNED;
    }
    if (amount <= 0) {
      return ResultCode.INVALID_AMOUNT;
    }
    if (payerRow == payeeRow) {
      return ResultCode.SAME_ACCOUNT;
    }
    if (payeeRow == RowTable.NO_ROW) {
      return ResultCode.UNKNOWN_PAYEE_ACCOUNT;
    }
    boolean isSameCurrency =
        accounts.getCurrencyCode(payerRow) == currencyCode
            && accounts.getCurrencyCode(payeeRow) == currencyCode;
    return isSameCurrency ? ResultCode.OK : ResultCode.CURRENCY_MISMATCH;
  }

  private ResultCode settleAmount(int payerRow, int payeeRow, long amount, int currencyCode) {
    int limitRow = limits.findRow(bankId, currencyCode);
    if (limitRow != RowTable.NO_ROW) {
      ResultCode result = limits.checkPayment(limitRow, amount, origin.timestampMillis());
      if (result != ResultCode.OK) {
        return result;
      }
    }
    if (!accounts.canDebit(payerRow, amount)) {
      return ResultCode.INSUFFICIENT_FUNDS;
    }
    if (!accounts.canCredit(payeeRow, amount)) {
      return ResultCode.BALANCE_OVERFLOW;
    }
    accounts.moveAmount(payerRow, payeeRow, amount);
    if (limitRow != RowTable.NO_ROW) {
      limits.recordPayment(limitRow, amount, origin.timestampMillis());
    }
    return ResultCode.OK;
  }

  /** A failed transfer joins no list of another bank, which could otherwise be flooded. */
  private void writeLinks(int payerRow, int creditedRow, long position) {
    boolean ownsPayer = payerRow != RowTable.NO_ROW && accounts.getBankRow(payerRow) == bankRow;
    boolean isSettled = creditedRow != RowTable.NO_ROW;
    int payeeBankRow = isSettled ? accounts.getBankRow(creditedRow) : bankRow;
    boolean isInterbank = payeeBankRow != bankRow;
    TransferLinks.encode(
        writer,
        ownsPayer ? accounts.linkEntry(payerRow, position) : TransferLinks.UNLINKED,
        isSettled ? accounts.linkEntry(creditedRow, position) : TransferLinks.UNLINKED,
        bankRow != RowTable.NO_ROW ? banks.linkEntry(bankRow, position) : TransferLinks.UNLINKED,
        isInterbank ? banks.linkEntry(payeeBankRow, position) : TransferLinks.UNLINKED,
        isInterbank ? (int) banks.rows.getValue(payeeBankRow, RowTable.KEY) : bankId);
  }
}
