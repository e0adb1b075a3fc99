package io.kestrel.testkit.check;

import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.testkit.history.AnsweredRead;
import io.kestrel.testkit.history.AvailabilityInterval;
import io.kestrel.testkit.history.EventRecord;
import io.kestrel.testkit.history.LedgerTable;
import io.kestrel.testkit.history.ReplicaRecord;
import io.kestrel.testkit.history.RunRecord;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.history.SubmissionTable.Kind;
import io.kestrel.testkit.history.SubmissionTable.Status;
import io.kestrel.testkit.history.TransferFields;
import io.kestrel.testkit.traffic.BankDirectory;
import io.kestrel.testkit.workload.Population;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A correct record that tests alter. Bank 1 in frankfurt pays bank 2 once a second from 0 to 29 s,
 * at positions 2 to 31, each saved after 300 ms. Positions 0 and 1 are its funding and a membership
 * change.
 */
public final class SampleRun {
  static final int TRANSFER_COUNT = 30;
  static final BankDirectory BANKS =
      new BankDirectory(new Population(2, 1, List.of("EUR"), 0, 0), List.of(0.5, 0.5));

  record Row(
      long position, EntryKind kind, long epoch, ResultCode result, TransferFields transfer) {}

  public final SubmissionTable submissions =
      new SubmissionTable(
          "frankfurt", IntStream.range(0, TRANSFER_COUNT).mapToLong(i -> i * 1_000_000L).toArray());
  public final List<AnsweredRead> reads = new ArrayList<>();
  public final List<ReplicaRecord> replicas = new ArrayList<>();
  public final List<EventRecord> events = new ArrayList<>();
  final List<Row> rows = new ArrayList<>();
  final List<AvailabilityInterval> outages = new ArrayList<>();

  public SampleRun() {
    rows.add(new Row(0, EntryKind.TRANSFER, 0, ResultCode.OK, BANKS.createFundingTransfer(1)));
    rows.add(new Row(1, EntryKind.MEMBERSHIP, 0, ResultCode.OK, null));
    for (int i = 0; i < TRANSFER_COUNT; i++) {
      submissions.setSubmission(i, Kind.NEW, createTransfer(i));
      submissions.recordReceipt(i, Status.SAVED, i * 1_000_000L + 300_000, i + 2, ResultCode.OK);
      appendTransfer(createTransfer(i));
    }
    events.add(new EventRecord("replace", "frankfurt", List.of("frankfurt-1"), 1, 2.0, null));
  }

  static TransferFields createTransfer(int serial) {
    return new TransferFields(1, 7, serial, 1, 2, 100, BANKS.getCurrencyCode(1), 3);
  }

  public static ReplicaRecord createReplica(
      long size, String root, Map<String, Long> lieAttempts, String failure) {
    ReplicaRecord.ResourceUsage usage =
        new ReplicaRecord.ResourceUsage(1.5, 2, 3, 4, Map.of(), Map.of());
    return new ReplicaRecord(
        "lagos-1", "lagos", true, size, root, lieAttempts, failure, false, usage);
  }

  void appendTransfer(TransferFields transfer) {
    rows.add(new Row(rows.size(), EntryKind.TRANSFER, 1, ResultCode.OK, transfer));
  }

  public RunRecord toRecord() {
    LedgerTable ledger = new LedgerTable(rows.size());
    Map<Long, String> roots = new HashMap<>();
    for (Row row : rows) {
      if (row.kind == EntryKind.TRANSFER) {
        ledger.addTransfer(row.position, 0, row.epoch, row.result, row.transfer);
      } else {
        ledger.addEntry(row.position, row.kind, 0, row.epoch, row.result);
      }
      roots.put((long) ledger.getRowCount(), "root" + ledger.getRowCount());
    }
    List<String> regions = List.of("frankfurt", "lagos");
    return new RunRecord(
        regions, BANKS, List.of(submissions), reads, ledger, 2, roots, replicas, events, outages);
  }
}
