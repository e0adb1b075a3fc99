package io.kestrel.testkit.load;

import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.network.Tasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The banks of one machine. If their sockets exceed the limit of open files, child processes run
 * equal shares of them beside this one.
 */
public final class HostBanks implements AutoCloseable {
  /** Bounds each step that the processes take in parallel. Each has shorter timeouts of its own. */
  private static final Duration STEP_TIMEOUT = Duration.ofHours(2);

  private static final Duration PROGRESS_PERIOD = Duration.ofMillis(100);

  /** For the jars, the event loops, the pipes of the replicas, and the operators' connections. */
  private static final int RESERVED_FILE_COUNT = 500;

  private final BankPlan plan;
  private final List<BitSet> shares;
  private final Map<Integer, SubmissionTable> tablesByRegion;
  private final List<BankLoad> loads = new ArrayList<>();

  /**
   * Plans the submissions of {@code bankIds}, whose connections have {@code socketCount} sockets.
   */
  public HostBanks(BankPlan plan, BitSet bankIds, long socketCount, long maxFileCount) {
    this.plan = plan;
    shares = divideBanks(bankIds, countProcesses(socketCount, maxFileCount));
    tablesByRegion = plan.planSubmissions(bankIds);
  }

  static int countProcesses(long socketCount, long maxFileCount) {
    long socketsPerProcess = Math.max(maxFileCount - RESERVED_FILE_COUNT, maxFileCount / 2);
    return Math.toIntExact(Math.ceilDiv(socketCount, socketsPerProcess));
  }

  /**
   * Deals {@code bankIds} to at least one and at most {@code shareCount} shares in rotation, so
   * that each has busy and idle banks of every region. No banks give no shares.
   */
  static List<BitSet> divideBanks(BitSet bankIds, int shareCount) {
    int[] ids = bankIds.stream().toArray();
    List<BitSet> shares =
        Stream.generate(BitSet::new).limit(Math.min(Math.max(shareCount, 1), ids.length)).toList();
    for (int index = 0; index < ids.length; index++) {
      shares.get(index % shares.size()).set(ids[index]);
    }
    return shares;
  }

  /**
   * Starts the further processes. {@code directory} holds their files, and the caller deletes it.
   */
  public void startProcesses(Path directory) throws IOException {
    for (BitSet share : shares) {
      loads.add(
          loads.isEmpty()
              ? new ClientLoad(plan, share, shares.size(), tablesByRegion)
              : new BankProcess(
                  plan,
                  share,
                  shares.size(),
                  tablesByRegion.values(),
                  Files.createDirectory(directory.resolve("banks-" + loads.size()))));
    }
  }

  public List<Long> listProcessIds() {
    return loads.stream().map(BankLoad::getProcessId).toList();
  }

  /** Returns a region's submissions, planning them if all its banks are on other machines. */
  public SubmissionTable getOrPlanSubmissions(int region) {
    SubmissionTable table = tablesByRegion.get(region);
    return table != null ? table : plan.traffic().planSubmissions(region);
  }

  /** Returns the tables of the regions that have banks here, with those banks' outcomes. */
  public List<SubmissionTable> getSubmissions() {
    return List.copyOf(tablesByRegion.values());
  }

  /** Opens every bank's client, and returns once each region has {@code setupSize} entries. */
  public void connectBanks(long setupSize) throws IOException, InterruptedException {
    callAllLoads(
        "connecting the banks",
        load ->
            () -> {
              load.connectBanks(setupSize);
              return load;
            });
  }

  public void startTraffic(RunClock clock) throws IOException {
    for (BankLoad load : loads) {
      load.startTraffic(clock);
    }
  }

  /**
   * Waits until {@code deadlineSeconds} for every call to end, and for the feeds to deliver each
   * entry that has a receipt on this machine. A delivery may start an answer in another process, so
   * this repeats until a whole round finds no new receipt.
   */
  public void awaitCompletion(RunClock clock, double deadlineSeconds)
      throws IOException, InterruptedException {
    long[] requiredPositions = FeedTargets.createEmptyPositions(plan.traffic().getBanks());
    while (clock.getSeconds() < deadlineSeconds) {
      boolean isFinished = true;
      long[] previousPositions = requiredPositions.clone();
      for (BankLoad load : loads) {
        BankLoad.Progress progress = load.checkProgress(previousPositions);
        isFinished &= progress.isFinished();
        Arrays.setAll(
            requiredPositions,
            bankId -> Math.max(requiredPositions[bankId], progress.lastPositions()[bankId]));
      }
      if (isFinished && Arrays.equals(requiredPositions, previousPositions)) {
        return;
      }
      Thread.sleep(PROGRESS_PERIOD);
    }
  }

  /** Ends the open calls, and returns each process's record. */
  public List<LoadRecord> stopTraffic() throws IOException, InterruptedException {
    return callAllLoads("stopping the banks", load -> load::stopTraffic);
  }

  @Override
  public void close() {
    loads.forEach(BankLoad::close);
  }

  private <T> List<T> callAllLoads(String description, Function<BankLoad, Callable<T>> step)
      throws IOException, InterruptedException {
    return Tasks.callAllWithin(description, STEP_TIMEOUT, loads.stream().map(step).toList());
  }
}
