package io.kestrel.ledger;

import static io.kestrel.ledger.LedgerDriver.createAdmission;
import static io.kestrel.ledger.LedgerDriver.getPublicKey;
import static io.kestrel.protocol.entry.ResultCode.BALANCE_OVERFLOW;
import static io.kestrel.protocol.entry.ResultCode.BANK_SUSPENDED;
import static io.kestrel.protocol.entry.ResultCode.CREDIT_LIMIT_BELOW_DEBT;
import static io.kestrel.protocol.entry.ResultCode.CURRENCY_MISMATCH;
import static io.kestrel.protocol.entry.ResultCode.DAILY_LIMIT_EXCEEDED;
import static io.kestrel.protocol.entry.ResultCode.INSUFFICIENT_FUNDS;
import static io.kestrel.protocol.entry.ResultCode.INVALID_AMOUNT;
import static io.kestrel.protocol.entry.ResultCode.KEY_REVOKED;
import static io.kestrel.protocol.entry.ResultCode.OK;
import static io.kestrel.protocol.entry.ResultCode.PAYER_ACCOUNT_NOT_OWNED;
import static io.kestrel.protocol.entry.ResultCode.SAME_ACCOUNT;
import static io.kestrel.protocol.entry.ResultCode.TRANSFER_LIMIT_EXCEEDED;
import static io.kestrel.protocol.entry.ResultCode.UNKNOWN_BANK;
import static io.kestrel.protocol.entry.ResultCode.UNKNOWN_KEY;
import static io.kestrel.protocol.entry.ResultCode.UNKNOWN_PAYEE_ACCOUNT;
import static io.kestrel.protocol.entry.ResultCode.UNKNOWN_PAYER_ACCOUNT;
import static io.kestrel.protocol.entry.ResultCode.WRONG_REGION;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.command.AccountState;
import io.kestrel.protocol.command.RegistryOperation.AddBankKey;
import io.kestrel.protocol.command.RegistryOperation.LimitBank;
import io.kestrel.protocol.command.RegistryOperation.OpenAccounts;
import io.kestrel.protocol.command.RegistryOperation.ResumeBank;
import io.kestrel.protocol.command.RegistryOperation.RevokeBankKey;
import io.kestrel.protocol.command.RegistryOperation.SetCreditLimit;
import io.kestrel.protocol.command.RegistryOperation.SuspendBank;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.RequestSignature;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferLayout;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TransferTest {
  private static final long ISSUER = 1;

  private final LedgerDriver driver = new LedgerDriver(4);

  /** Bank 1 has the issuer and accounts 10-11; bank 2 has 20-21, with credit, and 22 in dollars. */
  TransferTest() {
    driver.runCommand(
        Scope.NETWORK,
        createAdmission(1, 0),
        createAdmission(2, 1),
        new OpenAccounts(1, ISSUER, 1, "EUR", Long.MAX_VALUE),
        new OpenAccounts(1, 10, 2, "EUR", 0),
        new OpenAccounts(2, 20, 2, "EUR", 50),
        new OpenAccounts(2, 22, 1, "USD", 0));
  }

  @Test
  void settlesUpToTheCreditLimit() {
    assertThat(driver.runTransfer(1, ISSUER, 20, 100)).isEqualTo(OK);
    assertThat(driver.runTransfer(2, 20, 10, 151)).isEqualTo(INSUFFICIENT_FUNDS);
    assertThat(driver.runTransfer(2, 20, 10, 150)).isEqualTo(OK);

    assertThat(driver.getAccount(20))
        .isEqualTo(new Account(20, 2, "EUR", -50, 50, 3, 0, AccountState.OPEN));
    assertThat(driver.getAccount(10).balance()).isEqualTo(150);
    assertThat(driver.runCommand(Scope.NETWORK, new SetCreditLimit(20, 49)))
        .isEqualTo(CREDIT_LIMIT_BELOW_DEBT);
    assertThat(driver.runCommand(Scope.NETWORK, new SetCreditLimit(20, 51))).isEqualTo(OK);
    assertThat(driver.runTransfer(2, 20, 10, 1)).isEqualTo(OK);
  }

  @Test
  void recordsOneResultPerCauseAndMovesNothing() {
    Transfer valid = driver.createTransfer(ISSUER, 20, 1);
    assertThat(driver.runTransfer(0, 9, 0, valid)).isEqualTo(UNKNOWN_BANK);
    assertThat(driver.runTransfer(1, 1, 0, valid)).isEqualTo(WRONG_REGION);
    assertThat(driver.runTransfer(0, 1, 1, valid)).isEqualTo(UNKNOWN_KEY);
    assertThat(driver.runTransfer(1, 99, 20, 1)).isEqualTo(UNKNOWN_PAYER_ACCOUNT);
    assertThat(driver.runTransfer(1, 20, 10, 1)).isEqualTo(PAYER_ACCOUNT_NOT_OWNED);
    assertThat(driver.runTransfer(1, ISSUER, 20, 0)).isEqualTo(INVALID_AMOUNT);
    assertThat(driver.runTransfer(1, ISSUER, 20, Long.MIN_VALUE)).isEqualTo(INVALID_AMOUNT);
    assertThat(driver.runTransfer(1, ISSUER, ISSUER, 1)).isEqualTo(SAME_ACCOUNT);
    assertThat(driver.runTransfer(1, ISSUER, 99, 1)).isEqualTo(UNKNOWN_PAYEE_ACCOUNT);
    assertThat(driver.runTransfer(1, ISSUER, 22, 1)).isEqualTo(CURRENCY_MISMATCH);
    assertThat(driver.runTransfer(2, 22, 20, 1)).isEqualTo(CURRENCY_MISMATCH);

    driver.ledger.forEachAccount(account -> assertThat(account.balance()).isZero());
    assertThat(driver.getAccount(20).lastPosition()).isEqualTo(Entry.NO_POSITION);
    driver.assertReproducible();
  }

  @Test
  void rejectsOverflowAndAllowsTheWholeRange() {
    assertThat(driver.runTransfer(1, ISSUER, 20, Long.MAX_VALUE)).isEqualTo(OK);
    assertThat(driver.runTransfer(1, ISSUER, 21, 1)).isEqualTo(INSUFFICIENT_FUNDS);
    assertThat(driver.runTransfer(2, 21, 20, 1)).isEqualTo(BALANCE_OVERFLOW);
    // The balance plus the credit limit exceeds a long.
    assertThat(driver.runTransfer(2, 20, ISSUER, Long.MAX_VALUE)).isEqualTo(OK);
  }

  @Test
  void appliesSuspensionAndRevocationFromTheirPosition() {
    driver.runCommand(Scope.NETWORK, new SuspendBank(1));
    assertThat(driver.runTransfer(1, ISSUER, 20, 1)).isEqualTo(BANK_SUSPENDED);
    assertThat(driver.runTransfer(2, 20, 10, 1)).isEqualTo(OK);

    driver.runCommand(
        Scope.NETWORK,
        new ResumeBank(1),
        new AddBankKey(1, getPublicKey("next")),
        new RevokeBankKey(1, 0));
    assertThat(driver.runTransfer(1, ISSUER, 20, 1)).isEqualTo(KEY_REVOKED);
    assertThat(driver.runTransfer(0, 1, 1, driver.createTransfer(ISSUER, 20, 1))).isEqualTo(OK);
    assertThat(driver.ledger.listBanks())
        .filteredOn(bank -> bank.bankId() == 1)
        .extracting(bank -> bank.findKey(1))
        .containsExactly(getPublicKey("next"));
  }

  @Test
  void limitsEachTransferAndEachDay() {
    driver.runCommand(Scope.NETWORK, new LimitBank(1, "EUR", 60, 100));
    assertThat(driver.runTransfer(1, ISSUER, 20, 61)).isEqualTo(TRANSFER_LIMIT_EXCEEDED);
    assertThat(driver.runTransfer(1, 10, 20, 60)).isEqualTo(INSUFFICIENT_FUNDS);
    assertThat(driver.runTransfer(1, ISSUER, 20, 60)).isEqualTo(OK);
    assertThat(driver.runTransfer(1, ISSUER, 20, 41)).isEqualTo(DAILY_LIMIT_EXCEEDED);
    assertThat(driver.runTransfer(1, ISSUER, 20, 40)).isEqualTo(OK);
    assertThat(driver.runTransfer(2, 20, 10, 101)).isEqualTo(OK);

    driver.timestampMillis += TimeUnit.DAYS.toMillis(1);
    assertThat(driver.runTransfer(1, ISSUER, 20, 60)).isEqualTo(OK);
    driver.runCommand(Scope.NETWORK, new LimitBank(1, "EUR", LimitBank.UNLIMITED, 10));
    assertThat(driver.runTransfer(1, ISSUER, 20, 1)).isEqualTo(DAILY_LIMIT_EXCEEDED);
    driver.assertReproducible();
  }

  @Test
  void keepsTheSignatureVerifiableWithoutTheDuplicates() {
    List<Transfer> transfers =
        LongStream.range(1, 6)
            .mapToObj(amount -> driver.createTransfer(ISSUER, 20, amount))
            .toList();
    List<TransferEntry> entries =
        driver.executeRequest(
            driver.signRequest(0, 1, 0, transfers), BitSet.valueOf(new long[] {0b01001}));

    assertThat(entries).extracting(entry -> entry.transfer().amount()).containsExactly(2L, 3L, 5L);
    assertThat(entries)
        .filteredOn(entry -> entry.request() != null)
        .containsExactly(entries.getFirst());
    List<Hash> hashes =
        entries.stream()
            .map(entry -> TransferLayout.computeHash(entry.transfer().toBytes(), 0))
            .toList();
    RequestSignature request = requireNonNull(entries.getFirst().request());
    assertThat(request.isValid(driver.signing, getPublicKey("bank-1"), hashes)).isTrue();
    assertThat(request.isValid(driver.signing, getPublicKey("bank-1"), hashes.reversed()))
        .isFalse();
    driver.assertReproducible();
  }

  @Property(tries = 50)
  void conservesMoneyAndLinksCompleteLists(@ForAll long seed) {
    LedgerDriver fresh = new TransferTest().driver;
    SplittableRandom random = new SplittableRandom(seed);
    long[] numbers = {ISSUER, 10, 11, 20, 21, 22, 99};
    long[] maxAmounts = {100, 100, Long.MAX_VALUE};
    for (int step = 0; step < 100; step++) {
      fresh.runTransfer(
          random.nextInt(1, 3),
          numbers[random.nextInt(numbers.length)],
          numbers[random.nextInt(numbers.length)],
          random.nextLong(-1, maxAmounts[random.nextInt(maxAmounts.length)]));
    }

    List<Account> accounts = new ArrayList<>();
    fresh.ledger.forEachAccount(accounts::add);
    assertThat(
            accounts.stream()
                .map(account -> BigInteger.valueOf(account.balance()))
                .reduce(BigInteger::add))
        .contains(BigInteger.ZERO);
    for (Account account : accounts) {
      assertThat(account.balance()).isGreaterThanOrEqualTo(-account.creditLimit());
      assertThat(sumStatement(fresh, account)).isEqualTo(account.balance());
    }
    assertFeedIsComplete(fresh, 1);
    assertFeedIsComplete(fresh, 2);
    fresh.assertReproducible();
  }

  private static long sumStatement(LedgerDriver driver, Account account) {
    long sum = 0;
    for (long position = account.lastPosition(); position != Entry.NO_POSITION; ) {
      TransferEntry entry = (TransferEntry) driver.getEntry(position);
      Transfer transfer = entry.transfer();
      if (entry.result() == OK) {
        sum += transfer.payeeAccount() == account.number() ? transfer.amount() : -transfer.amount();
      }
      position = entry.getPreviousInStatement(position, account.number());
    }
    return sum;
  }

  private static void assertFeedIsComplete(LedgerDriver driver, int bankId) {
    long nextInFeed = driver.ledger.getLastBankPosition(bankId);
    for (long position = driver.entries.size() - 1L; position > 0; position--) {
      TransferEntry entry = (TransferEntry) driver.getEntry(position);
      boolean isCredit =
          entry.result() == OK
              && driver.getAccount(entry.transfer().payeeAccount()).bankId() == bankId;
      assertThat(entry.isInFeed(bankId)).isEqualTo(isCredit || entry.bankId() == bankId);
      if (entry.isInFeed(bankId)) {
        assertThat(nextInFeed).isEqualTo(position);
        nextInFeed = entry.getPreviousInFeed(position, bankId);
      }
    }
    assertThat(nextInFeed).isEqualTo(Entry.NO_POSITION);
  }
}
