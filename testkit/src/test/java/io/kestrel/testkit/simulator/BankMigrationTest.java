package io.kestrel.testkit.simulator;

import static io.kestrel.protocol.entry.ResultCode.CANCELLED;
import static io.kestrel.protocol.entry.ResultCode.OK;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.BankClient;
import io.kestrel.client.BankIdentity;
import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.client.internal.legacy.ResendIndex;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.transfer.Generations;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class BankMigrationTest extends PaymentScenario {
  private static final UUID LETTER_UUID = UUID.fromString("a0000000-0000-4000-8000-00000000000b");
  private static final UUID NAME_KEY =
      PaymentKeys.deriveKey("id", "A000000000004000800000000000000B");

  @TempDir private Path directory;

  BankMigrationTest() {
    super(Rules.V3);
  }

  @BeforeEach
  void writeEmptyResendIndex() throws IOException {
    bank = bank.withResendIndex(writeResendIndex(0));
  }

  @Override
  BankClient openOtherClient() {
    return super.openOtherClient().withResendIndex(directory.resolve("index"));
  }

  /**
   * Writes an index with a payment under {@code UETR} for each of the ascending {@code amounts}.
   */
  private Path writeResendIndex(int bankId, long... amounts) throws IOException {
    Path file = directory.resolve("index");
    new ResendIndex(file, simulation.getGenesis().getNetworkId(), bankId)
        .writeFile(
            output -> {
              for (long amount : amounts) {
                output.write(ResendIndex.encodeRecord(createPayment(UETR, amount, ""), 7));
              }
            });
    return file;
  }

  @ParameterizedTest
  @EnumSource(KeyPolicy.class)
  void possibleResendUnderANewUetrNeedsAConfirmation(KeyPolicy policy) throws IOException {
    assertSaved(submitTransfer(createPayment(UETR, null)), OK);
    activateLatestRules();
    await(bank.migrateBank(policy));
    bank = bank.withKeyPolicy(policy).withResendIndex(writeResendIndex(0, 9, 10, 200));
    Transfer resend = createPayment(OTHER_UETR, TX_ID);
    Transfer otherAmount = createPayment(LETTER_UUID, 11, "");
    simulation.getBanks().recordSigned(otherAmount);
    simulation.getBanks().recordSigned(resend.withAlternateId(null));

    assertRefused(submitTransfer(resend), ErrorCode.ID_AMBIGUOUS);
    assertRefused(cancelKeys(OTHER_UETR, TX_ID), ErrorCode.ID_AMBIGUOUS);
    assertRefused(await(bank.cancelTransfer(resend)), ErrorCode.ID_AMBIGUOUS);
    assertThat(getPaidAmount()).isEqualTo(10);

    assertSaved(submitTransfer(otherAmount.withAlternateId(OTHER_TX_ID)), OK);
    assertSaved(await(bank.withConfirmedNew().submit(resend)), OK);
    assertSaved(submitTransfer(resend), OK);
    assertThat(getPaidAmount()).isEqualTo(31);
  }

  @Test
  void claimOfAPaidUetrIsAConflictWithoutAConfirmation() throws IOException {
    recordClaim(TX_ID, "alias/" + UETR);
    long position = assertSaved(submitTransfer(createPayment(UETR, null)), OK);
    migrateBank();
    bank = bank.withResendIndex(writeResendIndex(0, 10));

    assertThat(assertConflict(cancelKeys(OTHER_UETR, TX_ID)).getPosition()).isEqualTo(position);
    assertThat(assertConflict(submitTransfer(createPayment(LETTER_UUID, TX_ID))).getPosition())
        .isEqualTo(position);
    assertThat(getPaidAmount()).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void claimOfAnUnpaidUetrNeedsAConfirmation(boolean isCancelled) throws IOException {
    recordClaim(TX_ID, "alias/" + LETTER_UUID);
    migrateBank();
    if (isCancelled) {
      assertSaved(cancelKeys(LETTER_UUID, null), CANCELLED);
    }
    writeResendIndex(0, 10);

    assertRefused(
        await(openOtherClient().cancelTransfer(createPayment(OTHER_UETR, TX_ID))),
        ErrorCode.ID_AMBIGUOUS);
  }

  @Test
  void claimThatThisClientSentDoesNotPreventARefusal() throws IOException {
    recordClaim(TX_ID, "alias/" + LETTER_UUID);
    migrateBank();
    writeResendIndex(0, 10);

    assertRefused(cancelKeys(OTHER_UETR, TX_ID), ErrorCode.ID_AMBIGUOUS);
  }

  @Test
  void onlyANewUetrWithATxIdNeedsTheResendIndex() throws IOException {
    migrateBank();
    for (BankClient client :
        List.of(
            super.openOtherClient(),
            bank.withResendIndex(directory.resolve("missing")),
            bank.withResendIndex(writeResendIndex(1)))) {
      assertRefused(
          await(startSubmission(client, createPayment(UETR, TX_ID))), ErrorCode.ID_AMBIGUOUS);
      assertSaved(await(startSubmission(client, createPayment(LETTER_UUID, null))), OK);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unmigratedBankSubmitsOnlyPlainTransfers(boolean hasLatestRules) {
    if (hasLatestRules) {
      activateLatestRules();
    }

    CompletableFuture<Outcome> extended = startSubmission(bank, createPayment(UETR, TX_ID));
    CompletableFuture<Outcome> plain = startSubmission(bank, createPayment(OTHER_UETR, null));

    assertRefused(await(extended), ErrorCode.NOT_MIGRATED);
    assertSaved(await(plain), OK);
    assertRefused(cancelKeys(OTHER_UETR, null), ErrorCode.NOT_MIGRATED);
    assertThat(await(bank.getIdentity()).value().isMigrated()).isFalse();
  }

  @Test
  void extendedResendOfAnUnmigratedBankIsUnknownAtOnce() {
    assertSaved(submitTransfer(createPayment(TX_ID, null)), OK);

    CompletableFuture<Outcome> resend = startSubmission(bank, createPayment(UETR, TX_ID));

    assertThat(simulation.await("the outcome", resend, Duration.ofSeconds(2)))
        .isInstanceOfSatisfying(
            Outcome.Unknown.class,
            unknown -> assertThat(unknown.detail()).contains("NOT_MIGRATED"));
  }

  @Test
  void findsACreditFromBeforeThePayeesMigration() {
    migrateBank();
    assertSaved(submitTransfer(createPayment(UETR, null)), OK);
    BankClient payee = simulation.getBanks().getClient(1);
    await(payee.migrateBank(KeyPolicy.UETR_AND_TX_ID));

    TransferReceipt credit = await(payee.findIncomingPayment(0, UETR)).value().orElseThrow();
    assertThat(credit.getEntry().isCreditCopy()).isTrue();
    assertThat(
            await(payee.findNextIncomingPayment(0, UETR))
                .value()
                .orElseThrow()
                .getEntry()
                .hasCreditCopy())
        .isTrue();
    assertThat(await(payee.findNextIncomingPayment(1, UETR)).value()).isEmpty();
    assertThat(await(bank.findIncomingPayment(0, UETR)).value()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(KeyPolicy.class)
  void findsACreditByItsClaimedTxIdUnlessThePayerReusesTxIds(KeyPolicy policy) {
    recordClaim(TX_ID, "alias/" + UETR);
    assertSaved(submitTransfer(createPayment(UETR, null)), OK);
    recordClaim(OTHER_TX_ID, "alias/" + OTHER_TX_ID);
    activateLatestRules();
    await(bank.migrateBank(policy));
    assertConflict(submitTransfer(createPayment(OTHER_UETR, TX_ID)));
    BankClient payee = simulation.getBanks().getClient(1);

    assertThat(
            await(payee.findIncomingPayment(0, TX_ID))
                .value()
                .map(credit -> credit.getTransfer().id()))
        .isEqualTo(policy == KeyPolicy.UETR_ONLY ? Optional.empty() : Optional.of(UETR));
    assertThat(await(payee.findIncomingPayment(0, OTHER_UETR)).value()).isEmpty();
    assertThat(await(payee.findIncomingPayment(0, OTHER_TX_ID)).value()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value =
          "A submission does not read the migration's position, so a later entry may be of 0.1.0.",
      withExceptions = AssertionError.class)
  void comparesAHexadecimalReferenceThatFollowsTheMigration() {
    migrateBank();
    assertSaved(submitTransfer(createPayment(UETR, 10, "0a".repeat(16))), OK);

    assertConflict(submitTransfer(createPayment(UETR, 10, "")));
  }

  @Test
  void migrationNeedsTheRules() {
    assertThatThrownBy(() -> await(bank.migrateBank(KeyPolicy.UETR_ONLY)))
        .hasMessageContaining("rulesVersion=3, expected at least 4");
  }

  @Test
  void runningClientFollowsTheMigrationByAnother() {
    activateLatestRules();
    BankClient other = openOtherClient();
    await(other.getIdentity());
    List<CompletableFuture<Outcome>> calls = new ArrayList<>();
    CompletableFuture<Verified<BankIdentity>> migration = other.migrateBank(KeyPolicy.UETR_ONLY);

    for (int index = 0; index < 500; index++) {
      calls.add(startSubmission(bank, createPayment(new UUID(3, index), 1, "")));
      simulation.runFor(Duration.ofMillis(1));
    }

    assertThat(await(migration).value().migrationPosition()).isPositive();
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(calls).allMatch(CompletableFuture::isDone);
    calls.forEach(call -> assertSaved(call.join(), OK));
    assertThat(getPaidAmount()).isEqualTo(500);
  }

  @Test
  void oldRequestOfAMigratedBankGetsACodeThatOldClientsKnow() {
    migrateBank();
    FrameClient session =
        new FrameClient(simulation, simulation.getReplicas(0).get(1)).authenticateBank(0);
    RequestHeader header = new RequestHeader(0, 0, 0, session.getChainTimeMillis() + 5_000, 1);

    assertThat(
            session.getErrorCode(session.createSubmit(header, List.of(createPayment(UETR, null)))))
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(findOutcome(UETR)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void claimsLeadToTheirPayment(boolean isMigrated) {
    long position =
        assertSaved(
            submitTransfer(createPayment(TX_ID, 10, "0123456789abcdef0123456789abcdef")), OK);
    recordClaim(UETR, "alias/" + TX_ID);
    recordClaim(OTHER_TX_ID, "alias/" + UETR);
    if (isMigrated) {
      migrateBank();
      assertSaved(cancelKeys(UETR, OTHER_TX_ID), OK);
    }

    assertThat(await(bank.findTransfer(OTHER_TX_ID)).value().orElseThrow().getPosition())
        .isEqualTo(position);
    assertThat(assertSaved(submitTransfer(createPayment(UETR, null)), OK)).isEqualTo(position);
  }

  @Test
  void claimWithoutItsPaymentIsAbsentAndIsPaidUnderItsTarget() {
    recordClaim(TX_ID, "alias/" + UETR);
    assertThat(await(bank.findTransfer(TX_ID)).value()).isEmpty();
    simulation.getBanks().recordSigned(createPayment(UETR, null));

    assertSaved(submitTransfer(createPayment(TX_ID, null)), OK);
    assertSaved(submitTransfer(createPayment(UETR, null)), OK);

    assertThat(getPaidAmount()).isEqualTo(10);
  }

  @Test
  void cancellationOfAClaimWithoutItsPaymentCancelsTheTarget() {
    recordClaim(TX_ID, "alias/" + UETR);
    migrateBank();
    simulation.getBanks().recordSigned(Transfer.createCancellation(UETR, null));

    assertSaved(cancelKeys(TX_ID, null), CANCELLED);

    assertSaved(submitTransfer(createPayment(UETR, null)), CANCELLED);
  }

  @Test
  void claimWithoutItsPaymentIsPaidWithBothKeys() {
    recordClaim(TX_ID, "alias/" + UETR);
    migrateBank();
    simulation.getBanks().recordSigned(createPayment(UETR, null));
    BankClient other = openOtherClient();

    CompletableFuture<Outcome> unclaimed =
        startSubmission(other, createPayment(OTHER_UETR, OTHER_TX_ID));
    long position = assertSaved(await(startSubmission(other, createPayment(UETR, TX_ID))), OK);

    assertSaved(await(unclaimed), OK);
    assertSaved(findOutcome(OTHER_TX_ID), OK);
    assertThat(assertSaved(findOutcome(TX_ID), OK)).isEqualTo(position);
    assertThat(assertSaved(submitTransfer(createPayment(UETR, TX_ID)), OK)).isEqualTo(position);
    assertThat(assertSaved(cancelKeys(UETR, TX_ID), OK)).isEqualTo(position);
    assertThat(getPaidAmount()).isEqualTo(20);
  }

  @Test
  void claimWithoutItsPaymentIsCancelledWithBothKeys() {
    recordClaim(TX_ID, "alias/" + UETR);
    migrateBank();
    simulation.getBanks().recordSigned(Transfer.createCancellation(UETR, null));

    assertSaved(cancelKeys(UETR, TX_ID), CANCELLED);

    assertSaved(submitTransfer(createPayment(UETR, TX_ID)), CANCELLED);
    assertThat(getPaidAmount()).isZero();
  }

  @Test
  void claimIsNeverAnOutcome() {
    recordClaim(OTHER_TX_ID, "conflict");
    recordClaim(OTHER_UETR, "alias/" + OTHER_TX_ID);
    migrateBank();

    assertThat(assertConflict(submitTransfer(createPayment(UETR, OTHER_TX_ID))).getResult())
        .isEqualTo(ResultCode.DUPLICATE_ALTERNATE_ID);
    assertRefused(submitTransfer(createPayment(OTHER_UETR, null)), ErrorCode.ID_UNUSABLE);
    assertThat(findOutcome(OTHER_UETR)).isNull();
    assertThat(getPaidAmount()).isZero();
  }

  @Test
  void oldFilePaymentWithAReusedTxIdStaysSettled() {
    String reference = "0123456789abcdef0123456789abcdef/file:0123456789ab:0123456789ab";
    recordClaim(TX_ID, "alias/" + UETR);
    assertSaved(submitTransfer(createPayment(UETR, 10, reference)), OK);
    long position = assertSaved(submitTransfer(createPayment(OTHER_UETR, 10, reference)), OK);
    migrateBank();

    assertThat(assertSaved(submitTransfer(createPayment(OTHER_UETR, TX_ID)), OK))
        .isEqualTo(position);
  }

  @Test
  void recordedCycleIsUnusableAndNoConflict() {
    recordClaim(TX_ID, "alias/" + UETR);
    migrateBank();
    Transfer payment = createPayment(UETR, TX_ID);
    simulation.getBanks().recordSigned(payment);
    FrameClient session =
        new FrameClient(simulation, simulation.getReplicas(0).get(1)).authenticateBank(0);
    RequestHeader header =
        new RequestHeader(0, 0, 0, session.getChainTimeMillis() + 5_000, 1, Generations.INITIAL);
    session.awaitReceipts(session.startCall(session.createSubmit(header, List.of(payment))), 2);

    assertRefused(submitTransfer(payment), ErrorCode.ID_UNUSABLE);
    assertThat(findOutcome(UETR)).isNull();
    assertThat(getPaidAmount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uuidThatTheFirstReleasePaidAsANameHasThatOutcome(boolean isMigrated) {
    long position = assertSaved(submitTransfer(createPayment(NAME_KEY, null)), OK);
    if (isMigrated) {
      migrateBank();
      assertThat(assertSaved(cancelKeys(LETTER_UUID, null), OK)).isEqualTo(position);
      simulation.getBanks().recordSigned(createPayment(NAME_KEY, TX_ID).withDerivedId(true));
      assertSaved(submitTransfer(createPayment(LETTER_UUID, TX_ID)), OK);
      assertSaved(submitTransfer(createPayment(TX_ID, null)), OK);
    }

    assertThat(assertSaved(findOutcome(LETTER_UUID), OK)).isEqualTo(position);
    assertThat(assertSaved(submitTransfer(createPayment(LETTER_UUID, null)), OK))
        .isEqualTo(position);
    assertConflict(submitTransfer(createPayment(LETTER_UUID, 11, "")));
    assertThat(getPaidAmount()).isEqualTo(10);
  }

  @Test
  void uetrOnlyRefusesANewUetrBesideATxIdThatWasPaidAlone() {
    long position = assertSaved(submitTransfer(createPayment(TX_ID, null)), OK);
    activateLatestRules();
    await(bank.migrateBank(KeyPolicy.UETR_ONLY));
    BankClient client = openOtherClient().withKeyPolicy(KeyPolicy.UETR_ONLY);
    Transfer resend = createPayment(UETR, TX_ID);

    assertRefused(await(client.submit(resend)), ErrorCode.ID_AMBIGUOUS);
    assertRefused(await(client.cancelTransfer(resend)), ErrorCode.ID_AMBIGUOUS);
    assertSaved(cancelKeys(UETR, null), CANCELLED);
    assertThat(assertConflict(await(client.cancelTransfer(resend))).getPosition())
        .isEqualTo(position);
    for (UUID uetr : List.of(OTHER_UETR, LETTER_UUID)) {
      simulation.getBanks().recordSigned(createPayment(uetr, null));
      assertSaved(await(client.submit(createPayment(uetr, OTHER_TX_ID))), OK);
    }
    assertThat(getPaidAmount()).isEqualTo(30);
  }

  private void migrateBank() {
    activateLatestRules();
    await(bank.migrateBank(KeyPolicy.UETR_AND_TX_ID));
  }

  private void recordClaim(UUID id, String reference) {
    assertThat(submitTransfer(new Transfer(id, 0, 0, 0, "XXX", reference.getBytes(US_ASCII))))
        .isInstanceOf(Outcome.Saved.class);
  }
}
