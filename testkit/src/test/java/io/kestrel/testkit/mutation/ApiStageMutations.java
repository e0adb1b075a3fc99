package io.kestrel.testkit.mutation;

import java.util.List;

/** Bugs that need a lag between the API and another stage. */
final class ApiStageMutations {
  private ApiStageMutations() {}

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "api stage: the index is read before ordering",
            "core.api.submission.TransferLookups",
            "if (beforeMillis == 0) {",
            """
            if (beforeMillis > 0) {
              findPositions(call, keys, positions -> steps.ordering.ask(call, 0,
                  ordering -> ordering.findAbsenceCandidates(keys, beforeMillis),
                  late -> replyWithStatuses(call, positions, listAbsentIds(keys, positions, late))));
            } else if (beforeMillis == 0) {\
            """,
            Detector.create("simulator.ApiLagTest", "asksOrderingBeforeTheIndex"),
            "absences of a certified transfer"),
        new Mutation(
            "api stage: progress is confirmed from the view alone",
            "core.api.read.ProgressReads",
            "var _ = state.requireConfiguration();",
            "signAfterExecution(call, session, nonce, state.getExecutedHeight());",
            Detector.create("simulator.ApiLagTest", "confirmsNoProgressWhileOrderingIsStalled"),
            "BEHIND"),
        new Mutation(
            "api stage: a command is rejected because it has just executed",
            "core.api.operator.OperatorCommands",
            "if (!hasJustExecuted) {",
            "if (true) {",
            Detector.create(
                "simulator.ApiLagTest", "commandThatExecutesDuringItsCheckGetsItsEntry"),
            "answer with the entry"),
        new Mutation(
            "api stage: the status of a stalled ordering stage stays valid",
            "core.api.call.ExecutedState",
            "return silentTickCount == MAX_SILENT_TICKS;",
            "return false;",
            Detector.create(
                "simulator.ApiLagTest", "refusesWritesAndServesReadsWhileOrderingIsStalled"),
            "pushed refusal"));
  }
}
