package io.kestrel.testkit.byzantine;

import io.kestrel.consensus.message.CertificateMessage;
import io.kestrel.consensus.message.LockedBatch;
import io.kestrel.consensus.message.VoteMessage;
import io.kestrel.core.exchange.ExchangeMessage;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.evidence.Phase;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The {@code withhold} behavior. The replica keeps announcing its heights, but gives about half of
 * its peers no commit certificate, locked batch, certified batch, subscription, bundle, attestation
 * or checkpoint signature. It selects other peers every few seconds.
 */
final class WithholdingNetwork extends LyingNetwork {
  private static final long SELECTION_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final Runnable countAttempt;
  private final Scheduler scheduler;
  private final long salt;

  WithholdingNetwork(
      Network delegate, BooleanSupplier isActive, Runnable countAttempt, Environment environment) {
    super(delegate, isActive);
    this.countAttempt = countAttempt;
    this.scheduler = environment.scheduler();
    this.salt = environment.random().nextLong();
  }

  @Override
  List<byte[]> rewriteMessage(PublicKey peer, Topic topic, byte[] message) {
    if (isSelected(peer) && isWithheld(topic, message)) {
      countAttempt.run();
      return List.of();
    }
    return List.of(message);
  }

  private boolean isSelected(PublicKey peer) {
    long period = scheduler.getMonotonicNanos() / SELECTION_PERIOD_NANOS;
    return new SplittableRandom(salt + period * 1_009 + peer.hashCode()).nextBoolean();
  }

  private static boolean isWithheld(Topic topic, byte[] message) {
    ExchangeMessage exchange = decodeExchange(topic, message);
    return switch (decodeAgreement(topic, message)) {
      case CertificateMessage certificate -> certificate.phase() == Phase.COMMIT;
      case VoteMessage vote -> vote.phase() == Phase.COMMIT;
      case LockedBatch _ -> true;
      case null, default ->
          topic == Topic.CHECKPOINTS
              || topic == Topic.ATTESTATIONS
              || topic == Topic.BUNDLE_ATTESTATIONS
              || topic == Topic.BUNDLE_PROOFS
              || topic == Topic.REQUESTS
              || exchange instanceof ExchangeMessage.BatchDelivery
              || exchange instanceof ExchangeMessage.Subscribe;
    };
  }
}
