package io.kestrel.testkit.byzantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.consensus.message.Round;
import io.kestrel.consensus.message.ViewStatus;
import io.kestrel.consensus.message.VoteMessage;
import io.kestrel.core.chain.VerificationBudgets;
import io.kestrel.core.command.ControlMessage;
import io.kestrel.core.exchange.ExchangeMessage;
import io.kestrel.core.pool.RequestBundle;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.Complaint;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.CommandSignature;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.evidence.Phase;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.server.ServerHooks;
import io.kestrel.testkit.simulator.CountingScheme;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A follower sends the leader of its cluster far more messages than a correct voter would. */
class FloodingPeerTest {
  private static final Duration NORMAL_LATENCY = Duration.ofMillis(300);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int MESSAGES_PER_MILLI = 10;

  private final Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4));
  private final SimulatedReplica target = simulation.getReplicas(0).getFirst();
  private final SimulatedReplica sender = simulation.getReplicas(0).getLast();
  private final ScriptedLiar liar = new ScriptedLiar(simulation, sender);
  private CountingScheme targetScheme;
  private long messageCount;

  /** A message that costs its receiver at least one verification each time that it is handled. */
  enum CostlyMessage {
    FORGED_CERTIFICATE,
    FORGED_BATCH,
    FORGED_COMMAND,
    REPEATED_COMPLAINT
  }

  @BeforeEach
  void startNetwork() {
    target.setHooks(
        new ServerHooks() {
          @Override
          public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
            targetScheme = new CountingScheme(environment.signatureScheme());
            return new Environment(
                environment.scheduler(),
                environment.workers(),
                environment.network(),
                environment.random(),
                targetScheme,
                environment.diagnostics());
          }
        });
    simulation.start();
  }

  @Test
  void signedMessagesOfFutureViewsHeightsAndEpochsCostNeitherMemoryNorLatency()
      throws IllegalAccessException {
    long initialBytes = RetainedSize.estimateBytes(target.getReplica());

    floodTarget(Topic.AGREEMENT, this::createFutureMessage, 10);

    // Keeping 10 bytes of each message would exceed this.
    assertThat(RetainedSize.estimateBytes(target.getReplica()) - initialBytes)
        .isLessThan(10 * messageCount);
    assertThat(simulation.findLeader(0)).isSameAs(target);
    simulation.finish(TIMEOUT);
  }

  @Test
  void decodingStaysWithinABudgetOfThePeer() {
    byte[] message = new byte[1 << 10];

    floodTarget(Topic.REQUESTS, _ -> message, 1);

    assertThat(simulation.getLog().getCount("invalid_peer_message")).isLessThan(messageCount / 2);
  }

  @Test
  void wellFormedBundlesStayWithinABudgetOfThePeer() {
    List<Transfer> transfers =
        Stream.generate(() -> simulation.getBanks().createTransfer(0)).limit(1_000).toList();
    Request expired =
        Request.create(0, 0, 0, 0, transfers, _ -> Signature.fromBytes(new byte[Signature.SIZE]));
    byte[] message = new RequestBundle(List.of(expired), true, true).toBytes();
    SimulatedReplica follower = simulation.getReplicas(0).get(2);

    for (int count = 0; count < (64 << 20) / message.length; count++) {
      liar.send(follower.getMember().identityKey(), Topic.REQUESTS, message);
    }
    simulation.runFor(Duration.ofMillis(500));

    assertThat(simulation.getLog().getCount("peer_bundle_over_budget") * message.length)
        .isGreaterThan(16 << 20);
  }

  @ParameterizedTest
  @EnumSource
  void verificationsStayWithinTheBudgetOfThePeer(CostlyMessage kind) {
    Topic topic =
        switch (kind) {
          case FORGED_CERTIFICATE -> Topic.AGREEMENT;
          case FORGED_BATCH -> Topic.EXCHANGE;
          case FORGED_COMMAND, REPEATED_COMPLAINT -> Topic.CONTROL_RECORDS;
        };
    floodTarget(topic, _ -> createCostlyMessage(kind), 1);
    long initialCount = targetScheme.getVerificationCount();

    floodTarget(topic, _ -> createCostlyMessage(kind), 1);

    assertThat(targetScheme.getVerificationCount() - initialCount)
        .isLessThan(2 * VerificationBudgets.SIGNATURES_PER_SECOND);
    assertThat(simulation.getLog().getCount("peer_message_over_budget")).isPositive();
    simulation.finish(TIMEOUT);
  }

  /** Also checks that a transfer of each second is saved at the normal latency. */
  private void floodTarget(Topic topic, LongFunction<byte[]> createMessage, int seconds) {
    for (int second = 0; second < seconds; second++) {
      CompletableFuture<Outcome> outcome = simulation.getBanks().submitNew(0);
      for (int millis = 0; millis < 1_000; millis++) {
        for (int count = 0; count < MESSAGES_PER_MILLI; count++) {
          liar.send(target.getMember().identityKey(), topic, createMessage.apply(++messageCount));
        }
        simulation.runFor(Duration.ofMillis(1));
        if (millis == NORMAL_LATENCY.toMillis()) {
          assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Saved.class);
        }
      }
    }
  }

  private byte[] createFutureMessage(long number) {
    VoterKey key = liar.getObserver().findVoterKey();
    long height = getNewestBatch(0).getHeader().height() + 1;
    Round round =
        switch ((int) (number % 3)) {
          case 0 -> new Round(0, height, number);
          case 1 -> new Round(0, height + number, 0);
          default -> new Round(number, height + number, number);
        };
    if (number % 2 == 0) {
      Hash hash = getNewestBatch(0).batch().getHeaderHash();
      return new VoteMessage(
              Phase.COMMIT, round, hash, key.signVote(Phase.COMMIT, round, hash).signature())
          .toBytes();
    }
    VoterSignature suspicion =
        key.sign(
            Domain.TIMEOUT_VOTE, ViewStatus.createTimeoutVote(key.configuration(), round.view()));
    return new ViewStatus(round, true, 0, ViewStatus.NO_LOCK, null, suspicion.signature(), null)
        .toBytes();
  }

  private byte[] createCostlyMessage(CostlyMessage kind) {
    VoterKey key = liar.getObserver().findVoterKey();
    VoterSignature signature =
        key.sign(Domain.COMPLAINT, Complaint.createSignedMessage(key.configuration(), 0, 1));
    return switch (kind) {
      case FORGED_CERTIFICATE -> {
        Round round = new Round(0, getNewestBatch(0).getHeader().height() + 1, 1);
        yield new ViewStatus(
                round, true, 0, ViewStatus.NO_LOCK, key.forgeQuorum(signature), null, null)
            .toBytes();
      }
      case FORGED_BATCH -> {
        BatchEditor editor = new BatchEditor(getNewestBatch(1).batch());
        editor.height += 100;
        yield ExchangeMessage.BatchDelivery.encodeMessage(
            ExchangeMessage.Delivery.FETCH,
            new CertifiedBatch(
                new Certificate(0, key.forgeQuorum(signature)), editor.createBatch()));
      }
      case FORGED_COMMAND -> {
        PublicKey identityKey = sender.getMember().identityKey();
        Command command =
            new Command(
                new Scope.ReplicaScope(0, identityKey),
                target.getReplica().getLedger().findMember(0, identityKey).getNextSequence(),
                List.of(new ReplicaOperation.ReportComplete()));
        SignedCommand forged =
            SignedCommand.createUnsigned(command)
                .addSignature(new CommandSignature(identityKey, signature.signature()));
        yield new ControlMessage(List.of(forged.toEncodedCommand()), List.of(), List.of())
            .toBytes();
      }
      case REPEATED_COMPLAINT ->
          new ControlMessage(List.of(), List.of(new Complaint(0, 1, signature)), List.of())
              .toBytes();
    };
  }

  private CertifiedBatch getNewestBatch(int clusterId) {
    return liar.getObserver().getNewestBatches().get(clusterId);
  }
}
