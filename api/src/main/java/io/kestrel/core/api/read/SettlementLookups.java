package io.kestrel.core.api.read;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.proof.ProofPage;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.stage.IndexCoverage;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.ledger.Bank;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.FindSettlement;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.Returns;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.receipt.SettlementQuery;
import io.kestrel.protocol.receipt.SettlementStatement;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Answers a {@link SettlementQuery} from the ID index, which has the keys of all regions. */
public record SettlementLookups(
    ExecutedState state,
    EntryStore store,
    IdLookups ids,
    StatementReads statements,
    ReadSteps steps) {
  public void findSettlement(Call call, Permissions permissions) {
    FindSettlement read = call.getFrame().getFindSettlement();
    SettlementQuery query = Call.decodeField("query", read.getQuery(), SettlementQuery::decode);
    long size = Call.requireNonNegative("ledger_size", read.getLedgerSize());
    steps.awaitExecution(call, size, 0, new Lookup(call, permissions, query, size)::start);
  }

  private final class Lookup {
    private final Call call;
    private final Permissions permissions;
    private final SettlementQuery query;
    private final long ledgerSize;
    private long namedPosition = Entry.NO_POSITION;

    Lookup(Call call, Permissions permissions, SettlementQuery query, long ledgerSize) {
      this.call = call;
      this.permissions = permissions;
      this.query = query;
      this.ledgerSize = ledgerSize;
    }

    void start() {
      switch (query) {
        case SettlementQuery.ReservationEnd(long position) ->
            readNamedEntry(position, this::findReservationEnd);
        case SettlementQuery.LastReturn(long position) ->
            readNamedEntry(position, this::findLastReturn);
        case SettlementQuery.GroupEntry group -> findGroup(group);
        case SettlementQuery.IncomingPayment(int payerBankId, UUID key, int payeeBankId) ->
            createSearch(payeeBankId).findCredit(payerBankId, key, this::reply);
        case SettlementQuery.NextIncomingPayment(int firstBankId, UUID key, int payeeBankId) ->
            createSearch(payeeBankId).findPayment(listBankIds(firstBankId), key, this::reply);
      }
    }

    private void readNamedEntry(long position, Consumer<TransferEntry> onRead) {
      if (position >= ledgerSize) {
        throw new CallException(
            ErrorCode.NOT_FOUND,
            "position=%d, expected below ledgerSize=%d".formatted(position, ledgerSize));
      }
      namedPosition = position;
      steps.runOnWorker(
          call,
          () -> {
            byte[] bytes = ProofPage.readEntry(store, position);
            if (permissions.mayReadEntry(bytes)
                && Entry.fromBytes(bytes) instanceof TransferEntry entry) {
              return entry;
            }
            throw new CallException(
                ErrorCode.PERMISSION_DENIED,
                "position=" + position + ", expected that of a transfer which concerns this bank");
          },
          onRead);
    }

    private void findReservationEnd(TransferEntry reservation) {
      if (reservation.result() != ResultCode.RESERVED) {
        throw createWrongEntry(reservation, "a reservation with result=reserved");
      }
      findPosition(
          TransferKey.createReservationEndKey(namedPosition),
          coverage -> coverage.isCompleteAfter(namedPosition),
          position -> reply(isInPrefix(position) ? position : Entry.NO_POSITION));
    }

    private void findLastReturn(TransferEntry original) {
      if (original.hasCreditCopy()) {
        throw new CallException(
            ErrorCode.NOT_FOUND,
            "the payment at position=%d went to a bank that had not migrated; its returns name the position of its credit in that bank's feed"
                .formatted(namedPosition));
      }
      int bankId = original.getPayeeBankId();
      if (!Returns.isReturnable(original, bankId)) {
        throw createWrongEntry(original, "a payment, commit or leg with result=ok");
      }
      searchReturns(bankId, 0, Integer.MAX_VALUE, Entry.NO_POSITION);
    }

    /**
     * Searches exponentially for the number of returns, whose indexes are consecutive.
     *
     * @param lastPosition that of the return with index {@code minCount - 1}
     */
    private void searchReturns(int bankId, int minCount, int maxCount, long lastPosition) {
      if (minCount == maxCount) {
        reply(lastPosition);
        return;
      }
      int returnIndex = minCount + Math.min(minCount, (maxCount - minCount) / 2);
      findPosition(
          TransferKey.createReturnKey(bankId, namedPosition, returnIndex),
          coverage ->
              coverage.isCompleteAfter(namedPosition)
                  || coverage.isComplete(state.getLedger().findBank(bankId)),
          position -> {
            if (isInPrefix(position)) {
              searchReturns(bankId, returnIndex + 1, maxCount, position);
            } else {
              searchReturns(bankId, minCount, returnIndex, lastPosition);
            }
          });
    }

    /**
     * The time is read before the index, so a group that executes in between is found. Another use
     * of the ID counts as no entry, which reveals nothing about the submitter's IDs.
     */
    private void findGroup(SettlementQuery.GroupEntry terms) {
      long absentAnswer =
          state.getNetworkTimeMillis() > terms.expiryMillis()
              ? SettlementStatement.EXPIRED
              : Entry.NO_POSITION;
      findPosition(
          TransferKey.create(terms.submitterBankId(), terms.id()),
          coverage -> coverage.isComplete(state.getLedger().findBank(terms.submitterBankId())),
          position -> {
            if (TransferIdIndex.isAbsent(position)) {
              reply(absentAnswer);
            } else {
              steps.runOnWorker(
                  call,
                  () -> readMatchingEntry(position, terms),
                  entry ->
                      entry.ifPresentOrElse(
                          found ->
                              requireParty(
                                  (Group) found.transfer().action(),
                                  terms.submitterBankId(),
                                  () -> replyWithGroup(found, position, absentAnswer)),
                          () -> reply(absentAnswer)));
            }
          });
    }

    private void replyWithGroup(TransferEntry group, long position, long absentAnswer) {
      if (isInPrefix(position)) {
        reply(position);
      } else {
        // A failure beyond the prefix leaves an expired group expired.
        reply(group.result() == ResultCode.GROUP_SETTLED ? Entry.NO_POSITION : absentAnswer);
      }
    }

    private Optional<TransferEntry> readMatchingEntry(
        long position, SettlementQuery.GroupEntry terms) {
      return Entry.fromBytes(ProofPage.readEntry(store, position)) instanceof TransferEntry entry
              && entry.transfer().action() instanceof Group group
              && group
                  .createSignedMessage(terms.submitterBankId(), terms.id())
                  .equals(terms.termsHash())
          ? Optional.of(entry)
          : Optional.empty();
    }

    /** The caller knows the terms. It may be a signer whose signature the submitter left out. */
    private void requireParty(Group group, int submitterBankId, Runnable step) {
      if (permissions.mayReadBank(submitterBankId)
          || group.coSignatures().stream()
              .anyMatch(signer -> permissions.mayReadBank(signer.bankId()))) {
        step.run();
        return;
      }
      List<Long> accountIds =
          group.legs().stream()
              .flatMap(leg -> Stream.of(leg.payerAccount(), leg.payeeAccount()))
              .toList();
      steps.queryAccounts(
          call,
          accountIds,
          accounts -> {
            if (accounts.stream().noneMatch(account -> permissions.mayReadBank(account.bankId()))) {
              throw new CallException(
                  ErrorCode.PERMISSION_DENIED,
                  "this call needs a bank that signed the group, or has an account in one of its"
                      + " legs");
            }
            step.run();
          });
    }

    private IncomingPaymentSearch createSearch(int payeeBankId) {
      if (!permissions.mayReadBank(payeeBankId)) {
        throw new CallException(
            ErrorCode.PERMISSION_DENIED,
            "payeeBankId=" + payeeBankId + ", expected the caller's bank");
      }
      return new IncomingPaymentSearch(
          call,
          state.getLedger(),
          store,
          steps,
          ledgerSize,
          payeeBankId,
          this::findPrefixPositions);
    }

    private List<Integer> listBankIds(int firstBankId) {
      return state.getLedger().listBanks().stream()
          .map(Bank::bankId)
          .filter(bankId -> bankId >= firstBankId)
          .sorted()
          .toList();
    }

    private void findPrefixPositions(List<TransferKey> keys, Consumer<long[]> onFound) {
      findPositions(
          keys,
          (coverage, key) -> coverage.isComplete(state.getLedger().findBank(key.bankId())),
          positions ->
              onFound.accept(
                  LongStream.of(positions)
                      .map(position -> isInPrefix(position) ? position : Entry.NO_POSITION)
                      .toArray()));
    }

    private boolean isInPrefix(long position) {
      return TransferIdIndex.hasPosition(position) && position < ledgerSize;
    }

    /**
     * Passes on the position of {@code key}, or {@link TransferIdIndex#ABSENT}.
     *
     * @param isAbsenceCertain whether the index covers every entry that can record {@code key}
     */
    private void findPosition(
        TransferKey key, Predicate<IndexCoverage> isAbsenceCertain, LongConsumer onFound) {
      findPositions(
          List.of(key),
          (coverage, _) -> isAbsenceCertain.test(coverage),
          positions -> onFound.accept(positions[0]));
    }

    private void findPositions(
        List<TransferKey> keys,
        BiPredicate<IndexCoverage, TransferKey> isAbsenceCertain,
        Consumer<long[]> onFound) {
      ids.queryCoverage(
          call,
          coverage -> {
            requireIndexed(coverage.isOwnClusterComplete());
            // Only now are the view's banks of the coverage's state.
            List<Boolean> absenceCertainties =
                keys.stream().map(key -> isAbsenceCertain.test(coverage, key)).toList();
            ids.findPositions(
                call,
                getQueueId(),
                keys,
                positions -> {
                  for (int keyIndex = 0; keyIndex < positions.length; keyIndex++) {
                    requireIndexed(
                        TransferIdIndex.hasPosition(positions[keyIndex])
                            || (TransferIdIndex.isAbsent(positions[keyIndex])
                                && absenceCertainties.get(keyIndex)));
                  }
                  onFound.accept(positions);
                });
          });
    }

    /** The keys are of other banks or of none, so the caller has a queue apart from all banks'. */
    private int getQueueId() {
      return permissions.banks().keySet().stream()
          .min(Integer::compare)
          .map(bankId -> ~bankId)
          .orElse(Integer.MIN_VALUE);
    }

    private static void requireIndexed(boolean isIndexed) {
      if (!isIndexed) {
        throw new CallException(
            ErrorCode.CATCHING_UP,
            "this replica is still indexing transfer IDs; use another replica");
      }
    }

    private CallException createWrongEntry(TransferEntry entry, String expected) {
      return new CallException(
          ErrorCode.NOT_FOUND,
          "the entry at position=%d has kind=%s result=%s, expected %s"
              .formatted(
                  namedPosition,
                  entry.transfer().getKind().getName(),
                  entry.result().getName(),
                  expected));
    }

    private void reply(long position) {
      ClientFrame frame = call.getFrame();
      if (frame.getFindSettlement().getProveEntries()) {
        long[] positions =
            LongStream.of(namedPosition, position).filter(this::isInPrefix).toArray();
        steps.replyWithPage(call, page -> page.addPositions(frame.getCallId(), positions));
      } else {
        statements.replySigned(
            call,
            new SettlementStatement(
                state.getClusterId(), state.getEpoch(), ledgerSize, query, position));
      }
    }
  }
}
