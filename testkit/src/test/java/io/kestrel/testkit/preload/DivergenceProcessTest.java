package io.kestrel.testkit.preload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.Outcome;
import io.kestrel.consensus.AgreementEngines;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.server.local.Polling;
import io.kestrel.server.local.PortReservations;
import io.kestrel.storage.FileStorage;
import io.kestrel.testkit.agent.Observation;
import io.kestrel.testkit.fixture.StateCorruption;
import io.kestrel.testkit.network.ClientPool;
import io.kestrel.testkit.network.LocalNetwork;
import io.kestrel.testkit.network.LocalReplica;
import io.kestrel.testkit.network.NetworkPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * While a bank pays, one real process starts from a wrong history, and two corrupt their memory.
 */
class DivergenceProcessTest {
  private static final String REGION = "frankfurt";
  private static final int PRELOADED_REQUEST_COUNT = 10;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @TempDir Path directory;

  private long requestIndex = PRELOADED_REQUEST_COUNT;

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void corruptedReplicasRestoreThemselvesAndVoteWithTheRightLedger() throws Exception {
    try (PortReservations ports = new PortReservations()) {
      NetworkPlan plan =
          new NetworkPlan(
              new LinkedHashMap<>(Map.of(REGION, 4)),
              1,
              AgreementEngines.DEFAULT_NAME,
              (_, _) -> ports.reserveAddress());
      try (LocalNetwork network = new LocalNetwork(plan, directory, null);
          ClientPool clients =
              new ClientPool(plan.getGenesis(), plan.getKeys(), ClientSettings.DEFAULT)) {
        SampleHistory history = startWithOneWrongHistory(plan, network);
        BankClient bank = clients.openBank(REGION, 0).withTimeout(TIMEOUT);
        List<LocalReplica> voters = network.findReplicas(plan.getGenesisVoters());

        saveUntilRepaired(voters.get(2), bank, history);
        // Each corruption is repaired by re-execution or by adoption, as the snapshots' times
        // decide.
        for (StateCorruption corruption : StateCorruption.values()) {
          LocalReplica voter = voters.get(corruption.ordinal());
          voter.corruptState(corruption).join();
          saveUntilRepaired(voter, bank, history);
        }

        assertThat(voters.getLast().getResourceUsage().eventCounts())
            .doesNotContainKey("state_disputed");
        // The only quorum that remains consists of the repaired voters.
        voters.getLast().kill();
        long lastPosition = saveTransfers(bank, history);
        List<LocalReplica> quorum = voters.subList(0, 3);
        Observation expected = awaitCommonLedger(quorum, lastPosition);

        for (LocalReplica voter : quorum) {
          voter.shutDown();
          assertThat(computeStoredRoot(voter, expected.ledgerSize()))
              .hasToString(expected.ledgerRoot());
        }
      }
    }
  }

  /** Voter 2 gets the same transfers with other timestamps. */
  private static SampleHistory startWithOneWrongHistory(NetworkPlan plan, LocalNetwork network)
      throws IOException, InterruptedException {
    network.createReplicas(plan.getReplicas());
    SampleHistory history =
        new SampleHistory(plan.getKeys(), plan.getGenesis(), PRELOADED_REQUEST_COUNT);
    List<LocalReplica> voters = network.findReplicas(plan.getGenesisVoters());
    Path scratchDirectory = network.createScratchDirectory();
    long endMillis = System.currentTimeMillis();
    for (int index = 0; index < voters.size(); index++) {
      long startMillis = index == 2 ? 1 : 0;
      Preloader.build(
              plan.getGenesis(),
              List.of(history.signSetup()),
              history,
              startMillis,
              endMillis,
              scratchDirectory.resolve("voter-" + index))
          .install(voters.get(index).getDataDirectory());
    }
    network.startReplicas(plan.getGenesisVoters());
    network.awaitReadiness(plan.getGenesisVoters(), TIMEOUT);
    return history;
  }

  private void saveUntilRepaired(LocalReplica voter, BankClient bank, SampleHistory history)
      throws InterruptedException {
    BooleanSupplier saveAndCheck =
        () -> {
          assertThat(voter.findFailure()).isNull();
          saveTransfers(bank, history);
          return voter.matchesObservation(DivergenceProcessTest::isRepaired);
        };
    assertThat(Polling.waitUntil(saveAndCheck, TIMEOUT)).isTrue();
  }

  private static boolean isRepaired(Observation state) {
    return state.eventCounts().getOrDefault("server_started", 0L) > 1
        && state.isVoting()
        && state.acceptsWrites()
        && state.hasWholeLedger();
  }

  /**
   * Waits until all {@code replicas} report one ledger that contains {@code position}. Equal roots
   * alone do not suffice, since an observation can be older than the last receipt.
   */
  private static Observation awaitCommonLedger(List<LocalReplica> replicas, long position)
      throws InterruptedException {
    AtomicReference<Observation> candidate = new AtomicReference<>();
    BooleanSupplier isCommon =
        () -> {
          Observation first = requireNonNull(replicas.getFirst().findObservation());
          candidate.set(first);
          Predicate<Observation> hasSameLedger =
              state -> state.hasWholeLedger() && state.ledgerRoot().equals(first.ledgerRoot());
          return first.ledgerSize() > position
              && replicas.stream().allMatch(replica -> replica.matchesObservation(hasSameLedger));
        };
    assertThat(Polling.waitUntil(isCommon, TIMEOUT)).isTrue();
    return candidate.get();
  }

  /** Hashes the first {@code entryCount} entries. The replicas' own commands may follow them. */
  private static Hash computeStoredRoot(LocalReplica replica, long entryCount) {
    MerkleFrontier stored = new MerkleFrontier();
    FileStorage.scanEntries(
        replica.getDataDirectory(),
        (position, entry) -> {
          if (position < entryCount) {
            stored.append(entry);
          }
        });
    assertThat(stored.getSize()).isEqualTo(entryCount);
    return stored.getRoot();
  }

  /**
   * Submits new transfers, and repeats those that a change of leader causes to be refused. Returns
   * their highest position.
   */
  private long saveTransfers(BankClient bank, SampleHistory history) {
    List<Transfer> transfers =
        Stream.generate(() -> history.createTransfer(requestIndex++, 0)).limit(50).toList();
    List<CompletableFuture<Outcome>> outcomes;
    do {
      outcomes = transfers.stream().map(bank::submit).toList();
    } while (!outcomes.stream().allMatch(outcome -> outcome.join() instanceof Outcome.Saved));
    return outcomes.stream()
        .mapToLong(outcome -> ((Outcome.Saved) outcome.join()).receipt().getPosition())
        .max()
        .orElseThrow();
  }
}
