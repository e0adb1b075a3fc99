package io.kestrel.testkit.campaign;

import io.kestrel.core.stage.StageId;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.simulator.Host;
import io.kestrel.testkit.simulator.SimulatedBanks;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Injects faults that cost only time, in any number, and faults that lose state on the replicas
 * that the scenario has counted toward f.
 */
final class FaultInjector {
  private static final long MAX_CLOCK_STEP_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** Enough that voters rely on attestations for the batch. */
  private static final int BURST_TRANSFER_COUNT = 160;

  private static final int MAX_BURST_COUNT = 3;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final FaultTimeline timeline;
  private final List<SimulatedReplica> faultyReplicas;
  private final Map<SimulatedReplica, SimulatedDisk> oldDisks = new HashMap<>();
  private int burstCount;

  FaultInjector(
      Simulation simulation, FaultTimeline timeline, List<SimulatedReplica> faultyReplicas) {
    this.simulation = simulation;
    this.random = simulation.splitRandom();
    this.timeline = timeline;
    this.faultyReplicas = faultyReplicas;
  }

  void inject(FaultKind kind) {
    List<SimulatedReplica> all = simulation.getReplicas();
    SimulatedReplica replica = selectRandom(all);
    List<SimulatedReplica> region = simulation.getReplicas(replica.getClusterId());
    switch (kind) {
      case CRASH -> stop(kind, selectSubset(region), SimulatedReplica::kill);
      case CRASH_LEADER -> stop(kind, List.of(findLeaderOr(replica)), SimulatedReplica::kill);
      case POWER_LOSS -> stop(kind, selectSubset(region), SimulatedReplica::losePower);
      case REGION_POWER_LOSS -> stop(kind, region, SimulatedReplica::losePower);
      case TOTAL_POWER_LOSS -> stop(kind, all, SimulatedReplica::losePower);
      case PAUSE -> pause(selectLeaderOrSubset(replica, region));
      case PERIODIC_PAUSE -> pausePeriodically(selectLeaderOrSubset(replica, region));
      case HUNG_DISK -> hangDisks(selectLeaderOrSubset(replica, region));
      case CPU_STARVATION -> starveCpu(random.nextBoolean() ? region : selectSubset(region));
      case STAGE_STALL -> stallStages(selectStageReplicas(replica, region));
      case STAGE_LAG -> delayStages(selectStageReplicas(replica, region));
      case ISOLATION -> isolate(findLeaderOr(replica).getHost());
      case PARTITION -> partitionRegions();
      case BROKEN_LINKS -> breakLinks();
      case MESSAGE_NOISE -> {
        addNoise();
        dropPackets(findLeaderOr(replica));
      }
      case CLOCK_STEP -> stepClocks(random.nextBoolean() ? region : selectSubset(region));
      case SLOW_DISK -> slowDisks(random.nextBoolean() ? region : selectSubset(region));
      case BURST -> submitBurst();
      case FULL_DISK -> fillDisk(replica);
      case EMPTY_DISK, OLD_DISK, CORRUPT_DISK -> loseState(kind);
      default -> throw new IllegalArgumentException("kind=" + kind + " has another injector");
    }
  }

  private void stop(
      FaultKind kind, List<SimulatedReplica> replicas, Consumer<SimulatedReplica> stopAction) {
    replicas.forEach(stopAction);
    timeline.addFault(kind, listNames(replicas), () -> replicas.forEach(SimulatedReplica::start));
  }

  private void pause(List<SimulatedReplica> replicas) {
    replicas.forEach(replica -> replica.setPaused(true));
    timeline.addFault(
        FaultKind.PAUSE,
        listNames(replicas),
        () -> replicas.forEach(replica -> replica.setPaused(false)));
  }

  private void pausePeriodically(List<SimulatedReplica> replicas) {
    Duration pause = Duration.ofMillis(75L << random.nextInt(5));
    Duration period = pause.multipliedBy(random.nextInt(2, 6));
    List<Cancellable> pauses =
        replicas.stream().map(replica -> replica.pausePeriodically(pause, period)).toList();
    timeline.addFault(
        FaultKind.PERIODIC_PAUSE,
        listNames(replicas) + " pause=" + pause + " period=" + period,
        () -> pauses.forEach(Cancellable::cancel));
  }

  private void hangDisks(List<SimulatedReplica> replicas) {
    replicas.forEach(replica -> replica.setDiskHung(true));
    timeline.addFault(
        FaultKind.HUNG_DISK,
        listNames(replicas),
        () -> replicas.forEach(replica -> replica.setDiskHung(false)));
  }

  private void dropPackets(SimulatedReplica replica) {
    replica.setPacketLossRate(0.05);
    timeline.addFault(
        FaultKind.MESSAGE_NOISE,
        "packet loss at " + replica.getName(),
        () -> replica.setPacketLossRate(0));
  }

  private void starveCpu(List<SimulatedReplica> replicas) {
    Duration maxPause = Duration.ofMillis(50L << random.nextInt(5));
    List<Cancellable> starvations =
        replicas.stream().map(replica -> replica.starveCpu(maxPause)).toList();
    timeline.addFault(
        FaultKind.CPU_STARVATION,
        listNames(replicas) + " maxPause=" + maxPause,
        () -> starvations.forEach(Cancellable::cancel));
  }

  private List<SimulatedReplica> selectStageReplicas(
      SimulatedReplica replica, List<SimulatedReplica> region) {
    return random.nextInt(3) == 0 ? region : selectLeaderOrSubset(replica, region);
  }

  private void stallStages(List<SimulatedReplica> replicas) {
    StageId stage = selectRandom(List.of(StageId.values()));
    List<Cancellable> stalls = replicas.stream().map(replica -> replica.stallStage(stage)).toList();
    timeline.addFault(
        FaultKind.STAGE_STALL,
        listNames(replicas) + " stage=" + stage,
        () -> stalls.forEach(Cancellable::cancel));
  }

  /** Delays the messages to one stage, or makes each of its tasks expensive. */
  private void delayStages(List<SimulatedReplica> replicas) {
    StageId stage = selectRandom(List.of(StageId.values()));
    boolean hasSlowTasks = random.nextInt(3) == 0;
    Duration delay =
        hasSlowTasks
            ? Duration.ofNanos(125_000L << random.nextInt(6))
            : Duration.ofMillis(4L << random.nextInt(9));
    BiConsumer<SimulatedReplica, Duration> setDelay =
        hasSlowTasks
            ? (replica, duration) -> replica.setStageTaskDuration(stage, duration)
            : (replica, duration) -> replica.setStageDelay(stage, duration);
    replicas.forEach(replica -> setDelay.accept(replica, delay));
    timeline.addFault(
        FaultKind.STAGE_LAG,
        "%s stage=%s hasSlowTasks=%s delay=%s"
            .formatted(listNames(replicas), stage, hasSlowTasks, delay),
        () -> replicas.forEach(replica -> setDelay.accept(replica, Duration.ZERO)));
  }

  private void isolate(Host host) {
    cutLinks(
        FaultKind.ISOLATION,
        host.name(),
        (sender, receiver) -> sender.equals(host) || receiver.equals(host));
  }

  private void partitionRegions() {
    List<String> side = selectSubset(simulation.getRegions());
    boolean oneWay = random.nextInt(3) == 0;
    cutLinks(
        FaultKind.PARTITION,
        side + (oneWay ? " cannot send" : ""),
        (sender, receiver) ->
            side.contains(sender.region()) != side.contains(receiver.region())
                && (!oneWay || side.contains(sender.region())));
  }

  /** Cuts one pair of regions, or a random share of all directed links. */
  private void breakLinks() {
    if (random.nextBoolean()) {
      String from = selectRandom(simulation.getRegions());
      String to = selectRandom(simulation.getRegions());
      cutLinks(
          FaultKind.BROKEN_LINKS,
          from + " to " + to,
          (sender, receiver) ->
              !from.equals(to) && sender.region().equals(from) && receiver.region().equals(to));
    } else {
      int salt = random.nextInt() | 1;
      cutLinks(
          FaultKind.BROKEN_LINKS,
          "a quarter of the links",
          (sender, receiver) ->
              (((sender.name().hashCode() * 1_000_003 + receiver.name().hashCode()) * salt) >>> 30)
                  == 0);
    }
  }

  private void cutLinks(FaultKind kind, String description, BiPredicate<Host, Host> isCut) {
    timeline.addFault(kind, description, simulation.getLinks().cutLinks(isCut)::cancel);
  }

  private void addNoise() {
    long jitterNanos = TimeUnit.MILLISECONDS.toNanos(1L << random.nextInt(10));
    double lossProbability = random.nextDouble(0.2);
    simulation.getLinks().setNoise(jitterNanos, lossProbability, random.nextDouble(0.1));
    timeline.addFault(
        FaultKind.MESSAGE_NOISE,
        "jitterNanos=%d lossProbability=%.2f".formatted(jitterNanos, lossProbability),
        () -> simulation.getLinks().setNoise(0, 0, 0));
  }

  private void stepClocks(List<SimulatedReplica> replicas) {
    long offsetMillis =
        random.nextLong(-MAX_CLOCK_STEP_MILLIS, MAX_CLOCK_STEP_MILLIS) >> random.nextInt(12);
    replicas.forEach(replica -> replica.setClockOffsetMillis(offsetMillis));
    timeline.addFault(
        FaultKind.CLOCK_STEP,
        listNames(replicas) + " offsetMillis=" + offsetMillis,
        () -> replicas.forEach(replica -> replica.setClockOffsetMillis(0)));
  }

  /** Slow disks widen the time in which a power loss takes a write that was not synced. */
  private void slowDisks(List<SimulatedReplica> replicas) {
    int factor = 4 << random.nextInt(7);
    replicas.forEach(replica -> replica.setDiskDelayFactor(factor));
    timeline.addFault(
        FaultKind.SLOW_DISK,
        listNames(replicas) + " factor=" + factor,
        () -> replicas.forEach(replica -> replica.setDiskDelayFactor(1)));
  }

  private void submitBurst() {
    if (burstCount++ < MAX_BURST_COUNT) {
      int bankId =
          SimulatedBanks.getFirstBankId(
              random.nextInt(simulation.getGenesis().getClusters().size()));
      timeline.recordFault(FaultKind.BURST, "bankId=" + bankId);
      for (int count = 0; count < BURST_TRANSFER_COUNT; count++) {
        var _ = simulation.getBanks().submitNew(bankId);
      }
    }
  }

  private void fillDisk(SimulatedReplica replica) {
    if (random.nextBoolean()) {
      replica.setDiskFull(true);
    } else {
      replica.fillDiskPool();
    }
    timeline.addFault(
        FaultKind.FULL_DISK,
        replica.getName(),
        () -> {
          replica.setDiskFull(false);
          replica.start();
        });
  }

  private void loseState(FaultKind kind) {
    if (faultyReplicas.isEmpty()) {
      return;
    }
    SimulatedReplica replica = selectRandom(faultyReplicas);
    replica.losePower();
    replica.setDiskFull(false);
    SimulatedDisk oldDisk = oldDisks.put(replica, replica.getDisk().copy());
    String description = replica.getName();
    if (kind == FaultKind.CORRUPT_DISK) {
      description += " " + replica.getDisk().corruptRandomByte(random);
    } else if (kind == FaultKind.EMPTY_DISK) {
      replica.replaceDisk(new SimulatedDisk());
    } else if (oldDisk != null) {
      replica.replaceDisk(oldDisk);
    }
    timeline.addFault(kind, description, replica::start);
  }

  private List<SimulatedReplica> selectLeaderOrSubset(
      SimulatedReplica replica, List<SimulatedReplica> region) {
    return random.nextBoolean() ? List.of(findLeaderOr(replica)) : selectSubset(region);
  }

  private SimulatedReplica findLeaderOr(SimulatedReplica replica) {
    return Objects.requireNonNullElse(simulation.findLeader(replica.getClusterId()), replica);
  }

  private <T> T selectRandom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private <T> List<T> selectSubset(List<T> values) {
    List<T> shuffled = new ArrayList<>(values);
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled.subList(0, 1 + random.nextInt(Math.max(values.size() / 2, 1))));
  }

  private static String listNames(List<SimulatedReplica> replicas) {
    return replicas.stream().map(SimulatedReplica::getName).toList().toString();
  }
}
