package io.kestrel.paymentfiles.migration;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.PaymentKeys;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.internal.lookup.PaymentComparison;
import io.kestrel.command.CommandFailure;
import io.kestrel.paymentfiles.FileOptions;
import io.kestrel.paymentfiles.Identifiers;
import io.kestrel.paymentfiles.Instruction;
import io.kestrel.paymentfiles.InstructionResult;
import io.kestrel.paymentfiles.RowDetails;
import io.kestrel.paymentfiles.RowPlan;
import io.kestrel.paymentfiles.TransferIds;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.LegacyClaims;
import io.kestrel.protocol.transfer.Transfer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares pacs.008 transactions with those that a bank paid before its migration.
 *
 * <p>The earlier releases did not record every ID of a payment or of its resends. So a transaction
 * whose IDs do not lead to its payment is held if an earlier payment has its accounts, amount and
 * EndToEndId, unless both are known to have a UETR.
 */
final class LegacyTransactions {
  private static final int MAX_NAMED_COUNT = 10;

  /** The details that ISO's schema requires. */
  private static final List<String> REQUIRED_DETAILS =
      List.of("Dbtr", "DbtrAgt", "CdtrAgt", "Cdtr");

  /**
   * Each is one hash, since the recorded hash of an EndToEndId has the payment's ID as its salt.
   */
  private static final long MAX_COMPARISON_COUNT = 100_000_000;

  /** The earlier payments that one transaction may be a resend of. */
  private static final class Candidates {
    final Instruction row;
    final Identifiers.Transaction identifiers;
    final @Nullable UUID excludedId;
    final List<UUID> ids = new ArrayList<>();
    int count;

    /** A payment whose details hash proves that it had the TxId and the details of the row. */
    LegacyIndex.@Nullable Transaction copy;

    Candidates(Instruction row, @Nullable UUID excludedId) {
      this.row = row;
      this.excludedId = excludedId;
      identifiers = getIdentifiers(row);
    }

    void comparePayment(LegacyIndex.Transaction payment) {
      boolean hasUetr = !identifiers.uetr().isEmpty();
      if ((hasUetr && payment.hasUetr())
          || payment.id().equals(excludedId)
          || !payment
              .endToEndHash()
              .equals(LegacyFormat.hashEndToEndId(payment.id(), identifiers.endToEndId()))) {
        return;
      }
      count++;
      ids.addFirst(payment.id());
      if (ids.size() > MAX_NAMED_COUNT) {
        ids.removeLast();
      }
      if (!hasUetr
          && (copy == null || !copy.isSettled())
          && payment.detailsHash() != LegacyFormat.NO_DETAILS
          && LegacyFormat.listDetailsHashes(row.transfer().id(), row.details())
              .contains(payment.detailsHash())) {
        copy = payment;
      }
    }
  }

  private final LegacyLedger ledger;
  private final Supplier<LegacyIndex> index;
  private final FileOptions options;
  private long comparisonCount;

  LegacyTransactions(LegacyLedger ledger, Supplier<LegacyIndex> index, FileOptions options) {
    this.ledger = ledger;
    this.index = index;
    this.options = options;
  }

  List<RowPlan> planRows(List<Instruction> rows) {
    LegacyIndex openIndex = index.get();
    Map<UUID, LegacyLedger.Target> targets = findTargets(rows);
    List<Candidates> candidateLists = new ArrayList<>();
    Map<String, List<Candidates>> listsByContent = new HashMap<>();
    for (Instruction row : rows) {
      LegacyLedger.Target last = requireNonNull(targets.get(row.listKeys().getLast()));
      Candidates candidates = new Candidates(row, last.key());
      candidateLists.add(candidates);
      if (needsCandidates(row, requireNonNull(targets.get(row.transfer().id())), last)) {
        listsByContent
            .computeIfAbsent(TransferIds.formatContent(row.transfer()), _ -> new ArrayList<>())
            .add(candidates);
      }
    }
    listsByContent.forEach((content, lists) -> scanPayments(openIndex, content, lists));
    Map<UUID, TransferReceipt> entries =
        ledger.findLegacyEntries(
            candidateLists.stream().flatMap(list -> list.ids.stream()).distinct().toList());
    return candidateLists.stream()
        .map(candidates -> planRow(candidates, targets, entries))
        .toList();
  }

  /** An unrecorded UETR leads to the CSV row that had it without hyphens, if there is one. */
  private Map<UUID, LegacyLedger.Target> findTargets(List<Instruction> rows) {
    Map<UUID, UUID> nameKeys = new HashMap<>();
    rows.stream()
        .flatMap(row -> Stream.ofNullable(getIdentifiers(row).findUetr()))
        .forEach(uetr -> nameKeys.computeIfAbsent(uetr, PaymentKeys::findFirstReleaseKey));
    Map<UUID, LegacyLedger.Target> targets =
        ledger.followClaims(
            Stream.concat(
                    rows.stream()
                        .flatMap(
                            row ->
                                Stream.concat(
                                    row.listKeys().stream(),
                                    Stream.ofNullable(findOmittedKey(row)))),
                    nameKeys.values().stream())
                .toList());
    nameKeys.forEach(
        (uetr, nameKey) -> {
          LegacyLedger.Target name = requireNonNull(targets.get(nameKey));
          if (name.entry() != null && requireNonNull(targets.get(uetr)).entry() == null) {
            targets.put(uetr, name);
          }
        });
    return targets;
  }

  /** Under the policy {@code uetr_only}, the TxId no longer makes such a resend a conflict. */
  private boolean wasRejectedWithoutUetr(Instruction row) {
    UUID key = findOmittedKey(row);
    return key != null
        && index
            .get()
            .hasClaim(
                LegacyFormat.deriveConflictClaimId(row, key, getIdentifiers(row).endToEndId()));
  }

  /** Returns the key of the TxId if the policy {@code uetr_only} has removed it, or else null. */
  private static @Nullable UUID findOmittedKey(Instruction row) {
    UUID key = getIdentifiers(row).findTransactionKey();
    return key == null || row.listKeys().contains(key) ? null : key;
  }

  /** Returns the payment without a UETR that has the omitted TxId, accounts and amount, or null. */
  private static @Nullable TransferReceipt findOmittedKeyPayment(
      Instruction row, Map<UUID, LegacyLedger.Target> targets) {
    UUID key = findOmittedKey(row);
    TransferReceipt entry = key == null ? null : requireNonNull(targets.get(key)).entry();
    return entry != null
            && entry.getTransfer().id().equals(key)
            && TransferIds.formatContent(entry.getTransfer())
                .equals(TransferIds.formatContent(row.transfer()))
        ? entry
        : null;
  }

  /**
   * A recorded UETR, or a TxId that leads to the settled payment, decides. Release 0.2.0 paid a
   * resend of a failed transaction if it added a UETR.
   */
  private boolean needsCandidates(
      Instruction row, LegacyLedger.Target first, LegacyLedger.Target last) {
    TransferReceipt entry = last.entry();
    if (!getIdentifiers(row).uetr().isEmpty()) {
      return first.entry() == null
          && !options.isNewPayment(row)
          && (entry == null || !mayBePayment(row, entry));
    }
    return entry == null
        ? !options.isNewPayment(row)
        : (ledger.isLegacyEntry(entry) && entry.getResult() != ResultCode.OK)
            || !mayBePayment(row, entry);
  }

  private void scanPayments(LegacyIndex openIndex, String content, List<Candidates> lists) {
    List<Candidates> listsWithoutUetr =
        lists.stream().filter(list -> list.identifiers.uetr().isEmpty()).toList();
    openIndex.scanTransactions(
        content,
        payment -> {
          List<Candidates> comparedLists = payment.hasUetr() ? listsWithoutUetr : lists;
          comparisonCount += comparedLists.size();
          if (comparisonCount > MAX_COMPARISON_COUNT) {
            throw new CommandFailure(
                "the message needs over %d comparisons with payments from before the bank's migration; run it again to continue, split it, or pass --skip-history if it resends none of them"
                    .formatted(MAX_COMPARISON_COUNT));
          }
          comparedLists.forEach(list -> list.comparePayment(payment));
          return true;
        });
  }

  private RowPlan planRow(
      Candidates candidates,
      Map<UUID, LegacyLedger.Target> targets,
      Map<UUID, TransferReceipt> entries) {
    Instruction row = candidates.row;
    LegacyLedger.Target first = requireNonNull(targets.get(row.transfer().id()));
    LegacyLedger.Target last = requireNonNull(targets.get(row.listKeys().getLast()));
    TransferReceipt firstEntry = first.entry();
    TransferReceipt lastEntry = last.entry();
    if (firstEntry == null && wasRejectedWithoutUetr(row) && !options.isNamedAsNew(row)) {
      return RowPlan.createHold(
          row,
          "an earlier release rejected this transaction without its UETR; remove it if it was"
              + " replaced, or else omit its TxId or pass --new-payment "
              + row.transfer().id());
    }
    if (candidates.copy != null) {
      return new RowPlan.Send(
          row.withKeys(candidates.copy.id(), lastEntry == null ? last.key() : null));
    }
    if (candidates.count > 0
        && !options.isNewPayment(row)
        && (lastEntry == null || !mayBePayment(row, lastEntry))) {
      return RowPlan.createHold(row, describeCandidates(candidates, entries));
    }
    TransferReceipt txIdPayment = findOmittedKeyPayment(row, targets);
    if (firstEntry == null && txIdPayment != null && !options.isNamedAsNew(row)) {
      return RowPlan.createHold(
          row,
          "it has the TxId, accounts and amount of %s, which has no UETR; remove the transaction if it is a resend, or else omit its TxId or pass --new-payment %s"
              .formatted(InstructionResult.describeEntry(txIdPayment), row.transfer().id()));
    }
    if (firstEntry != null && lastEntry != null && LegacyClaims.isClaim(firstEntry.getTransfer())) {
      return new RowPlan.Withhold(
          row,
          InstructionResult.Status.CONFLICT,
          "the ID belongs to a transaction that was rejected for a reused TxId; that rejection is recorded at position %d"
              .formatted(firstEntry.getPosition()));
    }
    // Before the migration, a TxId did not have to be unique beside a UETR.
    boolean ignoresTxId =
        firstEntry != null
            && ledger.isLegacyEntry(firstEntry)
            && lastEntry != null
            // A failure must not hide a resend that was paid under the TxId alone.
            && (firstEntry.getResult() == ResultCode.OK
                || lastEntry.getResult() != ResultCode.OK
                || !mayBePayment(row, lastEntry));
    return new RowPlan.Send(row.withKeys(first.key(), ignoresTxId ? null : last.key()));
  }

  private static String describeCandidates(
      Candidates candidates, Map<UUID, TransferReceipt> entries) {
    int unnamedCount = candidates.count - candidates.ids.size();
    return "it has the accounts, amount and EndToEndId of %s%s, from before the bank's migration; remove the transaction if it is a resend, or else pass --new-payment %s"
        .formatted(
            candidates.ids.stream()
                .map(id -> InstructionResult.describeEntry(requireNonNull(entries.get(id))))
                .collect(Collectors.joining(", and of ")),
            unnamedCount == 0 ? "" : ", and of %d earlier payments".formatted(unnamedCount),
            candidates.row.transfer().id());
  }

  private boolean mayBePayment(Instruction row, TransferReceipt entry) {
    Transfer recorded = entry.getTransfer();
    if (!ledger.isLegacyEntry(entry)) {
      return PaymentComparison.hasEqualContent(
          row.transfer().withDetailsHash(row.hashDetails()), recorded, /* mayBeLegacy= */ false);
    }
    return TransferIds.formatContent(recorded).equals(TransferIds.formatContent(row.transfer()))
        && !isOtherTransaction(row, entry)
        && (LegacyFormat.findTag(recorded) == null || hasEqualDetails(row, entry));
  }

  /** Returns whether {@code payment} has another EndToEndId or UETR, or precedes the row's date. */
  boolean isOtherTransaction(Instruction row, TransferReceipt payment) {
    Transfer recorded = payment.getTransfer();
    LegacyIndex.Transaction transaction =
        index.get().findTransaction(TransferIds.formatContent(recorded), payment.getPosition());
    if (transaction == null) {
      return false;
    }
    Identifiers.Transaction identifiers = getIdentifiers(row);
    UUID uetr = identifiers.findUetr();
    return !transaction
            .endToEndHash()
            .equals(LegacyFormat.hashEndToEndId(recorded.id(), identifiers.endToEndId()))
        || (transaction.hasUetr() && uetr != null && !uetr.equals(recorded.id()))
        || (LegacyFormat.findTag(recorded) == null
            && InstructionResult.getChainTime(payment).toEpochMilli() < row.earliestMillis());
  }

  /** The salt of a details hash is the key of the payment's TxId, or else its UETR. */
  boolean hasEqualDetails(Instruction row, TransferReceipt payment) {
    return hasEqualDetails(row, row.details(), payment);
  }

  /** Returns whether {@code row} only adds elements that the earlier releases did not require. */
  boolean hasEqualDetailsBeforeCorrection(Instruction row, TransferReceipt payment) {
    return IntStream.range(1, 1 << REQUIRED_DETAILS.size())
        .mapToObj(
            subset ->
                IntStream.range(0, REQUIRED_DETAILS.size())
                    .filter(bit -> (subset & (1 << bit)) != 0)
                    .mapToObj(REQUIRED_DETAILS::get)
                    .toList())
        .anyMatch(names -> hasEqualDetails(row, row.details().omitDetails(names), payment));
  }

  private boolean hasEqualDetails(Instruction row, RowDetails details, TransferReceipt payment) {
    UUID id = payment.getTransfer().id();
    long detailsHash = requireNonNull(LegacyFormat.findTag(payment.getTransfer())).detailsHash();
    return Stream.of(
            Stream.of(id),
            Stream.ofNullable(getIdentifiers(row).findTransactionKey()),
            index.get().listAliases(id).stream())
        .flatMap(salts -> salts)
        .anyMatch(salt -> LegacyFormat.listDetailsHashes(salt, details).contains(detailsHash));
  }

  /** Release 0.2.0 did not record a TxId that an earlier payment had too. */
  boolean isSaltKnown(Instruction row, TransferReceipt payment) {
    Transfer recorded = payment.getTransfer();
    LegacyIndex.Transaction transaction =
        index.get().findTransaction(TransferIds.formatContent(recorded), payment.getPosition());
    return !TransferIds.isUetr(recorded.id())
        || recorded.id().equals(getIdentifiers(row).findTransactionKey())
        || requireNonNull(transaction).hasUetr();
  }

  private static Identifiers.Transaction getIdentifiers(Instruction row) {
    return (Identifiers.Transaction) row.identifiers();
  }
}
