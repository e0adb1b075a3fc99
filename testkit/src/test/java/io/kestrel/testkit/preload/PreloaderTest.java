package io.kestrel.testkit.preload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.AgreementEngines;
import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.sync.index.IndexState;
import io.kestrel.ledger.EntryReplayer;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.GenesisVoter;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.storage.FileStorage;
import io.kestrel.testkit.fixture.SeededNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PreloaderTest {
  private static final int CLUSTER_COUNT = 3;
  private static final int REQUEST_COUNT = 700;
  private static final long END_MILLIS = 1_000_000;

  private final SeededNetwork network = new SeededNetwork(Ed25519.INSTANCE, 1);
  private final Genesis genesis = createGenesis();
  private final SampleHistory source = new SampleHistory(network, genesis, REQUEST_COUNT);

  @Test
  void installedLedgerReplaysToItsSnapshotAndIndexesOnlyTheOwnCluster(@TempDir Path directory)
      throws IOException {
    PreloadedLedger preloaded =
        Preloader.build(
            genesis, List.of(source.signSetup()), source, 0, END_MILLIS, directory.resolve("work"));
    Path dataDirectory = directory.resolve("replica");
    preloaded.install(dataDirectory);

    EntryReplayer replayer = new EntryReplayer(genesis, Ed25519.INSTANCE);
    MerkleFrontier frontier = new MerkleFrontier();
    FileStorage.scanEntries(
        dataDirectory,
        (_, entry) -> {
          replayer.replayEntry(entry);
          frontier.append(entry);
        });
    assertThat(preloaded.getSize()).isEqualTo(SampleHistory.computePosition(REQUEST_COUNT, 0));
    try (FileStorage files = FileStorage.open(dataDirectory, Runnable::run, Assertions::fail)) {
      ReplicaStorage storage = files.getStorage();
      Snapshot snapshot = Snapshot.fromBytes(requireNonNull(storage.snapshots().read(1)));
      assertThat(snapshot.frontier().getTreeHead()).isEqualTo(frontier.getTreeHead());
      assertThat(snapshot.ledgerState().toBytes())
          .isEqualTo(replayer.getLedger().captureSnapshot().toBytes());
      assertThat(storage.idIndex().readState())
          .isEqualTo(IndexState.createVerified(preloaded.getSize()).toBytes());
      storage.entries().reset(snapshot.frontier());
      storage.idIndex().reset(preloaded.getSize());
      assertThat(storage.idIndex().getGaps().listRanges())
          .singleElement()
          .matches(storage.idIndex()::indexEntries);
      List<TransferKey> keys = List.of(new TransferKey(1, 1, 5), new TransferKey(0, 0, 5));
      assertThat(storage.idIndex().findPositions(keys))
          .containsExactly(
              SampleHistory.computePosition(1, 5), SampleHistory.computePosition(0, 5));
    }
  }

  @Test
  void refusesSetupCommandThatWouldFail(@TempDir Path directory) {
    List<EncodedCommand> repeated = List.of(source.signSetup(), source.signSetup());

    assertThatThrownBy(() -> Preloader.build(genesis, repeated, source, 0, END_MILLIS, directory))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("position=1");
  }

  private Genesis createGenesis() {
    LinkedHashMap<String, List<GenesisVoter>> voters = new LinkedHashMap<>();
    for (int clusterId = 0; clusterId < CLUSTER_COUNT; clusterId++) {
      String region = "region-" + clusterId;
      voters.put(
          region,
          IntStream.range(0, Configuration.MIN_VOTER_COUNT)
              .mapToObj(index -> network.createMember(region + "-" + index, "peer:1", "api:1"))
              .map(network::createVoter)
              .toList());
    }
    return network.createGenesis(voters, AgreementEngines.DEFAULT_NAME, SnapshotInterval.DEFAULT);
  }
}
