package io.kestrel.testkit.load;

import io.kestrel.client.BankClient;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Verified;
import io.kestrel.client.state.ClientState;
import io.kestrel.client.state.ClientStateStore;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.testkit.history.AnsweredRead;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * A further client of one bank, which only reads, and restarts every few seconds from its stored
 * state. The banks' own connections have seen their receipts, so only its answers show whether
 * reads are current.
 */
final class FreshnessProbe implements ClientStateStore {
  private static final int READS_PER_PROCESS = 25;
  private static final Duration READ_INTERVAL = Duration.ofMillis(200);

  private final BankPlan plan;
  private final String region;
  private final int bankId;
  private final Queue<AnsweredRead> reads = new ConcurrentLinkedQueue<>();
  private @Nullable ClientState storedState;

  FreshnessProbe(BankPlan plan, String region, int bankId) {
    this.plan = plan;
    this.region = region;
    this.bankId = bankId;
  }

  @Override
  public synchronized @Nullable ClientState load() {
    return storedState;
  }

  @Override
  public synchronized void save(ClientState state) {
    storedState = storedState == null ? state : state.merge(storedState);
  }

  List<AnsweredRead> getAnsweredReads() {
    return List.copyOf(reads);
  }

  void readUntilInterrupted(RunClock clock) {
    for (int process = 1; ; process++) {
      try (RegionConnection connection =
          RegionConnection.builder(plan.genesis(), region).stateStore(this).open()) {
        BankClient bank = connection.openBank(bankId, 0, plan.createSigner(bankId));
        for (int index = 0; index < READS_PER_PROCESS; index++) {
          readHead(bank, process, clock);
          Thread.sleep(READ_INTERVAL);
        }
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  private void readHead(BankClient bank, int process, RunClock clock) throws InterruptedException {
    long startedMicros = clock.getMicros();
    try {
      Verified<Checkpoint> head = bank.getLedgerHead().get();
      reads.add(
          new AnsweredRead(
              bankId,
              AnsweredRead.Kind.RANGE,
              startedMicros,
              startedMicros,
              clock.getMicros(),
              head.value().size(),
              head.value().root().toString(),
              null,
              null,
              head.freshness().isStale(),
              process));
    } catch (ExecutionException _) {
      // A read may fail during an outage. Only answers are checked.
    }
  }
}
