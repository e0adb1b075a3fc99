package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ConfirmProgress;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.ProgressStatement;
import io.kestrel.protocol.runtime.Cancellable;
import java.time.Duration;
import java.util.List;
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
    ConfirmProgress.Builder call =
        ConfirmProgress.newBuilder().setNonce(FrameBytes.encode(Hash.ZERO));
    return reader.makeCall(ClientFrame.newBuilder().setConfirmProgress(call));
  }
}
