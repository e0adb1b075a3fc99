package io.kestrel.testkit.preload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.kestrel.client.ClientSettings;
import io.kestrel.client.Outcome;
import io.kestrel.consensus.AgreementEngines;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.server.ReplicaDirectory;
import io.kestrel.server.local.Polling;
import io.kestrel.server.local.PortReservations;
import io.kestrel.testkit.agent.Observation;
import io.kestrel.testkit.network.ClientPool;
import io.kestrel.testkit.network.LocalNetwork;
import io.kestrel.testkit.network.LocalReplica;
import io.kestrel.testkit.network.NetworkPlan;
import io.kestrel.testkit.network.Operators;
import io.kestrel.testkit.network.ReplicaPlan;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A replacement on real processes, with a preloaded history and a joiner that is killed. */
class JoinProcessTest {
  private static final String REGION = "frankfurt";
  private static final int REQUEST_COUNT = 4_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String SLOW_BACKFILL = "\n[tuning]\nbackfill_bytes_per_s = 1000000\n";
  private static final Pattern BACKFILL_FINISHED =
      Pattern.compile("event=backfill_finished .*fetchedBytes=(\\d+)\"");

  @TempDir Path directory;

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void killedJoinerFetchesOnlyWhatItLacksAndOldTransfersKeepTheirPositions() throws Exception {
    try (PortReservations ports = new PortReservations()) {
      NetworkPlan plan =
          new NetworkPlan(
              new LinkedHashMap<>(Map.of(REGION, Configuration.MIN_VOTER_COUNT)),
              1,
              AgreementEngines.DEFAULT_NAME,
              (_, _) -> ports.reserveAddress());
      ReplicaPlan learner = plan.planLearner(REGION);
      try (LocalNetwork network = new LocalNetwork(plan, directory, null);
          ClientPool clients =
              new ClientPool(plan.getGenesis(), plan.getKeys(), ClientSettings.DEFAULT)) {
        SampleHistory history = startPreloaded(plan, network);
        replaceVoterAndKillJoiner(plan, network, clients, learner);

        Outcome retry =
            clients
                .openBank(REGION, 0)
                .withTimeout(TIMEOUT)
                .submit(history.createTransfer(7, 5))
                .get();
        assertThat(retry)
            .isInstanceOfSatisfying(
                Outcome.Saved.class,
                saved -> {
                  assertThat(saved.receipt().getPosition())
                      .isEqualTo(SampleHistory.computePosition(7, 5));
                  assertThat(saved.receipt().getCheckpoint().epoch()).isEqualTo(1);
                });
      }
    }
  }

  private static SampleHistory startPreloaded(NetworkPlan plan, LocalNetwork network)
      throws IOException, InterruptedException {
    network.createReplicas(plan.getReplicas());
    SampleHistory history = new SampleHistory(plan.getKeys(), plan.getGenesis(), REQUEST_COUNT);
    PreloadedLedger ledger =
        Preloader.build(
            plan.getGenesis(),
            List.of(history.signSetup()),
            history,
            0,
            System.currentTimeMillis(),
            network.createScratchDirectory());
    for (LocalReplica voter : network.findReplicas(plan.getGenesisVoters())) {
      ledger.install(voter.getDataDirectory());
    }
    network.startReplicas(plan.getGenesisVoters());
    network.awaitReadiness(plan.getGenesisVoters(), TIMEOUT);
    return history;
  }

  private void replaceVoterAndKillJoiner(
      NetworkPlan plan, LocalNetwork network, ClientPool clients, ReplicaPlan learner)
      throws IOException, InterruptedException {
    LocalReplica leavingVoter = network.findReplicas(plan.getGenesisVoters()).getFirst();
    LocalReplica joiner = network.findReplicas(List.of(learner)).getFirst();
    long historyBytes = measureSegmentBytes(leavingVoter);
    Path configurationFile =
        new ReplicaDirectory(directory.resolve(learner.getName())).getConfigurationFile();
    String defaultConfiguration = Files.readString(configurationFile);
    Files.writeString(configurationFile, SLOW_BACKFILL, StandardOpenOption.APPEND);
    Operators operators =
        new Operators(plan, clients, plan.getKeys().createCommandSigner(plan.getGenesis()));

    joiner.start();
    operators.replaceMember(leavingVoter.getPlan(), learner);
    // The release follows the backfill, which this test must interrupt.
    assertThat(LocalNetwork.waitForReplicas(List.of(joiner), Observation::isVoting, TIMEOUT))
        .isEmpty();
    leavingVoter.kill();
    assertThat(Polling.waitUntil(() -> measureSegmentBytes(joiner) > historyBytes / 3, TIMEOUT))
        .isTrue();
    joiner.kill();
    long missingBytes = historyBytes - measureSegmentBytes(joiner);
    Files.writeString(configurationFile, defaultConfiguration);
    joiner.start();

    assertThat(
            LocalNetwork.waitForReplicas(
                List.of(joiner), state -> state.isVoting() && state.hasWholeLedger(), TIMEOUT))
        .isEmpty();
    // The responses add proofs to the blocks, and the files add nodes and indexes.
    assertThat(awaitFetchedBytes(learner)).isLessThan(missingBytes + historyBytes / 10);

    assertThat(operators.awaitDiskRelease(leavingVoter.getPlan()))
        .contains("wipe its disk. Then run");
    leavingVoter.start();
    operators.awaitRelease(leavingVoter.getPlan());
  }

  /** A worker stores the last range before execution logs the end of the backfill. */
  private long awaitFetchedBytes(ReplicaPlan replica) throws InterruptedException {
    File log = directory.resolve(replica.getName() + ".log").toFile();
    Matcher matcher = BACKFILL_FINISHED.matcher("");
    assertThat(Polling.waitUntil(() -> matcher.reset(contentOf(log, UTF_8)).find(), TIMEOUT))
        .as("%s has a line that matches %s", log, BACKFILL_FINISHED)
        .isTrue();
    return Long.parseLong(matcher.group(1));
  }

  private static long measureSegmentBytes(LocalReplica replica) {
    File[] segments = replica.getDataDirectory().resolve("entries").toFile().listFiles();
    return segments == null ? 0 : Arrays.stream(segments).mapToLong(File::length).sum();
  }
}
