package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.receipt.ClosedDay;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DayReadTest extends ScriptedTestBase {
  private static final LocalDate DATE = LocalDate.of(2027, 1, 7);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneVoterNeitherMovesNorDeniesTheClosingPosition(boolean isDenial) {
    BankClient bank = openBankWithSixEntries();
    ScriptedReplica liar = getPreferredVoter();
    ServerFrame lie =
        isDenial
            ? createFailure(ErrorCode.DAY_NOT_CLOSED)
            : ServerFrame.newBuilder()
                .setStatement(liar.signStatement(new ClosedDay(0, 0, DATE, 1, 3)))
                .build();
    Deque<ServerFrame> lies = new ArrayDeque<>(List.of(lie));
    liar.overrideCalls(call -> call.hasGetClosedDay() ? lies.poll() : null);

    assertThat(await(bank.getClosedDay(DATE)).value().endPosition()).isEqualTo(5);
    assertThat(lies).isEmpty();
  }

  @Test
  void doesNotCallADayOpenThatLaggingVotersAreAboutToClose() {
    BankClient bank = openBankWithSixEntries();
    denyClosedDays();

    CompletableFuture<Verified<ClosedDay>> day = bank.getClosedDay(DATE);
    scheduler.advance(Duration.ofMillis(100));
    getHome().getVoters().forEach(voter -> voter.overrideCalls(call -> null));

    assertThat(await(day).value().endPosition()).isEqualTo(5);
  }

  @Test
  void reportsADayThatIsStillOpenAfterTheNextCut() {
    BankClient bank = openBankWithSixEntries();
    denyClosedDays();

    assertFails(bank.getClosedDay(DATE), ErrorCode.DAY_NOT_CLOSED);
    assertFails(bank.getDayStatement(PAYER, DATE.plusYears(1), 0, 0), ErrorCode.DAY_NOT_CLOSED);
  }

  @Test
  void pageOfLargeEntriesEndsAtItsByteLimit() {
    BankClient bank = openActiveBank();
    recordLargeEntries(300);
    await(bank.getCheckpoint());

    DayStatement statement = await(bank.getDayStatement(PAYER, DATE, 0, 300)).value();

    assertThat(statement.entries()).hasSizeBetween(120, 140);
    assertThat(statement.hasLaterEntries()).isTrue();
  }

  private void denyClosedDays() {
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call -> call.hasGetClosedDay() ? createFailure(ErrorCode.DAY_NOT_CLOSED) : null);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'', true",
    "2 3 4, true",
    "1 2 4, true",
    "0 1 2, true",
    "1 2 3 4 5, true",
    "1 1 2, true",
    "1 2, false"
  })
  void falsePageChangesNoStatement(String pagePositions, boolean isInvalid) {
    BankClient bank = openBankWithSixEntries();
    List<Long> positions =
        Stream.of(pagePositions.split(" "))
            .filter(text -> !text.isEmpty())
            .map(Long::valueOf)
            .toList();
    Deque<ServerFrame> lies =
        new ArrayDeque<>(
            List.of(
                ServerFrame.newBuilder()
                    .setEntries(network.proveEntries(getHome(), 6, 0, 6, positions))
                    .build()));
    getHome()
        .getVoters()
        .forEach(
            voter -> voter.overrideCalls(call -> call.hasScanStatement() ? lies.poll() : null));

    DayStatement statement = await(bank.getDayStatement(PAYER, DATE, 0, 10)).value();

    assertThat(statement.entries())
        .extracting(TransferReceipt::getPosition)
        .containsExactly(1L, 2L, 3L, 4L);
    assertThat(statement.openingBalance()).isEqualTo(-1);
    assertThat(statement.closingBalance()).isEqualTo(-5);
    assertThat(statement.hasLaterEntries()).isFalse();
    assertThat(lies).isEmpty();
    assertThat(events.contains("invalid_reply")).isEqualTo(isInvalid);
  }

  private BankClient openBankWithSixEntries() {
    BankClient bank = openActiveBank();
    IntStream.range(0, 5).forEach(index -> network.recordTransfer(BANK_ID, createTransfer(1)));
    await(bank.getCheckpoint());
    return bank;
  }
}
