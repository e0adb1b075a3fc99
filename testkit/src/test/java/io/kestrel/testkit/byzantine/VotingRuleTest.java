package io.kestrel.testkit.byzantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.Signer;
import io.kestrel.consensus.message.AgreementMessage;
import io.kestrel.consensus.message.CertificateMessage;
import io.kestrel.consensus.message.Proposal;
import io.kestrel.consensus.message.VoteMessage;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.evidence.Phase;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.server.ServerHooks;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.simulator.FastSignatureScheme;
import io.kestrel.testkit.simulator.Host;
import io.kestrel.testkit.simulator.SimulatedBanks;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Schedules in which one voting rule alone prevents a fork. Random faults rarely reach them. */
class VotingRuleTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration FAULT_PERIOD = Duration.ofSeconds(6);

  private Simulation simulation;
  private List<SimulatedReplica> voters;

  @Test
  void neitherHalfOfSixVotersCertifiesABatch() {
    createCluster(6);
    startTraffic();
    List<Host> half = voters.subList(0, 3).stream().map(SimulatedReplica::getHost).toList();

    Cancellable split =
        simulation
            .getLinks()
            .cutLinks((sender, receiver) -> half.contains(sender) != half.contains(receiver));
    simulation.runFor(FAULT_PERIOD);
    split.cancel();

    finishScenario();
  }

  @Test
  void powerLossDuringStalledSyncsLosesNoCertifiedBatch() {
    createCluster(4);
    AtomicBoolean isStalled = new AtomicBoolean();
    voters.forEach(voter -> voter.setHooks(createStallingDisk(isStalled)));
    startTraffic();

    isStalled.set(true);
    List<SimulatedDisk> durableDisks =
        voters.stream().map(voter -> voter.getDisk().copy()).toList();
    simulation.runFor(Duration.ofMillis(500));
    voters.forEach(SimulatedReplica::losePower);
    isStalled.set(false);
    for (int index = 0; index < voters.size(); index++) {
      voters.get(index).replaceDisk(durableDisks.get(index));
      voters.get(index).start();
    }

    finishScenario();
  }

  @Test
  void lockedVotersRejectANewLeadersOtherBatch() {
    createCluster(4);
    ScriptedLiar firstLeader = new ScriptedLiar(simulation, voters.get(0));
    ScriptedLiar secondLeader = new ScriptedLiar(simulation, voters.get(1));
    startTraffic();

    // The first leader is correct, but its links fail just as it certifies a batch.
    AtomicBoolean isIsolated = new AtomicBoolean();
    Cancellable isolation =
        simulation
            .getLinks()
            .cutLinks(
                (sender, receiver) ->
                    isIsolated.get()
                        && List.of(sender, receiver).contains(voters.get(0).getHost()));
    firstLeader.setMessageRule(
        (_, topic, message) -> {
          if (LyingNetwork.decodeAgreement(topic, message) instanceof CertificateMessage certificate
              && certificate.phase() == Phase.COMMIT) {
            isIsolated.set(true);
          }
          return List.of(message);
        });
    secondLeader.substituteProposal(
        locked -> {
          BatchEditor editor = new BatchEditor(locked);
          editor.nonces.add(new RestartNonce(1, 1));
          return editor.createBatch();
        });
    simulation.runUntil("the conflicting proposal", secondLeader::hasSubstituted, TIMEOUT);
    simulation.runFor(Duration.ofMillis(200));

    assertThat(simulation.getLog().formatRecentLines()).contains("conflicts with lockView=");
    isolation.cancel();
    finishScenario();
  }

  @Test
  void lockOutlivesARestartAndTheRevocationOfItsBanksKey() {
    simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4)).setCheckCostFactor(2_000);
    voters = simulation.getReplicas(1);
    int bankId = SimulatedBanks.getFirstBankId(1);
    Set<Hash> blockedHashes = new HashSet<>();
    AtomicBoolean blocksCommits = new AtomicBoolean();
    for (SimulatedReplica voter : voters) {
      new ScriptedLiar(simulation, voter)
          .setMessageRule(
              (_, topic, message) -> {
                AgreementMessage decoded = LyingNetwork.decodeAgreement(topic, message);
                if (blocksCommits.get()
                    && decoded instanceof Proposal proposal
                    && !proposal.batch().decodePayload().requests().isEmpty()) {
                  blockedHashes.add(proposal.batch().getHeaderHash());
                }
                boolean isBlocked =
                    blocksCommits.get()
                        && decoded instanceof VoteMessage vote
                        && vote.phase() == Phase.COMMIT
                        && blockedHashes.contains(vote.headerHash());
                return isBlocked ? List.of() : List.of(message);
              });
    }
    simulation.start().getBanks().awaitReceipts(List.of(1), TIMEOUT);
    BankClient bank =
        simulation
            .openConnection("bank", 1, ClientSettings.DEFAULT)
            .openBank(
                bankId,
                0,
                Signer.create(
                    FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(bankId)));
    simulation.runFor(Duration.ofSeconds(1));
    blocksCommits.set(true);
    Transfer transfer = simulation.getBanks().createTransfer(bankId);
    simulation.getBanks().recordSigned(transfer);
    var _ = bank.submit(transfer);
    simulation.runFor(Duration.ofMillis(300));
    assertThat(blockedHashes).hasSize(1);
    long lockedHeight = getOwnHeight() + 1;
    var revocation = List.of(new RegistryOperation.RevokeBankKey(bankId, 0));
    simulation.await(
        "a revocation", simulation.getOperator().submit(Scope.NETWORK, revocation), TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));

    voters.forEach(SimulatedReplica::kill);
    voters.forEach(SimulatedReplica::start);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(getOwnHeight()).isLessThan(lockedHeight);
    blocksCommits.set(false);

    simulation.runUntil(
        "the locked batch is certified", () -> getOwnHeight() >= lockedHeight, TIMEOUT);
  }

  private long getOwnHeight() {
    return voters.getFirst().getReplica().getStatus().ordering().height();
  }

  @Test
  void voterWithAnOldDiskVotesOnlyAfterItsNonceIsCertified() {
    createCluster(4);
    SimulatedReplica voter = voters.getLast();
    ScriptedLiar observer = new ScriptedLiar(simulation, voter);
    startTraffic();
    SimulatedDisk oldDisk = voter.getDisk().copy();
    simulation.runFor(Duration.ofSeconds(1));
    voter.kill();
    voter.replaceDisk(oldDisk);
    AtomicBoolean losesNonce = new AtomicBoolean(true);
    AtomicInteger voteCount = new AtomicInteger();
    observer.setMessageRule(
        (_, topic, message) -> {
          if (LyingNetwork.decodeAgreement(topic, message) instanceof VoteMessage) {
            voteCount.incrementAndGet();
          }
          return topic == Topic.CONTROL_RECORDS && losesNonce.get() ? List.of() : List.of(message);
        });

    voter.start();
    simulation.runFor(FAULT_PERIOD);

    assertThat(voteCount.get()).as("P8: votes before the nonce is certified").isZero();
    losesNonce.set(false);
    simulation.runUntil("a vote", () -> voteCount.get() > 0, TIMEOUT);
    finishScenario();
  }

  private void createCluster(int voterCount) {
    simulation = new Simulation(SimulationSettings.create(1, voterCount));
    voters = simulation.getReplicas();
  }

  private void startTraffic() {
    simulation.start().getBanks().startTraffic(50);
    simulation.runFor(Duration.ofSeconds(1));
  }

  private void finishScenario() {
    simulation.runFor(FAULT_PERIOD);
    simulation.getBanks().awaitReceipts(List.of(0), TIMEOUT);
    simulation.finish(TIMEOUT);
  }

  /** Returns hooks under which a sync of the log that starts during a stall never completes. */
  private static ServerHooks createStallingDisk(AtomicBoolean isStalled) {
    return new ServerHooks() {
      @Override
      public ReplicaStorage decorateStorage(ReplicaStorage storage) {
        return new ReplicaStorage(
            new StallingLog(storage.log(), isStalled),
            storage.entries(),
            storage.idIndex(),
            storage.balanceIndex(),
            storage.snapshots(),
            storage.proofs(),
            storage.epochKeys(),
            storage.evidence(),
            storage.archives());
      }
    };
  }

  private record StallingLog(WriteAheadLog delegate, AtomicBoolean isStalled)
      implements WriteAheadLog {
    @Override
    public boolean replay(RecordVisitor visitor) {
      return delegate.replay(visitor);
    }

    @Override
    public void acknowledgeDamage() {
      delegate.acknowledgeDamage();
    }

    @Override
    public long append(Encodable record) {
      return delegate.append(record);
    }

    @Override
    public void sync(Runnable onDurable) {
      if (!isStalled.get()) {
        delegate.sync(onDurable);
      }
    }

    @Override
    public byte @Nullable [] read(long address) {
      return delegate.read(address);
    }

    @Override
    public void prune(long address) {
      delegate.prune(address);
    }
  }
}
