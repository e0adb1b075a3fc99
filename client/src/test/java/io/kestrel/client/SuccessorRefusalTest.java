package io.kestrel.client;

import io.kestrel.client.scripted.ScriptedNetwork;
import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A retired home's proof of absence says nothing about a request to its successor. */
class SuccessorRefusalTest extends ScriptedTestBase {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final Transfer transfer = createTransfer(2);

  @Test
  void doesNotRefuseASavedIdThatARetiredHomeWithFastClocksProvedAbsent() {
    getHome().advanceChainTime(Duration.ofMinutes(10));
    BankClient bank = openActiveBank();
    dropSubmits(0);
    assertRefused(bank.submit(transfer), ErrorCode.EXPIRED, TIMEOUT);
    getHome().getVoters().forEach(ScriptedReplica::crash);
    network.retireCluster(0, 1);
    scheduler.advance(TIMEOUT);
    assertSaved(bank.submit(transfer), TIMEOUT);

    network.getCluster(1).getVoters().forEach(ScriptedReplica::crash);
    scheduler.advance(TIMEOUT);

    assertUnknown(bank.submit(transfer));
    assertRefused(bank.submit(createTransfer(3)), ErrorCode.UNREACHABLE, Duration.ZERO);
  }

  @Test
  void doesNotRefuseAtTheRetiredHomeWhatAnotherProcessSavedAtTheSuccessor(@TempDir Path directory) {
    Path path = directory.resolve("client.state");
    BankClient unaware = openActiveBank(openConnection(createBuilder().stateFile(path)));
    var retiredHome = getHome();
    // The same network on the other side of a partition.
    network = createNetwork(4, 4);
    getHome().getVoters().forEach(ScriptedReplica::crash);
    network.retireCluster(0, 1);
    assertSaved(openBank(createBuilder().stateFile(path)).submit(transfer), TIMEOUT);
    scheduler.advance(TIMEOUT);
    retiredHome.loseQuorum();
    scheduler.advance(TIMEOUT);

    assertUnknown(unaware.submit(transfer));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void customStoreRemembersTheHomesAcrossARestart(boolean hasOnlyMigratedBanks) {
    CustomStore store = new CustomStore();
    startNetwork(hasOnlyMigratedBanks, 4, 4);
    saveAtUnverifiedSuccessor(builder -> builder.stateStore(store));
    // The same network on the other side of a partition, where the first home has returned.
    startNetwork(hasOnlyMigratedBanks, 4, 4);
    network.recordTransfer(BANK_ID, createTransfer(1));
    network.recordTransfer(BANK_ID, createTransfer(1));
    getHome().advanceChainTime(Duration.ofMinutes(10));
    dropSubmits(0);

    BankClient restarted = openBank(createBuilder().stateStore(store));

    assertUnknown(restarted.withTimeout(TIMEOUT).submit(transfer));
  }

  @Test
  void refusesAnIdThatTheSuccessorProvesAbsent() {
    BankClient bank = openActiveBank();
    getHome().getVoters().forEach(ScriptedReplica::crash);
    network.retireCluster(0, 1);
    scheduler.advance(TIMEOUT);
    dropSubmits(1);

    assertRefused(bank.submit(transfer), ErrorCode.EXPIRED, TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotRefuseAnIdThatWasSavedBeforeTheRetirementWasVerified(
      boolean hasOnlyMigratedBanks, @TempDir Path directory) {
    Path path = directory.resolve("client.state");
    startNetwork(hasOnlyMigratedBanks, 4, 4);
    proveAbsenceWithFastClocks(path);
    saveAtUnverifiedSuccessor(path);

    assertUnknown(openBank(createBuilder().stateFile(path)).submit(transfer));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotRefuseAnIdThatWasSavedInAnEpochBeforeItsAbsence(
      boolean hasOnlyMigratedBanks, @TempDir Path directory) throws IOException {
    Path path = directory.resolve("client.state");
    startNetwork(hasOnlyMigratedBanks, 4, 4, 4);
    network.retireCluster(2, 1);
    proveAbsenceWithFastClocks(path);
    Files.delete(path);
    saveAtUnverifiedSuccessor(path);

    assertUnknown(openBank(createBuilder().stateFile(path)).submit(transfer));
  }

  private void startNetwork(boolean hasOnlyMigratedBanks, int... voterCounts) {
    network =
        new ScriptedNetwork(
            scheduler, hasOnlyMigratedBanks, index -> "replica-" + index + ":7000", voterCounts);
  }

  private void proveAbsenceWithFastClocks(Path path) {
    getHome().advanceChainTime(Duration.ofMinutes(10));
    try (RegionConnection connection = openConnection(createBuilder().stateFile(path))) {
      BankClient bank = openActiveBank(connection);
      dropSubmits(0);
      assertRefused(bank.submit(transfer), ErrorCode.EXPIRED, TIMEOUT);
    }
  }

  private void saveAtUnverifiedSuccessor(Path path) {
    saveAtUnverifiedSuccessor(builder -> builder.stateFile(path));
  }

  private void saveAtUnverifiedSuccessor(UnaryOperator<RegionConnection.Builder> addStore) {
    getHome().getVoters().forEach(ScriptedReplica::crash);
    network.retireCluster(0, 1);
    for (ScriptedReplica voter : network.getCluster(1).getVoters()) {
      voter.overrideCalls(
          call -> call.hasGetTopologyProof() ? createFailure(ErrorCode.OVERLOADED) : null);
    }
    // One voter admits the bank before f + 1 have reported the new network epoch.
    network.getCluster(1).getVoters().stream()
        .skip(1)
        .forEach(voter -> voter.delaySessions(Duration.ofMillis(200)));
    try (RegionConnection connection =
        openConnection(
            addStore.apply(RegionConnection.builder(network.getGenesis(), "region-1")))) {
      assertSaved(openBank(connection, BANK_ID).submit(transfer), TIMEOUT);
    }
    network.getCluster(1).getVoters().forEach(ScriptedReplica::crash);
  }

  private void dropSubmits(int clusterId) {
    for (ScriptedReplica voter : network.getCluster(clusterId).getVoters()) {
      voter.overrideCalls(call -> call.hasSubmit() ? ServerFrame.getDefaultInstance() : null);
    }
  }
}
