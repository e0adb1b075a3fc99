package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.core.exchange.ExchangeMessage;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.batch.Vote;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.testkit.byzantine.KeptEpochKeys;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Offers forged ends of Singapore's second epoch to a replica of another region, to a joiner and to
 * the verifier that clients use. The test holds every key of the first two epochs.
 */
class ForgedCertificateTest extends MembershipScenario {
  /** Who signs, given the voters of the previous and the current epoch. */
  enum Forgery {
    PREVIOUS_EPOCH_HEADER,
    PREVIOUS_EPOCH_SIGNERS,
    MIXED_SIGNERS,
    TWO_F_PLUS_ONE_SIGNERS,
    /** The control: a certificate that only a quorum of the current epoch could make. */
    NONE
  }

  private final KeptEpochKeys keys = new KeptEpochKeys();
  private SigningContext signing;
  private Configuration previous;
  private Configuration current;

  @ParameterizedTest
  @ValueSource(ints = {5, 6, 14})
  void remoteReplicaAcceptsOnlyAQuorumOfTheCurrentEpoch(int voterCount) {
    enterSecondEpoch(voterCount);
    SimulatedReplica receiver = simulation.getReplicas(FRANKFURT).getFirst();
    SimulatedReplica sender = simulation.getVoters(SINGAPORE).getFirst();
    AtomicReference<Network> senderNetwork = new AtomicReference<>();
    AtomicReference<BatchHeader> tip = new AtomicReference<>();
    liars.put(sender, (environment, _) -> senderNetwork.updateAndGet(_ -> environment.network()));
    restartReplica(sender);
    receiver
        .getReplica()
        .addChainListener(
            (chain, batch, _) ->
                tip.updateAndGet(
                    old -> chain.getClusterId() == SINGAPORE ? batch.getHeader() : old));
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getVoters(SINGAPORE).forEach(voter -> voter.setPaused(true));
    simulation.runFor(Duration.ofSeconds(1));
    // Nothing that the receiver accepts spreads, so no ledger executes the control.
    simulation.getLinks().cutLinks((from, _) -> from.equals(receiver.getHost()));
    BatchHeader parent = tip.get();

    for (Forgery forgery : Forgery.values()) {
      CertifiedBatch batch = certifyEpochEnd(parent, forgery);
      senderNetwork
          .get()
          .send(
              receiver.getMember().identityKey(),
              Topic.EXCHANGE,
              ExchangeMessage.BatchDelivery.encodeMessage(ExchangeMessage.Delivery.FETCH, batch));
      simulation.runFor(Duration.ofMillis(200));

      assertThat(tip.get())
          .as("%s", forgery)
          .isEqualTo(forgery == Forgery.NONE ? batch.getHeader() : parent);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6, 14})
  void joinerAndClientVerifierAcceptOnlyAQuorumOfTheCurrentEpoch(int voterCount) {
    enterSecondEpoch(voterCount);
    SimulatedReplica source = simulation.getVoters(SINGAPORE).getFirst();
    BatchHeader parent = source.getStorage().proofs().read(SINGAPORE, 0, 1).getFirst().header();
    SimulatedReplica joiner = simulation.createLearner(SINGAPORE);
    joiner.start();

    for (Forgery forgery : Forgery.values()) {
      CertifiedBatch batch = certifyEpochEnd(parent, forgery);
      ConfigurationProof proof =
          new ConfigurationProof(batch.getHeader(), batch.certificate(), createNext());
      long rejectionCount = getEventCount("sync_response_invalid");
      interceptor.setRule(
          transmission ->
              transmission.deliverInstead(
                  transmission.getMessage() instanceof SyncResponse.Unavailable
                      ? new SyncResponse.Proofs(List.of(proof))
                      : transmission.getMessage()));
      simulation.runFor(Duration.ofSeconds(2));

      boolean genuine = forgery == Forgery.NONE;
      assertThat(getEventCount("sync_response_invalid")).isGreaterThan(rejectionCount);
      assertThat(joiner.getStorage().proofs().read(SINGAPORE, 0, 3))
          .as("%s", forgery)
          .hasSize(genuine ? 2 : 1);
      assertThat(catchThrowable(() -> proof.verify(signing, current)) == null).isEqualTo(genuine);
    }
  }

  private void enterSecondEpoch(int voterCount) {
    startNetwork(4, voterCount + 1, 4);
    simulation.getBanks().stopTraffic();
    signing =
        new SigningContext(FastSignatureScheme.INSTANCE, simulation.getGenesis().getNetworkId());
    simulation
        .getReplicas(SINGAPORE)
        .forEach(voter -> keys.copyFrom(voter.getStorage().epochKeys()));
    SimulatedReplica leavingVoter = simulation.getReplicas(SINGAPORE).getLast();
    var _ = simulation.getOperator().removeMember(leavingVoter, true);
    switchOff(leavingVoter);
    previous = simulation.getGenesis().getConfigurations().get(SINGAPORE);
    current = simulation.getNewestLedger().getConfiguration(SINGAPORE);
  }

  /** Lists the previous epoch's keys, so that a forgery also has a quorum of what it installs. */
  private Configuration createNext() {
    return new Configuration(SINGAPORE, current.epoch() + 1, previous.voters(), 0);
  }

  private CertifiedBatch certifyEpochEnd(BatchHeader parent, Forgery forgery) {
    Configuration named = forgery == Forgery.PREVIOUS_EPOCH_HEADER ? previous : current;
    Configuration next = createNext();
    Batch batch =
        Batch.create(
            new Payload(List.of(), List.of(), List.of(), List.of(), next).toBytes(),
            payloadHash ->
                new BatchHeader(
                    parent.networkId(),
                    SINGAPORE,
                    named.epoch(),
                    named.computeHash(),
                    parent.height() + 1,
                    parent.computeHash(),
                    parent.timestampMillis(),
                    payloadHash,
                    next.computeHash(),
                    parent.imports(),
                    parent.merge()));
    Vote vote = new Vote(SINGAPORE, named.epoch(), parent.height() + 1, 0, batch.getHeaderHash());
    List<VoterSignature> oldSigners =
        keys.signAsVoters(signing, previous, Domain.COMMIT_VOTE, vote);
    List<VoterSignature> newSigners = keys.signAsVoters(signing, current, Domain.COMMIT_VOTE, vote);
    int quorumSize = current.getQuorumSize();
    List<VoterSignature> signatures =
        switch (forgery) {
          case PREVIOUS_EPOCH_HEADER -> oldSigners;
          case PREVIOUS_EPOCH_SIGNERS -> oldSigners.subList(0, quorumSize);
          case MIXED_SIGNERS ->
              Stream.concat(
                      Stream.of(oldSigners.getFirst()), newSigners.subList(1, quorumSize).stream())
                  .toList();
          case TWO_F_PLUS_ONE_SIGNERS -> newSigners.subList(0, 2 * current.getFaultTolerance() + 1);
          case NONE -> newSigners.subList(0, quorumSize);
        };
    return new CertifiedBatch(new Certificate(0, new SignatureSet(signatures)), batch);
  }
}
