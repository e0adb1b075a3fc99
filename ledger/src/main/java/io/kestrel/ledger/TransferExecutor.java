package io.kestrel.ledger;

import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.entry.BalanceChanges;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.RequestSignature;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import io.kestrel.protocol.transfer.TransferLayout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Executes transfers and appends their entries. Each is executed from its bytes: a payment here, a
 * group by {@link GroupExecution}, and the other kinds by {@link ActionExecutor}.
 *
 * <p>Requests execute in chunks, in three passes: load the rows, execute and encode, append. The
 * cache misses of a pass then overlap, and the entry store is locked once (journal/capacity.md).
 */
final class TransferExecutor {
  private final Registry registry;
  private final BankTable banks;
  private final AccountTable accounts;
  private final TransferRules transferRules;
  private final ReservationRules reservationRules;
  private final ActionExecutor actions;
  private final CreditCopies creditCopies;

  private final RowLoader rowLoader;
  private final EntryChunk chunk;

  /** The bytes that the entries of the current request's payments start with. */
  private final ByteWriter entryPrefix = new ByteWriter();

  TransferExecutor(Registry registry, EntrySink entries) {
    this.chunk = new EntryChunk(entries, RowLoader.MAX_CHUNK_SIZE);
    this.rowLoader = new RowLoader(registry);
    this.registry = registry;
    this.banks = registry.banks;
    this.accounts = registry.accounts;
    this.transferRules = new TransferRules(registry);
    this.creditCopies = new CreditCopies(registry);
    this.reservationRules = new ReservationRules(registry, transferRules);
    this.actions = new ActionExecutor(registry, transferRules, reservationRules, chunk);
  }

  /** Executes {@code requests} from {@code firstPosition}, and returns the next free position. */
  long executeRequests(
      Rules rules,
      EntryOrigin origin,
      long networkTimeMillis,
      long latestTimeMillis,
      List<MarkedRequest> requests,
      long firstPosition) {
    chunk.setPosition(firstPosition);
    int start = 0;
    while (start < requests.size()) {
      int end = rowLoader.loadChunk(requests, start, chunk.getPosition());
      int entryIndex = 0;
      while (start < end) {
        MarkedRequest marked = requests.get(start++);
        Request request = marked.request();
        entryIndex =
            executeRequest(
                beginRequest(
                    rules,
                    origin,
                    networkTimeMillis,
                    latestTimeMillis,
                    request.getHeader(),
                    request.getKind(0)),
                marked,
                entryIndex);
      }
      chunk.appendEntries();
    }
    return appendCreditCopies(chunk.getPosition());
  }

  boolean hasPendingCredit() {
    return creditCopies.hasPendingCredit();
  }

  /** Ends a batch's requests at {@code firstPosition}, and returns the next free position. */
  long appendCreditCopies(long firstPosition) {
    chunk.setPosition(firstPosition);
    while (creditCopies.hasPendingCredit()) {
      creditCopies.creditNextPayee(chunk.getPosition()).encodeOutcome(chunk.writer);
      chunk.finishEntry(null);
    }
    chunk.appendEntries();
    return chunk.getPosition();
  }

  /** Checks what applies to all transfers of a request. Its voters have verified the signatures. */
  RequestContext beginRequest(
      Rules rules,
      EntryOrigin origin,
      long networkTimeMillis,
      long latestTimeMillis,
      RequestHeader header,
      TransferKind firstKind) {
    EntryLayout.writeTransferPrefix(entryPrefix.reset(), origin, header.bankId());
    int bankRow = banks.rows.findRow(header.bankId());
    ResultCode result =
        bankRow == RowTable.NO_ROW
            ? ResultCode.UNKNOWN_BANK
            : checkBank(banks.getBank(bankRow), origin, header.keyId());
    if (result == ResultCode.OK
        && !banks.getBank(bankRow).acceptsFormat(header, firstKind, rules)) {
      result = ResultCode.OUTDATED_REQUEST;
    }
    return new RequestContext(
        rules,
        origin,
        networkTimeMillis,
        latestTimeMillis,
        header.bankId(),
        bankRow,
        header.isLegacy(),
        result);
  }

  /**
   * Executes the transfer of {@code recorded} again, at {@code firstPosition}, with the same marks
   * and request signature. Returns the next free position.
   */
  long replayTransfer(RequestContext request, TransferEntry recorded, long firstPosition) {
    chunk.setPosition(firstPosition);
    byte[] bytes = recorded.transfer().toBytes();
    int duplicateKeyIndex =
        TransferLayout.getKeyCount(bytes, 0) > 1
            ? recorded.result().getDuplicateKeyIndex()
            : Transfer.NO_KEY;
    rowLoader.loadTransfer(bytes);
    executeTransfer(
        request, bytes, 0, 0, duplicateKeyIndex, recorded.uetrLinkIndex(), recorded.request());
    chunk.appendEntries();
    return chunk.getPosition();
  }

  /** Appends the expiry of the reservation with the earliest deadline, at {@code entryPosition}. */
  void expireReservation(
      Rules rules, EntryOrigin origin, long networkTimeMillis, long entryPosition) {
    chunk.setPosition(entryPosition);
    reservationRules.expireReservation(rules, origin, networkTimeMillis, chunk);
    chunk.appendEntries();
  }

  /** Starts at the chunk's {@code firstEntryIndex}, and returns the next request's. */
  private int executeRequest(RequestContext context, MarkedRequest marked, int firstEntryIndex) {
    Request request = marked.request();
    boolean hasPartialMarks = !marked.partialMarks().isEmpty();
    Encodable signature = target -> RequestSignature.encode(target, marked);
    int entryIndex = firstEntryIndex;
    for (int index = 0; index < request.getTransferCount(); index++) {
      if (!marked.duplicates().get(index)) {
        executeTransfer(
            context,
            request.getBuffer(),
            request.getTransferOffset(index),
            entryIndex,
            hasPartialMarks ? marked.getDuplicateKeyIndex(index) : Transfer.NO_KEY,
            hasPartialMarks ? marked.getUetrLinkIndex(index) : 0,
            entryIndex == firstEntryIndex ? signature : null);
        entryIndex +=
            1 + TransferLayout.getLegCount(request.getBuffer(), request.getTransferOffset(index));
      }
    }
    return entryIndex;
  }

  /**
   * Changes the state, and writes the transfer's entries.
   *
   * @param entryIndex its index in the chunk of {@link #rowLoader}
   * @param signature the {@link RequestSignature}, if this is the request's first entry
   */
  private void executeTransfer(
      RequestContext request,
      byte[] buffer,
      int offset,
      int entryIndex,
      int duplicateKeyIndex,
      int uetrLinkIndex,
      @Nullable Encodable signature) {
    TransferKind kind = TransferLayout.getKind(buffer, offset);
    // A duplicate comes before any other failure, because its result says which key it records.
    ResultCode result =
        duplicateKeyIndex == Transfer.NO_KEY
            ? request.result()
            : ResultCode.getDuplicateResult(kind, duplicateKeyIndex);
    int payerRow = kind.hasAccounts() ? rowLoader.getPayerRow(entryIndex) : RowTable.NO_ROW;
    int payeeRow = kind.hasAccounts() ? rowLoader.getPayeeRow(entryIndex) : RowTable.NO_ROW;
    switch (kind) {
      case GROUP -> {
        new GroupExecution(
                registry,
                transferRules,
                request,
                new ResolvedTransfer(buffer, offset, payerRow, payeeRow),
                rowLoader,
                entryIndex + 1)
            .executeGroup(result, signature, chunk);
        return;
      }
      case PAYMENT ->
          executePayment(request, buffer, offset, payerRow, payeeRow, result, signature);
      default ->
          actions.executeTransfer(
              request, new ResolvedTransfer(buffer, offset, payerRow, payeeRow), result);
    }
    if (duplicateKeyIndex == 1 && TransferLayout.hasUetr(buffer, offset)) {
      chunk.writer.writeByte(uetrLinkIndex);
    }
    chunk.finishEntry(signature);
  }

  private void executePayment(
      RequestContext request,
      byte[] buffer,
      int offset,
      int payerRow,
      int payeeRow,
      ResultCode priorResult,
      @Nullable Encodable signature) {
    ByteWriter writer = chunk.writer;
    long position = chunk.getPosition();
    long amount = TransferLayout.getAmount(buffer, offset);
    ResultCode result = priorResult;
    if (result == ResultCode.OK) {
      result =
          transferRules.checkFields(
              request.bankRow(),
              payerRow,
              payeeRow,
              amount,
              TransferLayout.getCurrencyCode(buffer, offset));
    }
    boolean needsCreditCopy =
        result == ResultCode.OK
            && !request.isLegacy()
            && (signature != null || !TransferLayout.isPlain(buffer, offset))
            && !banks.getBank(accounts.getBankRow(payeeRow)).isMigrated();
    if (result == ResultCode.OK) {
      result = transferRules.admitAmount(request, payerRow, payeeRow, amount, needsCreditCopy);
    }
    if (result != ResultCode.OK && request.isLegacy()) {
      result = convertToLegacy(result);
    }

    writer.writeRaw(entryPrefix.getBuffer(), 0, entryPrefix.getSize());
    writer.writeRaw(buffer, offset, TransferLayout.getSize(buffer, offset));
    result.encode(writer);
    if (result == ResultCode.OK && needsCreditCopy) {
      creditCopies
          .debitPayer(
              request, TransferLayout.readTransfer(buffer, offset), payerRow, payeeRow, position)
          .encode(writer);
    } else {
      accounts.applyChanges(payerRow, payeeRow, BalanceChanges.compute(buffer, offset, result));
      transferRules
          .linkEntry(request.bankId(), request.bankRow(), payerRow, payeeRow, result, position)
          .encode(writer);
    }
  }

  /** Returns the closest result that the programs of a bank that has not migrated can decode. */
  private static ResultCode convertToLegacy(ResultCode result) {
    return switch (result) {
      case PAYER_ACCOUNT_FROZEN, PAYER_ACCOUNT_CLOSED -> ResultCode.UNKNOWN_PAYER_ACCOUNT;
      case PAYEE_ACCOUNT_FROZEN, PAYEE_ACCOUNT_CLOSED -> ResultCode.UNKNOWN_PAYEE_ACCOUNT;
      default -> result;
    };
  }

  /** Correct voters certify none of the first three, which confine a cluster to its own banks. */
  private static ResultCode checkBank(Bank bank, EntryOrigin origin, int keyId) {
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
}
