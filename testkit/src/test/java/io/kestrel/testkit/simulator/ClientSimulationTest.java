package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.AccountStatement;
import io.kestrel.client.BankClient;
import io.kestrel.client.Feed;
import io.kestrel.client.Outcome;
import io.kestrel.client.Signer;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The SDK against real replicas. Bank 0 is at home in Frankfurt, and bank 2 in Singapore. */
class ClientSimulationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int FRANKFURT = 0;
  private static final int SINGAPORE = 1;

  private final Simulation simulation =
      new Simulation(SimulationSettings.create(1, 4, 4, 4)).start();
  private final SimulatedBanks banks = simulation.getBanks();

  @Test
  void feedAndStatementMatchTheLedgerThroughCrashesAndAReplacement() {
    BankClient bank = banks.getClient(2);
    Feed feed = bank.openFeed(0);
    List<Long> feedPositions = new ArrayList<>();
    banks.startTraffic(100);

    for (SimulatedReplica voter : simulation.getVoters(SINGAPORE)) {
      voter.kill();
      readFeed(feed, feedPositions, feedPositions.size() + 60);
      voter.start();
      simulation.runFor(Duration.ofSeconds(2));
    }
    simulation.getOperator().replaceMember(simulation.getVoters(SINGAPORE).getFirst());
    waitForEpoch(SINGAPORE, 1);
    simulation.finish(TIMEOUT);

    List<Long> expectedPositions = listPositions(entry -> entry.isInFeed(2));
    readFeed(feed, feedPositions, expectedPositions.size());
    assertThat(feedPositions).isEqualTo(expectedPositions);
    AccountStatement statement = await(bank.getStatement(2, Long.MAX_VALUE, 10_000)).value();
    assertThat(statement.entries().stream().map(TransferReceipt::getPosition).toList())
        .isEqualTo(listPositions(entry -> entry.isInStatement(2)));
    assertThat(statement.openingBalance()).isZero();
    assertThat(simulation.getLog().getCounts()).doesNotContainKey("invalid_reply");
  }

  @Test
  void provesOldReceiptAgainAfterEveryVoterIsReplaced() {
    BankClient bank = banks.getClient(0);
    Transfer transfer = banks.createTransfer(0);
    TransferReceipt original = ((Outcome.Saved) await(banks.submit(0, transfer))).receipt();
    banks.startTraffic(50);

    simulation.getVoters(FRANKFURT).forEach(simulation.getOperator()::replaceMember);
    waitForEpoch(FRANKFURT, 4);
    simulation.getReplicas(FRANKFURT).subList(0, 4).forEach(SimulatedReplica::kill);

    TransferReceipt again = await(bank.findTransfer(transfer.id())).value().orElseThrow();
    assertThat(again.getPosition()).isEqualTo(original.getPosition());
    Genesis genesis = simulation.getGenesis();
    SigningContext signing =
        new SigningContext(FastSignatureScheme.INSTANCE, genesis.getNetworkId());
    Configuration signer =
        await(bank.exportReceipt(again)).verify(signing, genesis.getConfigurations().getFirst());
    assertThat(signer.epoch()).isGreaterThanOrEqualTo(4);
    assertThat(await(bank.findTransfer(new UUID(0, 0))).value()).isEmpty();
    simulation.finish(TIMEOUT);
    assertThat(banks.getSubmissions())
        .noneMatch(submission -> submission.outcome().join() instanceof Outcome.Refused);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesWithinThreeSecondsOfALostQuorumAndResumesWithIt(boolean pauses) {
    banks.startTraffic(50);
    simulation.runFor(Duration.ofSeconds(1));
    List<SimulatedReplica> lost = simulation.getVoters(SINGAPORE).subList(0, 2);
    lost.forEach(pauses ? replica -> replica.setPaused(true) : SimulatedReplica::kill);

    simulation.runFor(Duration.ofMillis(2950));
    Outcome outcome = simulation.await("a refusal", banks.submitNew(2), Duration.ofMillis(50));
    assertThat(outcome).isInstanceOf(Outcome.Refused.class);
    assertThat(await(banks.getClient(2).getBalance(2)).value().accountId()).isEqualTo(2);

    simulation.runFor(Duration.ofSeconds(15));
    lost.forEach(pauses ? replica -> replica.setPaused(false) : SimulatedReplica::start);
    banks.awaitReceipts(List.of(SINGAPORE), Duration.ofSeconds(10));
    simulation.finish(TIMEOUT);
  }

  @Test
  void newClientOfHungRegionIsRefusedAndReadsElsewhereWithinFourSeconds() {
    simulation.getVoters(SINGAPORE).forEach(voter -> voter.setPaused(true));
    BankClient bank = simulation.openConnection("new", SINGAPORE).openBank(2, 0, createSigner(2));
    var balance = bank.getBalance(2);
    CompletableFuture<Outcome> outcome = bank.submit(banks.createTransfer(2));

    simulation.runFor(Duration.ofSeconds(4));

    assertThat(balance).isCompleted();
    assertRefused(outcome.getNow(null), ErrorCode.UNREACHABLE);
  }

  @Test
  void refusesBankThatIsSuspendedWhileItRuns() {
    assertThat(await(banks.submitNew(0))).isInstanceOf(Outcome.Saved.class);
    execute(new RegistryOperation.SuspendBank(0));

    assertRefused(await(banks.submitNew(0)), ErrorCode.BANK_SUSPENDED);
    assertRefused(
        simulation.await("a refusal", banks.submitNew(0), Duration.ofMillis(100)),
        ErrorCode.BANK_SUSPENDED);

    execute(new RegistryOperation.ResumeBank(0));
    assertThat(await(banks.submitNew(0))).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void isNotWritableWhileTheBankIsSuspended() {
    assertThat(await(banks.submitNew(0))).isInstanceOf(Outcome.Saved.class);
    execute(new RegistryOperation.SuspendBank(0));

    assertThatThrownBy(() -> await(banks.getClient(0).checkWritable().thenApply(_ -> true)))
        .hasMessageContaining("BANK_SUSPENDED");

    execute(new RegistryOperation.ResumeBank(0));
    await(banks.getClient(0).checkWritable().thenApply(_ -> true));
  }

  @Test
  void namesTheHomeOfBankThatConnectsToAnotherRegion() {
    BankClient bank =
        simulation.openConnection("visitor", SINGAPORE).openBank(0, 0, createSigner(0));

    Outcome outcome = await(bank.submit(banks.createTransfer(0)));

    assertRefused(outcome, ErrorCode.WRONG_REGION);
    assertThat(((Outcome.Refused) outcome).detail()).contains("frankfurt");
    assertThat(await(bank.getBalance(0)).value().balance()).isZero();
    assertThatThrownBy(() -> await(bank.getBalance(1))).hasMessageContaining("PERMISSION_DENIED");
  }

  @Test
  void rotatesKeyUnderLoadWithoutRefusal() {
    banks.startTraffic(100);
    Signer next = createSigner(1000);
    execute(new RegistryOperation.AddBankKey(0, next.getPublicKey()));

    banks.getClient(0).rotateKey(1, next);
    simulation.runFor(Duration.ofSeconds(1));
    execute(new RegistryOperation.RevokeBankKey(0, 0));
    simulation.runFor(Duration.ofSeconds(1));

    simulation.finish(TIMEOUT);
    assertThat(banks.getSubmissions())
        .noneMatch(submission -> submission.outcome().join() instanceof Outcome.Refused);
    assertThat(listPositions(entry -> entry.result() == ResultCode.KEY_REVOKED)).isEmpty();
  }

  @Test
  void keyThatIsRevokedUnderLoadDelaysNoOtherBank() {
    var revocation =
        simulation
            .getOperator()
            .submit(Scope.NETWORK, List.of(new RegistryOperation.RevokeBankKey(1, 0)));
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      // A revoked key cannot read, so some outcomes are unknown, which SimulatedBanks forbids.
      Transfer transfer = banks.createTransfer(1);
      banks.recordSigned(transfer);
      outcomes.add(banks.getClient(1).submit(transfer));
      simulation.runFor(Duration.ofMillis(2));
    }

    assertThat(await(revocation)).isEqualTo(ResultCode.OK);
    assertThat(banks.awaitReceipts(List.of(0), TIMEOUT)).isLessThan(Duration.ofSeconds(1));
    assertThat(await(outcomes.getLast())).isInstanceOf(Outcome.Refused.class);
    assertThat(listPositions(entry -> entry.bankId() == 1)).isNotEmpty();
    simulation.finish(TIMEOUT);
  }

  private Signer createSigner(int keyNumber) {
    return Signer.create(FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(keyNumber));
  }

  private void execute(RegistryOperation operation) {
    assertThat(await(simulation.getOperator().submit(Scope.NETWORK, List.of(operation))))
        .isEqualTo(ResultCode.OK);
    simulation.runFor(Duration.ofMillis(500));
  }

  private void waitForEpoch(int clusterId, long epoch) {
    simulation.runUntil(
        "the voters of clusterId=%d execute epoch=%d".formatted(clusterId, epoch),
        () ->
            simulation.getVoters(clusterId).stream()
                .allMatch(
                    voter ->
                        voter.getReplica().getLedger().getConfiguration(clusterId).epoch()
                            >= epoch),
        TIMEOUT);
  }

  private void readFeed(Feed feed, List<Long> positions, int minCount) {
    while (positions.size() < minCount) {
      List<TransferReceipt> entries = await(feed.readNext());
      assertThat(entries).isNotEmpty();
      entries.forEach(entry -> positions.add(entry.getPosition()));
    }
  }

  private List<Long> listPositions(Predicate<TransferEntry> condition) {
    List<Entry> entries = simulation.getOrderChecker().getEntries();
    return LongStream.range(0, entries.size())
        .filter(
            position ->
                entries.get((int) position) instanceof TransferEntry entry && condition.test(entry))
        .boxed()
        .toList();
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.await("the call completes", future, TIMEOUT);
  }

  private static void assertRefused(Outcome outcome, ErrorCode expectedCode) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Refused.class, refused -> assertThat(refused.code()).isEqualTo(expectedCode));
  }
}
