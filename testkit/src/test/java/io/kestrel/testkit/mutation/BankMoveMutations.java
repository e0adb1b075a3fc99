package io.kestrel.testkit.mutation;

import java.util.List;

/** The injected bugs in the move of a bank. */
final class BankMoveMutations {
  private BankMoveMutations() {}

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "move: a request of an earlier home generation executes",
            "ledger.LedgerReader",
            "request.getHomeGeneration() < bank.homeGeneration()",
            "request.clusterId() != bank.homeClusterId()",
            Detector.create(
                "simulator.BankMoveTest",
                "dropsARequestThatExecutesAfterItsBankHasMovedAwayAndBack"),
            "P4"),
        new Mutation(
            "move: the keys of a void request mark its retry",
            "core.admission.AdmissionPolicy",
            "!voidHeightsByBank.containsKey(header.bankId())",
            "true",
            Detector.create(
                "byzantine.RetryAfterMoveTest", "noVoterPreparesARetryThatAVoidRequestMarks"),
            "votes for the marked retry"));
  }
}
