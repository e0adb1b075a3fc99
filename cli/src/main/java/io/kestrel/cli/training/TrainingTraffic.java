package io.kestrel.cli.training;

import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.Outcome;
import io.kestrel.client.RegionConnection;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.server.local.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** One bank's transfers, with overdrafts, retries and reads, from creation until it is closed. */
final class TrainingTraffic implements AutoCloseable {
  static final int ACCOUNTS_PER_BANK = 100;

  private static final int TRANSFERS_PER_MILLISECOND = 6;
  private static final int TRANSFERS_PER_REQUEST = 6;
  private static final int MAX_OPEN_COUNT = 600;

  /** One transfer in this many is an overdraft, and one is retried and read back. */
  private static final int RARE_CASE_PERIOD = 100;

  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final RegionConnection connection;
  private final BankClient bank;
  private final int otherBankId;
  private final Random random = new Random(1);
  private final Semaphore window = new Semaphore(MAX_OPEN_COUNT);
  private final AtomicInteger completedCount = new AtomicInteger();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  TrainingTraffic(ClientProfile profile, int bankId, int otherBankId) throws IOException {
    this.otherBankId = otherBankId;
    connection =
        profile.openConnection(
            ClientSettings.DEFAULT.withMaxTransfersPerRequest(TRANSFERS_PER_REQUEST));
    bank = connection.openBank(bankId, 0, profile.readSigner());
    var _ = timer.scheduleWithFixedDelay(this::submitTransfers, 0, 1, TimeUnit.MILLISECONDS);
  }

  /** Waits until {@code count} transfers in all have an outcome. */
  void awaitTransfers(int count) throws InterruptedException {
    if (!Polling.waitUntil(() -> completedCount.get() >= count, TIMEOUT)) {
      throw new IllegalStateException(
          "completedCount=%s after %s, expected %d".formatted(completedCount, TIMEOUT, count));
    }
  }

  @Override
  public void close() {
    timer.close();
    connection.close();
  }

  private void submitTransfers() {
    for (int count = 0; count < TRANSFERS_PER_MILLISECOND && window.tryAcquire(); count++) {
      Transfer transfer =
          new Transfer(
              new UUID(random.nextLong(), random.nextLong()),
              selectAccount(bank.getBankId()),
              selectAccount(random.nextBoolean() ? bank.getBankId() : otherBankId),
              isRareCase() ? Long.MAX_VALUE : random.nextInt(1, 1_000),
              "EUR",
              new byte[random.nextInt(Transfer.MAX_REFERENCE_BYTES / 4)]);
      var _ = bank.submit(transfer).thenAccept(outcome -> onOutcome(transfer, outcome));
    }
  }

  private void onOutcome(Transfer transfer, Outcome outcome) {
    window.release();
    completedCount.incrementAndGet();
    if (outcome instanceof Outcome.Saved saved && isRareCase()) {
      var _ = bank.submit(transfer);
      var _ = bank.findTransfer(transfer.id());
      var _ = bank.getEntries(saved.receipt().getPosition(), TRANSFERS_PER_REQUEST);
      var _ = bank.getBalance(transfer.payerAccount());
    }
  }

  private long selectAccount(int bankId) {
    return (long) bankId * ACCOUNTS_PER_BANK + random.nextInt(ACCOUNTS_PER_BANK);
  }

  private boolean isRareCase() {
    return random.nextInt(RARE_CASE_PERIOD) == 0;
  }
}
