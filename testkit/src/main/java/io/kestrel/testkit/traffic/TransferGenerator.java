package io.kestrel.testkit.traffic;

import io.kestrel.protocol.transfer.TransferKind;
import io.kestrel.testkit.history.TransferFields;
import io.kestrel.testkit.workload.Population;
import io.kestrel.testkit.workload.Traffic;
import io.kestrel.testkit.workload.Workload;
import java.time.Instant;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Computes a transfer from the seed, its region and its serial number alone, so a retry of a
 * preloaded transfer needs no stored copy of it. Thread-safe.
 */
final class TransferGenerator {
  private static final double LOG_MIN_AMOUNT = Math.log(100);
  private static final double LOG_MAX_AMOUNT = Math.log(1_000_000);
  private static final long OVERDRAFT_AMOUNT = 10 * BankDirectory.MAX_FUNDING_AMOUNT;

  /** Time 0 of the run in time-ordered IDs. It is fixed so that a seed gives the same IDs. */
  private static final long ID_ORIGIN_MILLIS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  private final long seed;
  private final Traffic traffic;
  private final BankDirectory banks;
  private final List<RegionChoices> choicesByRegion;

  private record RegionChoices(
      WeightedChoice payerBank, WeightedChoice payeeBank, WeightedChoice otherRegion) {}

  TransferGenerator(Workload workload, BankDirectory banks) {
    seed = workload.seed();
    traffic = workload.traffic();
    this.banks = banks;
    choicesByRegion =
        IntStream.range(0, banks.getRegionCount()).mapToObj(this::createChoices).toList();
  }

  TransferFields generateTransfer(int region, long serial, long timeMicros) {
    RandomGenerator random = Seeds.createRandom(seed, Seeds.Purpose.TRANSFER, region, serial);
    TransferFields payment =
        drawTransfer(region, drawPayerBankId(region, random), timeMicros, random);
    double draw = random.nextDouble() - traffic.operations().reservationShare();
    if (draw < 0 || (timeMicros < 0 && traffic.operations().massExpirySeconds().isPresent())) {
      return payment.replaceKind(TransferKind.RESERVATION);
    }
    return draw < traffic.operations().groupShare()
        ? payment.replaceKind(TransferKind.GROUP)
        : payment;
  }

  /** Returns a preloaded transfer. Those with the same {@code requestIndex} share their bank. */
  TransferFields generatePreloadedTransfer(
      int region, long requestIndex, long serial, long timeMicros) {
    int payerBankId =
        drawPayerBankId(
            region, Seeds.createRandom(seed, Seeds.Purpose.PRELOADED_BANK, region, requestIndex));
    RandomGenerator random =
        Seeds.createRandom(seed, Seeds.Purpose.PRELOADED_TRANSFER, region, serial);
    return drawTransfer(region, payerBankId, timeMicros, random);
  }

  private TransferFields drawTransfer(
      int region, int payerBankId, long timeMicros, RandomGenerator random) {
    Population population = banks.getPopulation();
    int currencyIndex = random.nextInt(population.currencies().size());
    long payerAccount = drawAccount(payerBankId, currencyIndex, random);
    long payeeAccount = drawPayeeAccount(region, payerAccount, currencyIndex, random);
    long amount = (long) Math.exp(random.nextDouble(LOG_MIN_AMOUNT, LOG_MAX_AMOUNT));
    if (random.nextDouble() < traffic.overdraftShare()) {
      amount += OVERDRAFT_AMOUNT;
    }
    Traffic.Range lengths = traffic.referenceBytes();
    return new TransferFields(
        payerBankId,
        drawIdHigh(timeMicros, random),
        (random.nextLong() >>> 2) | Long.MIN_VALUE,
        payerAccount,
        payeeAccount,
        amount,
        banks.getCurrencyCode(payerAccount),
        random.nextInt((int) lengths.min(), (int) lengths.max() + 1));
  }

  int drawPayerBankId(int region, RandomGenerator random) {
    return banks.getFirstBankId(region) + choicesByRegion.get(region).payerBank.drawIndex(random);
  }

  long drawAccount(int bankId, int currencyIndex, RandomGenerator random) {
    int accountIndex = random.nextInt(banks.getPopulation().accountsPerBank());
    return banks.getAccountId(bankId, currencyIndex, accountIndex);
  }

  private long drawPayeeAccount(
      int payerRegion, long payerAccount, int currencyIndex, RandomGenerator random) {
    WeightedChoice otherRegion = choicesByRegion.get(payerRegion).otherRegion;
    boolean hasLocalPayee =
        banks.getBankCount(payerRegion) * banks.getPopulation().accountsPerBank() > 1;
    boolean isRemote =
        !otherRegion.isEmpty()
            && (random.nextDouble() < traffic.crossRegionShare() || !hasLocalPayee);
    int region = isRemote ? otherRegion.drawIndex(random) : payerRegion;
    while (true) {
      int bankIndex = choicesByRegion.get(region).payeeBank.drawIndex(random);
      long account = drawAccount(banks.getFirstBankId(region) + bankIndex, currencyIndex, random);
      if (account != payerAccount) {
        return account;
      }
    }
  }

  /** Returns the upper half of a UUID of version 4 or 7 (RFC 9562). */
  private long drawIdHigh(long timeMicros, RandomGenerator random) {
    long bits = random.nextLong();
    return switch (traffic.idKind()) {
      case RANDOM -> (bits & ~0xf000L) | 0x4000L;
      case TIME ->
          ((ID_ORIGIN_MILLIS + Math.floorDiv(timeMicros, 1000)) << 16) | 0x7000L | (bits & 0xfffL);
    };
  }

  private RegionChoices createChoices(int region) {
    Population population = banks.getPopulation();
    int bankCount = banks.getBankCount(region);
    return new RegionChoices(
        WeightedChoice.createZipf(bankCount, population.payerZipf()),
        WeightedChoice.createZipf(bankCount, population.payeeZipf()),
        new WeightedChoice(
            banks.getRegionCount(),
            other -> other == region ? 0 : traffic.regionShares().get(other)));
  }
}
