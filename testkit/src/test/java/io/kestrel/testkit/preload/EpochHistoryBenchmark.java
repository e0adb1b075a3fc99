package io.kestrel.testkit.preload;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.AgreementEngines;
import io.kestrel.core.runtime.PinnedConfiguration;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Vote;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.server.ReplicaDirectory;
import io.kestrel.server.local.Polling;
import io.kestrel.server.local.PortReservations;
import io.kestrel.storage.FileStorage;
import io.kestrel.testkit.network.LocalNetwork;
import io.kestrel.testkit.network.LocalReplica;
import io.kestrel.testkit.network.NetworkPlan;
import io.kestrel.testkit.network.ReplicaPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times new replica processes from their start until they have proved a year's newest epoch, with
 * and without a pin. The epochs exist only as one voter's stored proofs, so the snapshot and the
 * promotion that would follow are not included. It is not part of the test suite:
 *
 * <pre>
 * mvn -pl testkit -am test -Dtest=EpochHistoryBenchmark -Dsurefire.failIfNoSpecifiedTests=false
 * </pre>
 */
class EpochHistoryBenchmark {
  private static final int EPOCH_COUNT = Integer.getInteger("epochCount", 175_000);
  private static final int VOTER_COUNT = 13;

  /** A day of twenty changes an hour. */
  private static final int PIN_AGE_EPOCHS = 480;

  private static final int PAGE_EPOCH_COUNT = 1_000;
  private static final int RUN_COUNT = 3;
  private static final String REGION = "frankfurt";
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  @TempDir Path directory;

  @Test
  @Timeout(3600)
  void joinersProveTheNewestEpoch() throws Exception {
    try (PortReservations ports = new PortReservations()) {
      NetworkPlan plan =
          new NetworkPlan(
              new LinkedHashMap<>(Map.of(REGION, VOTER_COUNT)),
              1,
              AgreementEngines.DEFAULT_NAME,
              (_, _) -> ports.reserveAddress());
      List<ReplicaPlan> learners =
          Stream.generate(() -> plan.planLearner(REGION)).limit(2 * RUN_COUNT).toList();
      try (LocalNetwork network = new LocalNetwork(plan, directory, null)) {
        network.createReplicas(plan.getReplicas());
        LocalReplica source = network.findReplicas(plan.getGenesisVoters()).getFirst();
        storeProofs(plan, source.getDataDirectory());
        source.start();
        assertThat(LocalNetwork.waitForReplicas(List.of(source), _ -> true, TIMEOUT)).isEmpty();
        List<LocalReplica> joiners = network.findReplicas(learners);
        for (int run = 0; run < joiners.size(); run++) {
          timeJoiner(plan, source, joiners.get(run), run % 2 == 1);
        }
      }
    }
  }

  private void timeJoiner(
      NetworkPlan plan, LocalReplica source, LocalReplica joiner, boolean isPinned)
      throws IOException, InterruptedException {
    int firstEpoch = isPinned ? EPOCH_COUNT - PIN_AGE_EPOCHS : 0;
    String settings =
        "seed_addresses = [\"%s\"]%n".formatted(source.getPlan().member().peerAddress());
    if (isPinned) {
      settings +=
          "pinned_configuration = \"%s\""
              .formatted(PinnedConfiguration.create(createConfiguration(plan, firstEpoch)));
    }
    Path file =
        new ReplicaDirectory(directory.resolve(joiner.getPlan().getName())).getConfigurationFile();
    Files.writeString(file, Files.readString(file).replaceFirst("seed_addresses = .*", settings));
    // All proofs have one size.
    long expectedBytes = measureProofBytes(source) / EPOCH_COUNT * (EPOCH_COUNT - firstEpoch);

    long startNanos = System.nanoTime();
    joiner.start();

    assertThat(Polling.waitUntil(() -> measureProofBytes(joiner) == expectedBytes, TIMEOUT))
        .isTrue();
    System.out.printf(
        "epochCount=%d isPinned=%b proofBytes=%d coreCount=%d seconds=%.1f%n",
        EPOCH_COUNT,
        isPinned,
        expectedBytes,
        Runtime.getRuntime().availableProcessors(),
        (System.nanoTime() - startNanos) / 1e9);
    joiner.kill();
  }

  private static long measureProofBytes(LocalReplica replica) {
    return replica.getDataDirectory().resolve("configurations/proofs").toFile().length();
  }

  private static void storeProofs(NetworkPlan plan, Path dataDirectory) {
    try (FileStorage files = FileStorage.open(dataDirectory, Runnable::run, _ -> {})) {
      for (int start = 0; start < EPOCH_COUNT; start += PAGE_EPOCH_COUNT) {
        IntStream.range(start, Math.min(start + PAGE_EPOCH_COUNT, EPOCH_COUNT))
            .parallel()
            .mapToObj(epoch -> createProof(plan, epoch))
            .forEachOrdered(files.getStorage().proofs()::add);
      }
    }
  }

  private static ConfigurationProof createProof(NetworkPlan plan, int epoch) {
    SigningContext signing = new SigningContext(Ed25519.INSTANCE, plan.getGenesis().getNetworkId());
    Configuration current = createConfiguration(plan, epoch);
    Configuration next = createConfiguration(plan, epoch + 1);
    BatchHeader header =
        new BatchHeader(
            signing.networkId(),
            0,
            epoch,
            current.computeHash(),
            epoch + 1,
            Hash.ZERO,
            0,
            Hash.ZERO,
            next.computeHash(),
            ChainHeights.EMPTY,
            MergeFields.INITIAL);
    Vote vote = new Vote(0, epoch, header.height(), 0, header.computeHash());
    List<VoterSignature> signatures =
        IntStream.range(0, current.getQuorumSize())
            .mapToObj(
                index ->
                    new VoterSignature(
                        index,
                        signing.sign(deriveKey(plan, epoch, index), Domain.COMMIT_VOTE, vote)))
            .toList();
    return new ConfigurationProof(header, new Certificate(0, new SignatureSet(signatures)), next);
  }

  private static Configuration createConfiguration(NetworkPlan plan, int epoch) {
    List<Voter> voters =
        IntStream.range(0, VOTER_COUNT)
            .mapToObj(
                index ->
                    new Voter(
                        plan.getGenesisVoters().get(index).member(),
                        Ed25519.INSTANCE.derivePublicKey(deriveKey(plan, epoch, index)),
                        true))
            .toList();
    return new Configuration(0, epoch, voters, 0);
  }

  private static PrivateKey deriveKey(NetworkPlan plan, int epoch, int voterIndex) {
    return epoch == 0
        ? plan.getKeys().getEpochKeys(plan.getGenesisVoters().get(voterIndex).getName()).getFirst()
        : PrivateKey.generate(new SplittableRandom((long) epoch * VOTER_COUNT + voterIndex));
  }
}
