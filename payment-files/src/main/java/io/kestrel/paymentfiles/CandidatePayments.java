package io.kestrel.paymentfiles;

import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.entry.ResultCode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a transaction may be a resend of. The user decides by them whether to pay it, so
 * a description omits none silently.
 *
 * @param entries those of earlier versions with its accounts, amount and EndToEndId
 * @param transactionIdPayment the payment that its TxId leads to
 */
record CandidatePayments(
    List<TransferReceipt> entries, @Nullable TransferReceipt transactionIdPayment) {
  private static final int MAX_LISTED_COUNT = 10;

  /** Returns null if there are no {@code entries}. */
  static @Nullable CandidatePayments collectEntries(
      Stream<TransferReceipt> entries, @Nullable TransferReceipt transactionIdPayment) {
    List<TransferReceipt> first = entries.limit(MAX_LISTED_COUNT + 1).toList();
    return first.isEmpty() ? null : new CandidatePayments(first, transactionIdPayment);
  }

  CandidatePayments mergeEntries(CandidatePayments other) {
    Map<Long, TransferReceipt> entriesByPosition = new TreeMap<>();
    Stream.concat(entries.stream(), other.entries.stream())
        .forEach(entry -> entriesByPosition.put(entry.getPosition(), entry));
    return new CandidatePayments(List.copyOf(entriesByPosition.values()), transactionIdPayment);
  }

  String describeEntries(String submitterName) {
    return "the accounts, amount and EndToEndId of "
        + entries.stream()
            .limit(MAX_LISTED_COUNT)
            .map(entry -> describeEntry(entry, submitterName))
            .collect(Collectors.joining(", and of "))
        + (entries.size() > MAX_LISTED_COUNT
            ? ", and of later entries, which the account's statement lists"
            : "")
        + (transactionIdPayment == null
            ? ""
            : ", and the TxId of " + describeEntry(transactionIdPayment, "an earlier run"));
  }

  /** Returns the advice for the transaction, which {@code paymentStep} would get paid. */
  String describeNextStep(String paymentStep) {
    List<ResultCode> results =
        Stream.concat(entries.stream(), Stream.ofNullable(transactionIdPayment))
            .map(TransferReceipt::getResult)
            .toList();
    if (results.stream().allMatch(ResultCode.OK::equals)) {
      return "remove it if it is %s, or else %s"
          .formatted(results.size() == 1 ? "that payment" : "any of those payments", paymentStep);
    }
    boolean mayBePaid = results.contains(ResultCode.OK) || entries.size() > MAX_LISTED_COUNT;
    return (mayBePaid ? "remove it if it is any of those payments that settled, or else " : "")
        + paymentStep
        + " if it replaces a failed payment or is a new one";
  }

  private static String describeEntry(TransferReceipt entry, String submitterName) {
    return "id=%s, which %s %s at position=%d"
        .formatted(
            entry.getTransfer().id(),
            submitterName,
            entry.getResult() == ResultCode.OK ? "paid" : "recorded as failed",
            entry.getPosition());
  }
}
