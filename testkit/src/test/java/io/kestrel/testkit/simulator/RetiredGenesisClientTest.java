package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.Signer;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client that knows only the genesis finds a network that has retired all of those regions. */
class RetiredGenesisClientTest extends MembershipScenario {
  @Test
  void paysAtTheSuccessorOfTheOnlyRegionOfTheGenesis() {
    int successorId = 1;
    startNetwork(4);
    var _ = simulation.getOperator().addRegion("lagos", 4);
    simulation.getReplicas(successorId).forEach(this::waitUntilVoting);
    waitUntilVoting(addMember(FRANKFURT));
    var result = simulation.getOperator().retireRegion(FRANKFURT, successorId);
    assertThat(simulation.await("the retirement", result, TIMEOUT)).isEqualTo(ResultCode.OK);
    simulation.runFor(Duration.ofSeconds(5));
    simulation.getReplicas(FRANKFURT).forEach(SimulatedReplica::kill);
    int bankId = SimulatedBanks.getFirstBankId(FRANKFURT);
    Transfer transfer = simulation.getBanks().createTransfer(bankId);
    simulation.getBanks().recordSigned(transfer);
    String seed = simulation.getReplicas(successorId).getFirst().getMember().apiAddress();

    BankClient client =
        simulation
            .openCustomConnection(
                "new-client", FRANKFURT, builder -> builder.seedAddresses(List.of(seed)))
            .openBank(
                bankId,
                0,
                Signer.create(
                    FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(bankId)));

    assertThat(simulation.await("the outcome", client.submit(transfer), TIMEOUT))
        .isInstanceOf(Outcome.Saved.class);
  }
}
