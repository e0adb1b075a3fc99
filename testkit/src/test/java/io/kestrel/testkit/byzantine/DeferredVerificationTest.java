package io.kestrel.testkit.byzantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.exchange.ExchangeMessage;
import io.kestrel.core.exchange.ExchangeMessage.BatchDelivery;
import io.kestrel.core.exchange.ExchangeMessage.Delivery;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas of Lagos pass on forged batches and damaged certificates of Sydney's chain. */
class DeferredVerificationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final int LAGOS = 3;
  private static final int SYDNEY = 4;

  private Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4, 7, 4));
  private Duration lieDelay = Duration.ofSeconds(1);
  private boolean lying;
  private int rewrittenCount;

  /**
   * The first two relays forge one batch in {@code heightInterval}. With 16, it is the grandparent
   * of a batch whose certificate is always verified.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 5, 16})
  void appendsNoForgedBatchAndKeepsCommitting(int heightInterval) {
    checkForgedBatches(heightInterval, List.of());
  }

  /**
   * With 25 voters in Sydney, workers verify its certificates. Without two regions, commits need
   * them.
   */
  @Test
  void appendsNoForgedBatchWhoseCertificateAWorkerVerifies() {
    // A relay is distrusted after its first forgery, which a cut may expose before a worker does.
    for (int delayMillis = 0; delayMillis < 40; delayMillis += 13) {
      lieDelay = Duration.ofMillis(1_000 + delayMillis);
      lying = false;
      simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4, 7, 25));
      checkForgedBatches(1, List.of(1, 2));
    }
  }

  @Test
  void appendsNoForgedBatchOfAFetch() {
    // The outage's duration decides whether a cut or a child is the first to expose a forgery.
    for (int outageMillis = 2_000; outageMillis <= 4_100; outageMillis += 700) {
      lying = false;
      simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4, 7, 4));
      checkForgedFetch(Duration.ofMillis(outageMillis));
    }
  }

  private void checkForgedFetch(Duration outageDuration) {
    rewriteLocalDeliveries(Delivery.FETCH, 2, genuine -> forgeBatch(genuine, 16));
    startTraffic();
    SimulatedReplica lagging = simulation.getReplicas(LAGOS).getLast();
    lagging.kill();
    simulation.runFor(outageDuration);

    lagging.start();
    simulation.runFor(Duration.ofSeconds(3));

    simulation.finish(TIMEOUT);
    assertThat(simulation.getLog().getCount("invalid_deferred_batch")).isPositive();
  }

  private static CertifiedBatch forgeBatch(CertifiedBatch genuine, int heightInterval) {
    if ((genuine.getHeader().height() + 2) % heightInterval != 0) {
      return genuine;
    }
    BatchEditor editor = new BatchEditor(genuine.batch());
    editor.nonces.add(new RestartNonce(1, 1));
    return new CertifiedBatch(genuine.certificate(), editor.createBatch());
  }

  private void checkForgedBatches(int heightInterval, List<Integer> pausedClusterIds) {
    rewriteLocalDeliveries(Delivery.SPREAD, 2, genuine -> forgeBatch(genuine, heightInterval));
    startTraffic(pausedClusterIds);

    simulation.runFor(Duration.ofSeconds(3));

    assertThat(simulation.getLog().getCount("invalid_deferred_batch")).isPositive();
    assertThat(simulation.getBanks().awaitReceipts(List.of(LAGOS), TIMEOUT))
        .isLessThan(Duration.ofMillis(600));
    pausedClusterIds.forEach(clusterId -> setPaused(clusterId, false));
    simulation.finish(TIMEOUT);
  }

  /** A chain keeps its certificates in memory until a snapshot prunes them. */
  @Test
  void storesNoCertificateWithMoreSignaturesThanVoters() {
    rewriteLocalDeliveries(
        Delivery.SPREAD,
        2,
        genuine -> {
          VoterSignature signature = genuine.certificate().signatures().signatures().getFirst();
          SignatureSet padded =
              new SignatureSet(Collections.nCopies(Configuration.MAX_VOTER_COUNT, signature));
          return new CertifiedBatch(new Certificate(0, padded), genuine.batch());
        });
    startTraffic();
    IntSummaryStatistics signatureCounts = new IntSummaryStatistics();
    for (SimulatedReplica replica : simulation.getReplicas(LAGOS)) {
      replica
          .getReplica()
          .addChainListener(
              (_, batch, _) ->
                  signatureCounts.accept(batch.certificate().signatures().signatures().size()));
    }

    simulation.runFor(Duration.ofSeconds(1));

    assertThat(rewrittenCount).isPositive();
    assertThat(signatureCounts.getMax()).isBetween(3, 7);
  }

  @Test
  void catchesUpFromPeersThatLoggedInvalidCertificates() {
    Certificate unsigned = new Certificate(0, new SignatureSet(List.of()));
    rewriteLocalDeliveries(
        Delivery.FETCH,
        7,
        genuine ->
            genuine.getHeader().height() % 16 == 0
                ? genuine
                : new CertifiedBatch(unsigned, genuine.batch()));
    startTraffic();
    SimulatedReplica lagging = simulation.getReplicas(LAGOS).getLast();
    Cancellable outage = simulation.getLinks().cutLinks((_, to) -> to.equals(lagging.getHost()));
    simulation.runFor(Duration.ofSeconds(2));
    long expectedHeight = getSydneyHeight(simulation.getReplicas(LAGOS).getFirst());
    simulation.getReplicas(SYDNEY).forEach(replica -> replica.setPaused(true));
    simulation.runFor(Duration.ofMillis(500));

    outage.cancel();
    simulation
        .getLinks()
        .cutLinks((from, to) -> to.equals(lagging.getHost()) && !from.region().equals(to.region()));

    simulation.runUntil(
        "Sydney's chain has arrived",
        () -> getSydneyHeight(lagging) > expectedHeight,
        Duration.ofSeconds(3));
    assertThat(rewrittenCount).isGreaterThan(16);
  }

  /**
   * A peer can prove such a batch only by a child or a cut, which a retirement may have dropped.
   */
  @Test
  void logsNoDamagedCertificate() {
    Certificate unsigned = new Certificate(0, new SignatureSet(List.of()));
    rewriteLocalDeliveries(
        Delivery.SPREAD,
        1,
        genuine ->
            genuine.getHeader().height() % 16 == 0
                ? genuine
                : new CertifiedBatch(unsigned, genuine.batch()));
    startTraffic();
    Set<Certificate> certificates = new HashSet<>();
    for (SimulatedReplica replica : simulation.getReplicas(LAGOS)) {
      replica.getReplica().addChainListener((_, batch, _) -> certificates.add(batch.certificate()));
    }

    simulation.runFor(Duration.ofMillis(300));

    assertThat(certificates).doesNotContain(unsigned);
  }

  /** Its receiver would penalize the replica, which only logged what a liar had sent. */
  @Test
  void servesNoDamagedCertificateOfAFetchedBatch() {
    Certificate unsigned = new Certificate(0, new SignatureSet(List.of()));
    rewriteLocalDeliveries(
        Delivery.FETCH,
        2,
        genuine ->
            genuine.getHeader().height() % 2 == 0
                ? genuine
                : new CertifiedBatch(unsigned, genuine.batch()));
    SimulatedReplica lagging = simulation.getReplicas(LAGOS).getLast();
    List<Certificate> served = new ArrayList<>();
    new ScriptedLiar(simulation, lagging)
        .setMessageRule(
            (_, topic, message) -> {
              if (LyingNetwork.decodeExchange(topic, message) instanceof BatchDelivery delivery) {
                served.add(delivery.decodeBatch().certificate());
              }
              return List.of(message);
            });
    ScriptedLiar requester = new ScriptedLiar(simulation, simulation.getReplicas(0).getLast());
    startTraffic();
    long firstHeight = getSydneyHeight(lagging);
    lagging.kill();
    simulation.runFor(Duration.ofSeconds(2));
    lagging.start();
    simulation.runFor(Duration.ofSeconds(2));

    requester.send(
        lagging.getMember().identityKey(),
        Topic.EXCHANGE,
        new ExchangeMessage.Fetch(SYDNEY, firstHeight, getSydneyHeight(lagging), new BitSet())
            .toBytes());
    simulation.runFor(Duration.ofMillis(500));

    assertThat(served).hasSizeGreaterThan(100).doesNotContain(unsigned);
  }

  private void setPaused(int clusterId, boolean paused) {
    simulation.getReplicas(clusterId).forEach(replica -> replica.setPaused(paused));
  }

  private void startTraffic() {
    startTraffic(List.of());
  }

  private void startTraffic(List<Integer> pausedClusterIds) {
    simulation.start().getBanks().startTraffic(150);
    pausedClusterIds.forEach(clusterId -> setPaused(clusterId, true));
    simulation.runFor(lieDelay);
    lying = true;
  }

  private static long getSydneyHeight(SimulatedReplica replica) {
    return replica.getReplica().getStatus().chains().get(SYDNEY).height();
  }

  /** Applies {@code rule} to the batches of Sydney that the first such senders in Lagos send. */
  private void rewriteLocalDeliveries(
      Delivery kind, int maxLiarCount, UnaryOperator<CertifiedBatch> rule) {
    Set<SimulatedReplica> liars = new HashSet<>();
    for (SimulatedReplica replica : simulation.getReplicas(LAGOS)) {
      new ScriptedLiar(simulation, replica)
          .setMessageRule(
              (_, topic, message) -> {
                if (lying
                    && LyingNetwork.decodeExchange(topic, message) instanceof BatchDelivery delivery
                    && delivery.clusterId() == SYDNEY
                    && delivery.delivery() == kind
                    && (liars.contains(replica) || liars.size() < maxLiarCount)) {
                  liars.add(replica);
                  rewrittenCount++;
                  return List.of(
                      BatchDelivery.encodeMessage(
                          delivery.delivery(), rule.apply(delivery.decodeBatch())));
                }
                return List.of(message);
              });
    }
  }
}
