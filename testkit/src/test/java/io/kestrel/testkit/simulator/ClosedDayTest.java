package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.AccountStatement;
import io.kestrel.client.DayStatement;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.GetClosedDay;
import io.kestrel.protocol.api.GetConfigurationProofs;
import io.kestrel.protocol.api.ScanStatement;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.receipt.ClosedDay;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Days close under load, with wrong clocks, outages, restarts and a joiner. */
class ClosedDayTest extends ReviewScenario {
  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  /** A simulation starts at midnight. */
  private static final LocalDate FIRST_DATE =
      LocalDate.ofEpochDay(SimulatedProcess.START_MILLIS / DAY_MILLIS);

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 72", "0, -12", "1, 72", "1, -12"})
  void oneClustersWrongClockDoesNotMoveTheClosingPosition(int wrongClusterId, int errorHours) {
    startNetwork(4, 4, 4);
    simulation.runFor(Duration.ofSeconds(1));
    long nowMillis = getLeader(FRANKFURT).getReplica().getStatus().ordering().chainTimeMillis();
    long offsetMillis = SimulatedProcess.START_MILLIS + DAY_MILLIS - 10_000 - nowMillis;
    setClockOffset(offsetMillis);
    simulation
        .getReplicas(wrongClusterId)
        .forEach(
            replica ->
                replica.setClockOffsetMillis(offsetMillis + TimeUnit.HOURS.toMillis(errorHours)));

    simulation.runFor(Duration.ofSeconds(8));
    long sizeBeforeMidnight = simulation.getNewestLedger().getSize();
    assertThat(getErrorCode(wrongClusterId, FIRST_DATE)).isEqualTo(ErrorCode.DAY_NOT_CLOSED);
    simulation.runFor(Duration.ofSeconds(4));
    long sizeAfterMidnight = simulation.getNewestLedger().getSize();

    long endPosition = reconcileDay(FRANKFURT, FIRST_DATE).endPosition();
    assertThat(endPosition).isPositive().isBetween(sizeBeforeMidnight, sizeAfterMidnight);
    assertThat(reconcileDay(SINGAPORE, FIRST_DATE).endPosition()).isEqualTo(endPosition);
    assertThat(reconcileDay(SAO_PAULO, FIRST_DATE).endPosition()).isEqualTo(endPosition);
    assertThat(getErrorCode(wrongClusterId, FIRST_DATE.plusDays(1)))
        .isEqualTo(ErrorCode.DAY_NOT_CLOSED);
    simulation.finish(TIMEOUT);
  }

  @Test
  void idleMajorityClosesTheDayAndAPartitionedRegionDoesNotCallItOpen() {
    startNetwork(4, 4, 4);
    simulation.getBanks().stopTraffic();
    long position = saveTransfer(SAO_PAULO).getPosition();
    Cancellable partition = partitionRegion(SAO_PAULO);
    setClockOffset(DAY_MILLIS);
    simulation.runFor(Duration.ofSeconds(15));

    long endPosition = reconcileDay(FRANKFURT, FIRST_DATE).endPosition();
    assertThat(endPosition).isGreaterThan(position);
    assertThat(getErrorCode(SAO_PAULO, FIRST_DATE)).isEqualTo(ErrorCode.BEHIND);

    partition.cancel();
    measureTimeToReceipt(SAO_PAULO);
    assertThat(reconcileDay(SAO_PAULO, FIRST_DATE).endPosition()).isEqualTo(endPosition);
    simulation.finish(TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void transferOfAMinorityThatReturnsFirstAfterMidnightBelongsToTheNewDay(int regionCount) {
    startNetwork(IntStream.generate(() -> 4).limit(regionCount).toArray());
    simulation.getBanks().stopTraffic();
    int bankId = SimulatedBanks.getFirstBankId(FRANKFURT);
    saveTransfer(FRANKFURT);
    SimulatedReplica voter = simulation.getReplicas(FRANKFURT).getLast();
    runUntil(
        "no unordered batch will make the voter refuse writes",
        () -> {
          var chain = voter.getReplica().getStatus().chains().get(FRANKFURT);
          return chain.height() == chain.executedHeight();
        });
    simulation.getReplicas().forEach(replica -> replica.setPaused(true));
    setClockOffset(DAY_MILLIS);

    for (int returningId = 0; returningId < regionCount / 2; returningId++) {
      simulation.getReplicas(returningId).forEach(replica -> replica.setPaused(false));
    }
    runUntil(
        "a batch of the new day",
        () ->
            voter.getReplica().getStatus().ordering().chainTimeMillis()
                > SimulatedProcess.START_MILLIS + DAY_MILLIS);
    Transfer transfer = simulation.getBanks().createTransfer(bankId);
    FrameClient client = new FrameClient(simulation, voter).authenticateBank(bankId);
    client.startCall(
        client.createSubmit(bankId, client.getChainTimeMillis() + 60_000, List.of(transfer)));
    simulation.runFor(Duration.ofSeconds(2));
    simulation.getReplicas().forEach(replica -> replica.setPaused(false));
    simulation.runFor(Duration.ofSeconds(3));

    Outcome outcome =
        simulation.await("a receipt", simulation.getBanks().submit(bankId, transfer), TIMEOUT);
    assertThat(((Outcome.Saved) outcome).receipt().getPosition())
        .isGreaterThanOrEqualTo(reconcileDay(FRANKFURT, FIRST_DATE).endPosition());
    simulation.finish(TIMEOUT);
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "5, 0", "5, 1"})
  void transferOfAMinorityThatRestartsFirstAfterMidnightBelongsToTheNewDay(
      int regionCount, int clusterId) {
    startNetwork(IntStream.generate(() -> 4).limit(regionCount).toArray());
    simulation.getBanks().stopTraffic();
    int bankId = SimulatedBanks.getFirstBankId(clusterId);
    saveTransfer(clusterId);
    simulation.getReplicas().forEach(SimulatedReplica::kill);
    setClockOffset(DAY_MILLIS);

    for (int returningId = 0; returningId < regionCount / 2; returningId++) {
      simulation.getReplicas(returningId).forEach(SimulatedReplica::start);
    }
    SimulatedReplica voter = simulation.getReplicas(clusterId).getLast();
    runUntil(
        "a batch of the new day",
        () ->
            voter.getReplica().getStatus().ordering().chainTimeMillis()
                > SimulatedProcess.START_MILLIS + DAY_MILLIS);
    Transfer transfer = simulation.getBanks().createTransfer(bankId);
    FrameClient client = new FrameClient(simulation, voter).authenticateBank(bankId);
    client.startCall(
        client.createSubmit(bankId, client.getChainTimeMillis() + 60_000, List.of(transfer)));
    simulation.runFor(Duration.ofSeconds(2));
    simulation.getReplicas().forEach(SimulatedReplica::start);
    measureTimeToReceipt(clusterId);

    Outcome outcome =
        simulation.await("a receipt", simulation.getBanks().submit(bankId, transfer), TIMEOUT);
    assertThat(((Outcome.Saved) outcome).receipt().getPosition())
        .isGreaterThanOrEqualTo(reconcileDay(clusterId, FIRST_DATE).endPosition());
    simulation.finish(TIMEOUT);
  }

  @Test
  void joinerAndRestartedVoterStateTheSameDayAndIndexTheHistory() {
    startNetwork(4);
    simulation.getBanks().startTraffic(750);
    runUntil("history", () -> simulation.getNewestLedger().getSize() >= 2_500);
    simulation.getBanks().startTraffic(20);
    setClockOffset(DAY_MILLIS);
    simulation.runFor(LONG_OUTAGE);
    long endPosition = reconcileDay(FRANKFURT, FIRST_DATE).endPosition();

    SimulatedReplica joiner = addMember(FRANKFURT);
    setClockOffset(DAY_MILLIS);
    waitUntilVoting(joiner);
    waitUntilComplete(joiner);
    SimulatedReplica restarted = listFollowers(FRANKFURT).getFirst();
    restartReplica(restarted);
    waitUntilVoting(restarted);

    for (SimulatedReplica replica : List.of(joiner, restarted)) {
      FrameClient client = new FrameClient(simulation, replica).authenticateBank(0);
      client.makeCall(
          ClientFrame.newBuilder()
              .setGetConfigurationProofs(GetConfigurationProofs.getDefaultInstance()));
      GetClosedDay.Builder read =
          GetClosedDay.newBuilder()
              .setEpochDay((int) FIRST_DATE.toEpochDay())
              .setLedgerSize(endPosition);
      ServerFrame answer = client.makeCall(ClientFrame.newBuilder().setGetClosedDay(read));
      assertThat(client.verifyStatement(answer.getStatement(), ClosedDay::decode).endPosition())
          .isEqualTo(endPosition);
      assertThat(
              client.getErrorCode(
                  ClientFrame.newBuilder().setGetClosedDay(read.setLedgerSize(endPosition - 1))))
          .isEqualTo(ErrorCode.DAY_NOT_CLOSED);
      assertThat(
              client.getErrorCode(ClientFrame.newBuilder().setGetClosedDay(read.setEpochDay(-1))))
          .isEqualTo(ErrorCode.MALFORMED);
      assertThat(
              client.getErrorCode(
                  ClientFrame.newBuilder()
                      .setScanStatement(
                          ScanStatement.newBuilder().setAccountId(1).setEndPosition(endPosition))))
          .isEqualTo(ErrorCode.PERMISSION_DENIED);
      runUntil(
          "the index", () -> replica.getStorage().balanceIndex().getIndexedSize() >= endPosition);
    }
    assertThat(joiner.getStorage().balanceIndex().findSample(0, 0))
        .isNotNull()
        .isEqualTo(restarted.getStorage().balanceIndex().findSample(0, 0));
    simulation.finish(TIMEOUT);
  }

  private void setClockOffset(long offsetMillis) {
    simulation.getReplicas().forEach(replica -> replica.setClockOffsetMillis(offsetMillis));
  }

  /** Checks the day's statement of a region's first bank, whose account has the bank's number. */
  private ClosedDay reconcileDay(int clusterId, LocalDate date) {
    int bankId = SimulatedBanks.getFirstBankId(clusterId);
    DayStatement statement =
        simulation
            .await(
                "the statement",
                simulation
                    .getBanks()
                    .getClient(bankId)
                    .getDayStatement(bankId, date, 0, AccountStatement.MAX_ENTRY_COUNT),
                TIMEOUT)
            .value();
    assertThat(statement.hasLaterEntries()).isFalse();
    assertThat(
            statement.entries().stream().mapToLong(entry -> entry.getBalanceChange(bankId)).sum())
        .isEqualTo(statement.closingBalance() - statement.openingBalance());
    return statement.day();
  }

  private ErrorCode getErrorCode(int clusterId, LocalDate date) {
    CompletableFuture<?> read =
        simulation
            .getBanks()
            .getClient(SimulatedBanks.getFirstBankId(clusterId))
            .getClosedDay(date);
    runUntil("the answer", read::isDone);
    return ((KestrelException) read.exceptionNow()).getCode();
  }
}
