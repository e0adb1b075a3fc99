package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.scripted.EpochKeys;
import io.kestrel.client.scripted.ScriptedCluster;
import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.api.Acknowledgement;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ConfigurationProofs;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.batch.Vote;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.ConfigurationStatement;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest extends ScriptedTestBase {
  private static final Duration ONE_COMMIT = ScriptedCluster.COMMIT_DELAY.plusMillis(20);

  @Test
  void continuesWhileEveryVoterIsReplaced() {
    BankClient bank = openActiveBank();

    for (int index = 0; index < 4; index++) {
      CompletableFuture<Outcome> inFlight = bank.submit(createTransfer(1));
      scheduler.advance(Duration.ofMillis(100));
      replaceVoter(getHome(), index);
      assertThat(assertSaved(inFlight, ONE_COMMIT).getCheckpoint().epoch()).isEqualTo(index + 1);
    }

    EntryReceipt provedAgain = await(bank.getEntry(0)).value();
    ReceiptFile file = await(bank.exportReceipt(provedAgain));
    assertThat(
            file.verify(
                network.getSigningContext(), network.getGenesis().getConfigurations().get(0)))
        .isEqualTo(getHome().getConfiguration());
    assertThat(events).doesNotContain("invalid_reply");
  }

  @Test
  void prefersAnOlderVoterToOneThatHasJustJoined() {
    BankClient bank = openActiveBank();
    List<ScriptedReplica> oldVoters = List.copyOf(getHome().getVoters());

    replaceVoter(getHome(), oldVoters.indexOf(getPreferredVoter()));
    scheduler.advance(Duration.ofSeconds(1));
    assertSaved(bank.submit(createTransfer(2)), Duration.ofSeconds(1));

    assertThat(getPreferredVoter()).isIn(oldVoters);
  }

  @Test
  void paysAtTheFirstAttemptAfterEveryHomeVoterWasReplaced() {
    IntStream.range(0, 12).forEach(index -> replaceVoter(getHome(), index % 4));

    assertSaved(openBank(createBuilder()).submit(createTransfer(1)), Duration.ofSeconds(4));
  }

  @Test
  void reportsNoOutageAfterEveryHomeVoterWasReplaced() {
    IntStream.range(0, 12).forEach(index -> replaceVoter(getHome(), index % 4));
    OperatorClient operator =
        openConnection(createBuilder()).openOperator(network.getBankSigner(9, 0));

    assertThat(await(operator.getStatus())).hasSize(4).allMatch(report -> report.status() != null);
  }

  @Test
  void waitsForASlowBootstrapAddressAfterEveryRegionWasReplaced(@TempDir Path directory)
      throws IOException {
    IntStream.range(0, 8).forEach(index -> replaceVoter(network.getCluster(index / 4), index % 4));
    ScriptedReplica remote = network.getCluster(1).getVoters().get(0);
    remote.delaySessions(Duration.ofSeconds(3));
    Path genesisFile =
        Files.write(directory.resolve("genesis.bin"), network.getGenesis().toBytes());
    Files.writeString(
        directory.resolve("bootstrap.txt"),
        "\n# comment\nregion-1 " + remote.getMember().apiAddress());

    assertSaved(
        openBank(RegionConnection.builder(genesisFile, "region-0")).submit(createTransfer(1)),
        Duration.ofSeconds(5));
  }

  @Test
  void namesTheLineOfAMalformedBootstrapAddress(@TempDir Path directory) throws IOException {
    Path genesisFile =
        Files.write(directory.resolve("genesis.bin"), network.getGenesis().toBytes());
    Files.writeString(directory.resolve("bootstrap.txt"), "region-0 a:1\nregion-1 host");

    assertThatThrownBy(() -> RegionConnection.builder(genesisFile, "region-0"))
        .hasMessageContaining("bootstrap.txt: line 2: address=host");
  }

  @Test
  void paysAtTheFirstAttemptAfterASuspensionThatOutlastedEveryVoter() {
    AtomicLong suspendedMillis = new AtomicLong();
    Scheduler clock =
        new Scheduler() {
          @Override
          public long getMonotonicNanos() {
            return scheduler.getMonotonicNanos();
          }

          @Override
          public long getWallClockMillis() {
            return scheduler.getWallClockMillis() + suspendedMillis.get();
          }

          @Override
          public Cancellable schedule(long delayNanos, Runnable task) {
            return scheduler.schedule(delayNanos, task);
          }
        };
    ClientRuntime runtime =
        new ClientRuntime(
            clock, scheduler, scheduler, Ed25519.INSTANCE, new SplittableRandom(1), network, this);
    BankClient bank = openActiveBank(createBuilder().open(runtime));
    scheduler.advance(Duration.ofSeconds(10));

    getHome().getVoters().forEach(ScriptedReplica::crash);
    IntStream.range(0, 4).forEach(index -> replaceVoter(getHome(), index));
    suspendedMillis.set(Duration.ofHours(2).toMillis());

    assertSaved(bank.submit(createTransfer(2)), Duration.ofSeconds(4));
  }

  @Test
  void connectsAgainToABootstrapAddressThatLedToALiar() {
    network = createNetwork(4);
    IntStream.range(0, 4).forEach(index -> replaceVoter(getHome(), index));
    ScriptedReplica seed = getHome().getVoters().get(0);
    AtomicLong sessionCount = new AtomicLong();
    seed.filterOutput(
        frame -> {
          if (sessionCount.addAndGet(frame.hasHello() ? 1 : 0) > 1) {
            return frame;
          }
          if (frame.hasState()) {
            return frame.toBuilder()
                .setState(frame.getState().toBuilder().setClusterEpochs(0, 0))
                .build();
          }
          return frame.hasConfigurationProofs() ? null : frame;
        });

    BankClient bank =
        openBank(createBuilder().seedAddresses(List.of(seed.getMember().apiAddress())));

    assertSaved(bank.submit(createTransfer(1)), Duration.ofSeconds(4));
  }

  @Test
  void reachesCurrentVotersFromOneSeed() {
    network = createNetwork(4);
    IntStream.range(0, 20).forEach(index -> replaceVoter(getHome(), index % 4));
    String seed = getHome().getVoters().get(0).getMember().apiAddress();

    BankClient bank = openBank(createBuilder().seedAddresses(List.of(seed)));

    assertThat(
            assertSaved(bank.submit(createTransfer(1)), Duration.ofSeconds(1))
                .getCheckpoint()
                .epoch())
        .isEqualTo(20);
  }

  @Test
  void learnsCurrentVotersFromAnotherRegion() {
    IntStream.range(0, 4).forEach(index -> replaceVoter(getHome(), index));
    RegionConnection connection = openConnection(createBuilder());
    openBank(connection, BANK_ID);

    assertThat(await(connection.awaitReady(), Duration.ofSeconds(3)))
        .isEqualTo(getHome().getConfiguration());
  }

  @Test
  void fetchesProofsOfAnotherRegionOnlyWhenAStateShowsANewerEpoch() {
    RegionConnection connection = openConnection(createBuilder());
    openActiveBank(connection);
    List<ClientFrame> fetches = new ArrayList<>();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call -> {
            if (call.hasGetConfigurationProofs()) {
              fetches.add(call);
            }
            return null;
          });
    }
    scheduler.advance(Duration.ofSeconds(20));
    assertThat(fetches).isEmpty();

    replaceVoter(network.getCluster(1), 0);
    scheduler.advance(Duration.ofSeconds(20));

    assertThat(fetches).hasSize(1);
    assertThat(await(connection.getConfiguration(1, 0)).epoch()).isPositive();
  }

  @Test
  void startsFromStoredOrPinnedConfigurationWithoutProofs(@TempDir Path directory) {
    RegionConnection.Builder stored = createBuilder().stateFile(directory.resolve("client.state"));
    RegionConnection first = openConnection(stored);
    openActiveBank(first);
    for (int index = 0; index < 4; index++) {
      replaceVoter(getHome(), index);
      scheduler.advance(Duration.ofMillis(100));
    }
    first.close();
    events.clear();

    openActiveBank(openConnection(stored));
    openActiveBank(
        openConnection(createBuilder().pinnedConfiguration(getHome().getConfiguration())));

    assertThat(events).doesNotContain("configuration_advanced");
  }

  @Test
  void rejectsNewCheckpointOfAnEndedEpoch() {
    BankClient bank = openActiveBank();
    EpochKeys ended = getHome().getEpochKeys();
    getHome().changeVoters(getHome().getVoters());
    Checkpoint forged = new Checkpoint(0, 0, 1000, Hash.ZERO);
    SignatureSet signatures =
        ended.signWithFirst(network.getSigningContext(), 4, Domain.CHECKPOINT, forged);
    ProvenEntries.Builder answer =
        ProvenEntries.newBuilder()
            .setCheckpoint(FrameBytes.encode(new Certified<>(forged, signatures)));
    getPreferredVoter()
        .overrideCalls(
            call ->
                call.hasGetCheckpoint()
                    ? ServerFrame.newBuilder().setEntries(answer).build()
                    : null);

    assertThat(await(bank.getCheckpoint())).isEqualTo(getHome().certifyCheckpoint(1).statement());
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 14})
  void acceptsNothingUntilNMinusFVotersConfirm(int voterCount) {
    network = createNetwork(voterCount);
    int faultTolerance = getHome().getConfiguration().getFaultTolerance();
    List<ScriptedReplica> silentVoters = getHome().getVoters().subList(0, faultTolerance + 1);
    for (ScriptedReplica voter : silentVoters) {
      voter.overrideCalls(
          call -> call.hasConfirmConfiguration() ? createFailure(ErrorCode.NOT_A_VOTER) : null);
    }
    BankClient bank = openBank(createBuilder()).withTimeout(Duration.ofSeconds(1));

    assertFails(bank.getCheckpoint(), ErrorCode.DEADLINE_EXCEEDED);
    assertRefused(
        bank.submit(createTransfer(1)), ErrorCode.DEADLINE_EXCEEDED, Duration.ofSeconds(2));

    silentVoters.get(0).overrideCalls(call -> null);
    assertSaved(bank.submit(createTransfer(2)), Duration.ofSeconds(1));
  }

  @Test
  void rejectsConfirmationOfAnotherNonce() {
    for (ScriptedReplica voter : getHome().getVoters()) {
      ByteString recorded = voter.signStatement(new ConfigurationStatement(0, 0, Hash.ZERO));
      voter.overrideCalls(
          call ->
              call.hasConfirmConfiguration()
                  ? ServerFrame.newBuilder().setStatement(recorded).build()
                  : null);
    }
    RegionConnection connection = openConnection(createBuilder());
    openBank(connection, BANK_ID);

    assertFails(connection.awaitReady(), ErrorCode.DEADLINE_EXCEEDED);
  }

  @Test
  void rejectsProofSignedWithThePreviousEpochsKeys() {
    EpochKeys previous = getHome().getEpochKeys();
    getHome().changeVoters(getHome().getVoters());

    assertProofRejected(vote -> signVote(previous, 4, vote));
  }

  @Test
  void rejectsProofThatMixesTwoEpochsSigners() {
    EpochKeys previous = getHome().getEpochKeys();
    getHome().changeVoters(getHome().getVoters());

    assertProofRejected(
        vote -> {
          List<VoterSignature> mixed =
              new ArrayList<>(signVote(getHome().getEpochKeys(), 2, vote).signatures());
          mixed.add(previous.sign(network.getSigningContext(), 2, Domain.COMMIT_VOTE, vote));
          return new SignatureSet(mixed);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6, 14})
  void rejectsProofWithTwoFPlusOneSignatures(int voterCount) {
    network = createNetwork(voterCount);
    int signatureCount = 2 * getHome().getConfiguration().getFaultTolerance() + 1;

    assertProofRejected(vote -> signVote(getHome().getEpochKeys(), signatureCount, vote));
  }

  @Test
  void rejectsProofFromQuorumOfRemovedReplicas() {
    // Of the epoch that they voted in, f kept the key; the others hold only keys for later epochs.
    EpochKeys keptKeys = getHome().getEpochKeys();
    EpochKeys unusedKeys = getHome().generateKeys(1);
    List<ScriptedReplica> removed = getHome().getVoters();
    getHome().changeVoters(getHome().createReplicas(4));
    ConfigurationProof fork =
        keptKeys.createProof(
            network.getSigningContext(),
            unusedKeys.configuration(),
            vote -> {
              List<VoterSignature> signatures =
                  new ArrayList<>(signVote(unusedKeys, 4, vote).signatures());
              signatures.set(
                  0, keptKeys.sign(network.getSigningContext(), 0, Domain.COMMIT_VOTE, vote));
              return new SignatureSet(signatures);
            });
    removed.forEach(replica -> serveProofs(replica, List.of(fork)));
    RegionConnection connection = openConnection(createBuilder());
    openBank(connection, BANK_ID);

    assertThat(await(connection.awaitReady())).isEqualTo(getHome().getConfiguration());
    assertThat(events).contains("invalid_reply");
  }

  @Test
  void rejectsPageWithOneInvalidProofInALaterSlice() {
    List<ConfigurationProof> page = new ArrayList<>();
    EpochKeys current = getHome().getEpochKeys();
    for (int epoch = 1; epoch <= 20; epoch++) {
      EpochKeys signer = epoch == 9 ? getHome().generateKeys(epoch - 1) : current;
      current = getHome().generateKeys(epoch);
      page.add(signer.createProof(network.getSigningContext(), current.configuration()));
    }

    assertPageRejected(page);
  }

  @Test
  void followsBankToTheSuccessorOfItsLostRegion() {
    BankClient bank = openActiveBank().withTimeout(Duration.ofMinutes(5));
    // By the time of the loss, none of the successor's first voters is left.
    for (int index = 0; index < 4; index++) {
      replaceVoter(network.getCluster(1), index);
    }
    scheduler.advance(Duration.ofSeconds(6));
    Transfer recorded = createTransfer(2);
    long position = network.recordTransfer(BANK_ID, recorded);
    getHome().getVoters().forEach(ScriptedReplica::hang);
    CompletableFuture<Outcome> retry = bank.submit(recorded);
    CompletableFuture<Outcome> dropped = bank.submit(createTransfer(3));
    scheduler.advance(Duration.ofSeconds(30));

    network.retireCluster(0, 1);

    assertThat(assertSaved(retry, Duration.ofSeconds(1)).getPosition()).isEqualTo(position);
    assertThat(assertSaved(dropped, Duration.ZERO).getCheckpoint().clusterId()).isEqualTo(1);
    assertSaved(bank.submit(createTransfer(4)), ONE_COMMIT);
  }

  @Test
  void resendsExpiredReplacementWhileRetiredRegionsRequestIsUnexpired() {
    CompletableFuture<Outcome> outcome = submitUntilReplacementExpires();

    network.getCluster(1).getVoters().forEach(voter -> voter.overrideCalls(call -> null));

    assertSaved(outcome, Duration.ofSeconds(2));
  }

  @Test
  void refusesOnlyAfterExpiryOfRetiredRegionsRequest() {
    CompletableFuture<Outcome> outcome = submitUntilReplacementExpires();
    long expiryMillis = getPreferredVoter().getReceivedRequests().get(1).getHeader().expiryMillis();

    assertRefused(outcome, ErrorCode.EXPIRED, Duration.ofMinutes(3));

    assertThat(scheduler.getWallClockMillis()).isGreaterThan(expiryMillis);
  }

  /** Retires a home whose chain time is 2 minutes ahead. Its successor rejects all requests. */
  private CompletableFuture<Outcome> submitUntilReplacementExpires() {
    BankClient bank = openActiveBank().withTimeout(Duration.ofMinutes(5));
    getHome().advanceChainTime(Duration.ofMinutes(2));
    scheduler.advance(Duration.ofSeconds(1));
    getHome().getVoters().forEach(ScriptedReplica::hang);
    for (ScriptedReplica voter : network.getCluster(1).getVoters()) {
      voter.overrideCalls(call -> call.hasSubmit() ? createFailure(ErrorCode.OVERLOADED) : null);
    }
    CompletableFuture<Outcome> outcome = bank.submit(createTransfer(2));
    scheduler.advance(Duration.ofSeconds(5));
    network.retireCluster(0, 1);
    scheduler.advance(Duration.ofSeconds(15));
    return outcome;
  }

  @Test
  void leavesRetiredRegionThatStillRunsAndNeverReturns(@TempDir Path directory) {
    RegionConnection.Builder builder = createBuilder().stateFile(directory.resolve("client.state"));
    BankClient bank = openActiveBank(openConnection(builder));
    getHome().loseQuorum();
    // Its voters execute the retirement and erase their keys, so they cannot prove it.
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call -> call.hasGetTopologyProof() ? createFailure(ErrorCode.NOT_A_VOTER) : null);
    }
    network.retireCluster(0, 1);
    scheduler.advance(Duration.ofSeconds(2));

    getHome().regainQuorum();
    scheduler.advance(Duration.ofSeconds(2));

    for (BankClient client : List.of(bank, openBank(builder))) {
      assertThat(
              assertSaved(client.submit(createTransfer(2)), ONE_COMMIT).getCheckpoint().clusterId())
          .isEqualTo(1);
    }
    assertThat(countReceivedRequests()).isEqualTo(1);
  }

  @Test
  void startsAtRetiredRegionThatStillAnswers() {
    network.retireCluster(0, 1);
    Failure refusal = Failures.create(ErrorCode.WRONG_REGION, "the home is region-1");
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call -> call.hasGetTopologyProof() ? createFailure(ErrorCode.NOT_A_VOTER) : null);
      voter.filterOutput(
          frame ->
              frame.hasAcknowledgement()
                  ? frame.toBuilder()
                      .setAcknowledgement(Acknowledgement.newBuilder().setWriteRefusal(refusal))
                      .build()
                  : frame);
    }

    CompletableFuture<Outcome> outcome = openBank(createBuilder()).submit(createTransfer(1));

    assertThat(assertSaved(outcome, Duration.ofSeconds(1)).getCheckpoint().clusterId())
        .isEqualTo(1);
  }

  @Test
  void verifiesRetirementOfItsFallbackRegionThroughItsHome() {
    RegionConnection connection = openConnection(createBuilder());
    openActiveBank(connection);
    getHome().loseQuorum();
    scheduler.advance(Duration.ofSeconds(4));
    getHome().regainQuorum();
    ScriptedCluster fallback = network.getCluster(1);
    fallback.loseQuorum();
    for (ScriptedReplica voter : fallback.getVoters()) {
      voter.overrideCalls(
          call -> call.hasGetTopologyProof() ? createFailure(ErrorCode.NOT_A_VOTER) : null);
    }

    network.retireCluster(1, 0);
    scheduler.advance(Duration.ofSeconds(2));

    assertThat(events).contains("topology_verified");
    assertSaved(openBank(connection, 2).submit(createTransfer(2)), Duration.ofSeconds(1));
  }

  @Test
  void findsRegionThatWasAddedAfterTheGenesis() {
    network.addCluster("new-region");

    BankClient bank = openBank(RegionConnection.builder(network.getGenesis(), "new-region"));
    BankClient mistyped = openBank(RegionConnection.builder(network.getGenesis(), "nowhere"));

    assertThat(
            assertSaved(bank.submit(createTransfer(1)), Duration.ofSeconds(1))
                .getCheckpoint()
                .clusterId())
        .isEqualTo(2);
    assertRefused(mistyped.submit(createTransfer(2)), ErrorCode.NOT_FOUND, Duration.ofSeconds(1));
  }

  private static void replaceVoter(ScriptedCluster cluster, int voterIndex) {
    List<ScriptedReplica> voters = new ArrayList<>(cluster.getVoters());
    ScriptedReplica removed = voters.set(voterIndex, cluster.createReplicas(1).get(0));
    cluster.changeVoters(voters);
    removed.crash();
  }

  private SignatureSet signVote(EpochKeys keys, int signatureCount, Vote vote) {
    return keys.signWithFirst(
        network.getSigningContext(), signatureCount, Domain.COMMIT_VOTE, vote);
  }

  private void assertProofRejected(Function<Vote, SignatureSet> signer) {
    Configuration next =
        getHome().generateKeys(getHome().getConfiguration().epoch() + 1).configuration();
    assertPageRejected(
        List.of(getHome().getEpochKeys().createProof(network.getSigningContext(), next, signer)));
  }

  /** Has one voter claim a later epoch and offer {@code page}, and checks that nothing changes. */
  private void assertPageRejected(List<ConfigurationProof> page) {
    RegionConnection connection = openConnection(createBuilder());
    BankClient bank = openActiveBank(connection);
    ScriptedReplica liar = getHome().getVoters().get(0);
    serveProofs(liar, page);
    liar.filterOutput(
        frame ->
            frame.hasState()
                ? frame.toBuilder().setState(frame.getState().toBuilder().setEpoch(99)).build()
                : frame);

    scheduler.waitUntil(() -> events.contains("invalid_reply"), Duration.ofSeconds(1));

    assertThat(await(connection.getConfiguration(0, 0))).isEqualTo(getHome().getConfiguration());
    assertSaved(bank.submit(createTransfer(2)), ONE_COMMIT);
  }

  private static void serveProofs(ScriptedReplica replica, List<ConfigurationProof> page) {
    ConfigurationProofs.Builder proofs =
        ConfigurationProofs.newBuilder()
            .addAllProofs(page.stream().map(FrameBytes::encode).toList());
    ServerFrame answer = ServerFrame.newBuilder().setConfigurationProofs(proofs).build();
    replica.overrideCalls(call -> call.hasGetConfigurationProofs() ? answer : null);
  }
}
