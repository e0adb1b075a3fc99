package io.kestrel.consensus;

import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * One seeded run: random faults and epoch changes, then a healthy network in which the cluster must
 * commit. At most f voters of each epoch are faulty; they lie, have a twin, or lose their disks.
 */
final class FaultScenario {
  private static final int[] VOTER_COUNTS = {4, 4, 5, 6, 7, 14};
  private static final int CORRECT_REPLICA_COUNT = 12;
  private static final int FAULTY_REPLICA_COUNT = 4;
  private static final int STEP_COUNT = 40;
  private static final long RECOVERY_TIMEOUT_MILLIS = 30_000;

  private record StoppedProcess(int replicaId, TestDisk disk) {}

  private final Random random;
  private final TestCluster cluster;
  private final Set<Integer> startedIds = new HashSet<>();
  private final List<StoppedProcess> stoppedProcesses = new ArrayList<>();
  private long decidedEpoch;

  FaultScenario(String engineName, long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    Configuration first = drawConfiguration(0);
    cluster = new TestCluster(engineName, seed, first);
    cluster.setBatchIntervalMillis(random.nextBoolean() ? 20 : 100);
    startNewVoters(first);
  }

  /** Returns the names of the events that the replicas recorded. */
  Set<String> run() {
    Set<String> eventNames = new HashSet<>();
    cluster.getClock().advanceMillis(2_000);
    for (int step = 0; step < STEP_COUNT; step++) {
      cluster.listProcesses().forEach(process -> eventNames.addAll(process.getEventNames()));
      injectFault();
      cluster.getClock().advanceMillis(random.nextInt(random.nextBoolean() ? 30 : 1_500));
    }
    cluster.getNetwork().heal();
    restartStoppedProcesses();
    cluster.waitForBatches(10, RECOVERY_TIMEOUT_MILLIS);
    return eventNames;
  }

  private void injectFault() {
    List<TestReplica> processes = cluster.listProcesses();
    if (processes.isEmpty()) {
      restartStoppedProcesses();
      return;
    }
    TestReplica target = processes.get(random.nextInt(processes.size()));
    switch (random.nextInt(16)) {
      case 0, 1 -> partitionNetwork(processes);
      case 2 ->
          cluster
              .getNetwork()
              .setUnreliability(random.nextDouble(0.4), VirtualClock.toNanos(random.nextInt(200)));
      case 3, 4 -> cluster.getNetwork().heal();
      case 5 -> stopProcess(target);
      case 6 -> {
        int leaderId = TestKeys.getReplicaId(target.getEngine().getStatus().leader());
        cluster.listProcesses(leaderId).forEach(this::stopProcess);
      }
      case 7 -> {
        processes.stream().filter(_ -> random.nextInt(8) > 0).forEach(this::stopProcess);
        restartStoppedProcesses();
      }
      case 8, 9 -> restartStoppedProcesses();
      case 10 -> changeEpoch(target);
      case 11 -> processes.forEach(process -> process.getEngine().handOverLeadership());
      case 12 -> processes.forEach(process -> process.getEngine().suspectLeader("injected"));
      case 13, 14 -> cluster.getNetwork().dropMessages(MessageForger::isCommitPhase);
      default -> cluster.getClock().advanceMillis(2_000);
    }
  }

  /** Twins are on opposite sides, so that each side has every faulty voter. */
  private void partitionNetwork(List<TestReplica> processes) {
    Set<TestReplica> side = new HashSet<>();
    for (TestReplica process : processes) {
      List<TestReplica> twins = cluster.listProcesses(process.getReplicaId());
      if (twins.size() > 1 ? twins.indexOf(process) == 0 : random.nextBoolean()) {
        side.add(process);
      }
    }
    boolean oneWay = random.nextInt(4) == 0;
    cluster
        .getNetwork()
        .blockLinks(
            (sender, receiver) ->
                side.contains(sender) != side.contains(receiver)
                    && (!oneWay || side.contains(sender)));
  }

  private void stopProcess(TestReplica process) {
    TestDisk disk =
        random.nextBoolean() ? cluster.cutPower(process) : cluster.crashReplica(process);
    if (cluster.getChecker().isFaulty(process.getReplicaId())) {
      int recordCount = disk.getRecords().size();
      disk = disk.copyPrefix(random.nextInt(4) == 0 ? 0 : random.nextInt(recordCount + 1));
    }
    stoppedProcesses.add(new StoppedProcess(process.getReplicaId(), disk));
  }

  private void restartStoppedProcesses() {
    stoppedProcesses.forEach(process -> startProcess(process.replicaId(), process.disk()));
    stoppedProcesses.clear();
  }

  private void changeEpoch(TestReplica observer) {
    if (observer.getTip().nextConfiguration().epoch() == decidedEpoch) {
      Configuration next = drawConfiguration(++decidedEpoch);
      startNewVoters(next);
      cluster.decideConfiguration(next);
    }
  }

  private void startNewVoters(Configuration configuration) {
    for (Voter voter : configuration.voters()) {
      int replicaId = TestKeys.getReplicaId(voter.getIdentityKey());
      if (!startedIds.add(replicaId)) {
        continue;
      }
      if (replicaId >= CORRECT_REPLICA_COUNT) {
        cluster.getChecker().markFaulty(replicaId);
        if (random.nextInt(3) > 0) {
          startProcess(replicaId, TestDisk.createFormatted());
        }
      }
      startProcess(replicaId, TestDisk.createFormatted());
    }
  }

  private void startProcess(int replicaId, TestDisk disk) {
    TestReplica process = cluster.startReplica(replicaId, disk);
    if (cluster.getChecker().isFaulty(replicaId) && random.nextInt(3) == 0) {
      process.setOutputFilter(new MessageForger(cluster, process));
    }
  }

  private Configuration drawConfiguration(long epoch) {
    int voterCount = VOTER_COUNTS[random.nextInt(VOTER_COUNTS.length)];
    int faultyCount = Configuration.computeFaultTolerance(voterCount);
    List<Integer> replicaIds = drawIds(0, voterCount - faultyCount + 1, voterCount - faultyCount);
    replicaIds.addAll(drawIds(CORRECT_REPLICA_COUNT, FAULTY_REPLICA_COUNT, faultyCount));
    Collections.shuffle(replicaIds, random);
    return TestKeys.createConfiguration(epoch, replicaIds)
        .withFirstLeaderIndex(random.nextInt(voterCount));
  }

  private List<Integer> drawIds(int firstId, int candidateCount, int count) {
    List<Integer> ids =
        new ArrayList<>(IntStream.range(firstId, firstId + candidateCount).boxed().toList());
    Collections.shuffle(ids, random);
    return new ArrayList<>(ids.subList(0, count));
  }
}
