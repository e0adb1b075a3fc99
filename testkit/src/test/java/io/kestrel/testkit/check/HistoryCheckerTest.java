package io.kestrel.testkit.check;

import static io.kestrel.testkit.check.SampleRun.createReplica;
import static io.kestrel.testkit.check.SampleRun.createTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.testkit.check.SampleRun.Row;
import io.kestrel.testkit.check.Violation.Promise;
import io.kestrel.testkit.history.AnsweredRead;
import io.kestrel.testkit.history.AnsweredRead.Balance;
import io.kestrel.testkit.history.AnsweredRead.Lookup;
import io.kestrel.testkit.history.AvailabilityInterval;
import io.kestrel.testkit.history.SubmissionTable.Kind;
import io.kestrel.testkit.history.SubmissionTable.Status;
import io.kestrel.testkit.history.TransferFields;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each test alters one thing in a correct record and expects exactly that promise to be named. */
class HistoryCheckerTest {
  private static final long SECOND = 1_000_000;

  private final SampleRun run = new SampleRun();

  @Test
  void acceptsACorrectRecord() {
    run.replicas.add(createReplica(32, "root32", Map.of(), null));
    run.replicas.add(createReplica(32, "forged", Map.of("forge", 1L), null));
    addRead(SECOND, 3, "root3", new Balance(2, 100), new Lookup(7, 0, 2));
    addRead(SECOND + 1, 3, "root3", null, new Lookup(7, 5, Lookup.ABSENT));
    run.outages.add(new AvailabilityInterval(0, 30 * SECOND, Set.of("lagos"), Set.of("frankfurt")));

    assertThat(HistoryChecker.findViolations(run.toRecord())).isEmpty();
  }

  @Test
  void detectsALostTransfer() {
    run.rows.removeLast();
    assertViolation(Promise.P1, "no such entry");
  }

  @Test
  void detectsAMovedTransfer() {
    run.submissions.recordReceipt(3, Status.SAVED, 4 * SECOND, 6, ResultCode.OK);
    assertViolation(Promise.P1, "but the ledger has position=5");
  }

  @Test
  void detectsAChangedResult() {
    run.submissions.recordReceipt(3, Status.SAVED, 4 * SECOND, 5, ResultCode.INSUFFICIENT_FUNDS);
    assertViolation(Promise.P1, "result=OK");
  }

  @Test
  void detectsADivergedReplica() {
    run.replicas.add(createReplica(32, "other", Map.of(), null));
    assertViolation(Promise.P2, "ledger_root=other");
  }

  @Test
  void detectsAGap() {
    run.rows.set(31, new Row(32, EntryKind.TRANSFER, 1, ResultCode.OK, createTransfer(29)));
    assertViolation(Promise.P2, "position=32, expected 31");
  }

  @Test
  void detectsAReadOfAnotherLedger() {
    addRead(0, 5, "other", null, null);
    assertViolation(Promise.P3, "ledger_root=other");
  }

  @Test
  void detectsAReadBehindAnEarlierRead() {
    addRead(0, 9, "root9", null, null);
    addRead(1000, 8, "root8", null, null);
    assertViolation(Promise.P3, "after it had verified ledger_size=9");
  }

  @Test
  void detectsAReadBehindAnEarlierReceipt() {
    addRead(SECOND, 2, "root2", null, null);
    assertViolation(Promise.P3, "after it had verified ledger_size=3");
  }

  @Test
  void detectsALookupThatHidesARecordedTransfer() {
    addRead(0, 9, "root9", null, new Lookup(7, 0, Lookup.ABSENT));
    assertViolation(Promise.P3, "position=-1, expected 2");
  }

  @Test
  void detectsATransferRecordedTwice() {
    run.appendTransfer(createTransfer(4));
    assertThat(HistoryChecker.findViolations(run.toRecord()))
        .anyMatch(
            violation ->
                violation.promise() == Promise.P4 && violation.detail().endsWith("6 and 32"));
  }

  @Test
  void detectsAConflictReportedAsSaved() {
    run.rows.removeLast();
    run.submissions.setSubmission(29, Kind.CONFLICT, createTransfer(0).replaceAmount(101));
    run.submissions.recordReceipt(29, Status.SAVED, 30 * SECOND, 2, ResultCode.OK);
    assertViolation(Promise.P4, "has other content");
  }

  @Test
  void detectsAnEntryOfAnEndedEpoch() {
    run.rows.set(2, new Row(2, EntryKind.TRANSFER, 0, ResultCode.OK, createTransfer(0)));
    assertViolation(Promise.P5, "epoch=0, expected 1");
  }

  @Test
  void detectsACompletedChangeWithoutAnEntry() {
    run.events.add(run.events.getFirst());
    assertViolation(Promise.P5, "2 completed changes");
  }

  @Test
  void detectsARefusedTransferInTheLedger() {
    run.submissions.recordStatus(3, Status.REFUSED, 4 * SECOND);
    assertViolation(Promise.P6, "refused each time");
  }

  @Test
  void detectsAHealthyRegionThatStalls() {
    for (int row = 5; row < 16; row++) {
      run.submissions.recordReceipt(row, Status.SAVED, 16 * SECOND, row + 2, ResultCode.OK);
    }
    run.outages.add(new AvailabilityInterval(0, 30 * SECOND, Set.of("lagos"), Set.of("frankfurt")));
    assertViolation(Promise.P6, "stalled for 11000 ms");
  }

  @Test
  void detectsASubmissionWithoutAnOutcome() {
    run.submissions.recordStatus(29, Status.UNKNOWN, 90 * SECOND);

    assertViolation(Promise.P8, "has no outcome");
  }

  @Test
  void detectsARegionThatRefusesWithoutAnOutage() {
    run.outages.add(
        new AvailabilityInterval(Long.MIN_VALUE, Long.MAX_VALUE, Set.of(), Set.of("frankfurt")));
    for (int row = 29; row >= 18; row--) {
      assertThat(HistoryChecker.findViolations(run.toRecord())).isEmpty();
      run.submissions.recordStatus(row, Status.REFUSED, row * SECOND);
      run.rows.removeLast();
    }

    assertViolation(Promise.P6, "stalled for good");
  }

  @Test
  void detectsAWriteSavedWithoutAQuorum() {
    run.outages.add(new AvailabilityInterval(SECOND, 2 * SECOND, Set.of("frankfurt"), Set.of()));
    assertViolation(Promise.P6, "status=SAVED, expected REFUSED");
  }

  @Test
  void detectsAWriteHeldInsteadOfRefused() {
    for (int row = 0; row < 14; row++) {
      run.submissions.recordReceipt(row, Status.SAVED, 15 * SECOND, row + 2, ResultCode.OK);
    }
    run.outages.add(new AvailabilityInterval(0, 14 * SECOND, Set.of("frankfurt"), Set.of()));
    assertViolation(Promise.P6, "scheduled_us=10000000");
  }

  @Test
  void detectsAnOverdraft() {
    TransferFields overdraft = createTransfer(29).replaceAmount(1L << 50);
    run.submissions.setSubmission(29, Kind.NEW, overdraft);
    run.rows.removeLast();
    run.appendTransfer(overdraft);
    assertViolation(Promise.P7, "expected INSUFFICIENT_FUNDS");
  }

  @Test
  void detectsATransferThatNoBankSubmitted() {
    run.appendTransfer(createTransfer(99));
    assertViolation(Promise.P7, "no bank submitted it");
  }

  @Test
  void detectsAWrongBalance() {
    addRead(0, 4, "root4", new Balance(2, 201), null);
    assertViolation(Promise.P7, "its entries sum to 200");
  }

  @Test
  void detectsAReplicaThatDidNotCatchUp() {
    run.replicas.add(createReplica(20, "root20", Map.of(), null));
    assertViolation(Promise.P8, "did not catch up");
  }

  @Test
  void detectsAReplicaThatCrashed() {
    run.replicas.add(createReplica(20, "root20", Map.of(), "exit code 1"));
    assertViolation(Promise.P8, "exit code 1");
  }

  @Test
  void detectsACurrentReadWithoutAnotherClientsReceipt() {
    addProbe(1, 2, /* isStale= */ false);
    assertViolation(Promise.P3, "its region had issued a receipt");
  }

  @Test
  void detectsAStaleReadThatGoesBackwardAcrossARestart() {
    addProbe(1, 4, /* isStale= */ true);
    addProbe(2, 2, /* isStale= */ true);
    assertViolation(Promise.P3, "ledger_size=2 after it had verified ledger_size=4");
  }

  private void addProbe(int process, long size, boolean isStale) {
    long startMicros = 20_000_000L + process * 1_000L;
    run.reads.add(
        new AnsweredRead(
            1,
            AnsweredRead.Kind.RANGE,
            startMicros,
            startMicros,
            startMicros + 500,
            size,
            "root" + size,
            null,
            null,
            isStale,
            process));
  }

  private void addRead(long startMicros, long size, String root, Balance balance, Lookup lookup) {
    AnsweredRead.Kind kind = AnsweredRead.Kind.BALANCE;
    run.reads.add(
        new AnsweredRead(
            1,
            kind,
            startMicros,
            startMicros,
            startMicros + 500,
            size,
            root,
            balance,
            lookup,
            false,
            0));
  }

  private void assertViolation(Promise promise, String expectedDetail) {
    assertThat(HistoryChecker.findViolations(run.toRecord()))
        .singleElement()
        .satisfies(
            violation -> {
              assertThat(violation.promise()).isEqualTo(promise);
              assertThat(violation.detail()).contains(expectedDetail);
            });
  }
}
