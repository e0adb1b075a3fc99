package io.kestrel.testkit.load;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.server.local.Polling;
import io.kestrel.testkit.emulation.Histograms;
import io.kestrel.testkit.history.AnsweredRead;
import io.kestrel.testkit.history.FeedRecord;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.network.ClientPool;
import io.kestrel.testkit.network.Tasks;
import io.kestrel.testkit.traffic.BankDirectory;
import io.kestrel.testkit.workload.Traffic;
import io.kestrel.testkit.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The banks of this process: one {@link LoadGenerator} per region, and their connections. */
final class ClientLoad implements BankLoad {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration CONNECT_TIMEOUT_PER_BANK = Duration.ofMillis(200);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  /** How long the SDK's deadline lies beyond the end of the traffic. */
  private static final Duration DEADLINE_MARGIN = Duration.ofMinutes(5);

  // A connection has one thread. Each rate takes about half of it.
  private static final double MAX_CONNECTION_REQUESTS_PER_SECOND = 16_000;
  private static final double MAX_CONNECTION_TRANSFERS_PER_SECOND = 70_000;
  private static final double MAX_CONNECTION_FEED_ENTRIES_PER_SECOND = 40_000;
  private static final double MAX_CONNECTION_READS_PER_SECOND = 4_000;

  /** Takes about half of a load thread if the SDK refuses each transfer on it. */
  private static final double MAX_THREAD_TRANSFERS_PER_SECOND = 200_000;

  private final BankPlan plan;
  private final BitSet bankIds;
  private final Map<Integer, SubmissionTable> tablesByRegion;
  private final ClientSettings settings;
  private final BankConnections connections;
  private final OperationSubmitter submitter;
  private final FeedTargets feedTargets;
  private final Payee payee;
  private final List<LoadGenerator> generators = new ArrayList<>();
  private final List<FeedFollower> followers = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final List<FreshnessProbe> probes = new ArrayList<>();
  private final ExecutorService backgroundThreads = Executors.newVirtualThreadPerTaskExecutor();
  private @Nullable Future<LoadRecord.Usage> usage;

  /**
   * Creates the load of {@code bankIds}, whose outcomes go to {@code tablesByRegion}.
   *
   * @param processCount how many bank processes share this machine's cores
   */
  ClientLoad(
      BankPlan plan,
      BitSet bankIds,
      int processCount,
      Map<Integer, SubmissionTable> tablesByRegion) {
    this.plan = plan;
    this.bankIds = bankIds;
    this.tablesByRegion = tablesByRegion;
    Workload workload = plan.workload();
    // With a deadline past the end of the run, the SDK retries an unknown outcome by itself.
    Duration runLength =
        Duration.ofSeconds((long) (workload.warmupSeconds() + workload.durationSeconds()));
    settings =
        ClientSettings.DEFAULT
            .withMaxTransfersPerRequest(workload.traffic().maxTransfersPerRequest())
            .withTimeout(runLength.plus(DEADLINE_MARGIN));
    int maxThreadCount =
        workload.traffic().connectionPerBank()
            ? Math.ceilDiv(Runtime.getRuntime().availableProcessors(), processCount)
            : Integer.MAX_VALUE;
    connections = new BankConnections(plan, settings, maxThreadCount);
    submitter = new OperationSubmitter(plan);
    feedTargets = new FeedTargets(plan.traffic().getBanks());
    payee = new Payee(plan, feedTargets);
  }

  @Override
  public long getProcessId() {
    return ProcessHandle.current().pid();
  }

  @Override
  public void connectBanks(long setupSize) throws IOException, InterruptedException {
    Tasks.runWithin(
        "connecting the banks",
        STEP_TIMEOUT.plus(CONNECT_TIMEOUT_PER_BANK.multipliedBy(bankIds.cardinality())),
        () -> {
          for (Map.Entry<Integer, SubmissionTable> entry : tablesByRegion.entrySet()) {
            connectRegion(entry.getKey(), entry.getValue(), setupSize);
          }
        });
    // The planned tables move to the old generation now, and not in pauses during the run.
    System.gc();
  }

  private void connectRegion(int region, SubmissionTable table, long setupSize)
      throws InterruptedException {
    int[] regionBankIds = plan.listBankIds(region, bankIds);
    if (regionBankIds.length == 0) {
      return;
    }
    long ledgerSize;
    try (ClientPool pool = new ClientPool(plan.genesis(), plan.keys(), settings)) {
      // A replica that has not executed the set-up yet would not know the banks.
      ledgerSize = pool.awaitLedgerSize(table.getRegion(), setupSize);
    }
    Traffic traffic = plan.workload().traffic();
    int connectionCount =
        traffic.connectionPerBank()
            ? regionBankIds.length
            : Math.min(countConnections(region), regionBankIds.length);
    List<BankClient> banks =
        connections.openBanks(table.getRegion(), regionBankIds, connectionCount);
    generators.add(
        new LoadGenerator(table, plan.traffic().planReads(region), banks, submitter, feedTargets));
    BankDirectory directory = plan.traffic().getBanks();
    int firstBankId = directory.getFirstBankId(region);
    if (traffic.readsPerSecond() > 0 && bankIds.get(firstBankId)) {
      probes.add(new FreshnessProbe(plan, table.getRegion(), firstBankId));
    }
    for (BankClient bank : banks) {
      if (traffic.hasFeed(bank.getBankId() - firstBankId)) {
        followers.add(new FeedFollower(bank, directory, payee, ledgerSize));
        // Each feed probes once a second, and independent banks do not do that at one instant.
        Thread.sleep(Duration.ofSeconds(1).dividedBy(banks.size()));
      }
    }
  }

  /** Returns how many connections the region's banks need at the peak rate. */
  private int countConnections(int region) {
    Traffic traffic = plan.workload().traffic();
    int bankCount = plan.traffic().getBanks().getBankCount(region);
    double transferRate = traffic.rate().getPeakRate() * traffic.regionShares().get(region);
    // A bank sends about one request per linger time, and those that are full.
    double requestRate =
        Math.min(
            transferRate,
            bankCount * 1e9 / settings.linger().toNanos()
                + transferRate / settings.maxTransfersPerRequest());
    // A feed has its bank's debits and about as many credits, and an answer to each reservation.
    double feedEntryRate =
        2 * transferRate * traffic.feedShare() * (1 + traffic.operations().reservationShare());
    double count =
        Math.max(
                requestRate / MAX_CONNECTION_REQUESTS_PER_SECOND,
                transferRate / MAX_CONNECTION_TRANSFERS_PER_SECOND)
            + feedEntryRate / MAX_CONNECTION_FEED_ENTRIES_PER_SECOND
            + traffic.readsPerSecond()
                * traffic.readShares().get(region)
                / MAX_CONNECTION_READS_PER_SECOND;
    return Math.clamp((long) Math.ceil(count), 1, bankCount);
  }

  @Override
  public void startTraffic(RunClock clock) {
    submitter.setClock(clock);
    followers.forEach(follower -> follower.readEntries(clock));
    probes.forEach(probe -> backgroundThreads.execute(() -> probe.readUntilInterrupted(clock)));
    generators.forEach(generator -> startLoadThreads(generator, clock));
    usage =
        backgroundThreads.submit(
            () ->
                new LoadMonitor(connections)
                    .measureUsage(clock, plan.workload().durationSeconds()));
  }

  private void startLoadThreads(LoadGenerator generator, RunClock clock) {
    Traffic traffic = plan.workload().traffic();
    String region = generator.getSubmissions().getRegion();
    double transferRate =
        traffic.rate().getPeakRate()
            * traffic.regionShares().get(plan.workload().topology().getRegions().indexOf(region));
    int threadCount = 1 + (int) (transferRate / MAX_THREAD_TRANSFERS_PER_SECOND);
    for (int index = 0; index < threadCount; index++) {
      int threadIndex = index;
      threads.add(
          Thread.ofPlatform()
              .name("load-" + region)
              .daemon()
              .start(() -> generator.issueCalls(clock, threadIndex, threadCount)));
    }
  }

  @Override
  public Progress checkProgress(long[] requiredPositions) {
    // In this order, since a feed starts its answers before it advances, and a call records its
    // position before it ends.
    boolean isFinished =
        followers.stream()
                .allMatch(follower -> follower.hasReached(requiredPositions[follower.getBankId()]))
            && !payee.hasOpenCalls()
            && generators.stream().allMatch(LoadGenerator::isFinished);
    return new Progress(isFinished, feedTargets.getLastPositions());
  }

  @Override
  public LoadRecord stopTraffic() throws IOException, InterruptedException {
    List<FeedRecord> feeds = followers.stream().map(FeedFollower::stopReading).toList();
    for (Thread thread : threads) {
      thread.join();
    }
    LoadRecord.Usage measuredUsage =
        Tasks.callWithin("probing the SDK's threads", STEP_TIMEOUT, requireNonNull(usage)::get);
    close();
    Polling.waitUntil(() -> generators.stream().allMatch(LoadGenerator::isFinished), CLOSE_TIMEOUT);
    Histogram lagMicros = Histograms.createEmpty();
    generators.forEach(generator -> lagMicros.add(generator.getLagMicros()));
    List<AnsweredRead> reads =
        Stream.concat(
                generators.stream().map(LoadGenerator::getAnsweredReads),
                probes.stream().map(FreshnessProbe::getAnsweredReads))
            .flatMap(List::stream)
            .toList();
    return new LoadRecord(reads, feeds, Histograms.encode(lagMicros), measuredUsage);
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    backgroundThreads.shutdownNow();
    backgroundThreads.close();
    connections.close();
  }
}
