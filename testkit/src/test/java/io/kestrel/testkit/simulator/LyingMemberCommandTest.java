package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.command.ControlMessage;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.ReplicaOperation.RegisterEpochKeys;
import io.kestrel.protocol.command.ReplicaOperation.ReplaceEpochKeys;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.GenesisVoter;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Liars offer validly signed commands of replicas. */
class LyingMemberCommandTest extends ReviewScenario {
  private final Map<SimulatedReplica, Network> networks = new HashMap<>();

  @Test
  void replayedCommandOfAnEndedProcessCausesNoEpoch() {
    createNetwork(4);
    SimulatedReplica liar = simulation.getReplicas().get(1);
    SimulatedReplica author = simulation.getReplicas().getLast();
    List<byte[]> keptMessages = new ArrayList<>();
    // Only the liar receives the command before its process ends.
    interceptCommands(author, keptMessages::add);
    interceptCommands(liar, _ -> {});
    simulation.start();
    SimulatedDisk realDisk = author.getDisk();
    author.restartOnDisk(new SimulatedDisk());
    runUntil("a report of lost keys", () -> !keptMessages.isEmpty());
    liars.remove(author);
    author.restartOnDisk(realDisk);
    waitUntilVoting(author);
    simulation.runFor(Duration.ofSeconds(5));
    long expectedEpoch = getEpoch(FRANKFURT);

    sendControlMessage(liar, getLeader(FRANKFURT), keptMessages.getFirst());
    simulation.runFor(Duration.ofSeconds(5));

    waitUntilVoting(author);
    liar.kill();
    saveTransfer(FRANKFURT);
    assertThat(getEpoch(FRANKFURT)).isEqualTo(expectedEpoch);
  }

  /** Each of 11 liars sends registrations to one follower, as fast as the ledger admits them. */
  @ParameterizedTest
  @ValueSource(ints = {1, 15})
  void validCommandsDoNotExhaustTheBudgetOfTheVoterThatForwardsThem(int keyCount) {
    createNetwork(13, 10, 7, 4, 4);
    List<SimulatedReplica> senders = new ArrayList<>();
    for (int clusterId = FRANKFURT; clusterId <= SYDNEY; clusterId++) {
      List<SimulatedReplica> voters = simulation.getReplicas(clusterId);
      senders.addAll(voters.reversed().subList(0, voters.size() / 3));
    }
    senders.forEach(sender -> interceptCommands(sender, _ -> {}));
    simulation.start();
    SimulatedReplica forwarder = listFollowers(FRANKFURT).getFirst();

    for (int round = 0; round < 50; round++) {
      for (SimulatedReplica sender : senders) {
        MemberState member = getMemberState(sender);
        if (member.getEpochKeys().size() + keyCount <= GenesisVoter.MAX_EPOCH_KEY_COUNT) {
          sendCommand(sender, forwarder, new RegisterEpochKeys(storeKeys(sender, keyCount)));
        } else {
          sendCommand(
              sender,
              getLeader(sender.getClusterId()),
              new ReplaceEpochKeys(storeKeys(sender, 1), true));
        }
      }
      simulation.runFor(Duration.ofMillis(100));
    }

    assertThat(senders).allMatch(sender -> getMemberState(sender).getNextSequence() >= 2);
    assertThat(getEventCount("peer_message_over_budget")).isZero();
  }

  /**
   * Passes the messages with commands that the replica's process sends to {@code consumer} only.
   */
  private void interceptCommands(SimulatedReplica replica, Consumer<byte[]> consumer) {
    liars.put(
        replica,
        (environment, _) -> {
          networks.put(replica, environment.network());
          return new InterceptedNetwork(
              environment.network(),
              (peer, topic, message) -> {
                if (topic == Topic.CONTROL_RECORDS
                    && !ByteReader.decode(message, ControlMessage::decode).commands().isEmpty()) {
                  consumer.accept(message);
                } else {
                  environment.network().send(peer, topic, message);
                }
              });
        });
  }

  private List<PublicKey> storeKeys(SimulatedReplica liar, int keyCount) {
    List<PrivateKey> keys =
        Stream.generate(() -> PrivateKey.generate(simulation.getRandom())).limit(keyCount).toList();
    liar.getStorage().epochKeys().add(keys);
    return keys.stream().map(FastSignatureScheme.INSTANCE::derivePublicKey).toList();
  }

  private void sendCommand(SimulatedReplica liar, SimulatedReplica receiver, Operation operation) {
    MemberState member = getMemberState(liar);
    EncodedCommand command =
        SignedCommand.createSigned(
                new SigningContext(
                    FastSignatureScheme.INSTANCE, simulation.getGenesis().getNetworkId()),
                new Command(
                    new Scope.ReplicaScope(liar.getClusterId(), member.getIdentityKey()),
                    member.getNextSequence(),
                    List.of(operation)),
                List.of(simulation.getKeys().getIdentityKey(liar.getName())))
            .toEncodedCommand();
    sendControlMessage(
        liar, receiver, new ControlMessage(List.of(command), List.of(), List.of()).toBytes());
  }

  private void sendControlMessage(
      SimulatedReplica liar, SimulatedReplica receiver, byte[] message) {
    networks.get(liar).send(receiver.getMember().identityKey(), Topic.CONTROL_RECORDS, message);
  }
}
