package io.kestrel.paymentfiles.migration;

import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.UuidSpellings;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.HexadecimalTxIds;
import io.kestrel.paymentfiles.FailedAnswers;
import io.kestrel.paymentfiles.TransferIds;
import io.kestrel.protocol.transfer.LegacyClaims;
import io.kestrel.protocol.transfer.Transfer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Records the keys that earlier releases left open, and that no client can derive from a resend. A
 * link is a cancellation with one recorded key, which becomes a duplicate entry. A repeat records
 * nothing.
 */
public record HistoryLinker(
    Function<List<UUID>, Map<UUID, TransferReceipt>> entryReader,
    Function<Transfer, CompletableFuture<Outcome>> submitter) {
  /**
   * Blocks, and throws {@link CommandFailure} if a link of {@code entries} has no final outcome.
   */
  public void linkEntries(List<TransferReceipt> entries) {
    List<Transfer> transfers = entries.stream().map(TransferReceipt::getTransfer).toList();
    Stream<Transfer> links = Stream.concat(streamTxIdLinks(transfers), streamUetrLinks(transfers));
    if (HexadecimalTxIds.recordCancellations(links, submitter) != null) {
      throw new CommandFailure(
          "a link to an earlier payment has no receipt; run the command again");
    }
  }

  /**
   * Records the {@link FailedAnswers} among {@code entries}, and throws like {@link #linkEntries}.
   */
  public void markFailedAnswers(List<TransferReceipt> entries) {
    Stream<Transfer> markers =
        entries.stream().flatMap(entry -> Stream.ofNullable(FailedAnswers.createMarker(entry)));
    if (HexadecimalTxIds.recordCancellations(markers, submitter) != null) {
      throw new CommandFailure(
          "the marker of a failed answer to a reservation has no receipt; run the command again");
    }
  }

  /** The entry does not show the letter case of the ID that release 0.4.0 got. */
  private static Stream<Transfer> streamTxIdLinks(List<Transfer> transfers) {
    return transfers.stream()
        .filter(
            transfer ->
                transfer.alternateId() != null
                    && transfer
                        .alternateId()
                        .equals(PaymentKeys.findFirstReleaseKey(transfer.id())))
        .flatMap(
            transfer ->
                UuidSpellings.createForUuid(transfer.id()).otherKeys().stream()
                    .map(
                        key ->
                            Transfer.createCancellation(transfer.id(), key).withDerivedId(true)));
  }

  /** A claim that added a UETR to a payment's TxId has no link, so another ID takes one for it. */
  private Stream<Transfer> streamUetrLinks(List<Transfer> transfers) {
    Map<UUID, UUID> targetsByUetr = new HashMap<>();
    for (Transfer claim : transfers) {
      if (LegacyClaims.isClaim(claim) && TransferIds.isUetr(claim.id())) {
        targetsByUetr.compute(claim.id(), (_, _) -> LegacyClaims.findTargetId(claim));
      }
    }
    Map<UUID, TransferReceipt> targets =
        entryReader.apply(targetsByUetr.values().stream().distinct().toList());
    return targetsByUetr.entrySet().stream()
        .filter(pair -> targets.containsKey(pair.getValue()))
        .map(
            pair ->
                Transfer.createCancellation(
                    PaymentKeys.deriveKey("claimed-uetr", pair.getKey().toString()),
                    pair.getValue()));
  }
}
