package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Executes random requests with amounts and deadlines at the limits of 64 bits. Banks 0 and 1 have
 * migrated, and bank 2 has not, so it gets credit copies.
 */
class ExtremeAmountTest {
  private static final List<Long> ACCOUNTS = List.of(0L, 1L, 10L, 11L, 20L, 21L);
  private static final List<Long> AMOUNTS =
      List.of(
          Long.MIN_VALUE, 0L, 1L, 1L, 2L, Long.MAX_VALUE / 2, Long.MAX_VALUE - 1, Long.MAX_VALUE);

  private final SettlementDriver banks = new SettlementDriver(Rules.V3);
  private final List<Long> reservationPositions = new ArrayList<>();
  private SplittableRandom random;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 30));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void executionNeverThrowsAndConservesMoney(long seed) {
    random = new SplittableRandom(seed);
    banks.activateLatestRules();
    for (int bankId : List.of(0, 1)) {
      banks.runTransfer(bankId, Transfer.createMigration(banks.createId(), KeyPolicy.UETR_ONLY));
    }
    for (long account : ACCOUNTS) {
      banks.runCommand(new RegistryOperation.SetCreditLimit(account, Long.MAX_VALUE));
    }
    banks.runCommand(new RegistryOperation.LimitBank(1, "EUR", Long.MAX_VALUE, Long.MAX_VALUE));

    for (int step = 0; step < 200; step++) {
      int bankId = random.nextInt(SettlementDriver.BANK_COUNT);
      long position = banks.ledger.getSize();
      banks.executeTransfers(bankId, drawTransfers(bankId).toArray(Transfer[]::new));
      for (TransferEntry entry : banks.listEntries(position)) {
        if (entry.result() == ResultCode.RESERVED) {
          reservationPositions.add(position);
        }
        position++;
      }
      banks.advanceTime(random.nextInt(3));

      assertThat(
              ACCOUNTS.stream()
                  .map(account -> BigInteger.valueOf(banks.driver.getAccount(account).balance()))
                  .reduce(BigInteger.ZERO, BigInteger::add))
          .isZero();
    }
    banks.driver.assertReproducible();
  }

  private List<Transfer> drawTransfers(int bankId) {
    if (bankId == 2) {
      return List.of(drawPayment(bankId));
    }
    if (random.nextInt(8) == 0) {
      return List.of(drawGroup(bankId));
    }
    return Stream.generate(() -> drawTransfer(bankId)).limit(random.nextInt(1, 6)).toList();
  }

  private Transfer drawTransfer(int bankId) {
    return switch (random.nextInt(8)) {
      case 0 -> drawReservation(bankId);
      case 1 -> reservationPositions.isEmpty() ? drawReservation(bankId) : drawCommit();
      case 2 -> drawPayment(bankId);
      default -> drawPayment(bankId).withAlternateId(banks.createId());
    };
  }

  private Transfer drawPayment(int bankId) {
    return banks.createPayment(drawAccount(bankId), drawValue(ACCOUNTS), drawValue(AMOUNTS));
  }

  private Transfer drawReservation(int bankId) {
    long durationMillis =
        drawValue(List.of(5L, 50L, Long.MAX_VALUE - banks.driver.timestampMillis));
    return banks.createReservation(
        drawAccount(bankId), drawValue(ACCOUNTS), drawValue(AMOUNTS), durationMillis);
  }

  private Transfer drawCommit() {
    long position = reservationPositions.getLast();
    return ((TransferEntry) banks.driver.getEntry(position))
        .createCommit(position, banks.createId(), drawValue(AMOUNTS));
  }

  private Transfer drawGroup(int bankId) {
    List<Group.Leg> legs =
        Stream.generate(
                () ->
                    SettlementDriver.createLeg(
                        drawAccount(random.nextInt(2)),
                        drawAccount(random.nextInt(2)),
                        drawValue(AMOUNTS)))
            .limit(random.nextInt(1, 4))
            .toList();
    return banks.createGroup(bankId, List.of(1 - bankId), legs);
  }

  private long drawAccount(int bankId) {
    return 10L * bankId + random.nextInt(2);
  }

  private long drawValue(List<Long> values) {
    return values.get(random.nextInt(values.size()));
  }
}
