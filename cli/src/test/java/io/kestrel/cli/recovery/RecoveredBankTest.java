package io.kestrel.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.cli.SoftHsmToken;
import io.kestrel.cli.training.EmbeddedNetwork;
import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.server.local.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Banks continue in a network whose recovery has kept some of their entries. */
@Timeout(600)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
@ResourceLock(SoftHsmToken.RESOURCE)
class RecoveredBankTest {
  private static final List<String> NAMES = List.of("lagos-1", "lagos-2", "lagos-3", "lagos-4");

  private EmbeddedNetwork next;
  private Path directory;
  private CommandResult paymentBeforeResumption;

  @BeforeAll
  void recoverNetwork(@TempDir Path parent) throws Exception {
    directory = parent;
    try (EmbeddedNetwork old = new EmbeddedNetwork(directory)) {
      old.start("lagos");
      old.admitBank(1, "bank", "lagos", "--account=1", "--count=2", "--credit-limit=unlimited");
      old.admitBank(2, "other", "lagos", "--account=3", "--count=2", "--credit-limit=unlimited");
      old.admitBank(3, "revoked", "lagos", "--account=5", "--credit-limit=unlimited");
      old.admitBank(4, "suspended", "lagos", "--account=6", "--credit-limit=unlimited");
      old.admitBank(5, "sdk", "lagos", "--account=7", "--count=2", "--credit-limit=unlimited");
      old.admitBank(6, "resender", "lagos", "--account=9", "--credit-limit=unlimited");
      old.runApprovedCommand("bank", "suspend", 4);
      old.runApprovedCommand("bank", "add-key", 3, "--key", old.createKey("replacement"));
      assertSuccess(submitPayment(old, "--tx-id=T1", "--receipt-file=" + getFile("first")));
      assertSuccess(submitPayment(old, "--tx-id=T2"));
      assertSuccess(submitPayment(old, "--tx-id=T4"));
      assertSuccess(submitPayment(old, "--id=" + new UUID(1, 3)));
      assertSuccess(submitPayment(old, "--id=" + new UUID(7, 6)));
      assertSuccess(submitPayment(old, "--tx-id=KEPT", "--id=" + new UUID(1, 4)));
      assertSuccess(submitAsResender(old, "resender", "--tx-id=R1"));
      assertSuccess(submitAsResender(old, "resender", "--id=" + new UUID(4, 2)));
      recordBinding(old, new UUID(6, 1));
      long size = settleGroup(old, "kept");
      assertThat(
              Polling.waitUntil(
                  () ->
                      CommandResult.runCommand(
                              "recover",
                              "inspect",
                              "--genesis",
                              old.getGenesisFile(),
                              old.getFile("lagos-1/data"))
                          .output()
                          .contains("position " + size + " on"),
                  Duration.ofMinutes(2)))
          .isTrue();
      old.stopReplica("lagos-1");
      PathUtils.copyDirectory(old.getFile("lagos-1/data"), getFile("disk"));
      old.startReplica("lagos-1");

      assertSuccess(
          submitPayment(
              old, "--tx-id=T1", "--id=" + new UUID(1, 1), "--receipt-file=" + getFile("resend")));
      assertSuccess(submitPayment(old, "--tx-id=T2", "--id=" + new UUID(1, 2)));
      assertSuccess(submitPayment(old, "--tx-id=T3", "--id=" + new UUID(1, 3)));
      assertSuccess(submitPayment(old, "--id=KEPT"));
      assertSuccess(submitPayment(old, "--tx-id=VOID", "--id=" + new UUID(1, 5)));
      assertSuccess(submitPayment(old, "--id=VOID"));
      assertSuccess(submitAsResender(old, "resender", "--tx-id=R1", "--id=" + new UUID(4, 1)));
      assertSuccess(submitAsResender(old, "resender", "--tx-id=R2", "--id=" + new UUID(4, 2)));
      assertSuccess(submitPayment(old, "--tx-id=T4", "--id=" + new UUID(1, 6)));
      for (int number = 1; number <= 3; number++) {
        assertSuccess(submitPayment(old, "--tx-id=V" + number));
        assertSuccess(submitPayment(old, "--tx-id=V" + number, "--id=" + new UUID(5, number)));
      }
      assertSuccess(submitPayment(old, "--tx-id=TWO"));
      assertSuccess(submitPayment(old, "--tx-id=TWO", "--id=" + new UUID(7, 1)));
      assertSuccess(submitPayment(old, "--tx-id=ALTERNATE", "--id=" + new UUID(7, 2)));
      assertSuccess(submitPayment(old, "--tx-id=ADDED", "--id=" + new UUID(7, 2)));
      assertSuccess(submitPayment(old, "--tx-id=THREE", "--id=" + new UUID(7, 3)));
      assertSuccess(submitPayment(old, "--id=THREE"));
      for (String transactionId : List.of("FOUR-1", "FOUR-2", "FOUR-3")) {
        assertSuccess(submitPayment(old, "--tx-id=" + transactionId, "--id=" + new UUID(7, 4)));
      }
      for (String transactionId : List.of("UETR-1", "UETR-2")) {
        assertSuccess(submitPayment(old, "--tx-id=" + transactionId, "--id=" + new UUID(7, 5)));
      }
      assertSuccess(submitPayment(old, "--tx-id=UETR-3", "--id=" + new UUID(7, 6)));
      recordBinding(old, new UUID(6, 2));
      settleGroup(old, "lost");
      assertSuccess(runAs(old, "other", "bank", "migrate", "--uetr-only"));
      assertSuccess(runAs(old, "sdk", "bank", "migrate", "--uetr-only"));
      Files.delete(getFile("sdk.toml.state.uetr-only-5"));
      old.runApprovedCommand("bank", "revoke-key", 3, "--key-id=0");
      NAMES.forEach(old::stopReplica);

      next = RecoverCommandTest.createSuccessor(old, directory.resolve("next"));
      try (Stream<Path> files = Files.list(directory)) {
        for (Path file : files.toList()) {
          if (file.getFileName().toString().matches("(other|revoked|sdk|resender)\\.toml.*")) {
            Files.copy(file, next.getFile(file.getFileName().toString()));
          }
        }
      }
      RecoverCommandTest.startRecoveredNetwork(
          old, next, getFile("disk"), "--receipt=" + getFile("kept.receipt"));
    }
    for (String profile : List.of("bank", "other", "revoked", "sdk", "resender", "operator")) {
      assertSuccess(runAs(next, profile, "recover", "adopt"));
    }
    assertSuccess(runAs(next, "operator", "status", "--wait", "2m"));
    paymentBeforeResumption = submitRevokedPayment();
    next.runApprovedCommand("bank", "revoke-key", 3, "--key-id=0");
    next.runApprovedCommand("bank", "suspend", 3);
    next.runApprovedCommand("recover", "resume");
  }

  @AfterAll
  void stopNetwork() {
    next.close();
  }

  @Test
  void doesNotReportAResendWhoseAddedIdIsVoidAsKept() {
    assertThat(
            runAs(next, "bank", "recover", "adopt", getFile("first"), getFile("resend")).output())
        .contains("Kept: " + getFile("first"), "Repeat: " + getFile("resend"))
        .doesNotContain("Kept: " + getFile("resend"));
  }

  @Test
  void retryByAVoidAddedIdAlonePaysNothing() {
    String balanceBefore = readPayeeBalance();

    CommandResult retry = submitPayment(next, "--id=" + new UUID(1, 1));

    assertSuccess(retry);
    assertThat(readPayeeBalance()).as("balance after %s", retry).isEqualTo(balanceBefore);
  }

  @Test
  void retryByAVoidAddedTxIdAlonePaysNothingAndLeavesTheUetrValid() {
    String balanceBefore = readPayeeBalance();

    assertSuccess(submitPayment(next, "--tx-id=T3"));
    assertSuccess(submitPayment(next, "--tx-id=T3", "--id=" + new UUID(1, 3)));

    assertThat(readPayeeBalance()).isEqualTo(balanceBefore);
  }

  /** A name has two keys, of which the resend has added one. */
  @ParameterizedTest
  @ValueSource(strings = {"KEPT", "VOID"})
  void retryByAVoidAddedNameRecordsBothItsKeys(String name) {
    assertSuccess(submitPayment(next, "--id=" + name));
    String balanceBefore = readPayeeBalance();

    assertSuccess(submitPayment(next, "--tx-id=" + name));

    assertThat(readPayeeBalance()).isEqualTo(balanceBefore);
  }

  @Test
  void paysAVoidPaymentOnceByItsFirstAndItsAddedIdInEitherOrder() {
    assertSuccess(submitPayment(next, "--tx-id=V1"));
    assertSuccess(submitPayment(next, "--id=" + new UUID(5, 2)));
    String balanceBefore = readPayeeBalance();

    assertSuccess(submitPayment(next, "--id=" + new UUID(5, 1)));
    assertSuccess(submitPayment(next, "--tx-id=V2"));

    assertThat(readPayeeBalance()).isEqualTo(balanceBefore);
  }

  @Test
  void repeatOfAVoidPaymentRestoresItsAddedIdForEveryMachine() throws IOException {
    Files.copy(next.getFile("bank.toml"), next.getFile("third.toml"));
    assertSuccess(submitPayment(next, "--tx-id=V3"));
    String balanceBefore = readPayeeBalance();

    assertSuccess(submitFromAccount(next, "third", 1, "--id=" + new UUID(5, 3)));

    assertThat(readPayeeBalance()).isEqualTo(balanceBefore);
  }

  @Test
  void paysAVoidPaymentOnceIfRepeatsByItsFirstAndItsAddedIdOverlap() throws IOException {
    assertThat(
            countPaymentsOfOverlappingRepeats(
                PaymentKeys.createForTransaction(null, "TWO"),
                PaymentKeys.createForTransaction(new UUID(7, 1), null)))
        .isEqualTo(1);
  }

  @Test
  void paysAVoidPaymentOnceIfRepeatsByItsAlternateAndItsAddedIdOverlap() throws IOException {
    assertThat(
            countPaymentsOfOverlappingRepeats(
                PaymentKeys.createForTransaction(null, "ALTERNATE"),
                PaymentKeys.createForTransaction(null, "ADDED")))
        .isEqualTo(1);
  }

  @Test
  void paysAVoidPaymentOnceIfRepeatsByItsUetrAndByItsOtherTwoIdsOverlap() throws IOException {
    assertThat(
            countPaymentsOfOverlappingRepeats(
                PaymentKeys.createForTransaction(new UUID(7, 3), null),
                PaymentKeys.parseId("THREE")))
        .isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value =
          "The two requests share no key; see journal/bugs/void-payment-added-id-paid-twice.md.",
      withExceptions = AssertionError.class)
  void paysAVoidPaymentOnceIfRepeatsByDisjointPairsOfItsFourIdsOverlap() throws IOException {
    assertThat(
            countPaymentsOfOverlappingRepeats(
                PaymentKeys.createForTransaction(new UUID(7, 4), "FOUR-2"),
                new PaymentKeys(
                    PaymentKeys.deriveFromTransactionId("FOUR-1"),
                    PaymentKeys.deriveFromTransactionId("FOUR-3"),
                    /* hasDerivedId= */ true)))
        .isEqualTo(1);
  }

  /** The first payment is void, and the second is kept without the resend that added its TxId. */
  @ParameterizedTest
  @ValueSource(strings = {"UETR-1", "UETR-3"})
  void restoredUetrExcludesAnother(String transactionId) {
    assertSuccess(submitPayment(next, "--tx-id=" + transactionId));

    CommandResult other =
        submitPayment(next, "--tx-id=" + transactionId, "--id=" + UUID.randomUUID());

    assertThat(other.toString()).contains("Conflict");
  }

  /**
   * Submits {@code secondKeys} on the connection's thread before the request for {@code firstKeys}
   * is signed, so neither submission has an outcome when the other starts. An outcome that is not
   * saved throws no {@link AssertionError}.
   */
  private long countPaymentsOfOverlappingRepeats(PaymentKeys firstKeys, PaymentKeys secondKeys)
      throws IOException {
    ClientProfile profile = ClientProfile.read(next.getFile("bank.toml"));
    try (RegionConnection connection = profile.openConnection(ClientSettings.DEFAULT)) {
      BankClient bank = connection.openBank(1, 0, profile.readSigner());
      CompletableFuture<Boolean> signing = new CompletableFuture<>();
      CompletableFuture<Outcome> second =
          signing.thenCompose(_ -> bank.submit(createPayment(secondKeys)));
      CompletableFuture<Outcome> first =
          bank.submitWhile(
              createPayment(firstKeys),
              () -> {
                signing.complete(true);
                return true;
              });
      return Stream.of(first, second)
          .map(outcome -> ((Outcome.Saved) outcome.join()).receipt())
          .filter(receipt -> receipt.getResult() == ResultCode.OK)
          .map(TransferReceipt::getPosition)
          .distinct()
          .count();
    }
  }

  private static Transfer createPayment(PaymentKeys keys) {
    return new Transfer(keys.id(), 1, 2, 100, "EUR", new byte[0])
        .withAlternateId(keys.alternateId())
        .withDerivedId(keys.hasDerivedId());
  }

  @Test
  void restoresNoKeyOfACancellationWithAReference() {
    assertSuccess(runAs(next, "resender", "bank", "migrate"));

    assertThat(runAs(next, "resender", "transfer", "get", "--id=" + new UUID(6, 2)).output())
        .contains("Not recorded");
  }

  /** Records a cancellation like those that bind the follow-ups of one payment. */
  private static void recordBinding(EmbeddedNetwork network, UUID key) throws IOException {
    ClientProfile profile = ClientProfile.read(network.getFile("resender.toml"));
    Transfer binding =
        new Transfer(key, 0, 0, 0, Transfer.NO_CURRENCY, new byte[] {'1'})
            .withAction(Action.CANCELLATION)
            .withAlternateId(new UUID(6, 0))
            .withDerivedId(true);
    try (RegionConnection connection = profile.openConnection(ClientSettings.DEFAULT)) {
      assertThat(connection.openBank(6, 0, profile.readSigner()).submit(binding).join())
          .isInstanceOf(Outcome.Saved.class);
    }
  }

  @Test
  void lookupOfAVoidAddedIdFindsItsPayment() {
    CommandResult lookup = runAs(next, "bank", "transfer", "get", "--id=" + new UUID(1, 6));

    assertSuccess(lookup);
    assertThat(lookup.output())
        .isEqualTo(runAs(next, "bank", "transfer", "get", "--id=T4").output());
  }

  @Test
  void migrationCommandRestoresVoidAddedIdsForEveryMachine() throws IOException {
    Files.copy(next.getFile("resender.toml"), next.getFile("second.toml"));
    String balanceBefore = readPayeeBalance();

    assertSuccess(runAs(next, "resender", "bank", "migrate"));

    assertSuccess(submitAsResender(next, "second", "--id=" + new UUID(4, 1)));
    assertSuccess(submitAsResender(next, "second", "--tx-id=R2"));
    assertSuccess(submitAsResender(next, "second", "--tx-id=R2", "--id=" + new UUID(4, 2)));
    assertThat(readPayeeBalance()).isEqualTo(balanceBefore);
  }

  @Test
  @ExpectedToFail(
      value = "Only the resend's state file knows the added ID, and it has not restored that.",
      withExceptions = AssertionError.class)
  void retryByAVoidAddedIdFromAnotherMachinePaysNothing() throws IOException {
    Path profile = Files.copy(next.getFile("bank.toml"), next.getFile("standby.toml"));
    String balanceBefore = readPayeeBalance();

    CommandResult retry =
        CommandResult.runCommand(
            "transfer",
            "submit",
            "--from=1",
            "--to=2",
            "--amount=1.00",
            "--currency=EUR",
            "--id=" + new UUID(1, 2),
            "--profile=" + profile);

    assertThat(readPayeeBalance()).as("balance after %s", retry).isEqualTo(balanceBefore);
  }

  @Test
  void keyWhoseRevocationWasLostPaysNothing() {
    assertThat(paymentBeforeResumption.exitCode()).isNotZero();
    assertThat(paymentBeforeResumption.toString()).containsIgnoringCase("suspended");
    assertThat(runAs(next, "bank", "feed", "--from=0").output()).doesNotContain("7.77");
  }

  @Test
  void resumesOnlyTheBanksThatNoCommandHasSuspended() {
    assertThat(runAs(next, "operator", "bank", "list").output())
        .containsPattern("1 +bank +lagos +active")
        .containsPattern("3 +revoked +lagos +suspended\\s")
        .containsPattern("4 +suspended +lagos +suspended\\s")
        .doesNotContain("by the recovery");
  }

  @Test
  void choosesNoKeyPolicyForABankWhoseChoiceMayBeVoid() {
    Object[] payment = {
      "transfer",
      "submit",
      "--from=7",
      "--to=8",
      "--amount=1.00",
      "--currency=EUR",
      "--tx-id=T",
      "--id=" + new UUID(3, 1)
    };

    CommandResult refused = runAs(next, "sdk", payment);

    assertThat(refused.exitCode()).isNotZero();
    assertThat(refused.toString()).contains("kestrel bank migrate");
    assertThat(runAs(next, "sdk", "bank", "migrate", "--uetr-only").output())
        .contains("key_policy=uetr_only");
    assertSuccess(runAs(next, "sdk", payment));
  }

  private CommandResult submitRevokedPayment() {
    return runAs(
        next,
        "revoked",
        "transfer",
        "submit",
        "--from=5",
        "--to=2",
        "--amount=7.77",
        "--currency=EUR");
  }

  @Test
  void repeatsAVoidChoiceOfTheKeyPolicyBeforeAnyPayment() {
    for (int index = 0; index < 2; index++) {
      assertSuccess(
          runAs(
              next,
              "other",
              "transfer",
              "submit",
              "--from=3",
              "--to=4",
              "--amount=1.00",
              "--currency=EUR",
              "--tx-id=REUSED",
              "--id=" + new UUID(2, index)));
    }
    assertThat(runAs(next, "other", "bank", "migrate").output()).contains("key_policy=uetr_only");
  }

  @Test
  void readsAndRepeatsAKeptGroup() {
    assertThat(runAs(next, "other", "group", "get", getFile("kept")).output()).contains("settled");
    assertSuccess(runAs(next, "bank", "group", "submit", getFile("kept")));
  }

  @Test
  void settlesALostGroupOnceItIsSignedAgain() {
    Path file = getFile("lost");
    assertThat(runAs(next, "other", "group", "get", file).output()).contains("pending");
    CommandResult refused = runAs(next, "bank", "group", "submit", file);
    assertThat(refused.exitCode()).isNotZero();
    assertThat(refused.toString()).contains("sign it again");

    assertSuccess(runAs(next, "other", "group", "sign", file));
    assertSuccess(runAs(next, "bank", "group", "submit", file));
  }

  /** Returns the ledger's size after the group. */
  private long settleGroup(EmbeddedNetwork network, String name) throws IOException {
    Path file = getFile(name);
    assertSuccess(
        runAs(
            network,
            "bank",
            "group",
            "create",
            file,
            "--leg=1,3,10.00,EUR",
            "--leg=4,2,9.00,EUR",
            "--expires-in=1h"));
    assertSuccess(runAs(network, "other", "group", "sign", file));
    Path receipt = getFile(name + ".receipt");
    assertSuccess(runAs(network, "bank", "group", "submit", file, "--receipt-file=" + receipt));
    return ByteReader.decode(Files.readAllBytes(receipt), ReceiptFile::decode)
        .receipt()
        .checkpoint()
        .statement()
        .size();
  }

  /** Returns account 2's balance. A failed read throws no {@link AssertionError}. */
  private String readPayeeBalance() {
    String output =
        EmbeddedNetwork.runCommand(
            "account", "balance", 2, "--profile=" + next.getFile("bank.toml"));
    return Pattern.compile("has \\S+ EUR")
        .matcher(output)
        .results()
        .findFirst()
        .orElseThrow()
        .group();
  }

  private Path getFile(String name) {
    return directory.resolve(name);
  }

  private static CommandResult submitPayment(EmbeddedNetwork network, String... options) {
    return submitFromAccount(network, "bank", 1, options);
  }

  private static CommandResult submitAsResender(
      EmbeddedNetwork network, String owner, String... options) {
    return submitFromAccount(network, owner, 9, options);
  }

  private static CommandResult submitFromAccount(
      EmbeddedNetwork network, String owner, long account, String... options) {
    return runAs(
        network,
        owner,
        Stream.concat(
                Stream.of(
                    "transfer",
                    "submit",
                    "--from=" + account,
                    "--to=2",
                    "--amount=1.00",
                    "--currency=EUR"),
                Stream.of(options))
            .toArray());
  }

  private static CommandResult runAs(EmbeddedNetwork network, String owner, Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(arguments), Stream.of("--profile=" + network.getFile(owner + ".toml")))
            .toArray());
  }

  private static void assertSuccess(CommandResult result) {
    assertThat(result.exitCode()).as("%s", result).isZero();
  }
}
