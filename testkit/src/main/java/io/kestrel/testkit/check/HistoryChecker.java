package io.kestrel.testkit.check;

import io.kestrel.testkit.history.RunRecord;
import java.util.List;

/**
 * Checks the clients' record against the replicas' ledgers. It uses none of the replicas' logic,
 * and takes time linear in the number of rows, apart from sorting.
 */
public final class HistoryChecker {
  private HistoryChecker() {}

  public static List<Violation> findViolations(RunRecord run) {
    ViolationList violations = new ViolationList();
    TransferIndex index = LedgerChecks.checkUniqueIds(run.ledger(), violations);
    LedgerChecks.checkPositions(run.ledger(), violations);
    LedgerChecks.checkEpochs(run, violations);
    ReplicaChecks.checkAgreement(run, violations);
    ReplicaChecks.checkRecovery(run, violations);
    new SubmissionCheck(run, index, violations).checkSubmissions();
    ReadChecks.checkAnswers(run, index, violations);
    ReadChecks.checkMonotonicity(run, violations);
    ReadChecks.checkFreshness(run, violations);
    new SettlementCheck(run.ledger(), violations).checkEntries();
    new BalanceCheck(run, violations).replayLedger();
    AvailabilityCheck.checkOutages(run, violations);
    return violations.toList();
  }
}
