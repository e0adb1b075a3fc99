package io.kestrel.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.kestrel.cli.BankNetwork;
import io.kestrel.cli.CommandResult;
import io.kestrel.client.BankClient;
import io.kestrel.client.BankSigner;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.Contacts;
import io.kestrel.client.Directory;
import io.kestrel.client.Outcome;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.client.mailbox.MailboxConnection;
import io.kestrel.client.mailbox.MailboxLogin;
import io.kestrel.client.message.DecryptionKeys;
import io.kestrel.client.message.Inbox;
import io.kestrel.client.message.InboxItem;
import io.kestrel.client.message.Messenger;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.protocol.api.MessageAddress;
import io.kestrel.protocol.api.SealedMessage;
import io.kestrel.protocol.command.ContactOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.directory.AgentId;
import io.kestrel.protocol.directory.MailboxEntry;
import io.kestrel.protocol.directory.SignedEncryptionKey;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.server.export.CommandCells;
import io.kestrel.server.local.Polling;
import io.kestrel.support.Json;
import io.kestrel.testkit.network.PostgresServer;
import io.kestrel.testkit.network.SampleContacts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Bank 1 pays through Frankfurt's mailbox, which has the embedded database. Banks 2 and 5 use that
 * of Lagos, which lies when a test edits its PostgreSQL table. Bank 4 has no encryption key.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class InboxTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String NAME = "Okafor";
  private static final String IBAN = "DE89370400440532013000";
  private static final String LAGOS = "lagos";

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private Path directory;
  private BankNetwork network;
  private PostgresServer postgres;
  private MailboxProcess payerMailbox;
  private MailboxProcess payeeMailbox;
  private GatewayProcess payer;
  private GatewayProcess payee;
  private long startPosition;

  @BeforeAll
  void startNetwork(@TempDir Path temporaryDirectory) throws IOException, InterruptedException {
    Assumptions.assumeTrue(PostgresServer.isInstalled(), "PostgreSQL is not installed");
    directory = temporaryDirectory;
    postgres = register(new PostgresServer());
    network =
        register(
            new BankNetwork(
                directory, List.of("frankfurt", LAGOS, "frankfurt", "frankfurt", LAGOS)));
    payerMailbox = register(new MailboxProcess(network, "frankfurt", "--daily-quota-mib", "2"));
    payeeMailbox =
        register(new MailboxProcess(network, LAGOS, "--database-url", postgres.getUrl()));
    SampleContacts contacts =
        new SampleContacts(
            network.getPlan().getKeys(),
            new SigningContext(Ed25519.INSTANCE, network.getPlan().getGenesis().getNetworkId()));
    List<Operation> operations = new ArrayList<>();
    for (int bankId = 1; bankId <= 5; bankId++) {
      operations.add(
          new RegistryOperation.SetDirectoryEntry(
              bankId, List.of(AgentId.parse(formatBic(bankId))), List.of(100L * bankId)));
      if (bankId != 4) {
        operations.add(contacts.createEncryptionKey(bankId));
        contacts.writeDecryptionKey(
            bankId, DecryptionKeys.createForProfile(network.getProfileFile(bankId)));
      }
    }
    operations.add(new RegistryOperation.OpenAccounts(2, 201, 1, "EUR", 0));
    operations.add(new ContactOperation.SetAcceptanceTime(5, TimeUnit.MINUTES.toMillis(10)));
    operations.add(contacts.createMailbox(0, "frankfurt", payerMailbox.getAddress()));
    operations.add(contacts.createMailbox(1, LAGOS, payeeMailbox.getAddress()));
    network.executeCommand(operations);
    payer = register(new GatewayProcess(network.getProfileFile(1)));
    payee = register(new GatewayProcess(network.getProfileFile(2)));
    payer.waitUntilReady();
    payee.waitUntilReady();
    payerMailbox.waitUntilReady();
    payeeMailbox.waitUntilReady();
  }

  private <T extends AutoCloseable> T register(T resource) {
    resources.push(resource);
    return resource;
  }

  @AfterAll
  void stopNetwork() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @BeforeEach
  void skipEarlierItems() throws IOException {
    startPosition = payer.sendGet("/v1/checkpoint").getJson().path("ledger_size").longValue();
    assertThat(startPosition).isPositive();
  }

  @AfterEach
  void noFileOfAReplicaOrAMailboxHasANameOrAnIban() throws IOException, SQLException {
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file :
          files
              .filter(Files::isRegularFile)
              .filter(path -> path.toString().matches(".*(/replicas/|/mailbox-|\\.log$).*"))
              .toList()) {
        String content = Files.exists(file) ? new String(Files.readAllBytes(file), ISO_8859_1) : "";
        assertThat(content.contains(NAME) || content.contains(IBAN)).as(file.toString()).isFalse();
      }
    }
    assertThat(
            editMailbox(
                "UPDATE mailbox_messages SET slot = slot WHERE position('%s' IN envelope) > 0 OR position('%s' IN envelope) > 0"
                    .formatted(NAME, IBAN)))
        .isZero();
  }

  @Test
  void eachBankGetsOnlyItsTransactionAndAnOversizedOneBlocksNoOther() throws IOException {
    String oversized =
        createTransaction(2, "large")
            .replace("<Ustrd>", ("<Ustrd>" + "x".repeat(140) + "</Ustrd>").repeat(450) + "<Ustrd>");
    String special =
        createTransaction(2, "a&amp;b&#13;&lt;ü")
            .replace(
                "</RmtInf>",
                "</RmtInf><SplmtryData><Envlp><x:Note xmlns:x=\"urn:example\""
                    + " x:level=\"1\">extra</x:Note></Envlp></SplmtryData>");

    GatewayProcess.Reply reply =
        postPayments(
            oversized, special, createTransaction(3, "for-3"), createTransaction(4, "for-4"));

    assertThat(IsoMessages.listValues(reply.text(), "TxSts"))
        .containsExactly("RJCT", "ACSC", "ACSC", "ACSC");
    assertThat(reply.text()).contains("FF01", "expected at most 65536");
    assertThat(readItems())
        .singleElement()
        .satisfies(
            item -> {
              assertThat(item.path("is_credit").booleanValue()).isTrue();
              assertThat(
                      IsoMessages.validateDocument(
                          "<?xml version=\"1.0\"?>" + item.path("xml").stringValue()))
                  .contains(
                      NAME, IBAN, "a&amp;b&#13;&lt;ü", "<NbOfTxs>1<", "urn:example", ">extra<")
                  .doesNotContain("for-3", "for-4", "CtrlSum");
            });
    assertThat(readWithCommand(3))
        .contains("for-3", "credit, message delivered")
        .doesNotContain("for-4", "extra");
    assertThat(readWithCommand(4)).contains("credit, message none").doesNotContain(NAME);
  }

  @Test
  void droppedAlteredOrExchangedMessageMarksItsItemUntilAResend()
      throws IOException, SQLException, InterruptedException {
    List<String> transactions =
        Stream.of("dropped", "altered", "replaced", "intact")
            .map(text -> createTransaction(2, text))
            .toList();
    List<Long> rowIds = new ArrayList<>();
    for (String transaction : transactions) {
      rowIds.add(postAndAwaitRow(createMessage(transaction)));
    }
    editMailbox("DELETE FROM mailbox_messages WHERE row_id = " + rowIds.get(0));
    editMailbox(
        "UPDATE mailbox_messages SET envelope = set_byte(envelope, 200, get_byte(envelope, 200) #"
            + " 1) WHERE row_id = "
            + rowIds.get(1));
    editMailbox(
        "UPDATE mailbox_messages SET envelope = (SELECT envelope FROM mailbox_messages WHERE row_id = %d) WHERE row_id = %d"
            .formatted(rowIds.get(3), rowIds.get(2)));

    List<JsonNode> marked = readItems();
    assertThat(listFields(marked, "message_state"))
        .containsExactly("missing", "unreadable", "unreadable", "delivered");

    for (String transaction : transactions) {
      postAndAwaitRow(createMessage(transaction));
    }
    List<JsonNode> updated = readItems();
    assertThat(listFields(updated, "position")).isEqualTo(listFields(marked, "position"));
    assertThat(listFields(updated, "xml"))
        .map(xml -> IsoMessages.listValues(xml, "Ustrd").getFirst())
        .containsExactly("dropped", "altered", "replaced", "intact");

    // The resend has another MsgId, so the mailbox could exchange the message of the last item.
    editMailbox("DELETE FROM mailbox_messages WHERE row_id = " + rowIds.get(3));
    assertThat(payee.sendGet("/v1/inbox/" + updated.getFirst().path("position")).getJson())
        .isEqualTo(updated.getFirst());
    assertThat(
            payee
                .sendGet("/v1/inbox/" + updated.getLast().path("position"))
                .getJson()
                .path("xml")
                .isNull())
        .isTrue();
  }

  @Test
  void replayedReorderedOrForgedNoticeAddsNoItem()
      throws IOException, SQLException, InterruptedException {
    String recall =
        IsoMessages.createMessage("camt056", UUID.randomUUID())
            .replace("AAAADEF0", formatBic(1))
            .replace("FFFFAUS0", formatBic(2));
    postAndAwaitRow(recall);
    long rowId =
        postAndAwaitRow(
            recall
                .replace("camt.056.001.08", "camt.029.001.09")
                .replace("FIToFIPmtCxlReq", "RsltnOfInvstgtn"));
    List<JsonNode> items = awaitItems(2);
    assertThat(listFields(items, "kind")).containsExactly("notice", "notice");
    assertThat(listFields(items, "message_state")).containsOnly("delivered");

    postAndAwaitRow(recall);
    editMailbox(
        "UPDATE mailbox_messages SET is_pending = TRUE, stored_millis = stored_millis - row_id %"
            + " 1000 WHERE recipient = 2");
    editMailbox(
        "INSERT INTO mailbox_messages SELECT gen_random_uuid(), 0, 1, 3, 2, message_key, TRUE,"
            + " stored_millis, envelope FROM mailbox_messages WHERE row_id = "
            + rowId);
    Path file =
        Files.writeString(
            directory.resolve("request.xml"),
            """
            <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.013.001.07"><CdtrPmtActvtnReq>
            <GrpHdr><MsgId>REQUEST-1</MsgId></GrpHdr><PmtInf>%s<CdtTrfTx>%s</CdtTrfTx></PmtInf></CdtrPmtActvtnReq></Document>
            """
                .formatted(formatAgent("DbtrAgt", 2), formatAgent("CdtrAgt", 1)));
    assertThat(network.runAsBank(1, "transfer", "submit", "--file", file).output())
        .contains("ACTC");

    List<JsonNode> laterItems = awaitItems(3);
    assertThat(laterItems).hasSize(3).startsWith(items.toArray(JsonNode[]::new));
    assertThat(laterItems.getLast().path("xml").stringValue()).contains("REQUEST-1");
    assertThat(payee.sendGet("/v1/inbox?from=" + startPosition).text())
        .contains("notices are unreadable");
    assertThat(payer.sendPost("/v1/iso20022", recall.replace(formatBic(2), formatBic(4))).text())
        .contains("RJCT", "has no encryption key");
    assertThat(payer.sendPost("/v1/iso20022", recall.replace(formatBic(1), formatBic(3))).text())
        .contains("RJCT", "RC01");
  }

  @Test
  void paymentIsRefusedWithoutTheHomeMailboxAndForwardedAfterAnOutageOfTheOther()
      throws IOException, InterruptedException {
    String transaction = createTransaction(2, "during the outage");
    String settled = createTransaction(2, "before the outage");
    payeeMailbox.killProcess();
    assertThat(postPayments(settled).status()).isEqualTo(200);
    payerMailbox.killProcess();

    GatewayProcess.Reply refusal = postPayments(transaction);
    assertThat(refusal.status()).as(refusal.text()).isEqualTo(503);
    assertThat(refusal.text()).contains("PDNG", "its message was not stored");
    assertThat(
            payer
                .sendGet("/v1/transfers/" + IsoMessages.listValues(transaction, "UETR").getFirst())
                .status())
        .isEqualTo(404);
    assertThat(postPayments(settled).status()).isEqualTo(200);
    assertThat(postPayments(createTransaction(4, "no key")).status()).isEqualTo(200);

    payerMailbox.startProcess();
    payeeMailbox.startProcess();
    payerMailbox.waitUntilReady();
    payeeMailbox.waitUntilReady();
    assertThat(postPayments(transaction).status()).isEqualTo(200);
    awaitDelivery(2, "before the outage", "during the outage");
  }

  @Test
  void messagesSurviveARotationOfTheKeyAndAMove() throws IOException, InterruptedException {
    assertThat(postPayments(createTransaction(3, "old key")).status()).isEqualTo(200);
    String signedKey =
        Json.parseLeniently(network.runAsBank(3, "inbox", "create-key", "--json").output())
            .path("signed_key")
            .stringValue();
    Operation rotation =
        new ContactOperation.SetEncryptionKey(3, SignedEncryptionKey.parseHex(signedKey));
    assertThat(CommandCells.formatOperation(rotation)).startsWith("set_encryption_key(bank_id=3");
    network.executeCommand(List.of(rotation, new RegistryOperation.MoveBank(3, 1)));
    Path file =
        Files.writeString(
            directory.resolve("new-key.xml"), createMessage(createTransaction(3, "new key")));
    assertThat(network.runAsBank(1, "transfer", "submit", "--file", file).exitCode()).isZero();

    awaitDelivery(3, "old key", "new key");

    Files.move(
        Path.of(network.getProfileFile(3) + ".encryption-keys/2.key"), directory.resolve("2.key"));
    CommandResult result = network.runAsBank(3, "inbox", "read", "--from", startPosition);
    Files.move(
        directory.resolve("2.key"), Path.of(network.getProfileFile(3) + ".encryption-keys/2.key"));
    assertThat(result.output()).containsSubsequence("old key", "message unreadable");
    assertThat(result.errorOutput()).contains("lacks the bank's encryption key number=2");
  }

  @Test
  void callWithoutItemsEndsWhileTheBankKeepsPaying() throws IOException {
    try (RegionConnection connection = openConnection(1)) {
      BankClient bank = openBank(connection, 1);
      CompletableFuture<GatewayProcess.Reply> reply = new CompletableFuture<>();
      HttpRequest.Builder request =
          payer.createRequest("/v1/inbox?wait_seconds=1&from=" + startPosition).timeout(TIMEOUT);
      var _ = reply.completeAsync(() -> payer.sendRequest(request));
      while (!reply.isDone()) {
        var _ = bank.cancelTransfer(UUID.randomUUID());
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
      }
      assertThat(reply.join().getJson().path("items")).isEmpty();
      assertThat(reply.join().getJson().path("next_position").longValue())
          .isGreaterThan(startPosition);
    }
  }

  @Test
  void bothBanksLearnOfAnExpiry() throws IOException, InterruptedException {
    assertThat(
            payer
                .sendPost(
                    "/v1/iso20022?reserve_for_ms=6000",
                    createMessage(createTransaction(2, "unanswered")))
                .status())
        .isEqualTo(202);

    assertThat(listFields(awaitItems(2), "kind")).containsExactly("reservation", "status");
    assertThat(listFields(readItems(), "is_credit")).containsOnly("false");
    awaitDelivery(1, "status with bank 2, 1.00 EUR, RJCT AB03, no credit, message none");
  }

  @Test
  void unlistedAccountGetsItsMessageAfterThePayment() throws IOException, InterruptedException {
    String transaction =
        createTransaction(2, "unlisted")
            .replace(
                formatAgent("CdtrAgt", 2),
                formatAgent("CdtrAgt", 9)
                    + "<CdtrAgtAcct><Id><Othr><Id>201</Id></Othr></Id></CdtrAgtAcct>");
    String oversized =
        transaction.replace(
            "<Ustrd>", ("<Ustrd>" + "x".repeat(140) + "</Ustrd>").repeat(450) + "<Ustrd>");
    assertThat(postPayments(oversized).text()).contains("RJCT", "FF01");

    assertThat(postPayments(transaction).status()).isEqualTo(200);
    awaitDelivery(2, "unlisted");
    assertThat(postPayments(oversized).text()).doesNotContain("FF01");
  }

  @Test
  void resendWithoutItsUetrAndItsReservationTimeDeliversAMissingMessage()
      throws IOException, SQLException, InterruptedException {
    String transaction =
        createTransaction(2, "resent")
            .replace("<UETR>", "<TxId>TX-%d</TxId><UETR>".formatted(startPosition));
    Set<Long> earlierIds = listRowIds();
    assertThat(
            payer
                .sendPost("/v1/iso20022?reserve_for_ms=600000", createMessage(transaction))
                .status())
        .isEqualTo(202);
    editMailbox("DELETE FROM mailbox_messages WHERE row_id = " + awaitNewRow(earlierIds));
    assertThat(listFields(readItems(), "message_state")).containsExactly("missing");

    assertThat(postPayments(transaction.replaceAll("<UETR>.*</UETR>", "")).status()).isEqualTo(202);
    awaitDelivery(2, "resent");
  }

  @Test
  void returnWithAConflictingReasonCodeIsNotTheMessageOfTheRecordedOne()
      throws IOException, SQLException, InterruptedException {
    String transaction =
        createTransaction(1, "to return")
            .replace(formatAgent("DbtrAgt", 1), formatAgent("DbtrAgt", 2));
    assertThat(payee.sendPost("/v1/iso20022", createMessage(transaction)).status()).isEqualTo(200);
    String message =
        IsoMessages.createMessage(
                "pacs004", UUID.fromString(IsoMessages.listValues(transaction, "UETR").getFirst()))
            .replace("6.00", "1.00")
            .replace("AAAADEF0", formatBic(2))
            .replace("FFFFAUS0", formatBic(1));
    editMailbox("DELETE FROM mailbox_messages WHERE row_id = " + postAndAwaitRow(message));

    Set<Long> earlierIds = listRowIds();
    assertThat(payer.sendPost("/v1/iso20022", message.replace("AC04", "FRAD")).status())
        .isEqualTo(409);
    awaitNewRow(earlierIds);
    assertThat(listFields(readItems(), "message_state")).containsExactly("missing");

    postAndAwaitRow(message);
    awaitDelivery(2, "<Cd>AC04<");
  }

  @Test
  void signedMessageThatContradictsItsEntryIsUnmatched() throws IOException, InterruptedException {
    try (RegionConnection connection = openConnection(1);
        Messenger messenger = new Messenger(openBank(connection, 1))) {
      Directory listing = openBank(connection, 1).getDirectory().join().value();
      for (long amount : List.of(1L, 100L)) {
        String message = createMessage(createTransaction(2, "of the SDK"));
        Transfer transfer =
            new Transfer(
                    UUID.fromString(IsoMessages.listValues(message, "UETR").getFirst()),
                    100,
                    200,
                    amount,
                    "EUR",
                    new byte[0])
                .withDetailsHash(Hash.ZERO);
        assertThat(messenger.submitPayment(listing, transfer, message.getBytes(UTF_8)).join())
            .isInstanceOf(Outcome.Saved.class);
      }
      messenger
          .sendNotice(2, createMessage(createTransaction(2, "no money")).getBytes(UTF_8))
          .join();
    }
    assertThat(listFields(awaitItems(3), "message_state"))
        .containsExactly("unmatched", "delivered", "unmatched");
  }

  @Test
  void sdkAnswersAReservationThatThePayeeRequiresAndReturnsIt()
      throws IOException, InterruptedException {
    String transaction = createTransaction(5, "to accept");
    assertThat(postPayments(transaction).status()).isEqualTo(202);
    UUID uetr = UUID.fromString(IsoMessages.listValues(transaction, "UETR").getFirst());
    try (RegionConnection connection = openConnection(5)) {
      BankClient bank = openBank(connection, 5);
      try (Messenger messenger = new Messenger(bank);
          Inbox inbox =
              new Inbox(
                  bank, messenger, DecryptionKeys.createForProfile(network.getProfileFile(5)))) {
        InboxItem reservation = inbox.readPage(startPosition, 0, 1, TIMEOUT).items().getFirst();
        assertThat(reservation.isCredit()).isFalse();
        messenger
            .answerReservation(
                UUID.randomUUID(),
                reservation.receipt(),
                /* isAccepted= */ true,
                IsoMessages.createMessage("pacs002-accept", uetr).getBytes(UTF_8))
            .join();
        InboxItem credit =
            inbox.readPage(reservation.getPosition() + 1, 0, 1, TIMEOUT).items().getFirst();
        assertThat(credit.isCredit()).isTrue();
        assertThat(new String(credit.content(), UTF_8)).contains("to accept");
        messenger
            .returnTransfer(
                UUID.randomUUID(),
                credit.receipt(),
                100,
                new byte[0],
                IsoMessages.createMessage("pacs004", uetr).replace("6.00", "1.00").getBytes(UTF_8))
            .join();
        // A reader that starts after the reservation fetches it.
        startPosition = credit.getPosition();
      }
    }
    try (RegionConnection connection = openConnection(5);
        Messenger messenger = new Messenger(openBank(connection, 5));
        Inbox inbox =
            new Inbox(
                openBank(connection, 5),
                messenger,
                DecryptionKeys.createForProfile(network.getProfileFile(5)),
                _ -> {
                  throw new ArithmeticException();
                })) {
      assertThat(inbox.readPage(startPosition, 0, 1, TIMEOUT).items().getFirst().messageState())
          .isEqualTo(InboxItem.MessageState.UNMATCHED);
    }
    assertThat(postPayments(transaction).status()).isEqualTo(200);
    awaitDelivery(5, "to accept");
    awaitDelivery(1, "<TxSts>ACCP", "RETURN-1");
  }

  @Test
  void mailboxRefusesAnotherBanksMessagesLoginsAndASenderOverItsQuota() throws IOException {
    try (RegionConnection connection = openConnection(4)) {
      BankClient bank = openBank(connection, 4);
      BankSigner signer = bank.getSigner();
      List<MailboxEntry> mailboxes =
          bank.getContacts(Contacts.EMPTY).join().value().listMailboxes();
      SealedMessage message =
          SealedMessage.newBuilder()
              .setAddress(MessageAddress.newBuilder().setSenderBankId(4))
              .setRecipientBankId(4)
              .setEnvelope(ByteString.copyFrom(new byte[60_000]))
              .build();
      try (MailboxConnection replayed =
              new MailboxConnection(
                  signer.getSigning(),
                  mailboxes.getFirst(),
                  _ -> MailboxLogin.create(signer, mailboxes.getLast().identityKey()));
          MailboxConnection mailbox =
              new MailboxConnection(
                  signer.getSigning(),
                  mailboxes.getFirst(),
                  key -> MailboxLogin.create(signer, key))) {
        // A mailbox forwards from within a call, whose context ends before the forward does.
        try (Context.CancellableContext context = Context.current().withCancellation()) {
          context.cancel(null);
          context.run(() -> assertThat(mailbox.storeMessage(message).join()).isNull());
        }
        assertThatThrownBy(() -> replayed.listNotices(0).join())
            .hasMessageContaining("UNAUTHENTICATED");
        assertThatThrownBy(
                () ->
                    mailbox
                        .storeMessage(
                            message.toBuilder()
                                .setAddress(MessageAddress.newBuilder().setSenderBankId(1))
                                .build())
                        .join())
            .hasMessageContaining("PERMISSION_DENIED");
        assertThatThrownBy(
                () -> IntStream.range(0, 40).forEach(_ -> mailbox.storeMessage(message).join()))
            .hasMessageContaining("exceed its quota");
      }
    }
    assertThat(payerMailbox.readMetrics()).contains("status=\"resource_exhausted\"");
    assertThat(postPayments(createTransaction(2, "another sender")).status()).isEqualTo(200);
  }

  private RegionConnection openConnection(int bankId) {
    return ClientProfile.read(network.getProfileFile(bankId))
        .openConnection(ClientSettings.DEFAULT);
  }

  private BankClient openBank(RegionConnection connection, int bankId) {
    return connection.openBank(
        bankId, 0, Signer.create(network.getPlan().getKeys().getBankKey(bankId)));
  }

  private int editMailbox(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(postgres.getUrl());
        Statement statement = connection.createStatement()) {
      return statement.executeUpdate(sql);
    }
  }

  private Set<Long> listRowIds() {
    try (Connection connection = DriverManager.getConnection(postgres.getUrl());
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT row_id FROM mailbox_messages")) {
      Set<Long> rowIds = new HashSet<>();
      while (rows.next()) {
        rowIds.add(rows.getLong(1));
      }
      return rowIds;
    } catch (SQLException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** Returns the ID of the message's row in Lagos. */
  private long postAndAwaitRow(String message) throws IOException, InterruptedException {
    Set<Long> earlierIds = listRowIds();
    assertThat(payer.sendPost("/v1/iso20022", message).status()).isEqualTo(200);
    return awaitNewRow(earlierIds);
  }

  private long awaitNewRow(Set<Long> earlierIds) throws InterruptedException {
    assertThat(Polling.waitUntil(() -> !earlierIds.containsAll(listRowIds()), TIMEOUT)).isTrue();
    return listRowIds().stream()
        .filter(rowId -> !earlierIds.contains(rowId))
        .findAny()
        .orElseThrow();
  }

  private GatewayProcess.Reply postPayments(String... transactions) throws IOException {
    return payer.sendPost("/v1/iso20022", createMessage(transactions));
  }

  private List<JsonNode> readItems() {
    List<JsonNode> items = new ArrayList<>();
    long position = startPosition;
    while (true) {
      try {
        GatewayProcess.Reply reply = payee.sendGet("/v1/inbox?from=" + position);
        assertThat(reply.status()).as(reply.text()).isEqualTo(200);
        if (!items.addAll(reply.getJson().path("items").values())) {
          return items;
        }
        position = reply.getJson().path("next_position").longValue();
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  private List<JsonNode> awaitItems(int count) throws InterruptedException {
    Polling.waitUntil(() -> readItems().size() >= count, TIMEOUT);
    return readItems();
  }

  private String readWithCommand(int bankId) {
    CommandResult result = network.runAsBank(bankId, "inbox", "read", "--from", startPosition);
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    return result.output();
  }

  private void awaitDelivery(int bankId, String... texts) throws InterruptedException {
    Polling.waitUntil(() -> Stream.of(texts).allMatch(readWithCommand(bankId)::contains), TIMEOUT);
    String output = readWithCommand(bankId);
    assertThat(output).containsSubsequence(texts);
    assertThat(output.lines().filter(line -> line.startsWith("position"))).hasSize(texts.length);
  }

  private static List<String> listFields(List<JsonNode> items, String name) {
    return items.stream().map(item -> item.path(name).asString()).toList();
  }

  private static String formatBic(int bankId) {
    return "BANKDEF" + bankId;
  }

  private static String formatAgent(String element, int bankId) {
    return "<%s><FinInstnId><BICFI>%s</BICFI></FinInstnId></%s>"
        .formatted(element, formatBic(bankId), element);
  }

  private static String createTransaction(int payeeBankId, String text) {
    return """
    <CdtTrfTxInf><PmtId><EndToEndId>NOTPROVIDED</EndToEndId><UETR>%s</UETR></PmtId>
    <IntrBkSttlmAmt Ccy="EUR">1.00</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Anna</Nm></Dbtr>%s%s
    <Cdtr><Nm>%s</Nm></Cdtr><CdtrAcct><Id><IBAN>%s</IBAN></Id></CdtrAcct><RmtInf><Ustrd>%s</Ustrd></RmtInf></CdtTrfTxInf>
    """
        .formatted(
            UUID.randomUUID(),
            formatAgent("DbtrAgt", 1),
            formatAgent("CdtrAgt", payeeBankId),
            NAME,
            IBAN,
            text);
  }

  private static String createMessage(String... transactions) {
    return """
    <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
    <GrpHdr><MsgId>%d</MsgId><CreDtTm>2025-01-07T09:30:00Z</CreDtTm><NbOfTxs>%d</NbOfTxs><CtrlSum>%d</CtrlSum>
    <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>%s</FIToFICstmrCdtTrf></Document>
    """
        .formatted(
            System.nanoTime(),
            transactions.length,
            transactions.length,
            String.join("", transactions));
  }
}
