package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.TransferIdConverter;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Submits a row so that it is paid under its ID or its alias, and never both.
 *
 * <p>A look-up misses a run that is in flight, and a row without its UETR cannot look that up. So a
 * row with a UETR and a TxId, or with a UUID that lacks its hyphens, first claims its alias. The
 * other form of the row pays under that ID, so the ledger records only one of the two. If that form
 * came first, the row claims its own ID for it. Each ID of a row thus leads to its one payment,
 * whichever of them a resend keeps.
 *
 * <p>A row with a {@code ledger_reference} has no {@link FileTag}, so it first records its tag in a
 * claim. Only the file that holds that claim pays the row.
 */
final class RowSubmitter {
  private static final String CLAIM_PREFIX = "alias/";
  private static final String CONFLICT_REFERENCE = "conflict";
  private static final int RECORDED_UNDER_ID = 1;
  private static final int RECORDED_UNDER_ALIAS = 2;

  private final LedgerClient bank;
  private final PaymentMatcher matcher;
  private final boolean isBatch;
  private final TransferIdMap recordedRows = new TransferIdMap();

  /** The UETRs of the rows whose form without a UETR has been rejected. */
  private final Set<UUID> rejectedUetrs = new HashSet<>();

  RowSubmitter(LedgerClient bank, PaymentMatcher matcher, boolean isBatch) {
    this.isBatch = isBatch;
    this.bank = bank;
    this.matcher = matcher;
  }

  /** Returns the ID of the row that claimed {@code receipt}'s ID, or null if it is no claim. */
  static @Nullable UUID findClaimantId(TransferReceipt receipt) {
    if (receipt.getResult() == ResultCode.OK) {
      return null;
    }
    Transfer recorded = receipt.getTransfer();
    String id = new String(recorded.reference(), US_ASCII).replace(CLAIM_PREFIX, "");
    return TransferIdConverter.isUuid(id)
            && recorded.equals(BankLedger.createClaim(recorded.id(), CLAIM_PREFIX + id))
        ? UUID.fromString(id)
        : null;
  }

  /** Returns the ID of the claim that names the TxId of {@code uetr}, if another entry has that. */
  static UUID deriveSharedAliasClaimId(UUID uetr) {
    return TransferIds.deriveId("shared", uetr.toString());
  }

  /** Returns the ID of the claim that names the payment of a resend whose TxId leads to another. */
  static UUID deriveResendClaimId(Transfer withoutUetr, RowDetails details) {
    return deriveTransactionClaimId("resend", withoutUetr, details);
  }

  /** Returns the ID of the claim that rejects the transaction, with or without a UETR. */
  private static UUID deriveConflictClaimId(Instruction row) {
    return deriveTransactionClaimId(
        "conflict", requireNonNullElse(row.alias(), row.transfer()), row.details());
  }

  /** Returns the ID of the claim that a form of the transaction with a UETR was held back. */
  static UUID derivePendingClaimId(Transfer withoutUetr) {
    return deriveTransactionClaimId("pending", withoutUetr, RowDetails.NONE);
  }

  static boolean isConflictClaim(Transfer transfer) {
    return transfer.equals(BankLedger.createClaim(transfer.id(), CONFLICT_REFERENCE));
  }

  private static UUID deriveTransactionClaimId(
      String kind, Transfer withoutUetr, RowDetails details) {
    return TransferIds.deriveId(
        kind,
        HistorySearch.computeContentKey(withoutUetr)
            + ","
            + new String(withoutUetr.reference(), US_ASCII)
            + ","
            + details.hash());
  }

  /** Makes the new TxId of a recorded transaction lead to {@code paymentId}. Pays nothing. */
  CompletableFuture<Outcome> claimResend(Instruction row, UUID paymentId) {
    Transfer alias = requireNonNull(row.alias());
    UUID uetr = row.transfer().id();
    return submitClaim(
        createAliasClaim(alias.id(), uetr),
        entry ->
            uetr.equals(findClaimantId(entry))
                ? CompletableFuture.completedFuture(new Outcome.Conflict(entry))
                : submitClaim(
                    createAliasClaim(deriveResendClaimId(alias, row.details()), paymentId),
                    claim -> CompletableFuture.completedFuture(new Outcome.Conflict(claim))));
  }

  /** Makes the conflict of a transaction without a UETR final for a resend that adds one. */
  CompletableFuture<Outcome> claimConflict(Instruction row) {
    return bank.submit(BankLedger.createClaim(deriveConflictClaimId(row), CONFLICT_REFERENCE));
  }

  /**
   * Keeps a transaction that may be a resend of {@code candidate} in {@link AddedUetrSearch} once
   * it drops its UETR. Pays nothing, and uses up neither of its IDs.
   */
  CompletableFuture<Outcome> claimPending(Instruction row, TransferReceipt candidate) {
    return submitClaim(
        BankLedger.createClaim(derivePendingClaimId(requireNonNull(row.alias())), "pending"),
        _ -> CompletableFuture.completedFuture(new Outcome.Conflict(candidate)));
  }

  /** Finds the transactions that add a UETR to one for which {@link #claimConflict} has run. */
  void findRejectedRows(BankLedger ledger, InstructionSpool spool) throws IOException {
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      List<Instruction> page = spool.readPage();
      if (page.getFirst().isCsvRow()) {
        return;
      }
      List<Instruction> rows = page.stream().filter(Instruction::claimsAlias).toList();
      Map<UUID, TransferReceipt> claims =
          ledger.findTransfers(rows.stream().map(RowSubmitter::deriveConflictClaimId).toList());
      rows.stream()
          .filter(row -> claims.containsKey(deriveConflictClaimId(row)))
          .forEach(row -> rejectedUetrs.add(row.transfer().id()));
    }
  }

  /** Finds the CSV rows that need no claim, among them those of version 0.1.0, which made none. */
  void findRecordedRows(BankLedger ledger, InstructionSpool spool) throws IOException {
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      List<Instruction> rows =
          spool.readPage().stream()
              .filter(row -> row.isCsvRow() && (row.alias() != null || !row.acceptsTag()))
              .toList();
      List<Instruction> aliasRows = rows.stream().filter(row -> row.alias() != null).toList();
      Map<UUID, TransferReceipt> aliases =
          ledger.findTransfers(
              aliasRows.stream().map(row -> requireNonNull(row.alias()).id()).toList());
      for (Instruction row : aliasRows) {
        TransferReceipt receipt = aliases.get(requireNonNull(row.alias()).id());
        if (receipt != null && mayBePaymentOfRow(row, receipt)) {
          recordedRows.putValue(row.transfer().id(), RECORDED_UNDER_ALIAS);
        }
      }
      ledger.findRows(rows).keySet().forEach(id -> recordedRows.putValue(id, RECORDED_UNDER_ID));
    }
  }

  /**
   * A failed payment counts, since it is final. A TxId need not be unique beside a UETR, so another
   * transfer under it is no conflict.
   */
  static boolean mayBePaymentOfRow(Instruction row, TransferReceipt aliasReceipt) {
    Transfer alias = requireNonNull(row.alias());
    Transfer recorded = aliasReceipt.getTransfer();
    return findClaimantId(aliasReceipt) == null
        && (row.isCsvRow() || recorded.equals(alias) || FileTag.findTag(recorded, alias) != null);
  }

  /** Returns whether the row's payment is sent only after this file holds the row's claim. */
  boolean needsRowClaim(Instruction row) {
    return !row.acceptsTag() && recordedRows.getValue(row.transfer().id()) == TransferIdMap.ABSENT;
  }

  /** Returns the outcome of the row's last submission, which may be that of a claim. */
  CompletableFuture<Outcome> submitRow(Instruction row) {
    if (!needsRowClaim(row)) {
      return submitPayment(row);
    }
    return submitClaim(
        matcher.createRowClaim(row),
        claim -> {
          FileTag tag = FileTag.parseTag(claim.getTransfer());
          return tag != null && isOwnRowClaim(row, tag)
              ? submitPayment(row)
              : CompletableFuture.completedFuture(new Outcome.Conflict(claim));
        });
  }

  /**
   * Submits a transaction whose tag does not lead to its run's claim, since it includes fractions.
   * The row's claim shows {@link AddedUetrSearch} that no earlier version made the payment.
   */
  CompletableFuture<Outcome> submitTransactionWithFractions(Instruction row) {
    return submitClaim(matcher.createRowClaim(row), _ -> submitPayment(row));
  }

  /** A copy without trailing zeros may finish a batch, since {@link OrderClaim} binds its rows. */
  private boolean isOwnRowClaim(Instruction row, FileTag tag) {
    PaymentMatcher.Match match = matcher.matchTag(row, tag);
    return (isBatch && !row.details().hasTrailingZeros())
        ? match.hasEqualDetails()
        : match == PaymentMatcher.Match.SAME_FILE;
  }

  private CompletableFuture<Outcome> submitPayment(Instruction row) {
    Transfer transfer = matcher.createTransfer(row);
    int recordedForm = recordedRows.getValue(transfer.id());
    if (recordedForm == RECORDED_UNDER_ALIAS) {
      return bank.submit(requireNonNull(row.alias()));
    }
    if (recordedForm == RECORDED_UNDER_ID || !row.claimsAlias()) {
      return bank.submit(transfer);
    }
    UUID aliasId = requireNonNull(row.alias()).id();
    return submitClaim(
        createAliasClaim(aliasId, transfer.id()),
        aliasReceipt -> {
          if (transfer.id().equals(findClaimantId(aliasReceipt))) {
            return bank.submit(transfer);
          }
          if (!mayBePaymentOfRow(row, aliasReceipt)) {
            return rejectedUetrs.contains(transfer.id())
                ? bank.submit(createAliasClaim(transfer.id(), deriveConflictClaimId(row)))
                : submitWithSharedAlias(transfer, aliasId, transfer.id());
          }
          AddedUetrClaims claims =
              AddedUetrClaims.findForRow(
                  row, aliasId, matcher.matchReceipt(row, aliasReceipt, null));
          return claims == null
              ? bank.submit(createAliasClaim(transfer.id(), aliasId))
              : claimAddedId(transfer, claims);
        });
  }

  /**
   * Competes for the one ID that resends may add to the payment of {@code claims}. A loser is a
   * payment of its own, unless the winner's ID belongs to another payment. Then the next claim
   * decides.
   */
  CompletableFuture<Outcome> claimAddedId(Transfer transfer, AddedUetrClaims claims) {
    UUID aliasId = claims.paymentId();
    return submitClaim(
        createAliasClaim(claims.deriveClaimId(), transfer.id()),
        claim -> {
          UUID winnerId = requireNonNullElse(findClaimantId(claim), transfer.id());
          Transfer winnerClaim = createAliasClaim(winnerId, aliasId);
          return winnerId.equals(transfer.id())
              ? bank.submit(winnerClaim)
              : submitClaim(
                  winnerClaim,
                  entry ->
                      aliasId.equals(findClaimantId(entry))
                          ? submitWithSharedAlias(transfer, aliasId, transfer.id())
                          : claimAddedId(transfer, new AddedUetrClaims(aliasId, winnerId)));
        });
  }

  /** If a claim names the TxId of another form, the next one follows, from its ID. */
  private CompletableFuture<Outcome> submitWithSharedAlias(
      Transfer transfer, UUID aliasId, UUID previousId) {
    Transfer claim = createAliasClaim(deriveSharedAliasClaimId(previousId), aliasId);
    return submitClaim(
        claim,
        entry ->
            entry.getTransfer().equals(claim)
                ? bank.submit(transfer)
                : submitWithSharedAlias(transfer, aliasId, claim.id()));
  }

  private static Transfer createAliasClaim(UUID id, UUID claimantId) {
    return BankLedger.createClaim(id, CLAIM_PREFIX + claimantId);
  }

  /** Calls {@code nextStep} once an entry has the ID of {@code claim}. */
  private CompletableFuture<Outcome> submitClaim(
      Transfer claim, Function<TransferReceipt, CompletableFuture<Outcome>> nextStep) {
    return bank.submit(claim)
        .thenCompose(
            outcome -> {
              TransferReceipt receipt = BankLedger.findReceipt(outcome);
              return receipt == null
                  ? CompletableFuture.completedFuture(outcome)
                  : nextStep.apply(receipt);
            });
  }
}
