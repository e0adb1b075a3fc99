package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Directory;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.CommandFailure;
import io.kestrel.paymentfiles.iso20022.RefusalException;
import io.kestrel.paymentfiles.iso20022.Route;
import io.kestrel.paymentfiles.iso20022.TransactionStatus;
import io.kestrel.protocol.transfer.Transfer;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the routes of one message. A cached directory may accept a route, but only a current one
 * refuses it. Thread-safe.
 */
final class RowRouter {
  private final LedgerClient ledger;
  private @Nullable Directory directory;
  private boolean isCurrent;

  /** Later transactions fail with it too, since each read would wait for a timeout. */
  private @Nullable RuntimeException readFailure;

  RowRouter(LedgerClient ledger) {
    this.ledger = ledger;
  }

  /** Returns {@code row} with its accounts, or throws {@link RefusalException}. */
  Instruction routeRow(Instruction row) {
    Route route = row.route();
    if (route == null) {
      return row;
    }
    String currency = row.transfer().currency();
    return applyDirectory(
        listing -> {
          long payerAccount = route.resolvePayerAccount(listing, ledger.getBankId(), currency);
          long payeeAccount = route.resolvePayeeAccount(listing, currency);
          if (payerAccount == payeeAccount) {
            throw new RefusalException(
                "RC01",
                "%s and %s both have account %d, expected two accounts"
                    .formatted(route.payer(), route.payee(), payerAccount));
          }
          return row.withAccounts(payerAccount, payeeAccount);
        });
  }

  /**
   * Returns {@code row} as an earlier directory routed it if it is a resend of {@code recorded}.
   * Returns null if it names another payee.
   */
  @Nullable Instruction restoreAccounts(Instruction row, TransferReceipt recorded) {
    Route route = requireNonNull(row.route());
    Transfer transfer = recorded.getTransfer();
    if (!route.payee().hasAccount() && row.transfer().payeeAccount() != transfer.payeeAccount()) {
      try {
        requireBank(route.payee(), recorded.getEntry().getPayeeBankId());
      } catch (RefusalException _) {
        return null;
      }
    }
    return row.withAccounts(
        route.payer().selectAccount(transfer.payerAccount()),
        route.payee().selectAccount(transfer.payeeAccount()));
  }

  /** Throws {@link RefusalException} if {@code side} names another bank than {@code bankId}. */
  void requireBank(Route.Side side, int bankId) {
    boolean _ =
        applyDirectory(
            listing -> {
              side.requireBank(listing, bankId);
              return true;
            });
  }

  /** Throws {@link RefusalException} unless the directory lists {@code side}. */
  int getBankId(Route.Side side) {
    return applyDirectory(
        listing ->
            Optional.ofNullable(side.findBank(listing))
                .orElseThrow(() -> side.createUnlistedRefusal(TransactionStatus.State.UNRESOLVED))
                .bankId());
  }

  private synchronized <T> T applyDirectory(Function<Directory, T> resolver) {
    if (directory == null) {
      directory = readDirectory(/* mustBeCurrent= */ false);
    }
    try {
      return resolver.apply(directory);
    } catch (RefusalException refusal) {
      if (isCurrent) {
        throw refusal;
      }
      directory = readDirectory(/* mustBeCurrent= */ true);
      isCurrent = true;
      return resolver.apply(directory);
    }
  }

  private Directory readDirectory(boolean mustBeCurrent) {
    if (readFailure != null) {
      throw readFailure;
    }
    try {
      return ledger.readDirectory(mustBeCurrent);
    } catch (CompletionException | CommandFailure failure) {
      readFailure = failure;
      throw failure;
    }
  }
}
