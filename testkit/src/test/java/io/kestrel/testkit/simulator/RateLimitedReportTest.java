package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.command.ControlRecordPool;
import io.kestrel.core.runtime.ForwardingListener;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.NetworkListener;
import io.kestrel.core.runtime.Topic;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader ends no epoch, and fills its batches with key replacements that execution drops. */
class RateLimitedReportTest extends ReviewScenario {
  private static final int REKEY_BURST_COUNT = 4;

  private SimulatedReplica liar;
  private boolean ignoresProofs;

  @Test
  void leaderIsReplacedAlthoughAnotherRegionsClocksAreAhead() throws ReflectiveOperationException {
    createNetwork(4, 4);
    simulation.getReplicas(FRANKFURT).forEach(replica -> replica.setClockOffsetMillis(600_000));
    liar = simulation.getReplicas(SINGAPORE).getFirst();
    liars.put(liar, (environment, _) -> new ProofIgnoringNetwork(environment.network()));
    simulation.start();
    var pool =
        (ControlRecordPool) readField(liar.getReplica(), "ordering", "ownChain", "controlRecords");
    for (int count = 0; count < REKEY_BURST_COUNT; count++) {
      PrivateKey key = PrivateKey.generate(simulation.getRandom());
      liar.getStorage().epochKeys().add(List.of(key));
      liar.findProcess().runTask(() -> pool.submitCommand(createKeyReplacement(key)));
      simulation.runFor(Duration.ofSeconds(2));
    }
    assertThat(getLeader(SINGAPORE)).isSameAs(liar);
    Object queue = readField(pool, "commands");
    Method add =
        queue.getClass().getDeclaredMethod("add", Object.class, PublicKey.class, long.class);
    add.setAccessible(true);

    ignoresProofs = true;
    SimulatedReplica learner = replaceMember(liar);
    for (int count = 0; count < 300 && !isVoting(learner); count++) {
      add.invoke(
          queue,
          createKeyReplacement(PrivateKey.generate(simulation.getRandom())),
          liar.getMember().identityKey(),
          simulation.getEvents().getNowNanos());
      simulation.runFor(Duration.ofMillis(50));
    }

    assertThat(isVoting(learner)).isTrue();
  }

  private EncodedCommand createKeyReplacement(PrivateKey privateKey) {
    MemberState member = getMemberState(liar);
    PublicKey key = FastSignatureScheme.INSTANCE.derivePublicKey(privateKey);
    return SignedCommand.createSigned(
            new SigningContext(
                FastSignatureScheme.INSTANCE, simulation.getGenesis().getNetworkId()),
            new Command(
                new Scope.ReplicaScope(SINGAPORE, member.getIdentityKey()),
                member.getNextSequence(),
                List.of(new ReplicaOperation.ReplaceEpochKeys(List.of(key), true))),
            List.of(simulation.getKeys().getIdentityKey(liar.getName())))
        .toEncodedCommand();
  }

  /** Without the others' readiness proofs, a leader proposes no next configuration. */
  private final class ProofIgnoringNetwork implements Network {
    private final Network delegate;

    ProofIgnoringNetwork(Network delegate) {
      this.delegate = delegate;
    }

    @Override
    public void start(NetworkListener listener) {
      delegate.start(
          new ForwardingListener(listener) {
            @Override
            public void onMessage(PublicKey peer, Topic topic, byte[] message) {
              if (topic != Topic.READINESS || !ignoresProofs) {
                super.onMessage(peer, topic, message);
              }
            }
          });
    }

    @Override
    public void send(PublicKey peer, Topic topic, byte[] message) {
      delegate.send(peer, topic, message);
    }

    @Override
    public void connectToSeed(String address) {
      delegate.connectToSeed(address);
    }
  }
}
