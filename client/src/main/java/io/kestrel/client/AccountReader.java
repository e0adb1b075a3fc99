package io.kestrel.client;

import io.kestrel.client.internal.ConnectionCore;
import io.kestrel.client.internal.feed.FeedReader;
import io.kestrel.client.internal.lookup.LookupResults;
import io.kestrel.client.internal.lookup.TransferReads;
import io.kestrel.client.internal.read.DayReader;
import io.kestrel.client.internal.read.IdentityReader;
import io.kestrel.client.internal.read.LedgerReads;
import io.kestrel.client.internal.read.StatementWalk;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.internal.settlement.SettlementReader;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.receipt.AbsenceStatement;
import io.kestrel.protocol.receipt.BalanceStatement;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.ClosedDay;
import io.kestrel.protocol.receipt.ProvenRange;
import io.kestrel.protocol.receipt.Receipt;
import io.kestrel.protocol.receipt.SettlementQuery;
import java.time.Duration;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The reads of banks, which see their own accounts, and of auditors, which see all. */
public abstract sealed class AccountReader extends PrincipalClient
    permits BankClient, AuditorClient {
  AccountReader(ConnectionCore core, Duration timeout) {
    super(core, timeout);
  }

  /** Reads an account's current balance, in minor units. */
  public final CompletableFuture<Verified<BalanceStatement>> getBalance(long accountId) {
    return runRead(
        (callContext, head) -> core.getReads().readBalance(callContext, head, accountId));
  }

  /** Reads one entry. This also proves an old receipt again, under the current voters. */
  public final CompletableFuture<Verified<EntryReceipt>> getEntry(long position) {
    return getEntries(position, 1).thenApply(range -> range.withValue(range.value().get(0)));
  }

  /**
   * Reads at least one and at most {@code maxCount} consecutive entries. The range ends early at
   * the end of the ledger, at the replica's page limit, or before an entry that the reader may not
   * see.
   */
  public final CompletableFuture<Verified<List<EntryReceipt>>> getEntries(
      long firstPosition, int maxCount) {
    requirePosition("firstPosition", firstPosition);
    ClientSettings.requireInRange("maxCount", maxCount, 1, ProvenRange.MAX_ENTRY_COUNT);
    return runRead(
        (callContext, head) -> core.getReads().readRange(callContext, firstPosition, maxCount));
  }

  /**
   * Reads an account's last {@code maxCount} entries before {@code endPosition}, and its balances
   * around them. With {@code maxCount} 0 that is the balance at a position. The cost does not
   * depend on the length of the history. A group is never divided: its further legs exceed {@code
   * maxCount}, and it counts whole if its first entry is before {@code endPosition}.
   *
   * @param endPosition {@code Long.MAX_VALUE} for the current end of the ledger
   */
  public final CompletableFuture<Verified<AccountStatement>> getStatement(
      long accountId, long endPosition, int maxCount) {
    requirePosition("endPosition", endPosition);
    requireStatementSize(maxCount);
    return runRead(
        (callContext, head) ->
            readBalanceBefore(callContext, head, accountId, endPosition)
                .thenCompose(
                    balance ->
                        new StatementWalk(
                                core.getReads(),
                                callContext,
                                StatementWalk.createStart(balance.value()),
                                Math.min(endPosition, balance.checkpoint().size()),
                                maxCount)
                            .readStatement(core.getScheduler(), balance.checkpoint())));
  }

  /** Reads the statement that ends where {@code statement}, which this SDK returned, begins. */
  public final CompletableFuture<Verified<AccountStatement>> getPreviousStatement(
      AccountStatement statement, int maxCount) {
    requireStatementSize(maxCount);
    return runRead(
        (callContext, head) ->
            new StatementWalk(
                    core.getReads(), callContext, statement, statement.getFirstPosition(), maxCount)
                .readStatement(core.getScheduler(), head));
  }

  /**
   * Reads the positions at which a day (UTC) began and ended. Fails with {@code DAY_NOT_CLOSED}
   * until a majority of the regions has passed the next midnight.
   */
  public final CompletableFuture<Verified<ClosedDay>> getClosedDay(LocalDate date) {
    requireDate(date);
    return runDayRead(date, reader -> reader.readDay(date));
  }

  /**
   * Reads an account's opening and closing balance of a {@linkplain #getClosedDay closed day}, and
   * up to {@code maxCount} of its entries of that day. With {@code maxCount} 0 it reads only the
   * balances.
   *
   * @param firstPosition 0 for the first page, and then {@link DayStatement#nextPosition}
   */
  public final CompletableFuture<Verified<DayStatement>> getDayStatement(
      long accountId, LocalDate date, long firstPosition, int maxCount) {
    requireDate(date);
    requirePosition("firstPosition", firstPosition);
    requireStatementSize(maxCount);
    return runDayRead(
        date,
        reader ->
            reader
                .readDay(date)
                .thenCompose(day -> reader.readStatement(day, accountId, firstPosition, maxCount)));
  }

  /**
   * Reads the state of the reservation whose entry is at {@code position}. Fails with {@code
   * NOT_FOUND} if that entry's result is not {@code RESERVED}.
   */
  public final CompletableFuture<Verified<ReservationStatus>> getReservationStatus(long position) {
    requirePosition("position", position);
    return runSettlementRead(reader -> reader.readReservation(position));
  }

  /**
   * Reads only a reservation's own entry, which needs no round trip between regions. Fails like
   * {@link #getReservationStatus}.
   */
  public final CompletableFuture<TransferReceipt> getReservation(long position) {
    return getReservation(position, 0);
  }

  /**
   * Does the same for a position that was read at {@code recoveryCount}; see {@link
   * #checkPosition}.
   */
  public final CompletableFuture<TransferReceipt> getReservation(long position, int recoveryCount) {
    return readTransferEntry(
        position,
        recoveryCount,
        ResultCode.RESERVED,
        () -> getReservationStatus(position).thenApply(status -> status.value().reservation()));
  }

  /**
   * Reads only the entry of a transfer that moved money, such as the original of a return. That
   * needs no round trip between regions. Fails like {@link #getReturnStatus} and {@link
   * #checkPosition}.
   */
  public final CompletableFuture<TransferReceipt> getSettledTransfer(
      long position, int recoveryCount) {
    return readTransferEntry(
        position,
        recoveryCount,
        ResultCode.OK,
        () -> getReturnStatus(position).thenApply(status -> status.value().original()));
  }

  /**
   * An entry never changes, so a prefix of any age proves it. If it is absent from that prefix, or
   * lacks {@code expectedResult}, {@code currentRead} decides.
   */
  private CompletableFuture<TransferReceipt> readTransferEntry(
      long position,
      int recoveryCount,
      ResultCode expectedResult,
      Supplier<CompletableFuture<TransferReceipt>> currentRead) {
    requirePosition("position", position);
    return checkPosition(position, recoveryCount)
        .thenCompose(ignored -> findEntryInAnyPrefix(position))
        .thenCompose(
            entry ->
                entry.orElse(null) instanceof TransferReceipt receipt
                        && receipt.getResult() == expectedResult
                    ? CompletableFuture.completedFuture(receipt)
                    : currentRead.get());
  }

  final CompletableFuture<Optional<EntryReceipt>> findEntryInAnyPrefix(long position) {
    return runCall(
            callContext ->
                core.getReads()
                    .readEntryWithinLimits(callContext, position)
                    .thenCompose(answer -> core.saveStateBefore(callContext, answer)))
        .thenApply(range -> Optional.of(range.value().get(0)))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof KestrelException exception
                        && exception.getCode() == ErrorCode.NOT_FOUND
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Reads how much of the transfer at {@code position} has been returned. Fails with {@code
   * NOT_FOUND} unless that is a settled payment, commit or leg.
   */
  public final CompletableFuture<Verified<ReturnStatus>> getReturnStatus(long position) {
    requirePosition("position", position);
    return runSettlementRead(reader -> reader.readReturns(position));
  }

  @Override
  final CompletableFuture<Receipt> selectExportedProof(EntryReceipt receipt) {
    if (!(receipt instanceof TransferReceipt transfer) || !transfer.predatesResend()) {
      return super.selectExportedProof(receipt);
    }
    return getEntry(receipt.getPosition())
        .thenApply(
            renewed -> {
              long size = renewed.value().getCheckpoint().size();
              if (size < transfer.getResendEnd()) {
                throw new KestrelException(
                    Failures.create(
                        ErrorCode.BEHIND,
                        "the read has ledgerSize=%d, expected at least the resend's %d"
                            .formatted(size, transfer.getResendEnd())));
              }
              return renewed.value().getProof();
            });
  }

  /** Reads the state of a group in the reader's own region, also if the submitter's is down. */
  public final CompletableFuture<Verified<GroupStatus>> getGroupStatus(GroupProposal proposal) {
    proposal.renewAfterRecovery(core.getGenesis()).requireNetwork(core.getSigning().networkId());
    SettlementQuery.GroupEntry query =
        new SettlementQuery.GroupEntry(
            proposal.submitterBankId(),
            proposal.id(),
            proposal.computeTermsHash(),
            proposal.group().expiryMillis());
    return runSettlementRead(reader -> reader.readGroup(query));
  }

  final <T> CompletableFuture<Verified<T>> runSettlementRead(
      Function<SettlementReader, CompletableFuture<T>> read) {
    return runRead(
        (callContext, head) ->
            read.apply(new SettlementReader(core, callContext, head))
                .thenApply(value -> new Verified<>(value, head)));
  }

  private <T> CompletableFuture<Verified<T>> runDayRead(
      LocalDate date, Function<DayReader, CompletableFuture<T>> read) {
    return runCall(
        callContext ->
            DayReader.readLatest(core, callContext, date, read)
                .thenCompose(answer -> core.saveStateBefore(callContext, answer)));
  }

  final CompletableFuture<Verified<Optional<TransferReceipt>>> findBankTransfer(
      int bankId, UUID id) {
    return findPayments(bankId, List.of(id), LookupResults::findReceipt)
        .thenApply(receipts -> receipts.withValue(Optional.ofNullable(receipts.value().get(id))));
  }

  /**
   * Follows each of {@code ids} to its payment, and maps it to the value that {@code find} gives.
   */
  final <T> CompletableFuture<Verified<Map<UUID, T>>> findPayments(
      int bankId, List<UUID> ids, BiFunction<LookupResults, UUID, Optional<T>> find) {
    List<UUID> keys = copyLookupIds(ids);
    keys.forEach(PaymentKeys::requireUnreserved);
    // A recovery may have voided the entry that added a key to a kept payment.
    Map<UUID, UUID> firstIds = new LinkedHashMap<>();
    keys.forEach(
        id ->
            firstIds.computeIfAbsent(id, key -> core.getAddedIdLinker().findFirstId(bankId, key)));
    List<UUID> followedKeys = Stream.concat(keys.stream(), firstIds.values().stream()).toList();
    return runRead(
        (callContext, head) -> {
          LookupResults results = new LookupResults(mayHaveHistory());
          return TransferReads.decideInOnePrefix(
                  head,
                  results,
                  prefix ->
                      core.getTransferReads()
                          .followKeys(callContext, prefix, bankId, followedKeys, results))
              .thenApply(
                  answer -> {
                    Map<UUID, T> values = new HashMap<>();
                    keys.forEach(
                        key ->
                            find.apply(results, key)
                                .or(
                                    () ->
                                        Optional.ofNullable(firstIds.get(key))
                                            .flatMap(firstId -> find.apply(results, firstId)))
                                .ifPresent(value -> values.put(key, value)));
                    return answer.withValue(values);
                  });
        });
  }

  /** Returns whether look-ups must cover the entries of releases before 0.4.0. */
  boolean mayHaveHistory() {
    return core.mayHaveHistory();
  }

  static List<UUID> copyLookupIds(List<UUID> ids) {
    ClientSettings.requireInRange("ids.size()", ids.size(), 1, AbsenceStatement.MAX_ID_COUNT);
    return List.copyOf(ids);
  }

  final CompletableFuture<Verified<BankIdentity>> readBankIdentity(int bankId) {
    return runRead(
        (callContext, head) -> new IdentityReader(core, callContext, head, bankId).readIdentity());
  }

  /** Returns how often the ledger has been recovered. Store it with each position. */
  public final int getRecoveryCount() {
    return core.getGenesis().getRecoveryCount();
  }

  /**
   * Fails with {@code ROLLED_BACK} if a recovery has voided the entry that had {@code position}
   * while {@link #getRecoveryCount} was {@code recoveryCount}. It sends nothing.
   */
  public final CompletableFuture<Void> checkPosition(long position, int recoveryCount) {
    long firstVoidPosition = core.getGenesis().getFirstVoidPosition(Math.max(0, recoveryCount));
    Failure failure = null;
    if (recoveryCount < 0 || recoveryCount > getRecoveryCount()) {
      failure =
          Failures.create(
              ErrorCode.MALFORMED,
              "recoveryCount=%d, expected 0 to the genesis's %d"
                  .formatted(recoveryCount, getRecoveryCount()));
    } else if (position >= firstVoidPosition) {
      failure =
          Failures.create(
              ErrorCode.ROLLED_BACK,
              "a recovery has voided the entries from position=%d on; undo them, and read the feed again from there. Pass the recovery count %d only with a position that you have read since"
                  .formatted(firstVoidPosition, getRecoveryCount()));
    }
    return failure == null
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(new KestrelException(failure));
  }

  final Feed openBankFeed(int bankId, long firstPosition, int recoveryCount) {
    requirePosition("firstPosition", firstPosition);
    FeedReader reader =
        new FeedReader(
            core.getScheduler(),
            core.getRouter(),
            core.getReads(),
            callContext -> core.saveStateBefore(callContext, true),
            this::getPrincipal,
            bankId,
            firstPosition);
    core.execute(reader::startProbes);
    return new Feed(core, this, reader, checkPosition(firstPosition - 1, recoveryCount));
  }

  private CompletableFuture<Verified<BalanceStatement>> readBalanceBefore(
      CallContext callContext, Checkpoint head, long accountId, long endPosition) {
    LedgerReads reads = core.getReads();
    return endPosition >= head.size()
        ? reads.readBalance(callContext, head, accountId)
        : reads
            .readPastBalance(callContext, accountId, endPosition)
            .thenApply(balance -> new Verified<>(balance, head));
  }

  private static void requireDate(LocalDate date) {
    if (!ClosedDay.isValidDate(date)) {
      throw new IllegalArgumentException(
          "date=%s, expected %s to %s".formatted(date, ClosedDay.MIN_DATE, ClosedDay.MAX_DATE));
    }
  }

  private static void requirePosition(String name, long position) {
    ClientSettings.requireInRange(name, position, 0L, Long.MAX_VALUE);
  }

  private static void requireStatementSize(int maxCount) {
    ClientSettings.requireInRange("maxCount", maxCount, 0, AccountStatement.MAX_ENTRY_COUNT);
  }
}
