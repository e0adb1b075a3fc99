package io.kestrel.paymentfiles;

import static io.kestrel.gateway.IsoMessages.createMessage;
import static io.kestrel.gateway.IsoMessages.listValues;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.BankNetwork;
import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.SystemRuntime;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.directory.AgentId;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.server.local.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the current reads and the sequential commits of reservations, answers and returns. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RoundTripTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Duration RESERVATION_DURATION = Duration.ofHours(1);

  private final List<AutoCloseable> resources = new ArrayList<>();
  private BankNetwork network;
  private CountedBank payer;
  private CountedBank otherPayer;
  private CountedBank payee;

  /** The directory's periodic refresh has a connection of its own, which is not counted. */
  private final class CountedBank {
    final CountingTransport transport;
    final RegionConnection connection;
    final BankClient bank;
    final MessageService service;

    CountedBank(int bankId) throws IOException {
      ClientProfile profile = ClientProfile.read(network.getProfileFile(bankId));
      BankClient uncountedBank =
          addResource(profile.openStatelessConnection(ClientSettings.DEFAULT))
              .openBank(bankId, 0, profile.readSigner());
      SystemRuntime runtime =
          addResource(new SystemRuntime(network.getPlan().getGenesis().getNetworkId()));
      transport = new CountingTransport(runtime.createClientRuntime());
      connection =
          addResource(
              RegionConnection.builder(network.getPlan().getGenesis(), BankNetwork.FIRST_REGION)
                  .open(transport.createRuntime()));
      bank = connection.openBank(bankId, 0, profile.readSigner());
      bank.migrateBank(KeyPolicy.UETR_AND_TX_ID).join();
      service =
          addResource(
              new MessageService(
                  bank, (_, _, _) -> EarlierPayments.NONE, new BankStateCache(uncountedBank)));
    }

    String sendMessage(String message, @Nullable Duration reservationDuration) throws Exception {
      FileOptions options =
          FileOptions.createForMessage(
              /* isMatch= */ false, reservationDuration, /* isConfirmedNew= */ false);
      return service
          .answerMessage(new MessageService.Message(message.getBytes(UTF_8), options), _ -> {})
          .report();
    }

    /**
     * Starts {@code call}, and returns once it has signed that many transfers, all still unsent.
     */
    <T> FutureTask<T> startPaused(int transferCount, Callable<T> call) throws Exception {
      long expectedCount = connection.getStatistics().transferCount() + transferCount;
      transport.pauseSubmissions();
      FutureTask<T> task = new FutureTask<>(call);
      Thread.startVirtualThread(task);
      boolean areSigned =
          Polling.waitUntil(
              () -> task.isDone() || connection.getStatistics().transferCount() >= expectedCount,
              TIMEOUT);
      if (!areSigned) {
        transport.resumeSubmissions();
      }
      assertThat(areSigned).as("transferCount=%d before any receipt", transferCount).isTrue();
      return task;
    }

    /** Asserts that {@code call} makes no current read, and submits only concurrent transfers. */
    <T> T runInOneCommit(int transferCount, Callable<T> call) throws Exception {
      // Another bank's receipt may precede this bank's voters.
      bank.getLedgerHead().join();
      int confirmationCount = transport.getConfirmationCount();
      long expectedCount = connection.getStatistics().transferCount() + transferCount;
      FutureTask<T> task = startPaused(transferCount, call);
      transport.resumeSubmissions();
      T result = task.get();
      assertThat(transport.getConfirmationCount() - confirmationCount).as("confirmations").isZero();
      assertThat(connection.getStatistics().transferCount())
          .as("transfers")
          .isEqualTo(expectedCount);
      return result;
    }
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.addFirst(resource);
    return resource;
  }

  @BeforeAll
  void startNetwork(@TempDir Path directory) throws Exception {
    network =
        addResource(new BankNetwork(directory, List.of("frankfurt", "frankfurt", "frankfurt")));
    network.executeCommand(
        List.of(
            createEntry(1, "AAAADEF0"), createEntry(2, "FFFFAUS0"), createEntry(3, "CCCCDEF0")));
    payer = new CountedBank(1);
    payee = new CountedBank(2);
    otherPayer = new CountedBank(3);
  }

  @AfterAll
  void stopNetwork() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"true,false", "false,true", "true,true"})
  void reservesAcceptsAndReturnsInOneCommitEach(boolean hasUetr, boolean hasTxId) throws Exception {
    UUID id = UUID.randomUUID();
    String originalIds =
        (hasTxId ? "<OrgnlTxId>" + createTxId(id) + "</OrgnlTxId>" : "")
            + (hasUetr ? "<OrgnlUETR>" + id + "</OrgnlUETR>" : "");
    String acceptance = createMessage("pacs002", id).replaceAll("<OrgnlTxId>.*", originalIds);
    String order =
        createMessage("pacs004", id)
            .replaceAll("<OrgnlUETR>.*", originalIds)
            .replace("6.00", "1.00");

    assertStatus(
        payer.runInOneCommit(1, () -> payer.sendMessage(createPayment(id), RESERVATION_DURATION)),
        "ACSP");
    assertStatus(payee.runInOneCommit(1, () -> payee.sendMessage(acceptance, null)), "ACSC");
    assertStatus(payer.sendMessage(createPayment(id), RESERVATION_DURATION), "ACSC");
    for (String returnId : List.of("FIRST", "SECOND")) {
      assertStatus(
          payee.runInOneCommit(
              2, () -> payee.sendMessage(order.replace("RETURN-1", returnId), null)),
          "ACSC");
    }
  }

  @Test
  void rejectsByPositionInOneCommit() throws Exception {
    UUID id = UUID.randomUUID();
    long position = getPosition(payer.sendMessage(createPayment(id), RESERVATION_DURATION));
    String rejection =
        createMessage("pacs002", id)
            .replaceAll("<OrgnlTxId>.*", "")
            .replace("ACCP</TxSts>", "RJCT</TxSts><ClrSysRef>" + position + "</ClrSysRef>");

    assertStatus(payee.runInOneCommit(1, () -> payee.sendMessage(rejection, null)), "RJCT");
  }

  @Test
  void sdkReturnsInOneCommit() throws Exception {
    long position = getPosition(payer.sendMessage(createPayment(UUID.randomUUID()), null));

    Outcome outcome =
        payee.runInOneCommit(
            1, () -> payee.bank.returnTransfer(UUID.randomUUID(), position, 1, new byte[0]).join());

    assertThat(((Outcome.Saved) outcome).receipt().getResult()).isEqualTo(ResultCode.OK);
  }

  /** The first process has sent a follow-up, but the network has not received it. */
  @ParameterizedTest
  @CsvSource({"pacs002,1,DDDD", "pacs004,2,EEEE"})
  void delayedFollowUpAndItsResendActOnOneBankAfterTheBicMoves(
      String exampleName, int transferCount, String bankCode) throws Exception {
    String agent = bankCode + "DEF0";
    network.executeCommand(List.of(createEntry(3, "CCCCDEF0", agent), createEntry(1, "AAAADEF0")));
    UUID id = UUID.randomUUID();
    Duration duration = exampleName.equals("pacs002") ? RESERVATION_DURATION : null;
    String payment = createPayment(id).replace("AAAA", bankCode);
    String followUp =
        createMessage(exampleName, id)
            .replaceAll("<Orgnl(TxId|UETR)>.*", "<OrgnlUETR>" + id + "</OrgnlUETR>")
            .replace("AAAA", bankCode);
    long firstPosition = getPosition(otherPayer.sendMessage(payment, duration));
    FutureTask<String> delayed =
        payee.startPaused(transferCount, () -> payee.sendMessage(followUp, null));

    network.executeCommand(List.of(createEntry(3, "CCCCDEF0"), createEntry(1, "AAAADEF0", agent)));
    long secondPosition = getPosition(payer.sendMessage(payment, duration));
    String resendReport = new CountedBank(2).sendMessage(followUp, null);
    payee.transport.resumeSubmissions();
    delayed.get();

    assertStatus(resendReport, "ACSC");
    assertThat(
            Stream.of(firstPosition, secondPosition)
                .filter(position -> hasFollowUp(position, duration != null)))
        .containsExactly(secondPosition);
  }

  /** Only the return has reached the ledger, as after a crash before its binding. */
  @Test
  void returnWithoutItsBindingIsNotRepeatedForAnEqualUetr() throws Exception {
    network.executeCommand(List.of(createEntry(3, "CCCCDEF0", "GGGGDEF0")));
    UUID id = UUID.randomUUID();
    String payment = createPayment(id).replace("AAAA", "GGGG");
    long firstPosition = getPosition(otherPayer.sendMessage(payment, null));
    UUID returnId = PaymentKeys.deriveKey("return", "3," + id + ",id=RETURN-1");
    payee.bank.returnTransfer(returnId, firstPosition, 600, new byte[0]).join();
    network.executeCommand(
        List.of(createEntry(3, "CCCCDEF0"), createEntry(1, "AAAADEF0", "GGGGDEF0")));
    long secondPosition = getPosition(payer.sendMessage(payment, null));

    String report =
        new CountedBank(2).sendMessage(createMessage("pacs004", id).replace("AAAA", "GGGG"), null);

    assertStatus(report, "PDNG");
    assertThat(listValues(report, "Cd")).containsExactly("RC01");
    assertThat(hasFollowUp(secondPosition, /* isReservation= */ false)).isFalse();
  }

  private boolean hasFollowUp(long position, boolean isReservation) {
    return (isReservation
            ? payee.bank.getReservationStatus(position).join().value().end()
            : payee.bank.getReturnStatus(position).join().value().lastReturn())
        .map(TransferReceipt::getResult)
        .filter(ResultCode.OK::equals)
        .isPresent();
  }

  private static String createPayment(UUID id) throws IOException {
    return createMessage("pacs008", id)
        .replace("<UETR>", "<TxId>" + createTxId(id) + "</TxId><UETR>");
  }

  private static String createTxId(UUID id) {
    return "TX-" + id.getMostSignificantBits();
  }

  private static long getPosition(String report) {
    assertThat(listValues(report, "ClrSysRef")).as(report).hasSize(1);
    return Long.parseLong(listValues(report, "ClrSysRef").getFirst());
  }

  private static void assertStatus(String report, String expectedStatus) {
    assertThat(listValues(report, "TxSts")).as(report).containsExactly(expectedStatus);
  }

  private static RegistryOperation createEntry(int bankId, String... agents) {
    return new RegistryOperation.SetDirectoryEntry(
        bankId, Stream.of(agents).map(AgentId::parse).toList(), List.of(100L * bankId));
  }
}
