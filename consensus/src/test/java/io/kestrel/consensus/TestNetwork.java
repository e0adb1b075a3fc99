package io.kestrel.consensus;

import io.kestrel.consensus.message.AgreementMessage;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Links between the processes of a {@link TestCluster}; in order and lossless by default. */
final class TestNetwork {
  private static final long BASE_DELAY_NANOS = 200_000;

  private final VirtualClock clock;
  private final RandomGenerator random;
  private BiPredicate<TestReplica, TestReplica> blocked = (_, _) -> false;
  private Function<TestReplica, Long> senderDelayNanos = _ -> 0L;
  private Predicate<AgreementMessage> dropped = _ -> false;
  private double lossProbability;
  private long jitterNanos;

  TestNetwork(VirtualClock clock, RandomGenerator random) {
    this.clock = clock;
    this.random = random;
  }

  void dropMessages(Predicate<AgreementMessage> isDropped) {
    dropped = isDropped;
  }

  boolean isDropped(AgreementMessage message) {
    return dropped.test(message);
  }

  void blockLinks(BiPredicate<TestReplica, TestReplica> isBlocked) {
    blocked = isBlocked;
  }

  boolean isBlocked(TestReplica sender, TestReplica receiver) {
    return blocked.test(sender, receiver);
  }

  void setSenderDelayNanos(Function<TestReplica, Long> delayNanos) {
    senderDelayNanos = delayNanos;
  }

  /** Loses messages with {@code probability}, duplicates as many, and reorders them by jitter. */
  void setUnreliability(double probability, long maxJitterNanos) {
    lossProbability = probability;
    jitterNanos = maxJitterNanos;
  }

  void heal() {
    blockLinks((_, _) -> false);
    setSenderDelayNanos(_ -> 0L);
    setUnreliability(0, 0);
    dropMessages(_ -> false);
  }

  void transmit(TestReplica sender, TestReplica receiver, Runnable delivery) {
    if (blocked.test(sender, receiver) || random.nextDouble() < lossProbability) {
      return;
    }
    int copyCount = random.nextDouble() < lossProbability ? 2 : 1;
    for (int copy = 0; copy < copyCount; copy++) {
      long delayNanos =
          BASE_DELAY_NANOS + senderDelayNanos.apply(sender) + random.nextLong(jitterNanos + 1);
      clock.schedule(delayNanos, () -> receiver.runIfRunning(delivery));
    }
  }
}
