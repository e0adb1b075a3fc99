package io.kestrel.ledger;

import static io.kestrel.ledger.LedgerDriver.createAdmission;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.command.RegistryOperation.OpenAccounts;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Transfer;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Measures execution without hashing or storage, and snapshots, in thread CPU time. Accounts are
 * chosen uniformly, which is the worst case for the caches. It runs only when named with -Dtest.
 */
class ExecutionBenchmark {
  private static final int BANK_COUNT = 500;
  private static final int REQUEST_COUNT = 10_000;
  private static final int TRANSFERS_PER_REQUEST = 100;
  private static final int ROUND_COUNT = 6;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final LedgerDriver driver = new LedgerDriver(4);

  @ParameterizedTest
  @CsvSource({"8", "2000"})
  void measureExecution(int accountsPerBank) {
    for (int bankId = 0; bankId < BANK_COUNT; bankId++) {
      long firstAccount = (long) bankId * accountsPerBank;
      driver.runCommand(
          Scope.NETWORK,
          createAdmission(bankId, 0),
          new OpenAccounts(bankId, firstAccount, accountsPerBank, "EUR", 1L << 40));
    }
    Ledger ledger = new Ledger(driver.genesis, LedgerDriver.SCHEME, (_, _, _) -> {});
    ledger.restore(driver.ledger.captureSnapshot());
    Payload payload = createPayload(accountsPerBank);
    for (int round = 0; round < ROUND_COUNT; round++) {
      measureRound(ledger, payload, BANK_COUNT * accountsPerBank);
    }
    assertThat(ledger.getSize())
        .isEqualTo(BANK_COUNT + (long) ROUND_COUNT * REQUEST_COUNT * TRANSFERS_PER_REQUEST);
  }

  /** Opens the most reservations that a network allows, all with one deadline, and expires them. */
  @Test
  void measureExpiry() {
    int bankCount = Reservation.MAX_COUNT / Reservation.MAX_COUNT_PER_BANK + 1;
    for (int bankId = 0; bankId < bankCount; bankId++) {
      driver.runCommand(
          Scope.NETWORK,
          createAdmission(bankId, 0),
          new OpenAccounts(bankId, 1000L * bankId, 1000, "EUR", 1L << 40));
    }
    Ledger ledger = new Ledger(driver.genesis, LedgerDriver.SCHEME, (_, _, _) -> {});
    ledger.restore(driver.ledger.captureSnapshot());
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count <= Reservation.MAX_COUNT / 1024; count++) {
      int bankId = count % bankCount;
      List<Transfer> transfers =
          Stream.generate(
                  () ->
                      driver
                          .createTransfer(
                              1000L * bankId + random.nextInt(500), 500L + random.nextInt(500), 1)
                          .withAction(new Action.Reservation(driver.timestampMillis)))
              .limit(1024)
              .toList();
      MarkedRequest request =
          new MarkedRequest(driver.signRequest(0, bankId, 0, transfers), new BitSet());
      ledger.executeBatch(
          driver.createHeader(0),
          new Payload(List.of(request), List.of(), List.of(), List.of(), null),
          driver.timestampMillis,
          0);
    }
    assertThat(ledger.getReservationCount()).isEqualTo(Reservation.MAX_COUNT);

    driver.timestampMillis++;
    LongSummaryStatistics cutMicros = new LongSummaryStatistics();
    while (ledger.getReservationCount() > 0) {
      long startNanos = THREADS.getCurrentThreadCpuTime();
      ledger.executeBatch(driver.createHeader(0), Payload.EMPTY, driver.timestampMillis, 0);
      ledger.finishCut();
      cutMicros.accept((THREADS.getCurrentThreadCpuTime() - startNanos) / 1000);
    }
    System.out.println("microseconds per cut of expiries: " + cutMicros);
  }

  private void measureRound(Ledger ledger, Payload payload, int accountCount) {
    BatchHeader header = driver.createHeader(0);
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNanos = THREADS.getCurrentThreadCpuTime();
    ledger.executeBatch(header, payload);
    long executedNanos = THREADS.getCurrentThreadCpuTime();
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    LedgerSnapshot snapshot = ledger.captureSnapshot();
    long capturedNanos = THREADS.getCurrentThreadCpuTime();
    int snapshotBytes = snapshot.toBytes().length;
    double transferCount = REQUEST_COUNT * TRANSFERS_PER_REQUEST;
    System.out.printf(
        "accounts=%d: %.0f ns and %.1f bytes per transfer; capture %d us; encode %d ms, %d bytes%n",
        accountCount,
        (executedNanos - startNanos) / transferCount,
        allocatedBytes / transferCount,
        (capturedNanos - executedNanos) / 1000,
        (THREADS.getCurrentThreadCpuTime() - capturedNanos) / 1_000_000,
        snapshotBytes);
  }

  private Payload createPayload(int accountsPerBank) {
    SplittableRandom random = new SplittableRandom(1);
    List<MarkedRequest> requests = new ArrayList<>();
    for (int count = 0; count < REQUEST_COUNT; count++) {
      int bankId = random.nextInt(BANK_COUNT);
      List<Transfer> transfers = new ArrayList<>();
      while (transfers.size() < TRANSFERS_PER_REQUEST) {
        long payer = (long) bankId * accountsPerBank + random.nextInt(accountsPerBank);
        long payee = random.nextInt(BANK_COUNT * accountsPerBank);
        transfers.add(
            new Transfer(
                new UUID(count, transfers.size()),
                payer,
                payee,
                random.nextInt(1, 100_000),
                "EUR",
                new byte[18]));
      }
      requests.add(new MarkedRequest(driver.signRequest(0, bankId, 0, transfers), new BitSet()));
    }
    return new Payload(requests, List.of(), List.of(), List.of(), null);
  }
}
