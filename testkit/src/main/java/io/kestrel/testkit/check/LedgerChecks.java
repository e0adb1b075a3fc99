package io.kestrel.testkit.check;

import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.testkit.check.Violation.Promise;
import io.kestrel.testkit.history.EventRecord;
import io.kestrel.testkit.history.LedgerTable;
import io.kestrel.testkit.history.RunRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Checks of the ledger's own structure: positions (P2), IDs (P4) and epochs (P5). */
final class LedgerChecks {
  private static final Set<String> MEMBERSHIP_ACTIONS = Set.of("join", "leave", "replace");

  private LedgerChecks() {}

  static void checkPositions(LedgerTable ledger, ViolationList violations) {
    for (int row = 0; row < ledger.getRowCount(); row++) {
      if (ledger.getPosition(row) != row) {
        violations.addViolation(
            Promise.P2, "stored entry has position=%d, expected %d", ledger.getPosition(row), row);
      }
    }
  }

  static TransferIndex checkUniqueIds(LedgerTable ledger, ViolationList violations) {
    TransferIndex index = new TransferIndex(ledger);
    for (int row = 0; row < ledger.getRowCount(); row++) {
      int earlierRow =
          ledger.isTransfer(row) && ledger.getTransfer(row).kind().isSubmitted()
              ? index.addRow(row)
              : TransferIndex.ABSENT;
      if (earlierRow != TransferIndex.ABSENT) {
        violations.addViolation(
            Promise.P4,
            "bank=%d transfer_id=%s is recorded at positions %d and %d",
            ledger.getTransfer(row).bankId(),
            ledger.getTransfer(row).getId(),
            earlierRow,
            row);
      }
    }
    return index;
  }

  /** Every entry must name the epoch that its cluster's membership entries before it lead to. */
  static void checkEpochs(RunRecord run, ViolationList violations) {
    LedgerTable ledger = run.ledger();
    long[] epochs = new long[run.regions().size()];
    for (int row = 0; row < ledger.getRowCount(); row++) {
      int clusterId = ledger.getClusterId(row);
      if (clusterId >= epochs.length) {
        violations.addViolation(Promise.P5, "position=%d has unknown cluster=%d", row, clusterId);
        continue;
      }
      // A topology entry repeats the origin of the command that caused it, earlier in its cut.
      if (ledger.getEpoch(row) != epochs[clusterId] && ledger.getKind(row) != EntryKind.TOPOLOGY) {
        violations.addViolation(
            Promise.P5,
            "position=%d region=%s has epoch=%d, expected %d",
            row,
            run.regions().get(clusterId),
            ledger.getEpoch(row),
            epochs[clusterId]);
      }
      if (ledger.getKind(row) == EntryKind.MEMBERSHIP) {
        epochs[clusterId]++;
      }
    }
    Map<String, Integer> changeCounts = countCompletedChanges(run);
    for (int clusterId = 0; clusterId < epochs.length; clusterId++) {
      String region = run.regions().get(clusterId);
      int changeCount = changeCounts.getOrDefault(region, 0);
      if (epochs[clusterId] < changeCount) {
        violations.addViolation(
            Promise.P5,
            "region=%s has %d membership entries, expected one for each of %d completed changes",
            region,
            epochs[clusterId],
            changeCount);
      }
    }
  }

  private static Map<String, Integer> countCompletedChanges(RunRecord run) {
    Map<String, Integer> counts = new HashMap<>();
    for (EventRecord event : run.events()) {
      if (MEMBERSHIP_ACTIONS.contains(event.action()) && event.completedSeconds() != null) {
        counts.merge(String.valueOf(event.region()), 1, Integer::sum);
      }
    }
    return counts;
  }
}
