package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.Signer;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.disk.SimulatedObjectStore;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A client without a state pays although no archive serves the entry that retired a region. */
class ArchivedTopologyTest extends ArchiveScenarioSteps {
  @Test
  void newClientPaysAfterRestartsAndLostDisksDuringAnOutageOfTheArchive() {
    archiveRetirementAndStopStore();

    // After a simultaneous restart, only the disks have the entry.
    simulation.getVoters(FRANKFURT).forEach(this::restartReplica);
    simulation.getVoters(FRANKFURT).forEach(this::waitUntilVoting);
    assertNewClientPays("after-restarts");

    for (SimulatedReplica voter : simulation.getVoters(FRANKFURT)) {
      voter.restartOnDisk(new SimulatedDisk());
      waitUntilVoting(voter);
      waitUntilComplete(voter);
      simulation.runFor(Duration.ofSeconds(2));
    }
    assertNewClientPays("after-lost-disks");
  }

  @Test
  void newClientPaysAfterAnUnreachableArchiveIsDisabled() {
    archiveRetirementAndStopStore();

    disableArchive(FRANKFURT);

    assertNewClientPays("after-disable");
    simulation.getVoters(FRANKFURT).forEach(this::restartReplica);
    simulation.getVoters(FRANKFURT).forEach(this::waitUntilVoting);
    assertNewClientPays("after-restarts");
  }

  private void archiveRetirementAndStopStore() {
    startSmallNetwork(4, 4);
    var retirement = simulation.getOperator().retireRegion(SINGAPORE, FRANKFURT);
    assertThat(awaitResult(retirement)).isEqualTo(ResultCode.OK);
    simulation.runFor(Duration.ofSeconds(5));
    simulation.getReplicas(SINGAPORE).forEach(SimulatedReplica::kill);
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    growLedger(2_000);
    waitUntilDropped(FRANKFURT, 1_700);
    store.setDown(true);
  }

  private void assertNewClientPays(String name) {
    assertNewClientPays(name, FRANKFURT);
    assertNewClientPays(name + "-moved", SINGAPORE);
  }

  private void assertNewClientPays(String name, int firstHomeId) {
    int bankId = SimulatedBanks.getFirstBankId(firstHomeId);
    Transfer transfer = simulation.getBanks().createTransfer(bankId);
    simulation.getBanks().recordSigned(transfer);
    Signer signer =
        Signer.create(FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(bankId));
    BankClient client =
        simulation
            .openCustomConnection(name, firstHomeId, builder -> builder)
            .openBank(bankId, 0, signer);

    assertThat(awaitResult(client.submit(transfer))).isInstanceOf(Outcome.Saved.class);
  }
}
