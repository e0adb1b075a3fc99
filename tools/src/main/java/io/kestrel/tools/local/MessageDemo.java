package io.kestrel.tools.local;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.BankClient;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.message.DecryptionKeys;
import io.kestrel.client.message.Inbox;
import io.kestrel.mailbox.MailboxServer;
import io.kestrel.paymentfiles.DeliveredMessage;
import io.kestrel.paymentfiles.EarlierPayments;
import io.kestrel.paymentfiles.FileOptions;
import io.kestrel.paymentfiles.InboxItemView;
import io.kestrel.paymentfiles.MessageService;
import io.kestrel.paymentfiles.iso20022.TransactionStatus;
import io.kestrel.protocol.command.ContactOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.directory.AgentId;
import io.kestrel.protocol.membership.HostPort;
import io.kestrel.server.local.PortReservations;
import io.kestrel.server.local.RunFailure;
import io.kestrel.support.ListenAddress;
import io.kestrel.testkit.fixture.CommandSigner;
import io.kestrel.testkit.network.ClientPool;
import io.kestrel.testkit.network.NetworkPlan;
import io.kestrel.testkit.network.SampleContacts;
import io.kestrel.testkit.runner.Demo;
import io.kestrel.testkit.traffic.BankDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The demo's last step: the example messages of docs/messages.md, between two regions. */
final class MessageDemo implements Demo.FinalStep {
  private static final List<String> AGENTS = List.of("AAAADEF0", "FFFFAUS0");
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final long QUOTA_BYTES = 1 << 20;

  private final Consumer<String> output;
  private final Deque<Runnable> cleanupActions = new ArrayDeque<>();

  MessageDemo(Consumer<String> output) {
    this.output = output;
  }

  @Override
  public void runStep(NetworkPlan plan, ClientPool clients, CommandSigner signer, Path directory)
      throws IOException, InterruptedException {
    List<String> regions = plan.getRegions().subList(0, AGENTS.size());
    output.accept(
        "\n8. Exchange ISO 20022 messages; the bank in %s must accept each payment"
            .formatted(regions.getLast()));
    BankDirectory banks = BankDirectory.createSample(plan.getRegions().size());
    SampleContacts contacts =
        new SampleContacts(
            plan.getKeys(), new SigningContext(Ed25519.INSTANCE, plan.getGenesis().getNetworkId()));
    try (PortReservations ports = new PortReservations()) {
      List<String> addresses = List.of(ports.reserveAddress(), ports.reserveAddress());
      List<Operation> operations = new ArrayList<>();
      for (int index = 0; index < regions.size(); index++) {
        int bankId = banks.getFirstBankId(index);
        operations.add(contacts.createMailbox(index, regions.get(index), addresses.get(index)));
        operations.add(contacts.createEncryptionKey(bankId));
        operations.add(
            new RegistryOperation.SetDirectoryEntry(
                bankId,
                List.of(AgentId.parse(AGENTS.get(index))),
                List.of(banks.getAccountId(bankId, 0, 0))));
      }
      operations.add(
          new ContactOperation.SetAcceptanceTime(banks.getFirstBankId(1), TIMEOUT.toMillis()));
      long position =
          clients
              .executeCommand(signer.signCommand(Scope.NETWORK, operations), regions.getFirst())
              .getPosition();
      List<Party> parties = new ArrayList<>();
      for (int index = 0; index < regions.size(); index++) {
        String region = regions.get(index);
        clients.awaitLedgerSize(region, position + 1);
        startMailbox(
            clients.getConnection(region),
            plan.getKeys().getMailboxKey(region),
            addresses.get(index),
            directory.resolve("mailbox-" + region));
        DecryptionKeys keys = new DecryptionKeys(directory.resolve("keys-" + region));
        contacts.writeDecryptionKey(banks.getFirstBankId(index), keys);
        parties.add(
            new Party(
                region, clients.openBank(region, banks.getFirstBankId(index)), keys, position));
      }
      exchangeMessages(parties.getFirst(), parties.getLast());
    } finally {
      cleanupActions.forEach(Runnable::run);
    }
  }

  private void startMailbox(
      RegionConnection connection, PrivateKey key, String address, Path directory)
      throws IOException {
    try {
      MailboxServer.Settings settings =
          new MailboxServer.Settings(
              ListenAddress.resolveHost("address", HostPort.parse(address)),
              null,
              directory,
              Duration.ofDays(1),
              QUOTA_BYTES);
      cleanupActions.push(new MailboxServer(connection, key, settings)::close);
    } catch (SQLException exception) {
      throw new IOException("cannot open the mailbox's database", exception);
    }
  }

  private static void exchangeMessages(Party payer, Party payee)
      throws IOException, InterruptedException {
    payer.sendExample("pacs008", "pays Chidi Okafor");
    payee.readItem("reservation", "Chidi Okafor");
    payee.sendExample("pacs002-accept", "accepts");
    payee.readItem("payment", "Chidi Okafor");
    payer.readItem("status", "ACCP");

    payer.sendExample("pacs009", "pays again");
    payee.readItem("reservation", "FUNDING-17");
    payee.sendExample("pacs002-reject", "rejects, since the account is closed");
    payee.readItem("status", "");
    payer.readItem("status", "AC04");

    payer.sendExample("camt056", "recalls a part of the first payment");
    payee.readItem("notice", "RECALL-1");
    payee.sendExample("pacs004-recall", "returns it");
    payer.readItem("return", "FOCR");
  }

  /** A bank with the services of its gateway. */
  private final class Party {
    private final String region;
    private final MessageService service;
    private final Inbox inbox;
    private long nextPosition;

    Party(String region, BankClient bank, DecryptionKeys keys, long firstPosition) {
      this.region = region;
      service = new MessageService(bank, (_, _, _) -> EarlierPayments.NONE);
      inbox = new Inbox(bank, service.getMessenger(), keys, DeliveredMessage::matchesEntry);
      nextPosition = firstPosition;
      cleanupActions.push(service::close);
      cleanupActions.push(inbox::close);
    }

    void sendExample(String name, String description) throws IOException, InterruptedException {
      try (InputStream example =
          requireNonNull(MessageDemo.class.getResourceAsStream(name + ".xml"))) {
        byte[] body = example.readAllBytes();
        FileOptions options =
            FileOptions.createForMessage(/* isMatch= */ false, null, /* isConfirmedNew= */ false);
        Set<TransactionStatus.State> states;
        do {
          states =
              service.answerMessage(new MessageService.Message(body, options), _ -> {}).states();
        } while (states.contains(TransactionStatus.State.PENDING));
        output.accept(
            "   %-9s %s: %s".formatted(region, description, states.iterator().next().getCode()));
      }
    }

    void readItem(String expectedKind, String expectedText) throws InterruptedException {
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      while (System.nanoTime() - deadlineNanos < 0) {
        for (InboxItemView item :
            InboxItemView.Page.create(inbox.readPage(nextPosition, 0, 1, TIMEOUT)).items()) {
          if (item.kind().equals(expectedKind)
              && requireNonNullElse(item.xml(), "").contains(expectedText)) {
            output.accept(
                "   %-9s   inbox, %s"
                    .formatted(region, item.formatText().lines().findFirst().orElseThrow()));
            nextPosition = item.position() + 1;
            return;
          }
        }
        Thread.sleep(Inbox.MESSAGE_TIMEOUT);
      }
      throw new RunFailure(
          "the inbox in %s has no item with kind=%s and text=%s"
              .formatted(region, expectedKind, expectedText));
    }
  }
}
