package io.kestrel.ledger;

import io.kestrel.protocol.command.AccountState;
import io.kestrel.protocol.transfer.CurrencyCodes;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What commands had made of the banks, accounts and limits at one position. Any thread may read it.
 *
 * <p>It shares the tables' pages, and reads only the values that commands set. A command writes to
 * copies, because it keeps an image to roll back to. So the view needs no release.
 */
public final class RegistryView {
  /** An account without the values that transfers change. */
  public record AccountSettings(
      long number, int bankId, String currency, long creditLimit, AccountState state) {}

  private final List<Bank> banks;
  private final List<String> regionNames;
  private final AccountTable accounts;
  private final LimitTable limits;

  RegistryView(Registry registry, List<ClusterState> clusters) {
    this.banks = registry.banks.listBanks();
    this.regionNames = clusters.stream().map(ClusterState::getName).toList();
    this.accounts = new AccountTable(registry.accounts.rows.shareRows());
    this.limits = new LimitTable(registry.limits.rows.shareRows());
  }

  /** Returns all banks in the order of admission. */
  public List<Bank> listBanks() {
    return banks;
  }

  public String getRegionName(int clusterId) {
    return regionNames.get(clusterId);
  }

  public int getAccountCount() {
    return accounts.rows.getRowCount();
  }

  /** Returns the accounts of the selected banks in a range of the order of opening. */
  public Stream<AccountSettings> streamAccounts(
      int firstIndex, int endIndex, IntPredicate bankIdFilter) {
    return IntStream.range(firstIndex, endIndex)
        .filter(row -> bankIdFilter.test(getBankId(row)))
        .mapToObj(
            row ->
                new AccountSettings(
                    accounts.rows.getValue(row, RowTable.KEY),
                    getBankId(row),
                    CurrencyCodes.format(accounts.getCurrencyCode(row)),
                    accounts.getCreditLimit(row),
                    accounts.getState(row)));
  }

  public List<BankLimit> listLimits(IntPredicate bankIdFilter) {
    return limits.listLimits(bankIdFilter);
  }

  private int getBankId(int accountRow) {
    return banks.get(accounts.getBankRow(accountRow)).bankId();
  }
}
