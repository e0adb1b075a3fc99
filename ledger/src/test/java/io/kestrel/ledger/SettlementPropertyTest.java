package io.kestrel.ledger;

import static io.kestrel.ledger.SettlementDriver.BANK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.AccountState;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.entry.BalanceChanges;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryKeys;
import io.kestrel.protocol.entry.Returns;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares random operations with {@link SettlementModel}, across snapshots, and replays them. */
class SettlementPropertyTest {
  private static final List<Long> ACCOUNTS = List.of(0L, 1L, 2L, 10L, 11L, 12L, 20L, 21L, 22L);

  private final SettlementDriver banks = new SettlementDriver(Rules.LATEST);
  private final LedgerDriver driver = banks.driver;
  private final Ledger ledger = banks.ledger;
  private final SettlementModel model = new SettlementModel();
  private final List<Long> reservationPositions = new ArrayList<>();
  private final List<Long> paymentPositions = new ArrayList<>();
  private final Map<Long, TransferEntry> lastReturns = new HashMap<>();
  private final Map<Long, Long> returnedAmounts = new HashMap<>();
  private final ReservationDeadlines deadlines = new ReservationDeadlines();
  private SplittableRandom random = new SplittableRandom(0);

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 30));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void executesAsTheModelDoes(long seed) {
    random = new SplittableRandom(seed);
    banks.runCommand(
        new RegistryOperation.LimitBank(
            SettlementModel.LIMITED_BANK_ID,
            "EUR",
            Long.MAX_VALUE,
            SettlementModel.MAX_DAILY_AMOUNT));
    for (int step = 0; step < 400; step++) {
      switch (random.nextInt(16)) {
        case 0, 1 -> runPayment();
        case 2, 3, 4, 5 -> runReservation();
        case 6, 7, 8 -> runAnswer();
        case 9, 10 -> runGroup();
        case 11, 12 -> runReturn();
        case 13 ->
            advanceTime(random.nextInt(8) == 0 ? TimeUnit.HOURS.toMillis(15) : random.nextInt(3));
        case 14 -> changeAccountState();
        default ->
            ledger.restore(
                ByteReader.decode(ledger.captureSnapshot().toBytes(), LedgerSnapshot::decode));
      }
      for (long account : ACCOUNTS) {
        assertThat(driver.getAccount(account).balance()).isEqualTo(model.getBalance(account));
        assertThat(driver.getAccount(account).heldAmount()).isEqualTo(model.getHeldAmount(account));
      }
      if (step % 3 == 0) {
        assertDeltasReproduceDeadlines();
      }
    }
    advanceTime(TimeUnit.DAYS.toMillis(2));
    assertEachKeyIsRecordedOnce();
    ACCOUNTS.forEach(this::assertStatementSumsToBalance);
    driver.assertReproducible();
  }

  private void assertDeltasReproduceDeadlines() {
    deadlines.applyDelta(ledger.takeReservationDelta());
    for (long position : reservationPositions) {
      Reservation open = ledger.findReservation(position);
      assertThat(deadlines.findDeadlineMillis(position))
          .isEqualTo(open == null ? ReservationDeadlines.NOT_OPEN : open.deadlineMillis());
    }
  }

  private void runPayment() {
    Group.Leg leg = drawLeg();
    int bankId = drawSubmitter(leg.payerAccount());
    if (assertOutcome(
        bankId,
        banks.createPayment(leg.payerAccount(), leg.payeeAccount(), leg.amount()),
        model.settleLegs(Set.of(bankId), List.of(leg), getDay()))) {
      paymentPositions.add(ledger.getSize() - 1);
    }
  }

  private void runReservation() {
    Group.Leg leg = drawLeg();
    int bankId = drawSubmitter(leg.payerAccount());
    long durationMillis = random.nextInt(4) == 0 ? TimeUnit.DAYS.toMillis(1) : random.nextInt(6);
    var hold =
        new SettlementModel.Hold(
            leg.payerAccount(),
            leg.payeeAccount(),
            leg.amount(),
            driver.timestampMillis + durationMillis,
            getDay());
    long position = ledger.getSize();
    if (assertOutcome(
        bankId,
        banks.createReservation(
            leg.payerAccount(), leg.payeeAccount(), leg.amount(), durationMillis),
        model.openHold(bankId, hold, position))) {
      reservationPositions.add(position);
    }
  }

  private void runAnswer() {
    if (!reservationPositions.isEmpty()) {
      long position = drawRecent(reservationPositions);
      TransferEntry reservation = (TransferEntry) driver.getEntry(position);
      int bankId = drawSubmitter(reservation.transfer().payeeAccount());
      if (random.nextInt(3) == 0) {
        assertOutcome(
            bankId,
            reservation.createRejection(position, banks.createId()),
            model.endHold(bankId, position, null));
      } else {
        long amount =
            reservation.transfer().amount() - (random.nextBoolean() ? 0 : random.nextInt(-2, 20));
        assertOutcome(
            bankId,
            reservation.createCommit(position, banks.createId(), amount),
            model.endHold(bankId, position, amount));
      }
    }
  }

  private void runGroup() {
    List<Group.Leg> legs = Stream.generate(this::drawLeg).limit(random.nextInt(1, 6)).toList();
    int bankId = random.nextInt(BANK_COUNT);
    Set<Integer> signerBankIds = new TreeSet<>(List.of(0, 1, 2));
    signerBankIds.remove(random.nextInt(3 * BANK_COUNT));
    Transfer group = banks.createGroup(bankId, signerBankIds, legs);
    signerBankIds.add(bankId);
    assertOutcome(bankId, group, model.settleLegs(signerBankIds, legs, getDay()));
  }

  private void runReturn() {
    if (!paymentPositions.isEmpty()) {
      long position = drawRecent(paymentPositions);
      TransferEntry original = (TransferEntry) driver.getEntry(position);
      int bankId = original.getPayeeBankId();
      long amount = random.nextInt(30);
      Transfer refund =
          Returns.createReturn(
              banks.createId(), amount, new byte[0], position, original, lastReturns.get(position));
      assertThat(Returns.findMismatch(bankId, refund, original, lastReturns.get(position)))
          .isNull();
      boolean isExpected =
          returnedAmounts.getOrDefault(position, 0L) + amount <= original.transfer().amount()
              && model.settleLegs(
                  Set.of(bankId),
                  List.of(
                      SettlementDriver.createLeg(
                          original.transfer().payeeAccount(),
                          original.transfer().payerAccount(),
                          amount)),
                  getDay());
      if (assertOutcome(bankId, refund, isExpected)) {
        returnedAmounts.merge(position, amount, Long::sum);
      }
      lastReturns.put(position, (TransferEntry) driver.getEntry(ledger.getSize() - 1));
    }
  }

  private void advanceTime(long millis) {
    banks.advanceTime(millis);
    assertThat(banks.executeEmptyCut())
        .map(entry -> Objects.requireNonNull(entry.transfer().findReservation()).position())
        .isEqualTo(model.expireHolds(driver.timestampMillis));
  }

  private void changeAccountState() {
    long account = ACCOUNTS.get(random.nextInt(ACCOUNTS.size()));
    AccountState state =
        random.nextInt(3) > 0
            ? AccountState.OPEN
            : AccountState.values()[random.nextInt(AccountState.values().length)];
    assertThat(banks.runCommand(new RegistryOperation.SetAccountState(account, state)).isSuccess())
        .isEqualTo(model.setState(account, state));
  }

  private boolean assertOutcome(int bankId, Transfer transfer, boolean isSuccessExpected) {
    assertThat(banks.executeTransfers(bankId, transfer))
        .allMatch(
            entry -> entry.result().isSuccess() == isSuccessExpected,
            "isSuccess=" + isSuccessExpected);
    return isSuccessExpected;
  }

  private void assertEachKeyIsRecordedOnce() {
    assertThat(
            driver.entries.stream().flatMap(entry -> EntryKeys.listKeys(entry).stream()).toList())
        .doesNotHaveDuplicates()
        .containsAll(
            reservationPositions.stream().map(TransferKey::createReservationEndKey).toList());
    assertThat(reservationPositions).isNotEmpty();
  }

  private void assertStatementSumsToBalance(long account) {
    long balance = 0;
    long heldAmount = 0;
    for (long position = driver.getAccount(account).lastPosition();
        position != Entry.NO_POSITION; ) {
      BalanceChanges changes = BalanceChanges.compute(driver.entries.get((int) position));
      balance += changes.getBalanceChange(account);
      heldAmount += changes.getHeldChange(account);
      position =
          ((TransferEntry) driver.getEntry(position)).getPreviousInStatement(position, account);
    }
    assertThat(balance).isEqualTo(model.getBalance(account));
    assertThat(heldAmount).isZero();
  }

  private Group.Leg drawLeg() {
    boolean isDollar = random.nextInt(4) == 0;
    long payerAccount = drawAccount(isDollar);
    long payeeAccount = drawAccount(isDollar ^ (random.nextInt(30) == 0));
    return SettlementDriver.createLeg(
        payerAccount,
        payeeAccount == payerAccount ? drawAccount(isDollar) : payeeAccount,
        random.nextInt(80));
  }

  private long drawAccount(boolean isDollar) {
    return 10L * random.nextInt(BANK_COUNT) + (isDollar ? 2 : random.nextInt(2));
  }

  private int drawSubmitter(long account) {
    return random.nextInt(10) == 0 ? random.nextInt(BANK_COUNT) : (int) (account / 10);
  }

  private long drawRecent(List<Long> positions) {
    return positions.get(random.nextInt(Math.max(0, positions.size() - 4), positions.size()));
  }

  private long getDay() {
    return TimeUnit.MILLISECONDS.toDays(driver.timestampMillis);
  }
}
