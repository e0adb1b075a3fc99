package io.kestrel.testkit.simulator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.Signer;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.transfer.PaymentContent;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One region of 4 voters, in which bank 0 pays bank 1 through the SDK. */
abstract class PaymentScenario {
  static final Duration TIMEOUT = Duration.ofSeconds(40);
  static final UUID UETR = new UUID(1, 1);
  static final UUID OTHER_UETR = new UUID(1, 2);
  static final UUID TX_ID = new UUID(2, 1);
  static final UUID OTHER_TX_ID = new UUID(2, 2);

  final Simulation simulation;
  BankClient bank;

  PaymentScenario(int rulesVersion) {
    simulation = new Simulation(SimulationSettings.create(1, 4), rulesVersion).start();
    bank = simulation.getBanks().getClient(0);
  }

  static Transfer createPayment(UUID id, @Nullable UUID alternateId) {
    return createPayment(id, 10, "").withAlternateId(alternateId);
  }

  static Transfer createPayment(UUID id, long amount, String reference) {
    return new Transfer(id, 0, 1, amount, "EUR", reference.getBytes(US_ASCII));
  }

  BankClient openOtherClient() {
    Signer signer = Signer.create(FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(0));
    return simulation.openConnection("other", 0).openBank(0, 0, signer);
  }

  final <T> T await(CompletableFuture<T> call) {
    return simulation.await("the call's answer", call, TIMEOUT);
  }

  final CompletableFuture<Outcome> startSubmission(BankClient client, Transfer transfer) {
    simulation.getBanks().recordSigned(transfer);
    return client.submit(transfer);
  }

  final Outcome submitTransfer(Transfer transfer) {
    return await(startSubmission(bank, transfer));
  }

  final Outcome cancelKeys(UUID id, @Nullable UUID alternateId) {
    simulation.getBanks().recordSigned(Transfer.createCancellation(id, alternateId));
    return await(bank.cancelTransfer(new PaymentKeys(id, alternateId)));
  }

  final Outcome cancelPayment(Transfer payment) {
    simulation.getBanks().recordSigned(PaymentContent.createCancellation(payment));
    return await(bank.cancelTransfer(payment));
  }

  final @Nullable Outcome findOutcome(UUID key) {
    return await(bank.findOutcomes(List.of(key))).value().get(key);
  }

  final long getPaidAmount() {
    return -await(bank.getBalance(0)).value().balance();
  }

  final void activateLatestRules() {
    SimulatedOperator operator = simulation.getOperator();
    assertThat(
            await(
                operator.submit(
                    Scope.NETWORK, List.of(operator.createActivation(Rules.LATEST, List.of(0))))))
        .isEqualTo(ResultCode.OK);
    simulation.runUntilVotersAreCurrent(TIMEOUT);
  }

  static long assertSaved(@Nullable Outcome outcome, ResultCode expectedResult) {
    assertThat(outcome).isInstanceOf(Outcome.Saved.class);
    TransferReceipt receipt = ((Outcome.Saved) requireNonNull(outcome)).receipt();
    assertThat(receipt.getResult()).isEqualTo(expectedResult);
    return receipt.getPosition();
  }

  static TransferReceipt assertConflict(@Nullable Outcome outcome) {
    assertThat(outcome).isInstanceOf(Outcome.Conflict.class);
    return ((Outcome.Conflict) requireNonNull(outcome)).receipt();
  }

  static void assertRefused(Outcome outcome, ErrorCode expectedCode) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Refused.class, refused -> assertThat(refused.code()).isEqualTo(expectedCode));
  }
}
