package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.receipt.ProgressStatement;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.server.ServerHooks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ApiProgressTest extends ApiScenario {
  private final SimulatedReplica voter = simulation.getReplicas(HOME).get(2);

  @Test
  void awaitsTheBatchAboveOneThatItVotedToCommit() {
    FrameClient reader = connect(HOME, 2).authenticateBank(0);
    long[] transferHeight = {Long.MAX_VALUE};
    voter
        .getReplica()
        .addChainListener(
            (chain, _, payload) -> {
              if (!payload.requests().isEmpty()) {
                transferHeight[0] = chain.getHeight();
              }
            });
    // A commit vote waits for the disk, so this delays the certificate after the lock.
    simulation.getReplicas(HOME).forEach(replica -> replica.setDiskDelayFactor(200));
    var _ = bank.submit(0, List.of(createTransfer(1, 5)));
    simulation.runFor(Duration.ofMillis(20));
    assertThat(transferHeight[0]).isEqualTo(Long.MAX_VALUE);

    assertThat(confirmProgress(reader).hasStatement()).isTrue();

    assertThat(voter.getReplica().getStatus().chains().get(HOME).executedHeight())
        .as("executed height above the lock")
        .isGreaterThan(transferHeight[0]);
  }

  /** A certificate needs a quorum's locks, and a reader needs a quorum's statements. */
  @Test
  void enoughVotersIncludeATransferFromTheMillisecondOfItsFirstCertificate() {
    List<FrameClient> readers =
        IntStream.range(0, 4).mapToObj(index -> connect(HOME, index).authenticateBank(0)).toList();
    long initialSize = voter.getReplica().getLedger().getSize();
    List<Payload> certified = new ArrayList<>();
    for (SimulatedReplica replica : simulation.getReplicas(HOME)) {
      replica.getReplica().addChainListener((_, _, payload) -> certified.add(payload));
      replica.setDiskDelayFactor(50);
    }
    var _ = bank.submit(0, List.of(createTransfer(1, 5)));
    for (int millis = 0; certified.stream().noneMatch(Payload::hasLedgerRecords); millis++) {
      assertThat(millis).isLessThan(1_000);
      simulation.runFor(Duration.ofMillis(1));
    }

    List<List<Long>> callIdsByMillisecond = new ArrayList<>();
    for (int millis = 0; millis < 20; millis++) {
      callIdsByMillisecond.add(
          readers.stream().map(reader -> reader.startCall(Calls.confirmProgress())).toList());
      simulation.runFor(Duration.ofMillis(1));
    }

    for (List<Long> callIds : callIdsByMillisecond) {
      assertThat(
              IntStream.range(0, 4)
                  .mapToLong(
                      index -> {
                        FrameClient reader = readers.get(index);
                        return verifySize(reader, reader.awaitAnswer(callIds.get(index)));
                      })
                  .filter(size -> size > initialSize))
          .hasSizeGreaterThanOrEqualTo(3);
    }
  }

  @Test
  void includesEarlierReceiptsBeforeItsRestartNonceIsCertified() {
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
    long position = settleTransfer(createTransfer(1, 5));
    voter.losePower();
    voter.start();
    simulation.runFor(Duration.ofSeconds(5));
    FrameClient reader = connect(HOME, 2).authenticateBank(0);

    ServerFrame reply = confirmProgress(reader);

    assertThat(voter.getReplica().getStatus().ordering().voting()).as("voting").isFalse();
    assertThat(verifySize(reader, reply)).isGreaterThan(position);
  }

  @Test
  void signsNothingOnceItIsCutOff() {
    settleTransfer(createTransfer(1, 5));
    FrameClient reader = connect(HOME, 2).authenticateBank(0);
    assertThat(confirmProgress(reader).hasStatement()).isTrue();
    var _ = cutFromPeers();

    assertThat(confirmProgress(reader).getFailure().getCode()).isEqualTo(ErrorCode.BEHIND);
  }

  @Test
  void signsNothingAfterARestartUntilItHasCaughtUp() {
    settleTransfer(createTransfer(1, 5));
    long receiptSize = voter.getReplica().getLedger().getSize();
    Cancellable partition = cutFromPeers();
    voter.losePower();
    voter.start();
    simulation.runFor(Duration.ofSeconds(3));
    FrameClient reader = connect(HOME, 2).authenticateBank(0);

    assertThat(confirmProgress(reader).getFailure().getCode()).isEqualTo(ErrorCode.BEHIND);

    partition.cancel();
    simulation.runFor(Duration.ofSeconds(5));
    ServerFrame reply = confirmProgress(reader);
    assertThat(reader.verifyStatement(reply.getStatement(), ProgressStatement::decode).ledgerSize())
        .isGreaterThanOrEqualTo(receiptSize);
  }

  private Cancellable cutFromPeers() {
    List<Host> peers = simulation.getReplicas().stream().map(SimulatedReplica::getHost).toList();
    return simulation
        .getLinks()
        .cutLinks((from, to) -> peers.contains(from) && to.equals(voter.getHost()));
  }

  private static ServerFrame confirmProgress(FrameClient reader) {
    return reader.makeCall(Calls.confirmProgress());
  }

  private static long verifySize(FrameClient reader, ServerFrame reply) {
    assertThat(reply.hasStatement()).as("%s", reply).isTrue();
    return reader.verifyStatement(reply.getStatement(), ProgressStatement::decode).ledgerSize();
  }
}
