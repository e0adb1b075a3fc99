package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.TransferReceipt;
import io.kestrel.command.CommandFailure;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * Recognizes the pacs.008 transactions that are paid although the entry under their ID does not
 * show it, so that none of them is rejected.
 *
 * <p>The salt of a details hash is the TxId that the payment was made with. After a change of the
 * TxId, only the claim of that TxId has it. And if several UETRs share a TxId, its claim leads only
 * to the first. Both are found in the bank's feed.
 */
final class ResendSearch {
  /** Bounds the search for unclaimed salts, which takes a hash for each row and entry. */
  private static final long MAX_COMPARISON_COUNT = 100_000_000;

  private final LedgerClient bank;
  private final BankLedger ledger;
  private final PaymentMatcher matcher;

  /** The ID of the entry with the row's content and details, by the row's ID. */
  private final Map<UUID, UUID> paymentIds = new HashMap<>();

  /** By a row's ID, the entry that differs from the row only in its details hash. */
  private final Map<UUID, Candidate> candidates = new HashMap<>();

  /** The TxIds that are claimed for each candidate's ID. */
  private final Map<UUID, List<UUID>> salts = new HashMap<>();

  /** By their details hash, the rows without a UETR whose TxId may be shared. */
  private final Map<Long, Instruction> unmatchedRows = new HashMap<>();

  /** The IDs of those whose TxId leads to another payment, so that a failed entry counts too. */
  private final Set<UUID> mismatchedIds = new HashSet<>();

  /** The position of the first claim of a TxId, by a candidate's ID. */
  private final Map<UUID, Long> claimPositions = new HashMap<>();

  /** The rows whose candidate was paid without a claim that names its TxId. */
  private final List<Instruction> rowsWithoutSalt = new ArrayList<>();

  private long comparisonCount;

  private record Candidate(UUID id, long detailsHash, long position) {
    boolean hasDetails(Instruction row, UUID salt) {
      return FileTag.hashDetails(salt, row.details().text()) == detailsHash;
    }
  }

  ResendSearch(LedgerClient bank, PaymentMatcher matcher) {
    this.bank = bank;
    this.ledger = new BankLedger(bank);
    this.matcher = matcher;
  }

  /** Returns, by a transaction's ID, the ID of an entry that has its content and details. */
  Map<UUID, UUID> findPaymentIds(InstructionSpool spool) throws IOException {
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      List<Instruction> rows = spool.readPage();
      if (rows.getFirst().isCsvRow()) {
        return Map.of();
      }
      PaymentLookup lookup = new PaymentLookup(ids -> Optional.of(ledger.findTransfers(ids)));
      lookup.readPayments(rows);
      rows.stream()
          .filter(row -> !lookup.isAbsent(row.transfer().id()))
          .forEach(row -> compareRow(row, lookup));
    }
    readResendClaims();
    if (!candidates.isEmpty() || !unmatchedRows.isEmpty()) {
      bank.readTransfers(this::addFeedEntry);
      readSharedSalts();
      compareCandidates(spool);
    }
    if (!rowsWithoutSalt.isEmpty()) {
      bank.readTransfers(this::compareWithEntryId);
    }
    return paymentIds;
  }

  /** Returns the TxIds that lead to another payment, and for which the search has found none. */
  Set<UUID> listConflictingIds() {
    Set<UUID> ids = new HashSet<>(mismatchedIds);
    ids.removeAll(paymentIds.keySet());
    return ids;
  }

  private void compareRow(Instruction row, PaymentLookup lookup) {
    UUID rowId = row.transfer().id();
    UUID paymentId = lookup.findPaymentId(row);
    TransferReceipt payment = lookup.findEntry(paymentId);
    boolean isMismatch =
        payment != null
            && matcher.matchReceipt(row, payment, null) == PaymentMatcher.Match.OTHER_PAYMENT;
    boolean isUnpaid = payment == null || payment.getResult() != ResultCode.OK;
    if (row.lacksUetr() && (isMismatch || isUnpaid) && row.details().hash() != FileTag.NO_DETAILS) {
      unmatchedRows.put(row.details().hash(), row.withoutDetailsText());
    }
    if (row.lacksUetr() && isMismatch) {
      mismatchedIds.add(rowId);
    }
    FileTag tag =
        payment != null && isMismatch
            ? FileTag.findTag(payment.getTransfer(), row.createTransferWithId(paymentId))
            : null;
    if (tag == null) {
      return;
    }
    Candidate candidate =
        new Candidate(paymentId, tag.detailsHash(), requireNonNull(payment).getPosition());
    if (candidate.hasDetails(row, paymentId)) {
      paymentIds.put(rowId, paymentId);
    } else if (TransferIds.isUetr(paymentId)) {
      candidates.put(rowId, candidate);
      salts.put(paymentId, new ArrayList<>(1));
    }
  }

  private void readResendClaims() {
    Map<UUID, UUID> rowIds = new HashMap<>();
    for (Instruction row : unmatchedRows.values()) {
      rowIds.put(
          RowSubmitter.deriveResendClaimId(row.transfer(), row.details()), row.transfer().id());
    }
    for (List<UUID> claimIds : BankLedger.splitIntoPages(List.copyOf(rowIds.keySet()))) {
      ledger
          .findTransfers(claimIds)
          .forEach(
              (claimId, claim) -> {
                UUID paymentId = RowSubmitter.findClaimantId(claim);
                if (paymentId != null) {
                  paymentIds.put(requireNonNull(rowIds.get(claimId)), paymentId);
                }
              });
    }
  }

  private void addFeedEntry(TransferReceipt entry) {
    Transfer transfer = entry.getTransfer();
    UUID claimantId = RowSubmitter.findClaimantId(entry);
    if (claimantId != null && salts.containsKey(claimantId)) {
      addSalt(claimantId, transfer.id(), entry);
    }
    FileTag tag = FileTag.parseTag(transfer);
    Instruction row = tag == null ? null : unmatchedRows.get(tag.detailsHash());
    if (row != null
        && (entry.getResult() == ResultCode.OK
            || (mismatchedIds.contains(row.transfer().id())
                && !paymentIds.containsKey(row.transfer().id())))
        && matcher.matchReceipt(row, entry, null) != PaymentMatcher.Match.OTHER_PAYMENT) {
      paymentIds.put(row.transfer().id(), transfer.id());
    }
  }

  private void readSharedSalts() {
    for (List<UUID> ids : BankLedger.splitIntoPages(List.copyOf(salts.keySet()))) {
      Map<UUID, UUID> candidateIds = new HashMap<>();
      ids.forEach(id -> candidateIds.put(RowSubmitter.deriveSharedAliasClaimId(id), id));
      List<UUID> claimIds = List.copyOf(candidateIds.keySet());
      while (!claimIds.isEmpty()) {
        List<UUID> nextIds = new ArrayList<>();
        for (TransferReceipt claim : ledger.findTransfers(claimIds).values()) {
          UUID candidateId = requireNonNull(candidateIds.get(claim.getTransfer().id()));
          UUID salt = RowSubmitter.findClaimantId(claim);
          if (salt != null) {
            addSalt(candidateId, salt, claim);
          }
          nextIds.add(RowSubmitter.deriveSharedAliasClaimId(claim.getTransfer().id()));
          candidateIds.put(nextIds.getLast(), candidateId);
        }
        claimIds = nextIds;
      }
    }
  }

  private void addSalt(UUID candidateId, UUID salt, TransferReceipt claim) {
    requireNonNull(salts.get(candidateId)).add(salt);
    claimPositions.merge(candidateId, claim.getPosition(), Math::min);
  }

  /** Version 0.2.0 recorded no claim for a TxId that an earlier claim or payment had. */
  private void compareWithEntryId(TransferReceipt entry) {
    Transfer transfer = entry.getTransfer();
    if (rowsWithoutSalt.isEmpty()
        || transfer.reference().length < 2 * TransferIds.REFERENCE_HASH_BYTES
        || salts.containsKey(transfer.id())) {
      return;
    }
    // The first row is not counted, so that a message of one transaction always gets its result.
    comparisonCount += rowsWithoutSalt.size() - 1;
    if (comparisonCount > MAX_COMPARISON_COUNT) {
      throw new CommandFailure(
          "nothing was sent by this run: %d transactions, from line %d on, have a recorded UETR with another TxId or other details; restore those, or split the message"
              .formatted(rowsWithoutSalt.size(), rowsWithoutSalt.getFirst().line()));
    }
    for (Iterator<Instruction> rows = rowsWithoutSalt.iterator(); rows.hasNext(); ) {
      Instruction row = rows.next();
      Candidate candidate = requireNonNull(candidates.get(row.transfer().id()));
      if (entry.getPosition() < candidate.position && candidate.hasDetails(row, transfer.id())) {
        paymentIds.putIfAbsent(row.transfer().id(), candidate.id);
        rows.remove();
      }
    }
  }

  private void compareCandidates(InstructionSpool spool) throws IOException {
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      Instruction row = spool.readInstruction();
      Candidate candidate = candidates.get(row.transfer().id());
      if (candidate != null
          && requireNonNull(salts.get(candidate.id)).stream()
              .anyMatch(salt -> candidate.hasDetails(row, salt))) {
        paymentIds.putIfAbsent(row.transfer().id(), candidate.id);
      } else if (candidate != null
          && claimPositions.getOrDefault(candidate.id, Long.MAX_VALUE) > candidate.position) {
        rowsWithoutSalt.add(row);
      }
    }
  }
}
