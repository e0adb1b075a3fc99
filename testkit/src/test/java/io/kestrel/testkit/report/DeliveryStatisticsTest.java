package io.kestrel.testkit.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.TransferKind;
import io.kestrel.testkit.history.FeedRecord;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.history.SubmissionTable.Kind;
import io.kestrel.testkit.history.SubmissionTable.Status;
import io.kestrel.testkit.history.TransferFields;
import io.kestrel.testkit.traffic.BankDirectory;
import io.kestrel.testkit.traffic.ReservationAnswer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class DeliveryStatisticsTest {
  private static final FeedRecord.Arrivals NO_ARRIVALS =
      new FeedRecord.Arrivals(new long[0], new long[0]);

  /** Banks 1 and 2 are in Frankfurt, and 3 and 4 in Lagos. */
  private final BankDirectory directory = BankDirectory.createSample(2);

  private final SubmissionTable table =
      new SubmissionTable("frankfurt", new long[] {-1, 1_000, 2_000, 3_000, 4_000, 5_000, 6_000});

  @Test
  void measuresNewSettledCreditsInThePayeesRegionAndCountsAMissingOneAsInfinite() {
    recordTransfer(0, Kind.NEW, 3, ResultCode.OK);
    recordTransfer(1, Kind.NEW, 3, ResultCode.OK);
    recordTransfer(2, Kind.RETRY, 3, ResultCode.OK);
    recordTransfer(3, Kind.NEW, 3, ResultCode.INSUFFICIENT_FUNDS);
    recordTransfer(4, Kind.NEW, 4, ResultCode.OK);
    recordTransfer(5, Kind.NEW, 1, ResultCode.OK);
    recordTransfer(6, Kind.NEW, 1, ResultCode.OK);
    List<FeedRecord> feeds =
        List.of(
            new FeedRecord(
                3,
                new FeedRecord.Arrivals(new long[] {0, 1}, new long[] {900_000, 301_000}),
                NO_ARRIVALS),
            new FeedRecord(
                1, new FeedRecord.Arrivals(new long[] {5}, new long[] {205_000}), NO_ARRIVALS));

    assertThat(
            DeliveryStatistics.computeCredits(
                List.of("frankfurt", "lagos"), List.of(table), directory, feeds))
        .isEqualTo(
            Map.of(
                "lagos", new DeliveryStatistics(1, 1, 300.0, 300.0),
                "frankfurt", new DeliveryStatistics(2, 1, 200.0, null)));
  }

  @Test
  void timesFundedReservationsThatThePayeeIsToCommitInThePayersRegion() {
    recordReservation(0, 1, ReservationAnswer.COMMIT, ResultCode.RESERVED);
    recordReservation(1, 1, ReservationAnswer.COMMIT, ResultCode.RESERVED);
    recordReservation(2, 1, ReservationAnswer.COMMIT, ResultCode.RESERVED);
    recordReservation(3, 1, ReservationAnswer.REJECTION, ResultCode.RESERVED);
    recordReservation(4, 1, ReservationAnswer.COMMIT, ResultCode.INSUFFICIENT_FUNDS);
    recordReservation(5, 3, ReservationAnswer.COMMIT, ResultCode.RESERVED);
    recordReservation(6, 3, ReservationAnswer.COMMIT, ResultCode.RESERVED);
    table.recordStatus(6, Status.REFUSED, 0);
    FeedRecord.Arrivals commits =
        FeedRecord.Arrivals.sortByPosition(new long[] {2, 0, 1}, new long[] {602_000, 5, 901_000});
    List<FeedRecord> feeds =
        List.of(
            new FeedRecord(1, NO_ARRIVALS, commits), new FeedRecord(3, NO_ARRIVALS, NO_ARRIVALS));

    assertThat(
            DeliveryStatistics.computePayments(
                List.of("frankfurt", "lagos"), List.of(table), directory, feeds))
        .isEqualTo(
            Map.of(
                "frankfurt", new DeliveryStatistics(2, 2, 600.0, 900.0),
                "lagos", new DeliveryStatistics(2, 0, null, null)));
  }

  private void recordReservation(
      int row, int payerBankId, ReservationAnswer answer, ResultCode result) {
    long idLow = 0;
    while (ReservationAnswer.drawAnswer(ReservationAnswer.createRandom(new UUID(row, idLow)))
        != answer) {
      idLow++;
    }
    long payerAccount = directory.getAccountId(payerBankId, 0, 0);
    table.setSubmission(
        row,
        Kind.NEW,
        new TransferFields(
            payerBankId,
            row,
            idLow,
            payerAccount,
            directory.getAccountId(4, 0, 0),
            100,
            directory.getCurrencyCode(payerAccount),
            0,
            TransferKind.RESERVATION));
    table.recordReceipt(row, Status.SAVED, 0, row, result);
  }

  private void recordTransfer(int row, Kind kind, int payeeBankId, ResultCode result) {
    long payeeAccount = directory.getAccountId(payeeBankId, 0, 0);
    table.setSubmission(row, kind, directory.createFundingTransfer(payeeAccount));
    table.recordReceipt(row, Status.SAVED, 0, row, result);
  }
}
