package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Sha256;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Generations;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import java.lang.management.ManagementFactory;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Measures execution by kind of transfer, in thread CPU time, for 10,000 skewed banks with a
 * million accounts and cuts of 25 ms at 40,000 transfers/s. It prints a digest of the entries and
 * the final state, by which two builds can be compared. It runs only when named with -Dtest.
 */
class SettlementBenchmark {
  private static final int BANK_COUNT = 10_000;
  private static final int ACCOUNTS_PER_BANK = 100;
  private static final int CUT_COUNT = 600;
  private static final int CUT_MILLIS = 25;
  private static final int TRANSFERS_PER_CUT = 1000;
  private static final int ANSWER_DELAY_CUTS = 14;
  private static final int ROUND_COUNT = 8;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final LedgerDriver driver = new LedgerDriver(4);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Signature signature = Signature.decode(new ByteReader(new byte[Signature.SIZE]));

  private record Cut(BatchHeader header, Payload payload) {
    void executeOn(Ledger ledger) {
      ledger.executeBatch(header, payload, header.timestampMillis(), 0);
      ledger.finishCut();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"PAYMENT", "RESERVATION", "GROUP"})
  void measureKind(TransferKind kind) {
    List<Cut> setupCuts = new ArrayList<>();
    for (int firstBankId = 0; firstBankId < BANK_COUNT; firstBankId += 100) {
      List<Operation> operations = new ArrayList<>();
      for (int bankId = firstBankId; bankId < firstBankId + 100; bankId++) {
        operations.add(LedgerDriver.createAdmission(bankId, 0));
        operations.add(
            new RegistryOperation.OpenAccounts(
                bankId, (long) bankId * ACCOUNTS_PER_BANK, ACCOUNTS_PER_BANK, "EUR", 1L << 40));
      }
      EncodedCommand command =
          driver.signAsOperators(Scope.NETWORK, operations.toArray(Operation[]::new));
      setupCuts.add(
          executeCut(new Payload(List.of(), List.of(command), List.of(), List.of(), null)));
    }
    List<Cut> cuts = createCuts(kind);
    byte[] finalState = driver.ledger.captureSnapshot().toBytes();
    MessageDigest digest = Sha256.createDigest();
    driver.entries.forEach(digest::update);
    driver.entries.clear();
    System.out.printf(
        "%s digest=%.16s%n", kind, HexFormat.of().formatHex(digest.digest(finalState)));
    for (int round = 0; round < ROUND_COUNT; round++) {
      Ledger ledger = new Ledger(driver.genesis, LedgerDriver.SCHEME, (_, _, _) -> {});
      // A restored ledger would copy each page at its first write.
      setupCuts.forEach(cut -> cut.executeOn(ledger));
      measureCuts(ledger, cuts);
      assertThat(Arrays.equals(ledger.captureSnapshot().toBytes(), finalState)).isTrue();
    }
  }

  private void measureCuts(Ledger ledger, List<Cut> cuts) {
    double[] nanosPerEntry = new double[cuts.size()];
    long firstPosition = ledger.getSize();
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    for (int index = 0; index < cuts.size(); index++) {
      Cut cut = cuts.get(index);
      long position = ledger.getSize();
      long startNanos = THREADS.getCurrentThreadCpuTime();
      cut.executeOn(ledger);
      nanosPerEntry[index] =
          (double) (THREADS.getCurrentThreadCpuTime() - startNanos) / (ledger.getSize() - position);
    }
    Arrays.sort(nanosPerEntry);
    System.out.printf(
        "%.0f ns per entry in the median cut, %d bytes%n",
        nanosPerEntry[cuts.size() / 2],
        (THREADS.getCurrentThreadAllocatedBytes() - startBytes)
            / (ledger.getSize() - firstPosition));
  }

  /** Executes the cuts too, since an answer needs its reservation's position. */
  private List<Cut> createCuts(TransferKind kind) {
    List<Cut> cuts = new ArrayList<>();
    List<Long> firstPositions = new ArrayList<>();
    for (int index = 0; index < CUT_COUNT; index++) {
      driver.timestampMillis += CUT_MILLIS;
      driver.networkTimeMillis = driver.timestampMillis;
      Map<Integer, List<Transfer>> transfersByBank = new LinkedHashMap<>();
      List<MarkedRequest> requests = new ArrayList<>();
      for (int count = 0;
          count < TRANSFERS_PER_CUT / (kind == TransferKind.GROUP ? 3 : 1);
          count++) {
        Transfer payment = drawPayment();
        int bankId = getBankId(payment.payerAccount());
        if (kind == TransferKind.GROUP) {
          requests.add(createRequest(bankId, List.of(createGroup(payment))));
        } else {
          transfersByBank
              .computeIfAbsent(bankId, _ -> new ArrayList<>())
              .add(
                  kind == TransferKind.PAYMENT
                      ? payment
                      : payment.withAction(new Action.Reservation(driver.timestampMillis + 7000)));
        }
      }
      firstPositions.add(driver.ledger.getSize());
      if (index >= ANSWER_DELAY_CUTS) {
        int answeredIndex = index - ANSWER_DELAY_CUTS;
        addAnswers(
            firstPositions.get(answeredIndex),
            firstPositions.get(answeredIndex + 1),
            transfersByBank);
      }
      transfersByBank.forEach(
          (bankId, transfers) -> requests.add(createRequest(bankId, transfers)));
      cuts.add(executeCut(new Payload(requests, List.of(), List.of(), List.of(), null)));
    }
    return cuts;
  }

  private Cut executeCut(Payload payload) {
    Cut cut = new Cut(driver.createHeader(0), payload);
    cut.executeOn(driver.ledger);
    return cut;
  }

  /** Commits 90% of the reservations in a range of positions, and rejects 5%. */
  private void addAnswers(long start, long end, Map<Integer, List<Transfer>> transfersByBank) {
    for (long position = start; position < end; position++) {
      TransferEntry entry = (TransferEntry) driver.getEntry(position);
      int draw = random.nextInt(20);
      if (entry.result() == ResultCode.RESERVED && draw > 0) {
        transfersByBank
            .computeIfAbsent(getBankId(entry.transfer().payeeAccount()), _ -> new ArrayList<>())
            .add(
                draw == 1
                    ? entry.createRejection(position, drawId())
                    : entry.createCommit(position, drawId(), entry.transfer().amount()));
      }
    }
  }

  private Transfer createGroup(Transfer payment) {
    long payer = payment.payerAccount();
    long payee = payment.payeeAccount();
    return Transfer.createGroup(
        payment.id(),
        new Group(
            driver.timestampMillis + 1000,
            List.of(
                new Group.Leg(payer, payee, payment.amount(), "EUR", payment.reference()),
                new Group.Leg(payee, payer, payment.amount() / 2, "EUR", new byte[0])),
            List.of(
                new Group.CoSignature(
                    getBankId(payee),
                    LedgerDriver.getPublicKey("bank-" + getBankId(payee)),
                    signature))));
  }

  /** Execution verifies no signature. */
  private MarkedRequest createRequest(int bankId, List<Transfer> transfers) {
    RequestHeader header =
        new RequestHeader(
            0,
            bankId,
            0,
            driver.timestampMillis + 1000,
            transfers.size(),
            Generations.create(0, 0));
    return new MarkedRequest(Request.create(header, transfers, _ -> signature), new BitSet());
  }

  private Transfer drawPayment() {
    return new Transfer(
        drawId(), drawAccount(), drawAccount(), random.nextInt(2, 100_000), "EUR", new byte[18]);
  }

  /** The bank's rank is log-uniform, which approximates Zipf's law with exponent 1. */
  private long drawAccount() {
    long bankId = (long) Math.pow(BANK_COUNT, random.nextDouble());
    return bankId * ACCOUNTS_PER_BANK + random.nextInt(ACCOUNTS_PER_BANK);
  }

  private UUID drawId() {
    return new UUID(random.nextLong(), random.nextLong());
  }

  private static int getBankId(long account) {
    return (int) (account / ACCOUNTS_PER_BANK);
  }
}
