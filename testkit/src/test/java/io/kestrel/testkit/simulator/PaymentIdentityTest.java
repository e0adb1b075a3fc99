package io.kestrel.testkit.simulator;

import static io.kestrel.protocol.entry.ResultCode.CANCELLED;
import static io.kestrel.protocol.entry.ResultCode.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankIdentity;
import io.kestrel.client.Outcome;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.UetrLinks;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class PaymentIdentityTest extends PaymentScenario {
  PaymentIdentityTest() {
    super(Rules.LATEST);
  }

  @Test
  void lookupFindsManyRecordedIdsAmongAbsentOnes() {
    List<UUID> ids = IntStream.range(0, 600).mapToObj(index -> new UUID(9, index)).toList();
    List<UUID> paidIds = ids.stream().filter(id -> id.getLeastSignificantBits() % 3 != 0).toList();
    paidIds.stream()
        .map(id -> startSubmission(bank, createPayment(id, 1, "")))
        .toList()
        .forEach(call -> assertSaved(await(call), OK));

    assertThat(await(bank.findTransfers(ids)).value()).containsOnlyKeys(paidIds);
  }

  @Test
  void everyKeyThatAResendAddsLeadsToTheFirstEntry() {
    long position = assertSaved(submitTransfer(createPayment(TX_ID, null)), OK);

    for (Transfer form :
        List.of(
            createPayment(UETR, TX_ID),
            createPayment(UETR, null),
            createPayment(UETR, OTHER_TX_ID),
            createPayment(OTHER_TX_ID, null))) {
      assertThat(assertSaved(submitTransfer(form), OK)).isEqualTo(position);
      assertThat(await(bank.findTransfer(form.id())).value().orElseThrow().getPosition())
          .isEqualTo(position);
    }
    assertThat(getPaidAmount()).isEqualTo(10);
  }

  @Test
  void secondUetrOfAPaymentWithOnlyATxIdIsAConflict() {
    long position = assertSaved(submitTransfer(createPayment(TX_ID, null)), OK);
    assertSaved(submitTransfer(createPayment(UETR, TX_ID)), OK);

    Outcome second = await(startSubmission(openOtherClient(), createPayment(OTHER_UETR, TX_ID)));

    assertThat(assertConflict(second).getPosition()).isEqualTo(position);
    assertConflict(submitTransfer(createPayment(OTHER_UETR, null)));
    assertConflict(findOutcome(OTHER_UETR));
    assertSaved(submitTransfer(createPayment(UETR, TX_ID)), OK);
    assertSaved(findOutcome(TX_ID), OK);
    assertThat(getPaidAmount()).isEqualTo(10);
  }

  @Test
  void uetrThatACancellationAddedExcludesAnyOther() {
    assertSaved(submitTransfer(createPayment(TX_ID, null)), OK);
    assertSaved(submitTransfer(createPayment(new UUID(1, 4), TX_ID).withDerivedId(true)), OK);
    assertSaved(cancelKeys(UETR, TX_ID), OK);

    assertConflict(submitTransfer(createPayment(OTHER_UETR, TX_ID)));
    assertConflict(cancelKeys(new UUID(1, 3), TX_ID));
    assertSaved(submitTransfer(createPayment(new UUID(1, 5), TX_ID).withDerivedId(true)), OK);
  }

  @Test
  void kindWithoutAlternateIdUnderIdOfConflictIsConflict() {
    Transfer migration = Transfer.createMigration(TX_ID, KeyPolicy.UETR_AND_TX_ID);
    assertThat(submitTransfer(migration)).isInstanceOf(Outcome.Saved.class);
    assertConflict(submitTransfer(createPayment(UETR, TX_ID)));

    assertConflict(submitTransfer(migration.withId(UETR)));
    assertConflict(submitTransfer(createPayment(UETR, null)));
  }

  @Test
  void uetrOfOtherContentExcludesNoOther() {
    assertSaved(submitTransfer(createPayment(TX_ID, null)), OK);
    submitOtherContent(UetrLinks.MAX_LINK_COUNT - 2);

    assertSaved(submitTransfer(createPayment(UETR, TX_ID)), OK);
    assertConflict(submitTransfer(createPayment(OTHER_UETR, TX_ID)));
    assertSaved(findOutcome(UETR), OK);
  }

  @Test
  void correctedUetrAndAnotherAreNotBothSaved() {
    assertSaved(submitTransfer(createPayment(TX_ID, null)), OK);
    assertConflict(submitTransfer(createPayment(OTHER_UETR, 11, "").withAlternateId(TX_ID)));

    Outcome corrected = submitCorrectedResend();
    Outcome other = submitTransfer(createPayment(UETR, TX_ID));

    assertSaved(corrected, OK);
    assertConflict(other);
    assertSaved(submitTransfer(createPayment(OTHER_UETR, null)), OK);
    assertThat(getPaidAmount()).isEqualTo(10);
  }

  @Test
  void uetrThatIsCorrectedAfterAnotherWasAddedStaysAConflict() {
    assertSaved(submitTransfer(createPayment(TX_ID, null)), OK);
    assertConflict(submitTransfer(createPayment(OTHER_UETR, 11, "").withAlternateId(TX_ID)));
    assertSaved(submitTransfer(createPayment(UETR, TX_ID)), OK);

    assertConflict(submitCorrectedResend());
    assertSaved(findOutcome(UETR), OK);
    assertThat(getPaidAmount()).isEqualTo(10);
  }

  private Outcome submitCorrectedResend() {
    simulation
        .getBanks()
        .recordSigned(createPayment(UetrLinks.deriveCorrectionId(OTHER_UETR), TX_ID));
    return submitTransfer(createPayment(OTHER_UETR, TX_ID));
  }

  @Test
  void everyUetrBeyondTheLastLinkIsAConflict() {
    assertSaved(submitTransfer(createPayment(TX_ID, null)), OK);
    submitOtherContent(UetrLinks.MAX_LINK_COUNT + 1);

    assertConflict(submitTransfer(createPayment(UETR, TX_ID)));
    assertSaved(submitTransfer(createPayment(TX_ID, null)), OK);
  }

  private void submitOtherContent(int count) {
    for (int index = 0; index < count; index++) {
      assertConflict(
          submitTransfer(createPayment(new UUID(3, index), 11, "").withAlternateId(TX_ID)));
    }
  }

  @Test
  void twoUetrsInTheBatchOfTheirTxIdConflict() {
    List<CompletableFuture<Outcome>> calls =
        Stream.of(
                createPayment(TX_ID, null),
                createPayment(UETR, TX_ID),
                createPayment(OTHER_UETR, TX_ID))
            .map(form -> startSubmission(bank, form))
            .toList();

    assertSaved(await(calls.get(0)), OK);
    assertSaved(await(calls.get(1)), OK);
    assertConflict(await(calls.get(2)));
  }

  @Test
  void formsInOneRequestArePaidOnce() {
    List<CompletableFuture<Outcome>> calls =
        Stream.of(createPayment(TX_ID, null), createPayment(UETR, TX_ID), createPayment(UETR, null))
            .map(form -> startSubmission(bank, form))
            .toList();

    assertThat(calls.stream().map(call -> assertSaved(await(call), OK)).distinct()).hasSize(1);
    assertThat(getPaidAmount()).isEqualTo(10);
  }

  @Test
  void resendOfAFailedPaymentHasItsFailure() {
    assertSaved(submitTransfer(createPayment(TX_ID, 5_000, "")), ResultCode.INSUFFICIENT_FUNDS);

    assertSaved(
        submitTransfer(createPayment(UETR, 5_000, "").withAlternateId(TX_ID)),
        ResultCode.INSUFFICIENT_FUNDS);
  }

  @Test
  void secondUetrIsAConflictInEveryForm() {
    long position = assertSaved(submitTransfer(createPayment(UETR, TX_ID)), OK);

    assertThat(assertConflict(submitTransfer(createPayment(OTHER_UETR, TX_ID))).getPosition())
        .isEqualTo(position);
    assertConflict(submitTransfer(createPayment(OTHER_UETR, null)));
    assertConflict(findOutcome(OTHER_UETR));
    assertConflict(cancelKeys(OTHER_UETR, null));
    assertThat(await(bank.findTransfer(OTHER_UETR)).value().orElseThrow().getResult())
        .isEqualTo(ResultCode.DUPLICATE_ALTERNATE_ID);
  }

  @Test
  void derivedIdIsNoSecondUetr() {
    assertSaved(submitTransfer(createPayment(UETR, TX_ID)), OK);

    assertSaved(submitTransfer(createPayment(OTHER_UETR, TX_ID).withDerivedId(true)), OK);
    assertThat(getPaidAmount()).isEqualTo(10);
  }

  @Test
  void lookupOfAKeyWithOtherContentIsAConflict() {
    assertSaved(submitTransfer(createPayment(TX_ID, null)), OK);

    assertConflict(submitTransfer(createPayment(UETR, 11, "").withAlternateId(TX_ID)));
    assertConflict(findOutcome(UETR));
    assertSaved(findOutcome(TX_ID), OK);
  }

  @Test
  void keysOfTwoPaymentsAreAConflictThatShowsTheSettledOne() {
    assertSaved(cancelKeys(UETR, null), CANCELLED);
    assertSaved(submitTransfer(createPayment(TX_ID, null)), OK);

    assertThat(assertConflict(submitTransfer(createPayment(UETR, TX_ID))).getResult())
        .isEqualTo(OK);
    assertThat(assertConflict(cancelKeys(UETR, TX_ID)).getResult()).isEqualTo(OK);
  }

  @Test
  void cancellationIsFinalForEveryKeyAndClient() {
    assertSaved(cancelKeys(UETR, TX_ID), CANCELLED);

    assertSaved(await(startSubmission(openOtherClient(), createPayment(TX_ID, null))), CANCELLED);
    assertSaved(findOutcome(UETR), CANCELLED);
    assertThat(getPaidAmount()).isZero();
  }

  @Test
  void lateCancellationReturnsThePaymentAndComparesItsContent() {
    assertSaved(submitTransfer(createPayment(TX_ID, null)), OK);

    assertSaved(cancelKeys(UETR, TX_ID), OK);
    assertSaved(await(bank.cancelTransfer(createPayment(UETR, null))), OK);
    assertConflict(await(bank.cancelTransfer(createPayment(UETR, 11, ""))));
  }

  @Test
  void outageRefusesNoFormOfASentPayment() {
    assertSaved(submitTransfer(createPayment(UETR, TX_ID)), OK);
    simulation.getReplicas().forEach(SimulatedReplica::kill);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(submitTransfer(createPayment(TX_ID, null))).isInstanceOf(Outcome.Unknown.class);
    assertThat(submitTransfer(createPayment(OTHER_UETR, UETR))).isInstanceOf(Outcome.Unknown.class);
    assertThat(cancelKeys(UETR, null))
        .isInstanceOfSatisfying(
            Outcome.Unknown.class,
            unknown -> assertThat(unknown.detail()).endsWith("cancel the transfer again"));
    assertThat(submitTransfer(createPayment(OTHER_TX_ID, null)))
        .isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void thousandsOfResendsAreFollowedWithinTheReadQuota() {
    List<Function<Integer, Transfer>> forms =
        List.of(
            index -> createPayment(new UUID(2, index), 0, ""),
            index -> createPayment(new UUID(1, index), 0, "").withAlternateId(new UUID(2, index)),
            index -> createPayment(new UUID(1, index), 0, ""));
    for (Function<Integer, Transfer> form : forms) {
      IntStream.range(0, 5_000)
          .mapToObj(index -> startSubmission(bank, form.apply(index)))
          .toList()
          .forEach(call -> assertSaved(await(call), ResultCode.INVALID_AMOUNT));
    }
  }

  @Test
  void newBankStartsMigratedAndKeepsItsFirstPolicy() {
    assertThat(await(bank.getIdentity()).value())
        .isEqualTo(new BankIdentity(0, null, Rules.LATEST));

    await(bank.migrateBank(KeyPolicy.UETR_ONLY));

    assertThat(await(openOtherClient().migrateBank(KeyPolicy.UETR_AND_TX_ID)).value())
        .isEqualTo(new BankIdentity(0, KeyPolicy.UETR_ONLY, Rules.LATEST));
  }
}
