package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ConfirmProgress;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.receipt.FrameBytes;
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
    List<Host> hosts = simulation.getReplicas().stream().map(SimulatedReplica::getHost).toList();
    simulation
        .getLinks()
        .cutLinks((from, to) -> hosts.contains(from) && to.equals(voter.getHost()));

    assertThat(confirmProgress(reader).getFailure().getCode()).isEqualTo(ErrorCode.BEHIND);
  }

  private static ServerFrame confirmProgress(FrameClient reader) {
    ConfirmProgress.Builder call =
        ConfirmProgress.newBuilder().setNonce(FrameBytes.encode(Hash.ZERO));
    return reader.makeCall(ClientFrame.newBuilder().setConfirmProgress(call));
  }
}
