package io.kestrel.gateway;

import static io.kestrel.gateway.IsoMessages.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.training.EmbeddedNetwork;
import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.RegionConnection;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.server.ServerHooks;
import io.kestrel.support.Json;
import io.kestrel.testkit.forwarding.ForwardingSession;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Another machine pays a UUID, and a running gateway then gets it in a spelling that shares no key
 * with that payment. A lagging voter signs an absence if it has the look-up's {@code min_size}, and
 * a liar makes that f + 1 signatures. So {@code min_size} must exceed the payment's position.
 */
@Timeout(600)
class SpellingLookupTest {
  enum Call {
    TRANSFER_WITH_OTHER_UETR,
    TRANSFER_IN_MIXED_CASE,
    CANCELLATION_WITH_OTHER_UETR,
    MESSAGE_WITH_OTHER_UETR,
    STATUS_REQUEST
  }

  /** The lowest {@code min_size} of the look-ups of each key. */
  private static final Map<UUID, Long> MIN_SIZES_BY_KEY = new ConcurrentHashMap<>();

  private static EmbeddedNetwork network;
  private static GatewayProcess gateway;
  private static RegionConnection otherConnection;
  private static BankClient otherMachine;

  @BeforeAll
  static void startNetwork(@TempDir Path directory) throws Exception {
    network = new EmbeddedNetwork(directory);
    network.start("lagos");
    for (int number = 1; number <= 4; number++) {
      network.stopReplica("lagos-" + number);
      network.startReplica("lagos-" + number, createRecordingHooks());
    }
    ClientProfile profile =
        ClientProfile.read(
            network.admitBank(1, "payer", "lagos", "--account=100", "--credit-limit=unlimited"));
    network.admitBank(2, "payee", "lagos", "--account=200");
    network.runApprovedCommand("directory", "set", 1, "--agent=AAAADEF0", "--account=100");
    network.runApprovedCommand("directory", "set", 2, "--agent=FFFFAUS0", "--account=200");
    otherConnection = profile.openConnection(ClientSettings.DEFAULT);
    otherMachine = otherConnection.openBank(1, 0, profile.readSigner());
    gateway =
        new GatewayProcess(
            network.writeProfile("payer", "lagos", "bank_id = 1\nstate_file = 'gateway.state'"));
    gateway.waitUntilReady();
  }

  private static ServerHooks createRecordingHooks() {
    return new ServerHooks() {
      @Override
      public SessionAcceptor decorateApi(SessionAcceptor api) {
        return sink ->
            new ForwardingSession(api.openSession(sink)) {
              @Override
              public void onFrame(ClientFrame frame) {
                for (var id : frame.getFindTransfers().getTransferIdsList()) {
                  ByteBuffer bytes = id.asReadOnlyByteBuffer();
                  MIN_SIZES_BY_KEY.merge(
                      new UUID(bytes.getLong(), bytes.getLong()), frame.getMinSize(), Math::min);
                }
                super.onFrame(frame);
              }
            };
      }
    };
  }

  @AfterAll
  static void stopNetwork() {
    gateway.close();
    otherConnection.close();
    network.close();
  }

  @ParameterizedTest
  @EnumSource
  void lookupCoversThePaymentOfAnotherMachine(Call call) throws IOException {
    // The first call of a process makes a current read in any case.
    sendCall(call, createUuid());
    UUID uuid = createUuid();
    long position = payOnOtherMachine(uuid);
    MIN_SIZES_BY_KEY.clear();

    GatewayProcess.Reply reply = sendCall(call, uuid);

    assertThat(MIN_SIZES_BY_KEY.get(uuid)).as(reply.text()).isGreaterThan(position);
    assertThat(reply.status())
        .as(reply.text())
        .isEqualTo(call == Call.CANCELLATION_WITH_OTHER_UETR ? 409 : 200);
  }

  /** Release 0.5.0 recorded only the hash of such a {@code TxId}. */
  @Test
  @ExpectedToFail(value = "See journal/uuid-spellings.md.", withExceptions = AssertionError.class)
  void releasedTxIdInMixedCaseIsNotPaidAgain() throws IOException {
    UUID uuid = createUuid();
    long position = payOnOtherMachine(PaymentKeys.deriveFromTransactionId(formatMixedCase(uuid)));

    GatewayProcess.Reply reply = postTransfer("\"transfer_id\": \"" + uuid + "\"");

    assertThat(Json.parseLeniently(reply.text()).path("transfer").path("position").longValue())
        .isEqualTo(position);
  }

  /** The first two digits are letters, so the UUID has a spelling in mixed case. */
  private static UUID createUuid() {
    return UUID.fromString("ab" + UUID.randomUUID().toString().substring(2));
  }

  private static String formatDigits(UUID uuid) {
    return uuid.toString().replace("-", "");
  }

  private static String formatMixedCase(UUID uuid) {
    return "A" + formatDigits(uuid).substring(1);
  }

  private static long payOnOtherMachine(UUID id) {
    Outcome outcome =
        otherMachine.submit(new Transfer(id, 100, 200, 10_00, "EUR", new byte[0])).join();
    return ((Outcome.Saved) outcome).receipt().getPosition();
  }

  private static GatewayProcess.Reply sendCall(Call call, UUID uuid) throws IOException {
    String digits = formatDigits(uuid);
    UUID otherUetr = UUID.randomUUID();
    String ids = "\"transfer_id\": \"%s\", \"tx_id\": \"%s\"".formatted(otherUetr, digits);
    return switch (call) {
      case TRANSFER_WITH_OTHER_UETR -> postTransfer(ids);
      case TRANSFER_IN_MIXED_CASE -> postTransfer("\"tx_id\": \"" + formatMixedCase(uuid) + "\"");
      case CANCELLATION_WITH_OTHER_UETR -> gateway.sendPost("/v1/cancellations", "{" + ids + "}");
      case MESSAGE_WITH_OTHER_UETR ->
          gateway.sendPost(
              "/v1/iso20022",
              createMessage("pacs008", otherUetr)
                  .replace("<UETR>", "<TxId>" + digits + "</TxId><UETR>"));
      case STATUS_REQUEST ->
          gateway.sendPost(
              "/v1/iso20022",
              createMessage("pacs028", otherUetr)
                  .replaceAll("<OrgnlUETR>.*", "<OrgnlTxId>" + digits + "</OrgnlTxId>"));
    };
  }

  private static GatewayProcess.Reply postTransfer(String ids) throws IOException {
    return gateway.sendPost(
        "/v1/transfers",
        """
        {%s, "payer_account": 100, "payee_account": 200, "amount": "10.00", "currency": "EUR"}
        """
            .formatted(ids));
  }
}
