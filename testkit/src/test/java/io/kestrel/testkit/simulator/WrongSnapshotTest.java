package io.kestrel.testkit.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.divergence.DivergenceStatus;
import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.store.SnapshotStore;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.testkit.disk.SimulatedStorage;
import java.time.Duration;
import java.util.Random;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;

/** A voter restarts from a snapshot with a right checksum and one wrong bit. */
class WrongSnapshotTest extends MembershipScenario {
  @Test
  void voterSkipsASnapshotThatDoesNotDecode() {
    // The first byte after the two versions is the sign of the ledger's size.
    assertRecovery(_ -> Snapshot.FORMAT_PREFIX_BYTES);
  }

  @Test
  void voterSkipsAnUnknownVersionIfAnOlderSnapshotIsIntact() {
    assertRecovery(_ -> 0);
  }

  @Test
  void voterSkipsASnapshotWithAWrongVoterOfItsChain() {
    assertRecovery(
        bytes -> {
          var chain = Snapshot.fromBytes(bytes).point().chains().getFirst();
          byte[] key = chain.nextConfiguration().voters().getFirst().getIdentityKey().toBytes();
          return new String(bytes, ISO_8859_1).lastIndexOf(new String(key, ISO_8859_1));
        });
  }

  private void assertRecovery(ToIntFunction<byte[]> findOffset) {
    startNetworkWithHistory(4);
    simulation.runFor(Duration.ofSeconds(12));
    SimulatedReplica voter = listFollowers(FRANKFURT).getLast();
    voter.kill();
    SnapshotStore snapshots =
        SimulatedStorage.open(voter.getDisk(), _ -> {}, _ -> {}, Ed25519.INSTANCE, new Random(1))
            .snapshots();
    long sequence = snapshots.listSequences().getLast();
    byte[] bytes = snapshots.read(sequence);
    bytes[findOffset.applyAsInt(bytes)] ^= (byte) 0x80;
    snapshots.write(sequence, bytes, bytes.length);

    voter.restartOnDisk(voter.getDisk());
    waitUntilVoting(voter);
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(voter.getReplica().getStatus().divergence()).isEqualTo(DivergenceStatus.NONE);
    assertThat(getEventCount("snapshot_damaged")).isOne();
    simulation.finish(TIMEOUT);
  }
}
