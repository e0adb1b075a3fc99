package io.kestrel.core.api.read;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.proof.ProofPage;
import io.kestrel.core.store.EntryStore;
import io.kestrel.ledger.Account;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.PaymentContent;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.protocol.transfer.TransferKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Follows a payer's key through the duplicate entries of its resends to a payment to {@code
 * payeeBankId}. Any other use of the key counts as no entry, which reveals nothing about the
 * payer's IDs.
 *
 * @param positionFinder passes on the position of each key, or {@link Entry#NO_POSITION} if the
 *     first {@code ledgerSize} entries lack it
 */
record IncomingPaymentSearch(
    Call call,
    Ledger ledger,
    EntryStore store,
    ReadSteps steps,
    long ledgerSize,
    int payeeBankId,
    BiConsumer<List<TransferKey>, Consumer<long[]>> positionFinder) {
  /** Bounds the reads of one call. A key is this far only after as many changes of IDs in a row. */
  private static final int MAX_PATH_LENGTH = 256;

  /** Passes on the position of the entry that credits the payee, or {@link Entry#NO_POSITION}. */
  void findCredit(int payerBankId, UUID key, LongConsumer onFound) {
    findPayment(
        List.of(payerBankId),
        key,
        position -> {
          if (position == Entry.NO_POSITION) {
            onFound.accept(position);
          } else {
            steps.runOnWorker(call, () -> findCreditPosition(position), onFound::accept);
          }
        });
  }

  /** Passes on the position of the payment of the first of {@code payerBankIds} that has one. */
  void findPayment(List<Integer> payerBankIds, UUID key, LongConsumer onFound) {
    positionFinder.accept(
        payerBankIds.stream().map(bankId -> TransferKey.create(bankId, key)).toList(),
        positions ->
            followPaths(
                Arrays.stream(positions)
                    .filter(position -> position != Entry.NO_POSITION)
                    .boxed()
                    .toList(),
                0,
                onFound));
  }

  private void followPaths(List<Long> positions, int index, LongConsumer onFound) {
    if (index == positions.size()) {
      onFound.accept(Entry.NO_POSITION);
      return;
    }
    followPath(
        positions.get(index),
        new ArrayList<>(),
        position -> {
          if (position == Entry.NO_POSITION) {
            followPaths(positions, index + 1, onFound);
          } else {
            onFound.accept(position);
          }
        });
  }

  private void followPath(long position, List<TransferEntry> path, LongConsumer onFound) {
    if (position == Entry.NO_POSITION || path.size() == MAX_PATH_LENGTH) {
      onFound.accept(Entry.NO_POSITION);
      return;
    }
    steps.runOnWorker(
        call,
        () -> readTransferEntry(position),
        entry -> {
          path.add(entry);
          TransferKey nextKey = entry.findDuplicateKey();
          if (nextKey == null) {
            onFound.accept(isIncoming(entry) && isOnePayment(path) ? position : Entry.NO_POSITION);
          } else {
            positionFinder.accept(
                List.of(nextKey), positions -> followPath(positions[0], path, onFound));
          }
        });
  }

  private boolean isIncoming(TransferEntry entry) {
    if (entry.hasCreditCopy()) {
      Account account = requireNonNull(ledger.findAccount(entry.transfer().payeeAccount()));
      return account.bankId() == payeeBankId;
    }
    return (entry.result() == ResultCode.RESERVED
            || (entry.result() == ResultCode.OK
                && entry.transfer().getKind() == TransferKind.PAYMENT))
        && entry.getPayeeBankId() == payeeBankId;
  }

  /** Returns whether no duplicate on {@code path} can be a conflict with its last entry. */
  private static boolean isOnePayment(List<TransferEntry> path) {
    Transfer payment = path.getLast().transfer();
    List<Transfer> transfers = path.stream().map(TransferEntry::transfer).toList();
    return transfers.stream().filter(Transfer::hasUetr).map(Transfer::id).distinct().count() <= 1
        && path.stream().allMatch(entry -> entry.uetrLinkIndex() == 0)
        && transfers.stream()
            .filter(PaymentContent::hasContent)
            .allMatch(
                resend ->
                    (resend.getKind() == payment.getKind()
                            || resend.getKind() == TransferKind.CANCELLATION)
                        && PaymentContent.hasEqualTerms(resend, payment)
                        && PaymentContent.hasEqualReference(resend, payment));
  }

  /** A credit copy follows its payment in the same batch. Blocks. */
  private long findCreditPosition(long paymentPosition) {
    TransferEntry payment = readTransferEntry(paymentPosition);
    if (!payment.hasCreditCopy()) {
      return paymentPosition;
    }
    ProofPage page = new ProofPage(store, ledgerSize);
    long position = paymentPosition + 1;
    while (position < ledgerSize) {
      for (byte[] bytes : page.readRange(position, ledgerSize - position)) {
        if (Entry.fromBytes(bytes) instanceof TransferEntry entry
            && entry.isCreditCopy()
            && entry.getKey().equals(payment.getKey())) {
          return position;
        }
        position++;
      }
    }
    return Entry.NO_POSITION;
  }

  /** Only a transfer's entry records a bank's key. Blocks. */
  private TransferEntry readTransferEntry(long position) {
    return (TransferEntry) Entry.fromBytes(ProofPage.readEntry(store, position));
  }
}
