package io.kestrel.testkit.report;

import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.TransferKind;
import io.kestrel.testkit.history.FeedRecord;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.history.TransferFields;
import io.kestrel.testkit.traffic.BankDirectory;
import io.kestrel.testkit.traffic.ReservationAnswer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The time from transfers' scheduled arrival until a feed has delivered a verified entry for them.
 * It covers new transfers that were scheduled at 0 or later.
 *
 * @param expected the transfers for which a feed must deliver an entry
 * @param delivered those for which it did; the others have infinite latency
 */
public record DeliveryStatistics(
    long expected, long delivered, @Nullable Double p50Ms, @Nullable Double p99Ms) {
  private static final int NO_BANK = 0;

  /** Times each settled payment until it is in its payee's feed, by the payee's region. */
  static Map<String, DeliveryStatistics> computeCredits(
      List<String> regions,
      List<SubmissionTable> submissions,
      BankDirectory directory,
      List<FeedRecord> feeds) {
    return computeByRegion(
        regions,
        submissions,
        directory,
        feeds,
        FeedRecord::credits,
        (table, row) ->
            table.getStatus(row) == SubmissionTable.Status.SAVED
                    && table.getResult(row) == ResultCode.OK
                ? directory.getOwnerBankId(table.getTransfer(row).payeeAccount())
                : NO_BANK);
  }

  /**
   * Times each funded reservation that its payee is to commit until that commit is in the payer's
   * feed, by the payer's region.
   */
  static Map<String, DeliveryStatistics> computePayments(
      List<String> regions,
      List<SubmissionTable> submissions,
      BankDirectory directory,
      List<FeedRecord> feeds) {
    return computeByRegion(
        regions,
        submissions,
        directory,
        feeds,
        FeedRecord::commits,
        (table, row) -> isCommitExpected(table, row) ? table.getBankId(row) : NO_BANK);
  }

  /** Names the bank whose feed must deliver an entry for a submission, or {@link #NO_BANK}. */
  private interface RecipientFinder {
    int findBankId(SubmissionTable table, int row);
  }

  private static boolean isCommitExpected(SubmissionTable table, int row) {
    TransferFields transfer = table.getTransfer(row);
    boolean isOverdraft =
        table.getStatus(row).hasReceipt() && table.getResult(row) == ResultCode.INSUFFICIENT_FUNDS;
    return transfer.kind() == TransferKind.RESERVATION
        && !isOverdraft
        && ReservationAnswer.drawAnswer(ReservationAnswer.createRandom(transfer.getId()))
            == ReservationAnswer.COMMIT;
  }

  private static Map<String, DeliveryStatistics> computeByRegion(
      List<String> regions,
      List<SubmissionTable> submissions,
      BankDirectory directory,
      List<FeedRecord> feeds,
      Function<FeedRecord, FeedRecord.Arrivals> arrivalsOfFeed,
      RecipientFinder recipients) {
    Map<Integer, FeedRecord.Arrivals> arrivalsByBank =
        feeds.stream().collect(Collectors.toMap(FeedRecord::bankId, arrivalsOfFeed));
    Map<Integer, LongStream.Builder> latenciesByRegion = new TreeMap<>();
    for (SubmissionTable table : submissions) {
      for (int row = 0; row < table.getRowCount(); row++) {
        if (table.getScheduledMicros(row) < 0 || table.getKind(row) != SubmissionTable.Kind.NEW) {
          continue;
        }
        int bankId = recipients.findBankId(table, row);
        FeedRecord.Arrivals arrivals = arrivalsByBank.get(bankId);
        if (arrivals != null) {
          latenciesByRegion
              .computeIfAbsent(directory.getHomeRegionIndex(bankId), _ -> LongStream.builder())
              .add(computeLatencyMicros(table, row, arrivals));
        }
      }
    }
    Map<String, DeliveryStatistics> statistics = new LinkedHashMap<>();
    latenciesByRegion.forEach(
        (region, latencies) ->
            statistics.put(regions.get(region), summarizeLatencies(latencies.build().toArray())));
    return statistics;
  }

  private static long computeLatencyMicros(
      SubmissionTable table, int row, FeedRecord.Arrivals arrivals) {
    OptionalLong receivedMicros =
        table.getStatus(row).hasReceipt()
            ? arrivals.findReceivedMicros(table.getPosition(row))
            : OptionalLong.empty();
    return receivedMicros.isPresent()
        ? receivedMicros.getAsLong() - table.getScheduledMicros(row)
        : LatencySample.INFINITE;
  }

  private static DeliveryStatistics summarizeLatencies(long[] latenciesMicros) {
    long deliveredCount =
        Arrays.stream(latenciesMicros).filter(micros -> micros != LatencySample.INFINITE).count();
    LatencySample sample = new LatencySample(latenciesMicros);
    return new DeliveryStatistics(
        latenciesMicros.length,
        deliveredCount,
        sample.getPercentileMillis(500),
        sample.getPercentileMillis(990));
  }
}
