package io.kestrel.cli.file;

import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.entry.ResultCode;
import java.util.List;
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

  String describeRemoval() {
    return entries.size() == 1 && transactionIdPayment == null
        ? "remove it if it is that payment"
        : "remove it if it is any of those payments";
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
