package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.Signer;
import io.kestrel.client.TransferReceipt;
import io.kestrel.core.runtime.PinnedConfiguration;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A client or a replica that knows only the genesis finds a network that has retired all of those
 * regions.
 */
class RetiredGenesisClientTest extends MembershipScenario {
  private static final int SUCCESSOR_ID = 1;

  @Test
  void paysAtTheSuccessorOfTheOnlyRegionOfTheGenesis() {
    replaceGenesisRegion();

    assertNewClientExportsReceipts();
  }

  /** Only a region with a higher ID has signed the addition of the successor. */
  @Test
  void exportsReceiptsOfARegionThatBecameActiveAfterALaterOne() {
    startNetwork(4);
    var added = simulation.getOperator().addRegion("lagos", 4);
    simulation.getReplicas(SUCCESSOR_ID).forEach(SimulatedReplica::kill);
    assertThat(simulation.await("the addition", added, TIMEOUT)).isEqualTo(ResultCode.OK);
    var _ = simulation.getOperator().addRegion("nairobi", 4);
    simulation.getReplicas(SUCCESSOR_ID + 1).forEach(this::waitUntilVoting);
    retireRegion(FRANKFURT, SUCCESSOR_ID + 1);
    for (SimulatedReplica replica : simulation.getReplicas(SUCCESSOR_ID)) {
      replica.start();
    }
    simulation.getReplicas(SUCCESSOR_ID).forEach(this::waitUntilVoting);
    simulation.runFor(Duration.ofSeconds(5));
    retireRegion(SUCCESSOR_ID + 1, SUCCESSOR_ID);

    assertNewClientExportsReceipts();
  }

  /** With two successors, the client knows no region that has signed the last one's addition. */
  @ParameterizedTest
  @ValueSource(ints = {SUCCESSOR_ID, SUCCESSOR_ID + 1})
  void exportsReceiptsOfARegionThatItTrustsOnlyByAPin(int pinnedId) {
    replaceGenesisRegion();
    if (pinnedId != SUCCESSOR_ID) {
      var _ = simulation.getOperator().addRegion("nairobi", 4);
      simulation.getReplicas(pinnedId).forEach(this::waitUntilVoting);
      simulation.runFor(Duration.ofSeconds(5));
      retireRegion(SUCCESSOR_ID, pinnedId);
    }
    int bankId = SimulatedBanks.getFirstBankId(FRANKFURT);
    Transfer transfer = simulation.getBanks().createTransfer(bankId);
    simulation.getBanks().recordSigned(transfer);
    var pin = simulation.getNewestLedger().getConfiguration(pinnedId);
    BankClient client =
        simulation
            .openCustomConnection(
                "new-client", pinnedId, builder -> builder.pinnedConfiguration(pin))
            .openBank(
                bankId,
                0,
                Signer.create(
                    FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(bankId)));
    Outcome outcome = simulation.await("the outcome", client.submit(transfer), TIMEOUT);

    ReceiptFile file =
        simulation.await(
            "the export", client.exportReceipt(((Outcome.Saved) outcome).receipt()), TIMEOUT);

    SigningContext signing =
        new SigningContext(FastSignatureScheme.INSTANCE, simulation.getGenesis().getNetworkId());
    assertThat(file.verify(signing, simulation.getGenesis()).configuration()).isEqualTo(pin);
  }

  private void assertNewClientExportsReceipts() {
    int bankId = SimulatedBanks.getFirstBankId(FRANKFURT);
    Transfer transfer = simulation.getBanks().createTransfer(bankId);
    simulation.getBanks().recordSigned(transfer);
    String seed = simulation.getReplicas(SUCCESSOR_ID).getFirst().getMember().apiAddress();

    BankClient client =
        simulation
            .openCustomConnection(
                "new-client", FRANKFURT, builder -> builder.seedAddresses(List.of(seed)))
            .openBank(
                bankId,
                0,
                Signer.create(
                    FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(bankId)));

    TransferReceipt receipt =
        ((Outcome.Saved) simulation.await("the outcome", client.submit(transfer), TIMEOUT))
            .receipt();

    SigningContext signing =
        new SigningContext(FastSignatureScheme.INSTANCE, simulation.getGenesis().getNetworkId());
    for (var export :
        List.of(client.exportReceipt(receipt), client.exportCompactReceipt(receipt))) {
      byte[] bytes = simulation.await("the export", export, TIMEOUT).toBytes();
      assertThat(
              ByteReader.decode(bytes, ReceiptFile::decode)
                  .verify(signing, simulation.getGenesis())
                  .regionName())
          .isEqualTo("lagos");
      bytes[bytes.length - 10] ^= 1;
      assertThatThrownBy(
              () ->
                  ByteReader.decode(bytes, ReceiptFile::decode)
                      .verify(signing, simulation.getGenesis()))
          .isInstanceOf(VerificationException.class);
    }
  }

  @Test
  void joinerAndWipedVoterFindTheSuccessor() {
    replaceGenesisRegion();
    SimulatedReplica wiped = listFollowers(SUCCESSOR_ID).getFirst();

    waitUntilVoting(addMember(SUCCESSOR_ID));
    wiped.restartOnDisk(new SimulatedDisk());
    waitUntilVoting(wiped);

    assertThat(wiped.getReplica().getLedger().getTopology().clusterIds())
        .containsExactly(SUCCESSOR_ID);
  }

  /** The addition is signed in the pinned epoch, or in one that the pin skips. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void pinnedVoterFindsTheSuccessorAfterLosingItsDisk(int laterEpochCount) {
    startNetwork(4);
    waitUntilVoting(addMember(FRANKFURT));
    simulation.runFor(Duration.ofSeconds(5));
    addSuccessor();
    simulation.runFor(Duration.ofSeconds(5));
    for (int index = 0; index < laterEpochCount; index++) {
      waitUntilVoting(addMember(FRANKFURT));
    }
    var pin = PinnedConfiguration.create(simulation.getNewestLedger().getConfiguration(FRANKFURT));
    retireGenesisRegion();
    SimulatedReplica wiped = listFollowers(SUCCESSOR_ID).getFirst();

    wiped.setPinnedConfiguration(pin);
    wiped.restartOnDisk(new SimulatedDisk());

    assertThat(waitUntilVoting(wiped)).isLessThan(TIME_TO_VOTE.multipliedBy(2));
  }

  @Test
  void addsARegionAfterTheLastOneOfTheGenesisIsGone() {
    replaceGenesisRegion();

    var _ = simulation.getOperator().addRegion("nairobi", 4);

    simulation.getReplicas(SUCCESSOR_ID + 1).forEach(this::waitUntilVoting);
    assertThat(simulation.getNewestLedger().getTopology().clusterIds()).hasSize(2);
  }

  private void replaceGenesisRegion() {
    startNetwork(4);
    addSuccessor();
    waitUntilVoting(addMember(FRANKFURT));
    retireGenesisRegion();
  }

  private void addSuccessor() {
    var _ = simulation.getOperator().addRegion("lagos", 4);
    simulation.getReplicas(SUCCESSOR_ID).forEach(this::waitUntilVoting);
  }

  private void retireGenesisRegion() {
    retireRegion(FRANKFURT, SUCCESSOR_ID);
  }

  private void retireRegion(int clusterId, int successorId) {
    var result = simulation.getOperator().retireRegion(clusterId, successorId);
    assertThat(simulation.await("the retirement", result, TIMEOUT)).isEqualTo(ResultCode.OK);
    simulation.runFor(Duration.ofSeconds(5));
    simulation.getReplicas(clusterId).forEach(SimulatedReplica::kill);
  }
}
