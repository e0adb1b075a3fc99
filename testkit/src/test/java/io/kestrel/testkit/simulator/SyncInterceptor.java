package io.kestrel.testkit.simulator;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.sync.message.SyncFrame;
import io.kestrel.core.sync.message.SyncMessage;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Lets a test observe, alter, delay or drop the sync messages that replicas send. */
final class SyncInterceptor {
  /** A message on its way. It is lost unless a rule delivers it. */
  record Transmission(
      SimulatedReplica sender,
      PublicKey receiver,
      Topic topic,
      SyncFrame frame,
      Environment environment) {
    SyncMessage getMessage() {
      return frame.message();
    }

    void deliver() {
      deliverInstead(frame.message());
    }

    void deliverInstead(SyncMessage message) {
      environment
          .network()
          .send(receiver, topic, new SyncFrame(frame.requestId(), message).toBytes());
    }

    void deliverAfter(long delayNanos) {
      environment.scheduler().schedule(delayNanos, this::deliver);
    }
  }

  private Consumer<Transmission> rule = Transmission::deliver;

  void setRule(Consumer<Transmission> newRule) {
    rule = newRule;
  }

  void clearRule() {
    rule = Transmission::deliver;
  }

  /** Drops the responses with entries or whole ID runs, so that no backfill advances. */
  void blockBackfill() {
    rule =
        transmission -> {
          if (!(transmission.getMessage() instanceof SyncResponse.Entries)
              && !(transmission.getMessage() instanceof SyncResponse.RunPartition)) {
            transmission.deliver();
          }
        };
  }

  /** Drops entries and the manifests of ID runs, so that no gap of an ID index closes either. */
  void blockBackfillAndRuns() {
    rule =
        transmission -> {
          if (!(transmission.getMessage() instanceof SyncResponse.Entries)
              && !(transmission.getMessage() instanceof SyncResponse.Manifest)) {
            transmission.deliver();
          }
        };
  }

  /**
   * Returns a rule for a history that takes too long to fetch: it drops the requests for entries
   * that certified ID runs cover and for whole runs, and passes other messages to {@code next}.
   */
  static Consumer<Transmission> dropOldEntries(Consumer<Transmission> next) {
    return transmission -> {
      if (transmission.getMessage() instanceof SyncRequest.GetRunPartition) {
        return;
      }
      if (!(transmission.getMessage() instanceof SyncRequest.GetEntries request)
          || request.range().start()
              >= transmission.sender().getReplica().getLedger().getCertifiedRuns().getEnd()) {
        next.accept(transmission);
      }
    };
  }

  /** Makes each receiver's bulk messages share one link of {@code bytesPerSecond}. */
  static Consumer<Transmission> createCappedLink(long bytesPerSecond) {
    Map<PublicKey, Long> idleAtNanos = new HashMap<>();
    return transmission -> {
      if (!transmission.topic().isBulk()) {
        transmission.deliver();
        return;
      }
      long nowNanos = transmission.environment().scheduler().getMonotonicNanos();
      long endNanos =
          Math.max(nowNanos, idleAtNanos.getOrDefault(transmission.receiver(), nowNanos))
              + TimeUnit.SECONDS.toNanos(transmission.frame().toBytes().length) / bytesPerSecond;
      idleAtNanos.put(transmission.receiver(), endNanos);
      transmission.deliverAfter(endNanos - nowNanos);
    };
  }

  /** Returns {@code environment} with a network whose sync messages go through the rule. */
  Environment decorateEnvironment(SimulatedReplica sender, Environment environment) {
    Network delegate = environment.network();
    return environment.withNetwork(
        new InterceptedNetwork(
            delegate,
            (peer, topic, message) -> {
              if (topic == Topic.SYNC || topic == Topic.BULK_SYNC) {
                rule.accept(
                    new Transmission(
                        sender, peer, topic, SyncFrame.fromBytes(message), environment));
              } else {
                delegate.send(peer, topic, message);
              }
            }));
  }
}
