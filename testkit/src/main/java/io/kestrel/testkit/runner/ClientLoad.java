package io.kestrel.testkit.runner;

import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.ClientStatistics;
import io.kestrel.client.RegionConnection;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.server.local.Polling;
import io.kestrel.testkit.emulation.Histograms;
import io.kestrel.testkit.history.AnsweredRead;
import io.kestrel.testkit.history.FeedCredits;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.network.BankConnections;
import io.kestrel.testkit.network.ClientPool;
import io.kestrel.testkit.traffic.BankDirectory;
import io.kestrel.testkit.workload.Traffic;
import io.kestrel.testkit.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * The banks that this machine runs: one {@link LoadGenerator} per region, and their connections.
 */
final class ClientLoad implements AutoCloseable {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  // A connection has one thread. Each rate takes about half of it.
  private static final double MAX_CONNECTION_REQUESTS_PER_SECOND = 16_000;
  private static final double MAX_CONNECTION_TRANSFERS_PER_SECOND = 70_000;
  private static final double MAX_CONNECTION_FEED_ENTRIES_PER_SECOND = 40_000;
  private static final double MAX_CONNECTION_READS_PER_SECOND = 4_000;

  /** Takes about half of a load thread if the SDK refuses each transfer on it. */
  private static final double MAX_THREAD_TRANSFERS_PER_SECOND = 200_000;

  private final RunPlan plan;
  private final ClientSettings settings;

  /** The pool at index i has each region's i-th connection. */
  private final List<ClientPool> pools = new CopyOnWriteArrayList<>();

  private final BankConnections bankConnections;
  private final OperationSubmitter submitter;
  private final Map<Integer, BankClient> clientByBankId = new ConcurrentHashMap<>();
  private final Map<Integer, SubmissionTable> submissionsByRegion = new TreeMap<>();
  private final List<LoadGenerator> generators = new ArrayList<>();
  private final List<FeedFollower> followers = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final List<FreshnessProbe> probes = new ArrayList<>();
  private final ExecutorService probeThreads = Executors.newVirtualThreadPerTaskExecutor();

  /** Plans the submissions of the role's regions. */
  ClientLoad(RunPlan plan, HostRole role) {
    plan.requireEnoughOpenFiles(role);
    this.plan = plan;
    Workload workload = plan.workload();
    // With a deadline past the end of the run, the SDK retries an unknown outcome by itself.
    Duration runLength =
        Duration.ofSeconds((long) (workload.warmupSeconds() + workload.durationSeconds()));
    settings =
        ClientSettings.DEFAULT
            .withMaxTransfersPerRequest(workload.traffic().maxTransfersPerRequest())
            .withTimeout(runLength.plus(NetworkSetup.STEP_TIMEOUT));
    bankConnections = new BankConnections(plan.network(), settings);
    submitter =
        new OperationSubmitter(
            plan, bankId -> clientByBankId.computeIfAbsent(bankId, this::openRemoteBank));

    plan.listRegionsWithBanks().parallelStream()
        .filter(region -> role.runsBanks().test(plan.network().getRegions().get(region)))
        .map(region -> Map.entry(region, plan.traffic().planSubmissions(region)))
        .forEachOrdered(entry -> submissionsByRegion.put(entry.getKey(), entry.getValue()));
  }

  /** Returns a region's submissions, planning them if they are another machine's. */
  SubmissionTable getOrPlanSubmissions(int region) {
    SubmissionTable table = submissionsByRegion.get(region);
    return table != null ? table : plan.traffic().planSubmissions(region);
  }

  List<SubmissionTable> getSubmissions() {
    return List.copyOf(submissionsByRegion.values());
  }

  /** Opens every bank's client, and returns once each region has seen the whole set-up. */
  void connectBanks(long setupSize) throws InterruptedException {
    BankDirectory directory = plan.traffic().getBanks();
    for (int region : submissionsByRegion.keySet()) {
      SubmissionTable table = getOrPlanSubmissions(region);
      boolean hasConnectionPerBank = plan.workload().traffic().connectionPerBank();
      int connectionCount = hasConnectionPerBank ? 1 : countConnections(region);
      long ledgerSize = awaitConnections(table.getRegion(), connectionCount, setupSize);
      int firstBankId = directory.getFirstBankId(region);
      List<BankClient> banks =
          hasConnectionPerBank
              ? bankConnections.openBanks(
                  table.getRegion(), firstBankId, directory.getBankCount(region))
              : IntStream.range(0, directory.getBankCount(region))
                  .mapToObj(
                      rank ->
                          pools
                              .get(rank % connectionCount)
                              .openBank(table.getRegion(), firstBankId + rank))
                  .toList();
      banks.forEach(bank -> clientByBankId.put(bank.getBankId(), bank));
      generators.add(new LoadGenerator(table, plan.traffic().planReads(region), banks, submitter));
      if (plan.workload().traffic().readsPerSecond() > 0) {
        probes.add(new FreshnessProbe(plan.network(), table.getRegion(), firstBankId));
      }
      for (int rank = 0; rank < banks.size(); rank++) {
        if (plan.workload().traffic().hasFeed(rank)) {
          followers.add(new FeedFollower(banks.get(rank), directory, ledgerSize));
          // Each feed probes once a second, and independent banks do not do that at one instant.
          Thread.sleep(Duration.ofSeconds(1).dividedBy(banks.size()));
        }
      }
    }
  }

  /** Opens a payee's bank whose own submissions are another machine's. */
  private BankClient openRemoteBank(int bankId) {
    int region = plan.traffic().getBanks().getHomeRegionIndex(bankId);
    return pools.getFirst().openBank(plan.network().getRegions().get(region), bankId);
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
    // A feed has its bank's debits and about as many credits.
    double feedEntryRate = 2 * transferRate * traffic.feedShare();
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

  /** Returns a ledger size that a connection has verified, once all can write. */
  private long awaitConnections(String region, int connectionCount, long setupSize)
      throws InterruptedException {
    while (pools.size() < connectionCount) {
      pools.add(new ClientPool(plan.network().getGenesis(), plan.network().getKeys(), settings));
    }
    long ledgerSize = 0;
    for (ClientPool pool : pools.stream().limit(connectionCount).toList()) {
      // A replica that has not executed the set-up yet would not know the banks.
      ledgerSize = pool.awaitLedgerSize(region, setupSize);
      pool.awaitWritable(region);
    }
    return ledgerSize;
  }

  void startTraffic(RunClock clock) {
    submitter.setClock(clock);
    followers.forEach(follower -> follower.readEntries(clock));
    probes.forEach(probe -> probeThreads.execute(() -> probe.readUntilInterrupted(clock)));
    generators.forEach(generator -> startLoadThreads(generator, clock));
  }

  private void startLoadThreads(LoadGenerator generator, RunClock clock) {
    Traffic traffic = plan.workload().traffic();
    String region = generator.getSubmissions().getRegion();
    double transferRate =
        traffic.rate().getPeakRate()
            * traffic.regionShares().get(plan.network().getRegions().indexOf(region));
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

  boolean isFinished() {
    return generators.stream().allMatch(LoadGenerator::isFinished);
  }

  /** Gives the feeds time to deliver the credits that have a receipt here, and ends them. */
  List<FeedCredits> drainFeeds(Duration timeout) throws InterruptedException {
    if (!followers.isEmpty() && isFinished()) {
      long[] lastPositions = findLastCreditPositions();
      Polling.waitUntil(
          () ->
              followers.stream()
                  .allMatch(follower -> follower.hasReached(lastPositions[follower.getBankId()])),
          timeout);
    }
    return followers.stream().map(FeedFollower::stopReading).toList();
  }

  /** Returns the position of each bank's last credit with a receipt, or -1, by bank ID. */
  private long[] findLastCreditPositions() {
    BankDirectory directory = plan.traffic().getBanks();
    long[] positions = new long[directory.getIssuerBankId() + 1];
    Arrays.fill(positions, Entry.NO_POSITION);
    for (SubmissionTable table : submissionsByRegion.values()) {
      for (int row = 0; row < table.getRowCount(); row++) {
        if (table.getStatus(row) == SubmissionTable.Status.SAVED
            && table.getResult(row) == ResultCode.OK) {
          int bankId = directory.getOwnerBankId(table.getTransfer(row).payeeAccount());
          positions[bankId] = Math.max(positions[bankId], table.getPosition(row));
        }
      }
    }
    return positions;
  }

  /** Ends the open calls. Afterwards the record is complete and visible to the caller. */
  void stopTraffic() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
    closeConnections();
    Polling.waitUntil(this::isFinished, CLOSE_TIMEOUT);
  }

  List<AnsweredRead> getAnsweredReads() {
    return Stream.concat(
            generators.stream().map(LoadGenerator::getAnsweredReads),
            probes.stream().map(FreshnessProbe::getAnsweredReads))
        .flatMap(List::stream)
        .toList();
  }

  Histogram getLagMicros() {
    Histogram total = Histograms.createEmpty();
    generators.forEach(generator -> total.add(generator.getLagMicros()));
    return total;
  }

  /** Returns the numbers of requests and of transfers that the banks have signed so far. */
  SigningCounts countSigned() {
    List<ClientStatistics> statistics =
        Stream.concat(
                pools.stream().flatMap(pool -> pool.getOpenConnections().stream()),
                bankConnections.getOpenConnections().stream())
            .map(RegionConnection::getStatistics)
            .toList();
    return new SigningCounts(
        statistics.stream().mapToLong(ClientStatistics::requestCount).sum(),
        statistics.stream().mapToLong(ClientStatistics::transferCount).sum());
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    closeConnections();
  }

  private void closeConnections() {
    probeThreads.shutdownNow();
    probeThreads.close();
    pools.forEach(ClientPool::close);
    bankConnections.close();
  }

  record SigningCounts(long requestCount, long transferCount) {}
}
