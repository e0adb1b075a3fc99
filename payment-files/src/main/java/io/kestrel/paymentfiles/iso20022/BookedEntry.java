package io.kestrel.paymentfiles.iso20022;

import io.kestrel.client.TransferReceipt;
import io.kestrel.command.Retries;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.ReservationRef;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * What a camt message shows of an entry that moved money. Unlike a receipt, it retains no proof.
 *
 * @param reservation that of a commit, whose keys are those of the payer's message; null until it
 *     is read
 */
public record BookedEntry(
    long position,
    long timestampMillis,
    int payerBankId,
    Transfer transfer,
    @Nullable Transfer reservation) {
  private static final int MAX_CONCURRENT_READS = 32;

  /** A large report can reach the bank's quota of reads, which its other programs share. */
  private static final Duration THROTTLED_READ_TIMEOUT = Duration.ofSeconds(10);

  public static BookedEntry create(TransferReceipt receipt) {
    TransferEntry entry = receipt.getEntry();
    return new BookedEntry(
        receipt.getPosition(),
        entry.origin().timestampMillis(),
        entry.getPayerBankId(),
        entry.transfer(),
        null);
  }

  /**
   * Returns {@code entries} with the reservation of each commit, which it reads by its position.
   */
  public static List<BookedEntry> readReservations(
      List<BookedEntry> entries, LongFunction<TransferReceipt> reservationReader) {
    return entries.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_READS,
                (BookedEntry entry) ->
                    entry.withReservation(
                        position ->
                            Retries.repeatThrottledRead(
                                    () -> reservationReader.apply(position), THROTTLED_READ_TIMEOUT)
                                .getTransfer())))
        .toList();
  }

  /**
   * Adds the reservation of a commit, unless {@code reservationFinder} gives null for its position.
   */
  public BookedEntry withReservation(LongFunction<@Nullable Transfer> reservationFinder) {
    ReservationRef reference = transfer.findReservation();
    return reference == null || reservation != null
        ? this
        : new BookedEntry(
            position,
            timestampMillis,
            payerBankId,
            transfer,
            reservationFinder.apply(reference.position()));
  }

  /** Returns null unless {@code receipt} raised the balance of an account of {@code bankId}. */
  public static @Nullable BookedEntry findCredit(TransferReceipt receipt, int bankId) {
    TransferEntry entry = receipt.getEntry();
    return entry.getPayeeBankId() == bankId
            && receipt.getBalanceChange(entry.transfer().payeeAccount()) > 0
        ? create(receipt)
        : null;
  }
}
