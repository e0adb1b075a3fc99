package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.transfer.Transfer;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/**
 * Bank 1 may pay 10 a day. It pays 6 while its home's clocks are ahead, and that home is retired.
 */
class MovedBankLimitTest {
  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);
  private static final long LIFETIME_MILLIS = 5_000;

  enum Change {
    MOVE,
    RETIREMENT,
    ACTIVATION
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "5, 365", "4, 1", "4, 365", "3, 1", "3, 365"})
  void dailyTotalResetsAtTheNewHomesMidnight(int rulesVersion, long leadDayCount) {
    SettlementDriver banks = new SettlementDriver(rulesVersion);
    banks.runCommand(new RegistryOperation.LimitBank(1, "EUR", 10, 10));
    banks.driver.timestampMillis += leadDayCount * DAY_MILLIS;
    assertThat(runPayment(banks)).isEqualTo(ResultCode.OK);
    banks.driver.timestampMillis -= leadDayCount * DAY_MILLIS;
    assertThat(banks.runCommand(new RegionOperation.RetireRegion(1, 0))).isEqualTo(ResultCode.OK);
    if (rulesVersion < Rules.V4) {
      banks.advanceTime(DAY_MILLIS);
      assertThat(runPayment(banks))
          .as("the old rules, which old ledgers need")
          .isEqualTo(ResultCode.DAILY_LIMIT_EXCEEDED);
      banks.activateLatestRules();
    }

    for (int day = 0; day < 2; day++) {
      assertThat(runPayment(banks)).isEqualTo(ResultCode.DAILY_LIMIT_EXCEEDED);
      banks.advanceTime(DAY_MILLIS);
      assertThat(runPayment(banks)).isEqualTo(ResultCode.OK);
    }
    banks.driver.assertReproducible();
  }

  @ParameterizedTest
  @CsvSource({"MOVE, 1", "MOVE, 365", "RETIREMENT, 1", "RETIREMENT, 365", "ACTIVATION, 1"})
  void commandOfARegionWithSlowClocksGivesNoSecondAllowance(Change change, long lagDayCount) {
    assertNoSecondAllowance(change == Change.ACTIVATION ? Rules.V3 : Rules.V5, change, lagDayCount);
  }

  @Test
  @ExpectedToFail(
      value = "The entries of rules version 4 lack the network's day, and must replay unchanged.",
      withExceptions = AssertionFailedError.class)
  void moveByARegionWithSlowClocksGivesNoSecondAllowanceUnderRulesVersion4() {
    assertNoSecondAllowance(Rules.V4, Change.MOVE, 1);
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "true, 365", "false, 365"})
  void expiredReservationLeavesTheCorrectedTotal(boolean isCommandTimely, long leadDayCount) {
    assertReleaseFromCorrectedTotal(Rules.V5, isCommandTimely, leadDayCount);
  }

  @Test
  @ExpectedToFail(
      value = "The entries of rules version 4 must replay unchanged.",
      withExceptions = AssertionFailedError.class)
  void expiredReservationLeavesTheCorrectedTotalUnderRulesVersion4() {
    assertReleaseFromCorrectedTotal(Rules.V4, /* isCommandTimely= */ true, 1);
  }

  /** The reservation's total is reset by the fast clocks, or by midnight after the move. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservationLeavesNoTotalThatDidNotCountIt(boolean isReservedAhead) {
    SettlementDriver banks = new SettlementDriver(Rules.V5);
    banks.runCommand(new RegistryOperation.LimitBank(1, "EUR", 10, 10));
    Transfer reservation =
        banks.createReservation(10, 20, 6, LIFETIME_MILLIS + (isReservedAhead ? DAY_MILLIS : 0));
    if (!isReservedAhead) {
      assertThat(banks.runTransfer(1, reservation)).isEqualTo(ResultCode.RESERVED);
    }
    banks.driver.timestampMillis += DAY_MILLIS;
    Transfer transferAhead = isReservedAhead ? reservation : banks.createPayment(10, 11, 6);
    assertThat(banks.runTransfer(1, transferAhead).isSuccess()).isTrue();
    banks.driver.timestampMillis -= DAY_MILLIS;
    banks.runCommand(new RegistryOperation.MoveBank(1, 2));
    if (isReservedAhead) {
      banks.advanceTime(DAY_MILLIS);
      assertThat(runPayment(banks)).isEqualTo(ResultCode.OK);
    }

    expireReservation(banks);

    assertThat(runPayment(banks)).isEqualTo(ResultCode.DAILY_LIMIT_EXCEEDED);
    banks.driver.assertReproducible();
  }

  /** If the move has a fast timestamp too, the bank's next payment corrects the day. */
  private static void assertReleaseFromCorrectedTotal(
      int rulesVersion, boolean isCommandTimely, long leadDayCount) {
    SettlementDriver banks = new SettlementDriver(rulesVersion);
    banks.runCommand(new RegistryOperation.LimitBank(1, "EUR", 10, 10));
    Transfer reservation = banks.createReservation(10, 20, 6, LIFETIME_MILLIS);
    banks.driver.timestampMillis += leadDayCount * DAY_MILLIS;
    assertThat(banks.runTransfer(1, reservation)).isEqualTo(ResultCode.RESERVED);
    long commandLeadMillis = isCommandTimely ? 0 : leadDayCount * DAY_MILLIS;
    banks.driver.timestampMillis = banks.driver.networkTimeMillis + commandLeadMillis;
    banks.runCommand(new RegistryOperation.MoveBank(1, 2));
    banks.advanceTime(-commandLeadMillis);
    assertThat(runPayment(banks)).isEqualTo(ResultCode.DAILY_LIMIT_EXCEEDED);

    expireReservation(banks);

    assertThat(runPayment(banks)).isEqualTo(ResultCode.OK);
    banks.driver.assertReproducible();
  }

  private static void assertNoSecondAllowance(int rulesVersion, Change change, long lagDayCount) {
    SettlementDriver banks = new SettlementDriver(rulesVersion);
    banks.runCommand(new RegistryOperation.LimitBank(1, "EUR", 10, 10));
    if (change == Change.ACTIVATION) {
      banks.runCommand(new RegionOperation.RetireRegion(1, 2));
    }
    banks.advanceTime(lagDayCount * DAY_MILLIS);
    runPayment(banks);

    // Region 0 orders the command, and is neither the old nor the new home.
    banks.driver.timestampMillis -= lagDayCount * DAY_MILLIS;
    switch (change) {
      case MOVE -> banks.runCommand(new RegistryOperation.MoveBank(1, 2));
      case RETIREMENT -> banks.runCommand(new RegionOperation.RetireRegion(1, 2));
      case ACTIVATION -> banks.activateLatestRules();
    }
    banks.advanceTime(lagDayCount * DAY_MILLIS);
    assertThat(banks.ledger.findBank(1).homeClusterId()).isEqualTo(2);

    assertThat(runPayment(banks)).isEqualTo(ResultCode.DAILY_LIMIT_EXCEEDED);
    banks.advanceTime(DAY_MILLIS);
    assertThat(runPayment(banks)).isEqualTo(ResultCode.OK);
    banks.driver.assertReproducible();
  }

  private static void expireReservation(SettlementDriver banks) {
    banks.advanceTime(LIFETIME_MILLIS + 1);
    banks.driver.executeBatch(2, Payload.EMPTY);
    banks.ledger.finishCut();
    assertThat(banks.ledger.getReservationCount()).isZero();
  }

  private static ResultCode runPayment(SettlementDriver banks) {
    return banks.runTransfer(1, banks.createPayment(10, 11, 6));
  }
}
