package io.kestrel.cli.recovery;

import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.fixture.SeededNetwork;
import io.kestrel.testkit.network.NetworkPlan;
import io.kestrel.testkit.preload.PreloadSource;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;

/**
 * Payments with random IDs and references among the banks of cluster 0. A few accounts make most.
 */
record RandomHistory(NetworkPlan plan, long transferCount) implements PreloadSource {
  static final int TRANSFERS_PER_REQUEST = 64;
  private static final int BANK_COUNT = 8;
  private static final int ACCOUNTS_PER_BANK = 1_000;

  static List<Operation> listSetupOperations(SeededNetwork keys) {
    List<Operation> operations = new ArrayList<>();
    for (int bankId = 0; bankId < BANK_COUNT; bankId++) {
      operations.add(
          new RegistryOperation.AdmitBank(
              bankId,
              "bank-" + bankId,
              0,
              Ed25519.INSTANCE.derivePublicKey(keys.getBankKey(bankId))));
      operations.add(
          new RegistryOperation.OpenAccounts(
              bankId, (long) bankId * ACCOUNTS_PER_BANK, ACCOUNTS_PER_BANK, "EUR", 1L << 44));
    }
    return operations;
  }

  static int getBankId(long transferIndex) {
    return (int) (transferIndex / TRANSFERS_PER_REQUEST % BANK_COUNT);
  }

  static Transfer createTransfer(long index) {
    SplittableRandom random = new SplittableRandom(index);
    byte[] reference = new byte[random.nextInt(36)];
    for (int offset = 0; offset < reference.length; offset++) {
      reference[offset] = (byte) random.nextInt('A', 'Z' + 1);
    }
    return new Transfer(
        new UUID(random.nextLong(), random.nextLong()),
        drawAccount(getBankId(index), random),
        drawAccount((getBankId(index) + random.nextInt(1, BANK_COUNT)) % BANK_COUNT, random),
        random.nextInt(1, 10_000),
        "EUR",
        reference);
  }

  private static long drawAccount(int bankId, SplittableRandom random) {
    return (long) bankId * ACCOUNTS_PER_BANK
        + random.nextInt(1 + random.nextInt(ACCOUNTS_PER_BANK));
  }

  @Override
  public long getRequestCount() {
    return transferCount / TRANSFERS_PER_REQUEST;
  }

  @Override
  public Request createRequest(long index, long timestampMillis) {
    long first = index * TRANSFERS_PER_REQUEST;
    SigningContext signing = new SigningContext(Ed25519.INSTANCE, plan.getGenesis().getNetworkId());
    return Request.create(
        0,
        getBankId(first),
        0,
        timestampMillis + 60_000,
        LongStream.range(first, first + TRANSFERS_PER_REQUEST)
            .mapToObj(RandomHistory::createTransfer)
            .toList(),
        message ->
            signing.sign(plan.getKeys().getBankKey(getBankId(first)), Domain.REQUEST, message));
  }
}
