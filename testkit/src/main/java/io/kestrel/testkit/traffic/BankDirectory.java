package io.kestrel.testkit.traffic;

import io.kestrel.protocol.transfer.CurrencyCodes;
import io.kestrel.testkit.history.AccountRules;
import io.kestrel.testkit.history.TransferFields;
import io.kestrel.testkit.workload.Population;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * Numbers a population's banks and accounts from 1. Each region has a contiguous range of banks,
 * and each bank a contiguous range of accounts. One more bank, the issuer, is at home in the first
 * region and owns the last accounts, the only ones with a credit limit.
 */
public final class BankDirectory implements AccountRules {
  /** An upper bound on the opening balance; with it, every amount is exact in a JSON number. */
  static final long MAX_FUNDING_AMOUNT = 100_000_000_000_000L;

  private static final long ISSUER_CREDIT_LIMIT = 1L << 61;
  private static final long SAMPLE_FUNDING_AMOUNT = 100_000_000;

  private final Population population;
  private final int[] currencyCodes;
  private final int[] firstBankIds;
  private final long maxFundingAmount;

  /** Gives each region with a share one bank, and the others in proportion to the shares. */
  public BankDirectory(Population population, List<Double> regionShares) {
    this(population, regionShares, MAX_FUNDING_AMOUNT);
  }

  private BankDirectory(Population population, List<Double> regionShares, long maxFundingAmount) {
    this.maxFundingAmount = maxFundingAmount;
    this.population = population;
    currencyCodes = population.currencies().stream().mapToInt(CurrencyCodes::parse).toArray();
    int[] bankCounts = regionShares.stream().mapToInt(share -> share > 0 ? 1 : 0).toArray();
    for (int assigned = Arrays.stream(bankCounts).sum(); assigned < getBankCount(); assigned++) {
      int maxDeficitRegion = 0;
      for (int region = 1; region < bankCounts.length; region++) {
        if (regionShares.get(region) * getBankCount() - bankCounts[region]
            > regionShares.get(maxDeficitRegion) * getBankCount() - bankCounts[maxDeficitRegion]) {
          maxDeficitRegion = region;
        }
      }
      bankCounts[maxDeficitRegion]++;
    }
    firstBankIds = new int[bankCounts.length + 1];
    firstBankIds[0] = 1;
    for (int region = 0; region < bankCounts.length; region++) {
      firstBankIds[region + 1] = firstBankIds[region] + bankCounts[region];
    }
  }

  /** Returns two banks per region, each with one account of 1,000,000.00 in EUR and one in USD. */
  public static BankDirectory createSample(int regionCount) {
    return new BankDirectory(
        new Population(2 * regionCount, 1, List.of("EUR", "USD"), 0, 0),
        Collections.nCopies(regionCount, 1.0 / regionCount),
        SAMPLE_FUNDING_AMOUNT);
  }

  public Population getPopulation() {
    return population;
  }

  public int getRegionCount() {
    return firstBankIds.length - 1;
  }

  /** Returns the number of banks, without the issuer. */
  public int getBankCount() {
    return population.bankCount();
  }

  public int getBankCount(int regionIndex) {
    return firstBankIds[regionIndex + 1] - firstBankIds[regionIndex];
  }

  public int getFirstBankId(int regionIndex) {
    return firstBankIds[regionIndex];
  }

  public BitSet getBankIds(int regionIndex) {
    BitSet bankIds = new BitSet();
    bankIds.set(firstBankIds[regionIndex], firstBankIds[regionIndex + 1]);
    return bankIds;
  }

  public int getIssuerBankId() {
    return getBankCount() + 1;
  }

  public String getBankName(int bankId) {
    return bankId == getIssuerBankId() ? "issuer" : "bank-" + bankId;
  }

  public int getHomeRegionIndex(int bankId) {
    for (int region = 0; region < getRegionCount(); region++) {
      if (bankId < firstBankIds[region + 1]) {
        return region;
      }
    }
    return 0;
  }

  public long getAccountId(int bankId, int currencyIndex, int accountIndex) {
    long group = (long) (bankId - 1) * currencyCodes.length + currencyIndex;
    return group * population.accountsPerBank() + accountIndex + 1;
  }

  public int getOwnerBankId(long accountId) {
    return (int) ((accountId - 1) / currencyCodes.length / population.accountsPerBank()) + 1;
  }

  /** Returns the number of accounts, without the issuer's. */
  public int getCustomerAccountCount() {
    return getBankCount() * population.accountsPerBank() * currencyCodes.length;
  }

  @Override
  public int getAccountCount() {
    return getIssuerBankId() * population.accountsPerBank() * currencyCodes.length;
  }

  @Override
  public int getCurrencyCode(long accountId) {
    return currencyCodes[getCurrencyIndex(accountId)];
  }

  @Override
  public long getCreditLimit(long accountId) {
    return accountId > getCustomerAccountCount() ? ISSUER_CREDIT_LIMIT : 0;
  }

  /** Returns the issuer's transfer that gives {@code accountId} its opening balance. */
  public TransferFields createFundingTransfer(long accountId) {
    return new TransferFields(
        getIssuerBankId(),
        0,
        accountId,
        getAccountId(getIssuerBankId(), getCurrencyIndex(accountId), 0),
        accountId,
        Math.min(maxFundingAmount, ISSUER_CREDIT_LIMIT / getCustomerAccountCount()),
        getCurrencyCode(accountId),
        0);
  }

  private int getCurrencyIndex(long accountId) {
    return (int) ((accountId - 1) / population.accountsPerBank() % currencyCodes.length);
  }
}
