package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ConfirmProgress;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.ProgressStatement;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.server.ServerHooks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ApiProgressTest extends ApiScenario {
  private final SimulatedReplica voter = simulation.getReplicas(HOME).get(2);

  @Test
  void isNotDrainedWhileItLacksTheCertificateOfABatchThatItVotedToCommit() {
    FrameClient reader = connect(HOME, 2).authenticateBank(0);
    List<Payload> certified = new ArrayList<>();
    voter.getReplica().addChainListener((_, _, payload) -> certified.add(payload));
    // A commit vote waits for the disk, so this delays the certificate after the lock.
    simulation.getReplicas(HOME).forEach(replica -> replica.setDiskDelayFactor(50));
    long initialSize = readProgress(reader, false).ledgerSize();
    var _ = bank.submit(0, List.of(createTransfer(1, 5)));

    for (boolean isDrained = true; isDrained; ) {
      simulation.runFor(Duration.ofMillis(1));
      isDrained = readProgress(reader, false).isDrained();
      assertThat(certified).as("drained with a lock").noneMatch(Payload::hasLedgerRecords);
    }

    simulation.getReplicas(HOME).forEach(replica -> replica.setDiskDelayFactor(1));
    ProgressStatement drained = readProgress(reader, true);
    assertThat(drained.isDrained()).isTrue();
    assertThat(drained.ledgerSize()).isGreaterThan(initialSize);
  }

  @Test
  void isNotMonotonicAfterARestartUntilItHasCaughtUp() {
    settleTransfer(createTransfer(1, 5));
    Cancellable partition = cutFromPeers();
    voter.losePower();
    voter.start();
    simulation.runFor(Duration.ofSeconds(3));
    FrameClient reader = connect(HOME, 2).authenticateBank(0);

    assertThat(readProgress(reader, false).isMonotonic()).as("monotonic after a restart").isFalse();

    partition.cancel();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(readProgress(reader, false).isMonotonic()).isTrue();
  }

  @Test
  void isNotMonotonicWithoutALease() {
    settleTransfer(createTransfer(1, 5));
    FrameClient reader = connect(HOME, 2).authenticateBank(0);
    var _ = cutFromPeers();
    simulation.runFor(Duration.ofSeconds(4));

    assertThat(readProgress(reader, false).isMonotonic()).as("monotonic without a lease").isFalse();
  }

  @Test
  void isNotMonotonicBeforeItsRestartNonceIsCertified() {
    settleTransfer(createTransfer(1, 5));
    voter.setHooks(
        new ServerHooks() {
          @Override
          public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
            return environment.withNetwork(
                new InterceptedNetwork(
                    environment.network(),
                    (peer, topic, message) -> {
                      if (topic != Topic.CONTROL_RECORDS && topic != Topic.AGREEMENT) {
                        environment.network().send(peer, topic, message);
                      }
                    }));
          }
        });
    voter.losePower();
    voter.start();
    simulation.runFor(Duration.ofSeconds(5));
    FrameClient reader = connect(HOME, 2).authenticateBank(0);

    // The answer to this call waits for a lease.
    assertThat(readProgress(reader, true).isMonotonic()).as("monotonic after a restart").isFalse();
  }

  private Cancellable cutFromPeers() {
    List<Host> hosts = simulation.getReplicas().stream().map(SimulatedReplica::getHost).toList();
    return simulation
        .getLinks()
        .cutLinks((from, to) -> hosts.contains(from) && to.equals(voter.getHost()));
  }

  private static ProgressStatement readProgress(FrameClient reader, boolean awaitsDrained) {
    ConfirmProgress.Builder call =
        ConfirmProgress.newBuilder()
            .setNonce(FrameBytes.encode(Hash.ZERO))
            .setAwaitDrained(awaitsDrained);
    ServerFrame reply = reader.makeCall(ClientFrame.newBuilder().setConfirmProgress(call));
    assertThat(reply.hasStatement()).as("%s", reply).isTrue();
    return reader.verifyStatement(reply.getStatement(), ProgressStatement::decode);
  }
}
