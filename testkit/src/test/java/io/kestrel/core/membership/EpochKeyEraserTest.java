package io.kestrel.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ReplicaLog;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.stage.OrderingView;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.disk.SimulatedStorage;
import io.kestrel.testkit.simulator.FastSignatureScheme;
import io.kestrel.testkit.simulator.SimulatedProcess;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which epoch keys a voter keeps. */
class EpochKeyEraserTest {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(10);

  private final Simulation simulation = new Simulation(SimulationSettings.create(1, 4)).start();
  private final SimulatedReplica voter = simulation.getReplicas(0).getLast();
  private final PublicKey identityKey = voter.getMember().identityKey();

  /** The longer outage outlasts the log, so the voter executes no end of an epoch. */
  @ParameterizedTest
  @ValueSource(ints = {5, 35})
  void returningVoterKeepsOnlyTheListedKeys(int outageSeconds) {
    voter.kill();
    simulation.getOperator().addMember(0);
    simulation.runFor(Duration.ofSeconds(outageSeconds));

    voter.start();
    simulation.runFor(SETTLING_TIME);

    ClusterState cluster = simulation.getNewestLedger().getClusters().getFirst();
    assertThat(cluster.getConfiguration().epoch()).isPositive();
    assertThat(voter.getStorage().epochKeys().listPublicKeys())
        .hasSameElementsAs(cluster.listKeys(cluster.findMember(identityKey)));
  }

  @Test
  void keyWhoseRegistrationHasNotExecutedOutlastsAnEpoch() {
    PrivateKey key = PrivateKey.generate(simulation.getRandom());
    voter.getStorage().epochKeys().add(List.of(key));

    simulation.getOperator().addMember(0);
    simulation.runFor(SETTLING_TIME);

    assertThat(simulation.getLog().getCount("epoch_keys_erased")).isGreaterThanOrEqualTo(4);
    assertThat(voter.getStorage().epochKeys().listPublicKeys())
        .contains(FastSignatureScheme.INSTANCE.derivePublicKey(key));
  }

  /** Only voters of 0.1.0 certify an epoch whose keys the ledger has dropped. */
  @Test
  void unlistedKeyOfACertifiedNextEpochHasNotEnded() {
    Genesis genesis = simulation.getGenesis();
    ReplicaStorage storage =
        SimulatedStorage.open(
            new SimulatedDisk(),
            Runnable::run,
            Runnable::run,
            FastSignatureScheme.INSTANCE,
            simulation.getRandom());
    PrivateKey droppedKey = PrivateKey.generate(simulation.getRandom());
    storage.epochKeys().add(List.of(droppedKey));
    storage.epochKeys().add(simulation.getKeys().getEpochKeys(voter.getName()));
    ChainStore chains =
        new ChainStore(
            0,
            new ReplicaLog(storage.log()),
            new SimulatedProcess(simulation.getEvents(), simulation.getRandom(), _ -> {}));
    Ledger ledger = new Ledger(genesis, FastSignatureScheme.INSTANCE, (_, _, _) -> {});
    EpochKeyEraser eraser =
        new EpochKeyEraser(
            0,
            identityKey,
            new ViewHolder(OrderingView.createInitial(genesis, 0, ledger.createView())),
            chains,
            storage,
            /* environment= */ null);
    assertThat(eraser.areEndedKeysErased()).isFalse();
    List<Voter> voters = new ArrayList<>(ledger.getConfiguration(0).voters());
    voters.set(
        ledger.getConfiguration(0).findVoterIndex(identityKey),
        new Voter(
            voter.getMember(), FastSignatureScheme.INSTANCE.derivePublicKey(droppedKey), true));
    Configuration next = new Configuration(0, 1, voters, 0);

    chains.advanceTo(BatchHeader.createOrigin(genesis.getNetworkId(), next), next);

    assertThat(eraser.areEndedKeysErased()).isTrue();
  }
}
