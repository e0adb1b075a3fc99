package io.kestrel.core.api.read;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.proof.ProofPage;
import io.kestrel.core.store.EntryStore;
import io.kestrel.ledger.Bank;
import io.kestrel.ledger.LedgerView;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.LegacyClaims;
import io.kestrel.protocol.transfer.PaymentContent;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.protocol.transfer.TransferKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows a payer's key through the duplicate entries of its resends, and the claims of earlier
 * releases, to a payment to {@code payeeBankId}. Any other use of the key counts as no entry, which
 * reveals nothing about the payer's IDs.
 *
 * @param positionFinder passes on the position of each key, or {@link Entry#NO_POSITION} if the
 *     first {@code ledgerSize} entries lack it
 */
record IncomingPaymentSearch(
    Call call,
    LedgerView ledger,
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
          TransferKey nextKey = path.contains(entry) ? null : findNextKey(entry);
          path.add(entry);
          if (nextKey == null) {
            checkIncoming(
                entry,
                isIncoming ->
                    onFound.accept(
                        isIncoming && isOnePayment(path) ? position : Entry.NO_POSITION));
          } else {
            positionFinder.accept(
                List.of(nextKey), positions -> followPath(positions[0], path, onFound));
          }
        });
  }

  /** A claimed TxId names no single payment of a bank that reuses its TxIds. */
  private @Nullable TransferKey findNextKey(TransferEntry entry) {
    if (!LegacyClaims.isClaim(entry.transfer())) {
      return entry.findDuplicateKey();
    }
    UUID targetId = LegacyClaims.findTargetId(entry.transfer());
    Bank payer = ledger.findBank(entry.bankId());
    return targetId == null || payer == null || payer.keyPolicy() == KeyPolicy.UETR_ONLY
        ? null
        : TransferKey.create(entry.bankId(), targetId);
  }

  private void checkIncoming(TransferEntry entry, Consumer<Boolean> onChecked) {
    if (entry.hasCreditCopy()) {
      long accountId = entry.transfer().payeeAccount();
      steps.execution.ask(
          call,
          1,
          execution -> requireNonNull(execution.findAccount(accountId)),
          account -> onChecked.accept(account.bankId() == payeeBankId));
    } else {
      onChecked.accept(
          (entry.result() == ResultCode.RESERVED
                  || (entry.result() == ResultCode.OK
                      && entry.transfer().getKind() == TransferKind.PAYMENT))
              && entry.getPayeeBankId() == payeeBankId);
    }
  }

  /** Returns whether no duplicate on {@code path} can be a conflict with its last entry. */
  private static boolean isOnePayment(List<TransferEntry> path) {
    Transfer payment = path.getLast().transfer();
    List<Transfer> transfers = path.stream().map(TransferEntry::transfer).toList();
    return collectUetrs(transfers).size() <= 1
        && path.stream().allMatch(entry -> entry.uetrLinkIndex() == 0)
        && transfers.stream()
            .filter(resend -> PaymentContent.hasContent(resend) && !LegacyClaims.isClaim(resend))
            .allMatch(
                resend ->
                    (resend.getKind() == payment.getKind()
                            || resend.getKind() == TransferKind.CANCELLATION)
                        && PaymentContent.hasEqualTerms(resend, payment)
                        && PaymentContent.hasEqualReference(resend, payment));
  }

  private static Set<UUID> collectUetrs(List<Transfer> path) {
    Set<UUID> uetrs = new HashSet<>();
    for (int index = 0; index < path.size(); index++) {
      Transfer transfer = path.get(index);
      if (transfer.hasUetr()) {
        uetrs.add(transfer.id());
        // The claim of a TxId names a UETR.
        if (index + 1 < path.size()
            && LegacyClaims.isClaim(path.get(index + 1))
            && path.get(index + 1).id().equals(transfer.alternateId())) {
          uetrs.add(requireNonNull(LegacyClaims.findTargetId(path.get(index + 1))));
        }
      }
    }
    return uetrs;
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
