package io.kestrel.testkit.workload;

import io.kestrel.protocol.command.RotationPolicy;
import io.kestrel.testkit.fixture.StateCorruption;
import java.util.List;

/** What an event does. {@code docs/workload-format.md} describes each action. */
public sealed interface Action {

  /** An action on chosen replicas of one region. */
  record OnReplicas(String region, Target target, int count, Effect effect) implements Action {
    /** The {@code count} that selects every replica of the region. */
    public static final int ALL = Integer.MAX_VALUE;
  }

  /** Regions on different sides lose their links; if one-way, only those toward later sides. */
  record Partition(List<List<String>> sides, boolean oneWay) implements Action {}

  /** Operators add {@code count} voters, one after another. */
  record Join(String region, int count) implements Action {}

  /** Operators approve {@code count} spares, and set the region's rotation policy. */
  record ApproveSpares(String region, int count, RotationPolicy policy) implements Action {}

  /** A new cluster joins the network. */
  record AddRegion(String region, int replicaCount) implements Action {}

  /** A cluster leaves the network and its banks move to {@code successor}. */
  record RetireRegion(String region, String successor) implements Action {}

  /** What happens to each chosen replica. */
  sealed interface Effect {}

  /** SIGKILL, then a restart. */
  record Kill(Disk disk) implements Effect {}

  /** SIGSTOP, then SIGCONT. */
  record Pause() implements Effect {}

  /** SIGTERM, then a restart. */
  record Restart() implements Effect {}

  /** The process is stopped for the first {@code pauseSeconds} of every {@code periodSeconds}. */
  record PeriodicPause(double pauseSeconds, double periodSeconds) implements Effect {}

  /** Each {@code fsync} takes {@code syncMillis} longer. */
  record SlowDisk(double syncMillis) implements Effect {}

  /** No {@code fsync} returns. */
  record HungDisk() implements Effect {}

  /** The kernel drops {@code lossRate} of the replica's IP packets. */
  record PacketLoss(double lossRate) implements Effect {}

  /** Loss of all links, including those of clients. */
  record Isolate() implements Effect {}

  /** A cap, in each direction, on the traffic with other regions. */
  record Throttle(double megabitsPerSecond) implements Effect {}

  /** The process runs only {@code cpuShare} of every 100 ms. */
  record Slow(double cpuShare) implements Effect {}

  /** The replica turns Byzantine. */
  record Lie(Behavior behavior) implements Effect {}

  /** A step of the wall clock. */
  record Clock(double offsetSeconds) implements Effect {}

  /** A fault of memory, which the replica must repair by itself. */
  record Corrupt(StateCorruption corruption) implements Effect {}

  /** Operators remove the voter. */
  record Leave() implements Effect {}

  /** A learner takes over from the voter. */
  record Replace(Trigger trigger) implements Effect {
    public Replace() {
      this(Trigger.OPERATORS);
    }
  }

  /** What causes a replacement. All but the operators' command use the region's next spare. */
  enum Trigger {
    OPERATORS,
    RETIREMENT,
    DEATH
  }

  /** Which voters an action may choose. With {@code LEADER}, any further ones are followers. */
  enum Target {
    LEADER,
    FOLLOWER,
    NEWEST,
    MACHINE,
    ANY;

    public boolean dependsOnLeader() {
      return this == LEADER || this == FOLLOWER;
    }
  }

  /** The disk with which a killed replica restarts. */
  enum Disk {
    INTACT,
    EMPTY,
    OLD
  }

  /** How a Byzantine replica deviates. */
  enum Behavior {
    EQUIVOCATE,
    CENSOR,
    DELAY,
    FORGE,
    WITHHOLD,
    FALSE_REPLY,
    CORRUPT_SYNC,
    STALE_EPOCH
  }
}
