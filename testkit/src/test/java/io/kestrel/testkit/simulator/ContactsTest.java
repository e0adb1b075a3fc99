package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.Contacts;
import io.kestrel.client.MailboxPrincipal;
import io.kestrel.client.Signer;
import io.kestrel.ledger.Bank;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.LedgerSnapshot;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.ContactOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.directory.BankContact;
import io.kestrel.protocol.directory.EncryptionKey;
import io.kestrel.protocol.directory.MailboxEntry;
import io.kestrel.protocol.directory.SignedEncryptionKey;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.receipt.ContactPage;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ContactsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final SignatureScheme SCHEME = FastSignatureScheme.INSTANCE;
  private static final PrivateKey MAILBOX_KEY = PrivateKey.generate(new Random(1));

  private final Simulation simulation =
      new Simulation(SimulationSettings.create(1, 4, 4, 4)).start();

  @Test
  void listsOnlyANewerKeyThatItsBankHasSigned() {
    assertThat(readContacts().listContacts()).isEmpty();
    SignedEncryptionKey first = signKey(1, 1, 1);
    SignedEncryptionKey second = signKey(1, 1, 2);

    assertThat(setKey(1, signKey(1, 2, 1))).isEqualTo(ResultCode.INVALID_KEY);
    assertThat(setKey(2, first)).isEqualTo(ResultCode.INVALID_KEY);
    assertThat(setKey(1, first)).isEqualTo(ResultCode.OK);
    assertThat(setKey(1, second)).isEqualTo(ResultCode.OK);
    assertThat(readContacts().findEncryptionKey(1)).contains(second.key());
    assertThat(setKey(1, null)).isEqualTo(ResultCode.OK);
    assertThat(setKey(1, second)).isEqualTo(ResultCode.KEY_IN_USE);
    assertThat(submit(new RegistryOperation.RevokeBankKey(1, 0))).isEqualTo(ResultCode.OK);
    assertThat(setKey(1, signKey(1, 1, 3))).isEqualTo(ResultCode.INVALID_KEY);

    Contacts contacts = readContacts();
    assertThat(contacts.findEncryptionKey(1)).isEmpty();
    assertThat(contacts.findSigningKey(1, 0).orElseThrow().revoked()).isTrue();
  }

  @Test
  void givesEachBankItsHomeMailboxOrElseTheFirst() {
    submit(createMailbox(1), createMailbox(2), new ContactOperation.SetAcceptanceTime(3, 7_000));
    Contacts contacts = readContacts();
    Ledger restored = new Ledger(simulation.getGenesis(), SCHEME, (_, _, _) -> {});
    restored.restore(
        ByteReader.decode(
            simulation.getNewestLedger().captureSnapshot().toBytes(), LedgerSnapshot::decode));

    assertThat(restored.listBanks())
        .isNotEmpty()
        .allSatisfy(
            bank ->
                assertThat(contacts.findMailbox(bank.bankId()).orElseThrow().clusterId())
                    .isEqualTo(Math.max(1, bank.homeClusterId())));
    assertThat(contacts.findContact(3).orElseThrow().acceptanceMillis()).isEqualTo(7_000);
    assertThat(
            restored
                .createView()
                .getContactTable()
                .listContacts(restored.listBanks(), restored.getTopology()))
        .isEqualTo(contacts.listContacts());
    assertThat(simulation.await("a read", getBank().getContacts(contacts), TIMEOUT).value())
        .isSameAs(contacts);

    assertThat(submit(new ContactOperation.RemoveMailbox(1), createMailbox(9)))
        .isEqualTo(ResultCode.UNKNOWN_REGION);
    assertThat(readContacts().listMailboxes()).hasSize(2);
  }

  @Test
  void readsSeveralPages() {
    Random random = new Random(2);
    Stream<Operation> admissions =
        IntStream.range(100, 1_200)
            .mapToObj(
                bankId ->
                    new RegistryOperation.AdmitBank(
                        bankId,
                        "bank-" + bankId,
                        0,
                        SCHEME.derivePublicKey(PrivateKey.generate(random))));
    submit(Stream.concat(admissions, Stream.of(createMailbox(0))).toArray(Operation[]::new));

    assertThat(readContacts().listContacts().stream().map(BankContact::bankId))
        .hasSizeGreaterThan(ContactPage.MAX_KEY_COUNT)
        .containsExactlyElementsOf(
            simulation.getNewestLedger().listBanks().stream().map(Bank::bankId).toList());
  }

  @Test
  void mailboxReadsContactsOnlyWhileItIsListed() {
    submit(createMailbox(0));
    MailboxPrincipal mailbox =
        simulation
            .openCustomConnection("mailbox", 0, builder -> builder, transport -> transport)
            .openMailbox(Signer.create(SCHEME, MAILBOX_KEY));
    assertThat(
            simulation
                .await("a read", mailbox.getContacts(Contacts.EMPTY), TIMEOUT)
                .value()
                .listMailboxes())
        .hasSize(1);

    submit(new ContactOperation.RemoveMailbox(0));
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    CompletableFuture<?> read = mailbox.getContacts(Contacts.EMPTY);
    simulation.runUntil("the denial", read::isDone, TIMEOUT);
    assertThat(read).isCompletedExceptionally();
  }

  private static Operation createMailbox(int clusterId) {
    return new ContactOperation.SetMailbox(
        new MailboxEntry(
            clusterId, SCHEME.derivePublicKey(MAILBOX_KEY), List.of("mailbox.example:7500")));
  }

  private SignedEncryptionKey signKey(int bankId, int signerBankId, int number) {
    EncryptionKey key =
        EncryptionKey.create(number, PrivateKey.generate(new Random(number)).getSeed());
    SigningContext signing = new SigningContext(SCHEME, simulation.getGenesis().getNetworkId());
    return new SignedEncryptionKey(
        key,
        0,
        signing.sign(
            simulation.getKeys().getBankKey(signerBankId),
            Domain.ENCRYPTION_KEY,
            key.createSignedMessage(bankId)));
  }

  private ResultCode setKey(int bankId, SignedEncryptionKey key) {
    return submit(new ContactOperation.SetEncryptionKey(bankId, key));
  }

  private ResultCode submit(Operation... operations) {
    return simulation.await(
        "the command",
        simulation.getOperator().submit(Scope.NETWORK, List.of(operations)),
        TIMEOUT);
  }

  private BankClient getBank() {
    return simulation.getBanks().getClient(4);
  }

  private Contacts readContacts() {
    return simulation.await("the contacts", getBank().getContacts(Contacts.EMPTY), TIMEOUT).value();
  }
}
