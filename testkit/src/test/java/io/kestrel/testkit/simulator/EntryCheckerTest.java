package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.RequestSignature;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.entry.TransferLinks;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferLayout;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The checker rejects doctored entries of the settlement accounts. */
class EntryCheckerTest {
  private static final EntryOrigin ORIGIN = new EntryOrigin(0, 0, 0);
  private static final TransferLinks LINKS = new TransferLinks(1, 1, 1, 1, 1);

  private final Simulation simulation = new Simulation(SimulationSettings.create(1, 4)).start();
  private final EntryChecker checker = new EntryChecker(simulation.getGenesis());
  private long nextPosition;

  @BeforeEach
  void admitBanks() {
    simulation.getOrderChecker().getEntries().forEach(this::checkEntry);
    checkEntry(createPayment(1, 0));
  }

  @Test
  void rejectsARepeatedId() {
    assertThatThrownBy(() -> checkEntry(createPayment(1, 0)))
        .hasMessageContaining("repeats the ID");
  }

  @Test
  void rejectsTheSignatureOfAnotherBank() {
    assertThatThrownBy(() -> checkEntry(createPayment(2, 1)))
        .hasMessageContaining("no bank signed");
  }

  private void checkEntry(Entry entry) {
    checker.checkEntry(nextPosition++, entry);
  }

  private Entry createPayment(long id, int signingBankId) {
    Transfer transfer =
        new Transfer(
            new UUID(0, id),
            SettlementTraffic.getAccount(0, 0),
            SettlementTraffic.getAccount(1, 0),
            1,
            "EUR",
            new byte[0]);
    RequestHeader header = simulation.getBanks().createHeader(0, 0, 0, 1);
    Signature signature =
        new SigningContext(FastSignatureScheme.INSTANCE, simulation.getGenesis().getNetworkId())
            .sign(
                simulation.getKeys().getBankKey(signingBankId),
                Domain.REQUEST,
                header.createSignedMessage(
                    List.of(TransferLayout.computeHash(transfer.toBytes(), 0))));
    return new TransferEntry(
        ORIGIN,
        0,
        transfer,
        ResultCode.OK,
        LINKS,
        new RequestSignature(header, signature, List.of()));
  }
}
