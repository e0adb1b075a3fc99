package io.kestrel.testkit.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.TransferReceipt;
import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.store.EpochKeyStore;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.storage.disk.Directory;
import io.kestrel.testkit.byzantine.CorruptSyncNetwork;
import io.kestrel.testkit.byzantine.KeptEpochKeys;
import io.kestrel.testkit.byzantine.StaleEpochForger;
import io.kestrel.testkit.byzantine.StaleEpochNetwork;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins and restarts while a source of state lies. */
class LyingSourceSimulationTest extends MembershipScenario {
  private final AtomicLong lieCount = new AtomicLong();

  /** A part of a snapshot, located by its encoding. The last byte of that is altered. */
  enum SnapshotField {
    ACCOUNTS(Snapshot::ledgerState),
    MEMBER_LIST(snapshot -> snapshot.ledgerState().getClusters().getLast().getMembers().getFirst()),
    CHAIN_HEADER(snapshot -> snapshot.point().chains().getFirst().header()),
    FIRST_LEADER(snapshot -> snapshot.point().chains().getLast()),
    EXECUTED_CUT(snapshot -> snapshot.point().cut()),
    MERKLE_FRONTIER(Snapshot::frontier);

    @SuppressWarnings("ImmutableEnumChecker")
    private final Function<Snapshot, Encodable> selector;

    SnapshotField(Function<Snapshot, Encodable> selector) {
      this.selector = selector;
    }

    byte[] alterSnapshot(byte[] snapshot) {
      byte[] field = selector.apply(Snapshot.fromBytes(snapshot)).toBytes();
      int offset = new String(snapshot, ISO_8859_1).lastIndexOf(new String(field, ISO_8859_1));
      byte[] altered = snapshot.clone();
      altered[offset + field.length - 1] ^= 1;
      return altered;
    }
  }

  @ParameterizedTest
  @EnumSource
  void joinerRejectsAnAlteredSnapshotAndFinishesFromAnotherPeer(SnapshotField field) {
    startNetwork(4, 4, 4);
    simulation.runFor(LONG_OUTAGE);
    Set<SimulatedReplica> lyingSources = new HashSet<>();
    interceptor.setRule(
        transmission -> {
          if (transmission.getMessage() instanceof SyncResponse.Chunk(byte[] snapshot)
              && (lyingSources.isEmpty() || lyingSources.contains(transmission.sender()))) {
            lyingSources.add(transmission.sender());
            transmission.deliverInstead(new SyncResponse.Chunk(field.alterSnapshot(snapshot)));
          } else {
            transmission.deliver();
          }
        });

    assertThat(waitUntilVoting(addMember(SINGAPORE))).isLessThan(TIME_TO_VOTE);

    assertThat(getEventCount("sync_response_invalid")).isEqualTo(1);
    simulation.finish(TIMEOUT);
  }

  /** The joiner cannot know which regions of the genesis were lost with their keys. */
  @Test
  void joinerTakesNoSnapshotFromAnotherRegion() {
    startNetwork(4, 4, 4);
    interceptor.setRule(
        transmission -> {
          if (transmission.sender().getClusterId() != SINGAPORE
              || !(transmission.getMessage() instanceof SyncResponse.Offer)) {
            transmission.deliver();
          }
        });
    simulation.runFor(LONG_OUTAGE);

    SimulatedReplica joiner = addMember(SINGAPORE);
    simulation.runFor(TIME_TO_VOTE);
    assertThat(getEventCount("snapshot_installed")).isZero();

    interceptor.clearRule();
    assertThat(waitUntilVoting(joiner)).isLessThan(TIME_TO_VOTE);
  }

  @Test
  void joinerCompletesWhileASourceCorruptsEverythingThatItServes() {
    startNetworkWithHistory(4, 4, 4);
    SimulatedReplica leavingVoter = listFollowers(FRANKFURT).getLast();
    waitUntilComplete(replaceMember(leavingVoter));
    switchOff(leavingVoter);
    SimulatedReplica liar = simulation.getVoters(FRANKFURT).getFirst();
    startCorruptSync(liar);
    // A silent or late source is avoided, so only the liar delivers entries until one is rejected.
    var cappedLink = SyncInterceptor.createCappedLink(CAPPED_BYTES_PER_SECOND);
    interceptor.setRule(
        transmission -> {
          if (transmission.sender().equals(liar)
              || !(transmission.getMessage() instanceof SyncResponse.Entries)
              || getEventCount("sync_response_invalid") > 0) {
            cappedLink.accept(transmission);
          }
        });

    SimulatedReplica joiner = addMember(FRANKFURT);
    assertThat(waitUntilVoting(joiner)).isLessThan(TIME_TO_VOTE);
    waitUntilComplete(joiner);

    simulation.finish(TIMEOUT);
    assertThat(lieCount.get()).isPositive();
    assertThat(getEventCount("sync_response_invalid")).isPositive();
  }

  @Test
  void claimOfAHugeHeightAndSnapshotDelaysNeitherAJoinNorARestart() {
    startNetwork(4, 4, 4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    SimulatedReplica liar = followers.getFirst();
    interceptor.setRule(
        transmission -> {
          if (!(transmission.sender().equals(liar) && transmission.topic().isBulk())) {
            transmission.deliver();
          }
        });
    startCorruptSync(liar);

    assertThat(waitUntilVoting(addMember(FRANKFURT))).isLessThan(TIME_TO_VOTE);
    long installCount = getEventCount("snapshot_installed");
    followers.getLast().kill();
    simulation.runFor(Duration.ofSeconds(6));
    followers.getLast().start();

    assertThat(waitUntilVoting(followers.getLast())).isLessThan(TIME_TO_VOTE);
    assertThat(getEventCount("snapshot_installed")).isEqualTo(installCount);
    simulation.finish(TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void voterWithAnEmptyOrOldDiskReplacesItsKeysAndVotesAgain(boolean emptyDisk) {
    startNetwork(7, 4, 4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    SimulatedReplica replica = followers.getLast();
    SimulatedDisk backup = replica.getDisk().copy();
    Directory keys = backup.getRoot().openSubdirectory("epoch-keys");
    keys.listFiles("").forEach(keys::delete);
    startCorruptSync(followers.getFirst());
    TransferReceipt original = saveTransfer(FRANKFURT);
    simulation.runFor(LONG_OUTAGE);

    replica.kill();
    replica.replaceDisk(emptyDisk ? new SimulatedDisk() : backup);
    replica.start();

    assertThat(waitUntilVoting(replica)).isLessThan(TIME_TO_VOTE);
    assertRetryKeepsPosition(original);
    simulation.finish(TIMEOUT);
    assertThat(replica.getReplica().getStatus().chains().get(FRANKFURT).epoch()).isEqualTo(1);
  }

  @Test
  void voterThatLostOnlyItsCurrentKeyVotesAgain() {
    startNetwork(4, 4, 4);
    SimulatedReplica replica = listFollowers(FRANKFURT).getFirst();
    EpochKeyStore keys = replica.getStorage().epochKeys();
    keys.erase(keys.listPublicKeys().subList(0, 1));

    restartReplica(replica);

    assertThat(waitUntilVoting(replica)).isLessThan(TIME_TO_VOTE);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(simulation.getNewestLedger().getConfiguration(FRANKFURT).epoch()).isEqualTo(1);
    simulation.finish(TIMEOUT);
  }

  @Test
  void removedReplicasCannotForgeAnEndedEpochWithEverythingOnTheirDisks() {
    startNetwork(4, 4, 4);
    KeptEpochKeys keys = new KeptEpochKeys();
    List<SimulatedReplica> firstVoters = simulation.getVoters(SAO_PAULO);
    startStaleEpoch(firstVoters.getLast(), keys);

    for (SimulatedReplica leavingVoter : firstVoters.subList(0, 3)) {
      waitUntilComplete(replaceMember(leavingVoter));
      switchOff(leavingVoter);
      startStaleEpoch(leavingVoter, keys);
    }
    assertThat(waitUntilVoting(addMember(SAO_PAULO))).isLessThan(TIME_TO_VOTE);

    simulation.finish(TIMEOUT);
    assertThat(lieCount.get()).isPositive();
    assertThat(getEventCount("invalid_peer_message")).isPositive();
    SigningContext signing =
        new SigningContext(FastSignatureScheme.INSTANCE, simulation.getGenesis().getNetworkId());
    Configuration first = simulation.getGenesis().getConfigurations().get(SAO_PAULO);
    ConfigurationProof genuine =
        firstVoters.getLast().getStorage().proofs().read(SAO_PAULO, 0, 1).getFirst();
    assertThat(keys.signAsVoters(signing, first, Domain.COMMIT_VOTE, genuine)).hasSize(1);
    ConfigurationProof forged = new StaleEpochForger(signing, keys, first, genuine).forgeProof();
    assertThatThrownBy(() -> forged.verify(signing, first))
        .isInstanceOf(VerificationException.class);
  }

  private void startCorruptSync(SimulatedReplica replica) {
    liars.put(
        replica,
        (environment, storage) ->
            new CorruptSyncNetwork(
                simulation.getGenesis(),
                environment,
                storage,
                () -> true,
                lieCount::incrementAndGet));
    restartReplica(replica);
    waitUntilVoting(replica);
  }

  private void startStaleEpoch(SimulatedReplica replica, KeptEpochKeys keys) {
    liars.put(
        replica,
        (environment, storage) ->
            new StaleEpochNetwork(
                simulation.getGenesis(),
                replica.getClusterId(),
                environment,
                storage,
                keys,
                () -> true,
                lieCount::incrementAndGet));
    restartReplica(replica);
  }
}
