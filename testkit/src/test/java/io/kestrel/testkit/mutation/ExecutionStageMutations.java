package io.kestrel.testkit.mutation;

import java.util.List;

/** Bugs in the messages between the commit rule and execution. */
final class ExecutionStageMutations {
  private static final String DISPATCHER = "core.merge.CutDispatcher";
  private static final String EXECUTOR = "core.execution.CutExecutor";

  private ExecutionStageMutations() {}

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "execution stage: cuts sent beyond one that may end the network epoch",
            DISPATCHER,
            "!inFlightCuts.getLast().hasCommands()",
            "true",
            Detector.create(
                "simulator.ExecutionStageTest", "stalledExecutionSkipsTheVoidCutsAfterARetirement"),
            "void cut|P[25]: |no executed chain"),
        new Mutation(
            "execution stage: cuts from before a restore executed",
            EXECUTOR,
            "cut.restoreCount() == restoreCount",
            "true",
            createDetector("restoreDiscardsTheCutsInFlightAndEachLaterCutExecutesOnce", 7),
            "does not follow"),
        new Mutation(
            "execution stage: paused cuts outlive a restore",
            EXECUTOR,
            "waitingCuts.clear();",
            "",
            createDetector("restoreDiscardsTheCutsThatWaitForTheDisk"),
            "does not follow"),
        new Mutation(
            "execution stage: installation continues once the held cuts are sent",
            DISPATCHER,
            "new Installation(point.cut(), committedCut, onExecuted)",
            "new Installation(point.cut(), views.getExecutedCut(), onExecuted)",
            createDetector("installationWaitsForAllHeldCutsAndForNoLaterOne"),
            "to contain exactly"),
        new Mutation(
            "execution stage: a batch in flight moves in the log",
            "core.chain.ChainStore",
            "link.isPinned = true;",
            "",
            Detector.create(
                "ordering.ReplicaLogTest", "batchThatExecutionIsAboutToReadKeepsItsRecord"),
            "is damaged"));
  }

  private static Detector createDetector(String methodName, Object... arguments) {
    return Detector.create("ordering.CutDispatcherTest", methodName, arguments);
  }
}
