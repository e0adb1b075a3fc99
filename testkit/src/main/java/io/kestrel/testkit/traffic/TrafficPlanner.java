package io.kestrel.testkit.traffic;

import io.kestrel.testkit.history.AnsweredRead;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.history.SubmissionTable.Kind;
import io.kestrel.testkit.history.TransferFields;
import io.kestrel.testkit.workload.RateCurve;
import io.kestrel.testkit.workload.Traffic;
import io.kestrel.testkit.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Plans each region's submissions and reads before the run, so that generating them costs nothing
 * while latency is measured. Regions are independent of each other. Thread-safe.
 */
public final class TrafficPlanner {
  private final Workload workload;
  private final Traffic traffic;
  private final BankDirectory banks;
  private final TransferGenerator generator;
  private final PreloadedHistory preloaded;

  public TrafficPlanner(Workload workload) {
    this.workload = workload;
    traffic = workload.traffic();
    banks = new BankDirectory(workload.population(), traffic.regionShares());
    generator = new TransferGenerator(workload, banks);
    preloaded = new PreloadedHistory(workload, generator);
  }

  public BankDirectory getBanks() {
    return banks;
  }

  public PreloadedHistory getPreloadedHistory() {
    return preloaded;
  }

  /** Returns the expected number of submissions of all regions and kinds. */
  public double estimateSubmissionCount() {
    return getSubmissionsPerNewTransfer()
        * traffic.rate().integrateBetween(-workload.warmupSeconds(), workload.durationSeconds());
  }

  public SubmissionTable planSubmissions(int region) {
    long[] times =
        PoissonArrivals.generateMicros(
            workload,
            traffic.rate(),
            traffic.regionShares().get(region) * getSubmissionsPerNewTransfer(),
            createRandom(Seeds.Purpose.ARRIVALS, region));
    SubmissionTable table = new SubmissionTable(workload.getAllRegions().get(region), times);
    RandomGenerator random = createRandom(Seeds.Purpose.SUBMISSION_KINDS, region);
    for (int row = 0; row < times.length; row++) {
      Kind kind = drawKind(random);
      TransferFields original =
          kind == Kind.NEW ? null : findOriginal(region, table, times, row, random);
      if (original == null) {
        table.setSubmission(row, Kind.NEW, generator.generateTransfer(region, row, times[row]));
      } else if (kind == Kind.RETRY) {
        table.setSubmission(row, kind, original);
      } else {
        table.setSubmission(row, kind, original.replaceAmount(original.amount() + 1));
      }
    }
    return table;
  }

  public List<ScheduledRead> planReads(int region) {
    RandomGenerator random = createRandom(Seeds.Purpose.READS, region);
    RateCurve rate = RateCurve.createConstant(traffic.readsPerSecond());
    AnsweredRead.Kind[] kinds = AnsweredRead.Kind.values();
    List<ScheduledRead> reads = new ArrayList<>();
    for (long time :
        PoissonArrivals.generateMicros(workload, rate, traffic.readShares().get(region), random)) {
      int bankId = generator.drawPayerBankId(region, random);
      int currencyIndex = random.nextInt(workload.population().currencies().size());
      long accountId = generator.drawAccount(bankId, currencyIndex, random);
      reads.add(new ScheduledRead(time, kinds[reads.size() % kinds.length], bankId, accountId));
    }
    return reads;
  }

  private double getSubmissionsPerNewTransfer() {
    return 1 + traffic.retryShare() + traffic.conflictShare();
  }

  private Kind drawKind(RandomGenerator random) {
    double point = random.nextDouble(getSubmissionsPerNewTransfer());
    if (point < 1) {
      return Kind.NEW;
    }
    return point < 1 + traffic.retryShare() ? Kind.RETRY : Kind.CONFLICT;
  }

  /** Returns the earlier transfer that {@code row} repeats, or null if none is old enough yet. */
  private @Nullable TransferFields findOriginal(
      int region, SubmissionTable table, long[] times, int row, RandomGenerator random) {
    boolean hasPreloaded = preloaded.getCount(region) > 0;
    double elapsedMicros = (double) (times[row] - times[0]);
    double minAge = traffic.retryAgeSeconds().min() * 1e6;
    double maxAge = traffic.retryAgeSeconds().max() * 1e6;
    if (!hasPreloaded) {
      if (row == 0 || minAge > elapsedMicros) {
        return null;
      }
      maxAge = Math.min(maxAge, elapsedMicros);
    }
    long time = times[row] - (long) (minAge + random.nextDouble() * (maxAge - minAge));
    int searchResult = Arrays.binarySearch(times, 0, row, time);
    int originalRow = searchResult >= 0 ? searchResult : -searchResult - 2;
    while (originalRow >= 0 && table.getKind(originalRow) != Kind.NEW) {
      originalRow--;
    }
    return originalRow >= 0
        ? table.getTransfer(originalRow)
        : preloaded.findTransferAt(region, time);
  }

  private RandomGenerator createRandom(Seeds.Purpose purpose, int region) {
    return Seeds.createRandom(workload.seed(), purpose, region, 0);
  }
}
