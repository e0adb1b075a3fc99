package io.kestrel.testkit.simulator;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.Signer;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Payments at the limits of 64 bits, between bank 0 and a further bank that never migrates. {@link
 * EntryChecker} follows their results, and fails if a balance overflows.
 */
public final class ExtremeAmountTraffic {
  private static final int PAYER_ID = 0;
  private static final int PAYEE_ID = 100;
  private static final long FIRST_ACCOUNT = 1L << 40;
  private static final int ACCOUNT_COUNT = 64;
  private static final int BURST_SIZE = 4;
  private static final long[] AMOUNTS = {1, 2, Long.MAX_VALUE / 2 + 1, Long.MAX_VALUE};
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private final Simulation simulation;
  private final RandomGenerator random;
  private final BankClient payee;
  private final List<CompletableFuture<?>> outcomes = new ArrayList<>();

  /** Runs a started simulation until every voter has the accounts. */
  public ExtremeAmountTraffic(Simulation simulation) {
    this.simulation = simulation;
    this.random = simulation.splitRandom();
    List<RegistryOperation> operations =
        new ArrayList<>(simulation.getBanks().createAdmission(PAYEE_ID, 0));
    for (int bankId : List.of(PAYER_ID, PAYEE_ID)) {
      operations.add(
          new RegistryOperation.OpenAccounts(
              bankId, getFirstAccount(bankId), ACCOUNT_COUNT, "EUR", Long.MAX_VALUE));
    }
    simulation.await(
        "the accounts are open",
        simulation.getOperator().submit(Scope.NETWORK, operations),
        TIMEOUT);
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    Signer signer =
        Signer.create(FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(PAYEE_ID));
    payee = simulation.openConnection("extreme-amounts", 0).openBank(PAYEE_ID, 0, signer);
  }

  static boolean isOwnAccount(long account) {
    return account >= FIRST_ACCOUNT && account < FIRST_ACCOUNT + 2 * ACCOUNT_COUNT;
  }

  /** Overdraws one of the payee's accounts, and then pays into it several times at once. */
  public void submitBurst() {
    long account = drawAccount(PAYEE_ID);
    outcomes.add(
        submitPayment(payee, createPayment(account, drawAccount(PAYER_ID)))
            .thenCompose(
                _ ->
                    CompletableFuture.allOf(
                        Stream.generate(() -> submitCredit(account))
                            .limit(BURST_SIZE)
                            .toArray(CompletableFuture<?>[]::new))));
  }

  public void awaitOutcomes(Duration timeout) {
    outcomes.forEach(outcome -> simulation.await("a burst's outcomes", outcome, timeout));
  }

  /** An alternate ID makes a later entry credit a payee that has not migrated. */
  private CompletableFuture<Outcome> submitCredit(long account) {
    return submitPayment(
        simulation.getBanks().getClient(PAYER_ID),
        createPayment(drawAccount(PAYER_ID), account).withAlternateId(drawId()));
  }

  private CompletableFuture<Outcome> submitPayment(BankClient client, Transfer payment) {
    simulation.getBanks().recordSigned(payment);
    return client.withTimeout(TIMEOUT).withConfirmedNew().submit(payment);
  }

  private Transfer createPayment(long payerAccount, long payeeAccount) {
    long amount = AMOUNTS[random.nextInt(AMOUNTS.length)];
    return new Transfer(drawId(), payerAccount, payeeAccount, amount, "EUR", new byte[0]);
  }

  private long drawAccount(int bankId) {
    return getFirstAccount(bankId) + random.nextInt(ACCOUNT_COUNT);
  }

  private static long getFirstAccount(int bankId) {
    return FIRST_ACCOUNT + (bankId == PAYER_ID ? 0 : ACCOUNT_COUNT);
  }

  private UUID drawId() {
    return new UUID(random.nextLong(), random.nextLong());
  }
}
