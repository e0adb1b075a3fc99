package io.kestrel.paymentfiles;

import io.kestrel.client.Contacts;
import io.kestrel.client.Directory;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.UuidSpellings;
import io.kestrel.client.message.Messenger;
import io.kestrel.command.CommandFailure;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The calls of a {@code BankClient} that pay a file. Tests implement them on a simulated ledger. A
 * read blocks, and throws {@link CompletionException} if it fails.
 */
public interface LedgerClient {
  /**
   * The ledger's size and the bank's choices.
   *
   * @param ledgerSize includes the batches that the bank's region had committed
   * @param staleness describes a ledger that is not current, or is null
   * @param migrationPosition 0 for a bank that started migrated, and empty before its migration
   * @param keyPolicy null until the bank has chosen one
   */
  record BankStatus(
      long ledgerSize,
      @Nullable String staleness,
      OptionalLong migrationPosition,
      @Nullable KeyPolicy keyPolicy) {}

  Duration getTimeout();

  int getBankId();

  BankStatus readStatus();

  /**
   * Without {@code mustBeCurrent} the directory may be cached or stale. With it, a stale one is a
   * {@link CommandFailure}.
   */
  Directory readDirectory(boolean mustBeCurrent);

  /** Reads the directory anew, unless the ledger is known to be stale. */
  Directory confirmDirectory();

  /** Returns null if this client delivers no messages. */
  default @Nullable Messenger findMessenger() {
    return null;
  }

  /** Returns the contacts of {@link #findMessenger}, which may be cached. */
  default Contacts readContacts() {
    return Contacts.EMPTY;
  }

  /** Returns {@code outcome}, which is that of a row, after passing it to any listener. */
  default Outcome reportOutcome(Outcome outcome) {
    return outcome;
  }

  /** Finds the commit, rejection or expiry of the reservation at {@code position}. */
  Optional<TransferReceipt> findReservationEnd(long position);

  /** Records {@code policy} unless the bank has one. */
  void chooseKeyPolicy(KeyPolicy policy);

  CompletableFuture<Outcome> submit(Transfer transfer);

  /**
   * Submits a transfer that the directory has routed. A request leaves only while a recent
   * directory passes {@code isRouteValid}, which must not block.
   */
  CompletableFuture<Outcome> submitRouted(Transfer transfer, Predicate<Directory> isRouteValid);

  /**
   * Sends nothing. The outcome is a refusal only if no earlier submission of this client can record
   * a key of {@code transfer}.
   */
  CompletableFuture<Outcome> refuseTransfer(Transfer transfer);

  /** Returns the entry that has each of any number of keys, be it a duplicate or a claim. */
  Map<UUID, TransferReceipt> findEntries(List<UUID> keys);

  /**
   * Like {@link #findEntries}, but an absence need only cover the ledger of {@link #readStatus} and
   * of this client's receipts.
   */
  default Map<UUID, TransferReceipt> findEntriesInRegion(List<UUID> keys) {
    return findEntries(keys);
  }

  /**
   * Blocks for {@link UuidSpellings#recordLinks}. A missing receipt is a {@link CommandFailure}.
   *
   * @param mustBeCurrent whether an absence must also cover other clients' receipts. That is needed
   *     unless a shared key leads to the other spelling's payment.
   */
  default void recordLinks(List<UuidSpellings> spellings, boolean mustBeCurrent) {
    Optional<Outcome> failure =
        UuidSpellings.recordLinks(
                spellings,
                keys ->
                    CompletableFuture.completedFuture(
                        mustBeCurrent ? findEntries(keys) : findEntriesInRegion(keys)),
                this::submitLink)
            .join();
    if (failure.orElse(null) instanceof Outcome.Unknown(String detail)) {
      throw new CommandFailure(detail);
    }
  }

  /** Like {@link #recordLinks}, for keys that this client submits next. */
  default void recordLinksBeforeSubmission(List<UuidSpellings> spellings, boolean mustBeCurrent) {
    recordLinks(spellings, mustBeCurrent);
  }

  /** Submits an entry whose outcome is not that of a row. */
  default CompletableFuture<Outcome> submitLink(Transfer link) {
    return submit(link);
  }
}
