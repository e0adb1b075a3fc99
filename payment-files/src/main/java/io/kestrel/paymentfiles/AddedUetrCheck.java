package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reports a payment under a TxId for only one UETR. A UETR that was rejected for its details leads
 * to that payment too, but has not competed for it.
 */
final class AddedUetrCheck {
  private final List<InstructionResult> results;
  private final Supplier<PaymentLookup> lookupFactory;
  private PaymentLookup lookup;

  AddedUetrCheck(List<InstructionResult> results, Supplier<PaymentLookup> lookupFactory) {
    this.results = results;
    this.lookupFactory = lookupFactory;
    lookup = readClaims();
  }

  /** Pays nothing, since the UETR of each competing row is recorded. */
  void claimUndecidedPayments(RowSubmitter submitter) {
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (InstructionResult result : results) {
      AddedUetrClaims claims = findClaims(result);
      if (claims != null && claims.findWinnerId(lookup) == null) {
        outcomes.add(submitter.claimAddedId(result.instruction().transfer(), claims));
      }
    }
    if (!outcomes.isEmpty()) {
      outcomes.forEach(CompletableFuture::join);
      lookup = readClaims();
    }
  }

  List<InstructionResult> listCheckedResults() {
    return results.stream().map(this::checkResult).toList();
  }

  private InstructionResult checkResult(InstructionResult result) {
    AddedUetrClaims claims = findClaims(result);
    if (claims == null) {
      return result;
    }
    Instruction row = result.instruction();
    UUID winnerId = claims.findWinnerId(lookup);
    if (winnerId == null) {
      return InstructionResult.createPending(row, null);
    }
    return winnerId.equals(row.transfer().id())
        ? result
        : InstructionResult.createUnsent(
            row,
            InstructionResult.Status.CONFLICT,
            "not sent: the UETR is used up by a transaction with other details, and the payment id=%s has the UETR %s; if this is another payment, give it both a new TxId and a new UETR"
                .formatted(claims.paymentId(), winnerId));
  }

  private PaymentLookup readClaims() {
    PaymentLookup claims = lookupFactory.get();
    AddedUetrClaims.readChains(
        results.stream().map(AddedUetrCheck::findClaims).filter(Objects::nonNull).toList(), claims);
    return claims;
  }

  /** Returns null unless {@code result} reports a payment under a TxId for a row with a UETR. */
  private static @Nullable AddedUetrClaims findClaims(InstructionResult result) {
    Instruction row = result.instruction();
    return row.isCsvRow() || row.lacksUetr() || result.getTransferId().equals(row.transfer().id())
        ? null
        : AddedUetrClaims.findForRow(row, result.getTransferId(), requireNonNull(result.match()));
  }
}
