package io.kestrel.core.api.operator;

import io.kestrel.ledger.Account;
import io.kestrel.ledger.Bank;
import io.kestrel.ledger.BankKey;
import io.kestrel.ledger.BankLimit;
import io.kestrel.ledger.RegistryView;
import io.kestrel.ledger.Suspension;
import io.kestrel.protocol.api.ListRegistry;
import io.kestrel.protocol.api.RegisteredAccount;
import io.kestrel.protocol.api.RegisteredBank;
import io.kestrel.protocol.api.RegistryPage;
import io.kestrel.protocol.receipt.FrameBytes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Builds the answers to {@link ListRegistry}. They hold no balance, which operators may not see.
 */
final class RegistryPages {
  /** A page ends once it has this many accounts, or this many keys and limits. */
  private static final int PAGE_ITEM_COUNT = 2048;

  /** Bounds the time for which one call occupies a worker. */
  private static final int MAX_SCANNED_ACCOUNT_COUNT = 1 << 17;

  private RegistryPages() {}

  static RegistryPage createPage(@Nullable Account account) {
    RegistryPage.Builder page = RegistryPage.newBuilder();
    if (account != null) {
      page.addAccounts(
          describeAccount(
              new RegistryView.AccountSettings(
                  account.number(),
                  account.bankId(),
                  account.currency(),
                  account.creditLimit(),
                  account.state())));
    }
    return page.build();
  }

  static RegistryPage createPage(RegistryView view, ListRegistry query) {
    RegistryPage.Builder page = RegistryPage.newBuilder();
    IntPredicate bankIdFilter = bankId -> !query.hasBankId() || bankId == query.getBankId();
    if (query.getAccounts()) {
      addAccounts(page, view, query.getFirstIndex(), bankIdFilter);
    } else {
      addBanks(
          page,
          view,
          query.getFirstIndex(),
          view.listBanks().stream().filter(bank -> bankIdFilter.test(bank.bankId())).toList());
    }
    return page.build();
  }

  private static void addAccounts(
      RegistryPage.Builder page, RegistryView view, int firstIndex, IntPredicate bankIdFilter) {
    int index = firstIndex;
    while (index < view.getAccountCount()
        && index - firstIndex < MAX_SCANNED_ACCOUNT_COUNT
        && page.getAccountsCount() < PAGE_ITEM_COUNT) {
      int endIndex = Math.min(index + PAGE_ITEM_COUNT, view.getAccountCount());
      view.streamAccounts(index, endIndex, bankIdFilter)
          .map(RegistryPages::describeAccount)
          .forEach(page::addAccounts);
      index = endIndex;
    }
    page.setNextIndex(index < view.getAccountCount() ? index : 0);
  }

  private static void addBanks(
      RegistryPage.Builder page, RegistryView view, int firstIndex, List<Bank> allBanks) {
    List<Bank> banks = allBanks.stream().skip(firstIndex).limit(PAGE_ITEM_COUNT).toList();
    Set<Integer> bankIds = banks.stream().map(Bank::bankId).collect(Collectors.toSet());
    Map<Integer, List<BankLimit>> limitsByBankId =
        view.listLimits(bankIds::contains).stream()
            .collect(Collectors.groupingBy(BankLimit::bankId));
    int itemCount = 0;
    for (Bank bank : banks) {
      List<BankLimit> limits = limitsByBankId.getOrDefault(bank.bankId(), List.of());
      page.addBanks(describeBank(view, bank, limits));
      itemCount += bank.keys().size() + limits.size();
      if (itemCount >= PAGE_ITEM_COUNT) {
        break;
      }
    }
    int endIndex = firstIndex + page.getBanksCount();
    page.setNextIndex(endIndex < allBanks.size() ? endIndex : 0);
  }

  private static RegisteredBank describeBank(RegistryView view, Bank bank, List<BankLimit> limits) {
    RegisteredBank.Builder description =
        RegisteredBank.newBuilder()
            .setBankId(bank.bankId())
            .setName(bank.name())
            .setHomeRegion(view.getRegionName(bank.homeClusterId()))
            .setSuspended(bank.suspended())
            .setSuspendedByRecovery(bank.suspension() == Suspension.BY_RECOVERY);
    for (BankKey key : bank.keys()) {
      description.addKeys(
          RegisteredBank.Key.newBuilder()
              .setPublicKey(FrameBytes.encode(key.publicKey()))
              .setRevoked(key.revoked()));
    }
    for (BankLimit limit : limits) {
      description.addLimits(
          RegisteredBank.Limit.newBuilder()
              .setCurrency(limit.currency())
              .setMaxTransferAmount(limit.maxTransferAmount())
              .setMaxDailyAmount(limit.maxDailyAmount()));
    }
    return description.build();
  }

  private static RegisteredAccount describeAccount(RegistryView.AccountSettings account) {
    return RegisteredAccount.newBuilder()
        .setAccountId(account.number())
        .setBankId(account.bankId())
        .setCurrency(account.currency())
        .setCreditLimit(account.creditLimit())
        .setState(account.state().getName())
        .build();
  }
}
