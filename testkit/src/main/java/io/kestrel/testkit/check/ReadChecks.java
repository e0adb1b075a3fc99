package io.kestrel.testkit.check;

import io.kestrel.testkit.check.Violation.Promise;
import io.kestrel.testkit.history.AnsweredRead;
import io.kestrel.testkit.history.AnsweredRead.Lookup;
import io.kestrel.testkit.history.RunRecord;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.history.TransferFields;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** P3: a read returns a prefix of the ledger, and never less than its bank has already seen. */
final class ReadChecks {
  private ReadChecks() {}

  static void checkAnswers(RunRecord run, TransferIndex index, ViolationList violations) {
    for (AnsweredRead read : run.reads()) {
      String expectedRoot =
          run.rootsBySize().getOrDefault(read.ledgerSize(), "a size within the ledger");
      if (!read.ledgerRoot().equals(expectedRoot)) {
        violations.addViolation(
            Promise.P3,
            "bank=%d read ledger_root=%s at ledger_size=%d, expected %s",
            read.bankId(),
            read.ledgerRoot(),
            read.ledgerSize(),
            expectedRoot);
      }
      if (read.lookup() != null) {
        checkLookup(read, read.lookup(), index, violations);
      }
    }
  }

  static void checkMonotonicity(RunRecord run, ViolationList violations) {
    Map<Integer, ReadSequence> readsByBank = groupByBank(run, read -> read.probeProcess() == 0);
    for (SubmissionTable table : run.submissions()) {
      addReceipts(table, row -> readsByBank.get(table.getTransfer(row).bankId()));
    }
    // The processes of a probe share their stored state, and so are one client.
    Map<Integer, ReadSequence> probesByBank = groupByBank(run, read -> read.probeProcess() > 0);
    for (Map<Integer, ReadSequence> clients : List.of(readsByBank, probesByBank)) {
      for (ReadSequence sequence : clients.values()) {
        sequence.reads.forEach(
            read -> sequence.addObservation(read.completedMicros(), read.ledgerSize()));
        sequence.checkSizes(violations, "it had verified");
      }
    }
  }

  /** A probe's answer that is not stale includes the earlier receipts of its whole region. */
  static void checkFreshness(RunRecord run, ViolationList violations) {
    groupByBank(run, read -> read.probeProcess() > 0 && !read.stale())
        .forEach(
            (bankId, sequence) -> {
              for (SubmissionTable table : run.submissions()) {
                if (IntStream.range(0, table.getRowCount())
                    .anyMatch(row -> table.getTransfer(row).bankId() == bankId)) {
                  addReceipts(table, _ -> sequence);
                }
              }
              sequence.checkSizes(violations, "its region had issued a receipt at");
            });
  }

  private static Map<Integer, ReadSequence> groupByBank(
      RunRecord run, Predicate<AnsweredRead> condition) {
    return run.reads().stream()
        .filter(condition)
        .collect(
            Collectors.groupingBy(
                AnsweredRead::bankId,
                Collectors.collectingAndThen(Collectors.toList(), ReadSequence::new)));
  }

  private static void addReceipts(
      SubmissionTable table, IntFunction<@Nullable ReadSequence> findSequence) {
    for (int row = 0; row < table.getRowCount(); row++) {
      ReadSequence sequence = findSequence.apply(row);
      if (sequence != null && table.getStatus(row).hasReceipt()) {
        sequence.addObservation(table.getCompletedMicros(row), table.getPosition(row) + 1);
      }
    }
  }

  private static void checkLookup(
      AnsweredRead read, Lookup lookup, TransferIndex index, ViolationList violations) {
    TransferFields key =
        new TransferFields(read.bankId(), lookup.idHigh(), lookup.idLow(), 0, 0, 0, 0, 0);
    int row = index.findRow(key);
    long expected = row != TransferIndex.ABSENT && row < read.ledgerSize() ? row : Lookup.ABSENT;
    if (lookup.position() != expected) {
      violations.addViolation(
          Promise.P3,
          "bank=%d looked up transfer_id=%s at ledger_size=%d: position=%d, expected %d",
          read.bankId(),
          key.getId(),
          read.ledgerSize(),
          lookup.position(),
          expected);
    }
  }

  /** One bank's reads by start time, each with the largest size seen since the previous start. */
  private static final class ReadSequence {
    private final List<AnsweredRead> reads;
    private final long[] startTimes;
    private final long[] observedSizes;

    ReadSequence(List<AnsweredRead> unsorted) {
      reads =
          unsorted.stream().sorted(Comparator.comparingLong(AnsweredRead::startedMicros)).toList();
      // Start times are even and search keys odd, so a search yields the first later start.
      startTimes = reads.stream().mapToLong(read -> 2 * read.startedMicros()).toArray();
      observedSizes = new long[startTimes.length + 1];
    }

    void addObservation(long timeMicros, long ledgerSize) {
      int firstLaterRead = -Arrays.binarySearch(startTimes, 2 * timeMicros + 1) - 1;
      observedSizes[firstLaterRead] = Math.max(observedSizes[firstLaterRead], ledgerSize);
    }

    void checkSizes(ViolationList violations, String observation) {
      long minSize = 0;
      for (int i = 0; i < reads.size(); i++) {
        minSize = Math.max(minSize, observedSizes[i]);
        AnsweredRead read = reads.get(i);
        if (read.ledgerSize() < minSize) {
          violations.addViolation(
              Promise.P3,
              "bank=%d started_us=%d read ledger_size=%d after %s ledger_size=%d",
              read.bankId(),
              read.startedMicros(),
              read.ledgerSize(),
              observation,
              minSize);
        }
      }
    }
  }
}
