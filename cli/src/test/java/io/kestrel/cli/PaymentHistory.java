package io.kestrel.cli;

import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.network.NetworkPlan;
import io.kestrel.testkit.preload.PreloadSource;
import io.kestrel.testkit.preload.PreloadedLedger;
import io.kestrel.testkit.preload.Preloader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Transfers of 0.01 EUR for a {@link BankNetwork} of four banks, dated evenly over the two days
 * that end with {@code lastDate}. One account of bank 1 pays them all: one in 100,000 to bank 4,
 * one in 100 to bank 3, and the others to bank 2, whose account 200 gets half and account 207 one
 * in 50.
 */
public record PaymentHistory(long transferCount, LocalDate lastDate) {
  public static final long PAYER_ACCOUNT = 101;

  static final List<RegistryOperation> FURTHER_ACCOUNTS =
      List.of(
          new RegistryOperation.OpenAccounts(1, PAYER_ACCOUNT, 1, "EUR", 1L << 40),
          new RegistryOperation.OpenAccounts(2, 201, 49, "EUR", 0));

  private static final int TRANSFERS_PER_REQUEST = 100;

  PreloadedLedger buildLedger(NetworkPlan plan, List<EncodedCommand> commands, Path workDirectory)
      throws IOException {
    SigningContext signing = new SigningContext(Ed25519.INSTANCE, plan.getGenesis().getNetworkId());
    PrivateKey key = plan.getKeys().getBankKey(1);
    PreloadSource source =
        new PreloadSource() {
          @Override
          public long getRequestCount() {
            return transferCount / TRANSFERS_PER_REQUEST;
          }

          @Override
          public Request createRequest(long index, long timestampMillis) {
            List<Transfer> transfers =
                LongStream.range(index * TRANSFERS_PER_REQUEST, (index + 1) * TRANSFERS_PER_REQUEST)
                    .mapToObj(PaymentHistory::createTransfer)
                    .toList();
            return Request.create(
                0,
                1,
                0,
                timestampMillis + 60_000,
                transfers,
                message -> signing.sign(key, Domain.REQUEST, message));
          }
        };
    return Preloader.build(
        plan.getGenesis(),
        commands,
        source,
        TimeUnit.DAYS.toMillis(lastDate.toEpochDay() - 1) + 1,
        TimeUnit.DAYS.toMillis(lastDate.toEpochDay() + 1) - 1,
        workDirectory);
  }

  private static Transfer createTransfer(long index) {
    long payee =
        index % 100_000 == 1
            ? 400
            : index % 100 == 0 ? 300 : 200 + (index % 2 == 0 ? 0 : index % 50);
    return new Transfer(new UUID(0, index), PAYER_ACCOUNT, payee, 1, "EUR", new byte[0]);
  }
}
