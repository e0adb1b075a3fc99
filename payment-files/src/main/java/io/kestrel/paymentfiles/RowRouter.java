package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Directory;
import io.kestrel.client.PaymentResolver;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.CommandFailure;
import io.kestrel.paymentfiles.iso20022.RefusalException;
import io.kestrel.paymentfiles.iso20022.Route;
import io.kestrel.paymentfiles.iso20022.TransactionStatus;
import io.kestrel.protocol.directory.DirectoryEntry;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Transfer;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the routes of one message. A cached directory may accept a route whose identifiers it
 * lists. Only a current one shows that an identifier is not listed. Thread-safe.
 */
final class RowRouter {

  private final LedgerClient ledger;
  private @Nullable Directory directory;
  private boolean isCurrent;

  /** Whether the directory was read after the message arrived. It may be stale. */
  private boolean isConfirmed;

  /** Later transactions fail with it too, since each read would wait for a timeout. */
  private @Nullable RuntimeException readFailure;

  RowRouter(LedgerClient ledger) {
    this.ledger = ledger;
  }

  /** Makes the next route use the ledger's latest directory. Call it for each page of a message. */
  synchronized void discardDirectory() {
    directory = null;
  }

  /** Returns {@code row} with its accounts, or throws {@link RefusalException}. */
  Instruction routeRow(Instruction row) {
    Route route = row.route();
    return route == null
        ? row
        : applyDirectory(
            listing -> resolveAccounts(row, listing),
            listing ->
                route.payer().hasUnlistedAgent(listing)
                    || route.payee().hasUnlistedAgent(listing)
                    || (route.payee().hasAccount()
                        && listing.findEntryByAccount(route.payee().statedAccount()).isEmpty()));
  }

  /** Returns whether {@code listing} gives the routed {@code row} the accounts that it has. */
  boolean isRouteValid(Instruction row, Directory listing) {
    try {
      Transfer routed = resolveAccounts(row, listing).transfer();
      return routed.payerAccount() == row.transfer().payerAccount()
          && routed.payeeAccount() == row.transfer().payeeAccount();
    } catch (RefusalException _) {
      return false;
    }
  }

  private Instruction resolveAccounts(Instruction row, Directory listing) {
    Route route = requireNonNull(row.route());
    String currency = row.transfer().currency();
    long payerAccount = route.resolvePayerAccount(listing, ledger.getBankId(), currency);
    long payeeAccount = route.resolvePayeeAccount(listing, currency);
    if (payerAccount == payeeAccount) {
      throw new RefusalException(
          "RC01",
          "%s and %s both have account %d, expected two accounts"
              .formatted(route.payer(), route.payee(), payerAccount));
    }
    return row.withAccounts(payerAccount, payeeAccount);
  }

  /** Returns whether only an earlier directory could tell if {@code row} is {@code recorded}. */
  boolean isUndecidable(Instruction row, TransferReceipt recorded) {
    Route route = row.route();
    if (route == null) {
      return false;
    }
    Route.Side payee = route.payee();
    Transfer transfer = recorded.getTransfer();
    if (payee.hasAccount()
        || transfer.detailsHash() != null
        || transfer.amount() != row.transfer().amount()
        || !transfer.currency().equals(row.transfer().currency())) {
      return false;
    }
    try {
      return applyDirectory(
          listing ->
              payee.findBank(listing) == null && listing.getRevision() > recorded.getPosition(),
          payee::hasUnlistedAgent);
    } catch (RefusalException _) {
      return false;
    }
  }

  /** Returns whether an identifier may have named another bank at {@code position} than now. */
  boolean hasChangedSince(long position) {
    return applyDirectory(listing -> listing.getRevision() > position, _ -> false);
  }

  /**
   * Returns {@code row} with the accounts of {@code recorded} if an earlier directory may have
   * routed it so, and otherwise {@code row}.
   */
  Instruction restoreAccounts(Instruction row, TransferReceipt recorded) {
    Route route = row.route();
    if (route == null) {
      return row;
    }
    Transfer transfer = recorded.getTransfer();
    boolean hasRecordedPayee =
        route.payee().hasAccount() || row.transfer().payeeAccount() == transfer.payeeAccount();
    try {
      return applyDirectory(
          listing -> {
            // A message's details hash covers the accounts to which it was routed.
            boolean hasHash = transfer.detailsHash() != null;
            boolean hasChanged = listing.getRevision() > recorded.getPosition();
            DirectoryEntry payee = hasRecordedPayee ? null : route.payee().findBank(listing);
            boolean mayBePayee =
                hasRecordedPayee
                    || (payee == null
                        ? hasHash
                            && ((hasChanged && !FileTag.hasOtherAgents(route, transfer))
                                || CreditTransferParser.isDetail(route.payee().getAgentElement()))
                        : mayHavePaidBank(recorded, payee.bankId(), listing));
            return mayBePayee && (hasHash || hasChanged)
                ? row.withAccounts(
                    route.payer().selectAccount(transfer.payerAccount()),
                    route.payee().selectAccount(transfer.payeeAccount()))
                : row;
          },
          route.payee()::hasUnlistedAgent);
    } catch (RefusalException _) {
      return row;
    }
  }

  /**
   * The entry of a failed payment, or of one with a credit copy, does not name the payee's bank.
   */
  private static boolean mayHavePaidBank(TransferReceipt recorded, int bankId, Directory listing) {
    TransferEntry entry = recorded.getEntry();
    return (PaymentResolver.hasTakenEffect(recorded) && !entry.hasCreditCopy())
        ? entry.getPayeeBankId() == bankId
        : listing
            .findEntryByAccount(entry.transfer().payeeAccount())
            .map(owner -> owner.bankId() == bankId)
            .orElse(true);
  }

  /** Throws {@link RefusalException} if {@code side} names another bank than {@code bankId}. */
  void requireBank(Route.Side side, int bankId) {
    boolean _ =
        applyDirectory(
            listing -> {
              side.requireBank(listing, bankId);
              return true;
            },
            side::hasUnlistedAgent);
  }

  /** Throws {@link RefusalException} unless the directory lists {@code side}. */
  int getBankId(Route.Side side) {
    return applyDirectory(
        listing ->
            Optional.ofNullable(side.findBank(listing))
                .orElseThrow(() -> side.createUnlistedRefusal(TransactionStatus.State.UNRESOLVED))
                .bankId(),
        side::hasUnlistedAgent);
  }

  private synchronized <T> T applyDirectory(
      Function<Directory, T> resolver, Predicate<Directory> reliesOnAbsence) {
    if (directory == null) {
      directory = readDirectory(() -> ledger.readDirectory(/* mustBeCurrent= */ false));
    }
    T result;
    try {
      result = resolver.apply(directory);
    } catch (RefusalException refusal) {
      if (isCurrent) {
        throw refusal;
      }
      directory = readDirectory(() -> ledger.readDirectory(/* mustBeCurrent= */ true));
      isCurrent = true;
      return resolver.apply(directory);
    }
    if (isCurrent || isConfirmed || !reliesOnAbsence.test(directory)) {
      return result;
    }
    directory = readDirectory(ledger::confirmDirectory);
    isConfirmed = true;
    return applyDirectory(resolver, reliesOnAbsence);
  }

  private Directory readDirectory(Supplier<Directory> reader) {
    if (readFailure != null) {
      throw readFailure;
    }
    try {
      return reader.get();
    } catch (CompletionException | CommandFailure failure) {
      readFailure = failure;
      throw failure;
    }
  }
}
