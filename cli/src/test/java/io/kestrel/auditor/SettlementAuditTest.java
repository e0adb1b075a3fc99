package io.kestrel.auditor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.entry.Returns;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.server.export.LedgerCsvWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Audits what execution leaves to the home voters: marks, co-signatures and the facts of returns.
 */
class SettlementAuditTest {
  private final SampleLedger sample = new SampleLedger();
  private long nextId;
  @TempDir private Path directory;

  @Test
  void acceptsAndExportsEveryKindOfEntry() throws IOException {
    Transfer payment = createPayment(100);
    TransferEntry original = sample.addTransfer(payment);
    TransferEntry first = sample.addTransfer(createReturn(60, original, null));
    TransferEntry second = sample.addTransfer(createReturn(60, original, first));
    sample.addTransfer(createReturn(40, original, second));
    sample.addTransfer(createReturn(1, original, null), 1);
    sample.addTransfer(createPayment(100).withAlternateId(payment.id()), 1);
    sample.addTransfer(Transfer.createCancellation(createId(), createId()));
    sample.addTransfer(Transfer.createMigration(createId(), KeyPolicy.UETR_ONLY));
    sample.addTransfer(Transfer.createGroup(createId(), createGroup()));
    sample.addTransfer(addReservation().createCommit(11, createId(), 3));
    sample.addTransfer(addReservation().createRejection(13, createId()));
    addReservation();
    sample.advanceTime(1);

    assertThat(auditLedger().ledgerSize()).isEqualTo(17);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    LedgerCsvWriter writer = new LedgerCsvWriter(sample.genesis, output, false);
    for (byte[] entry : sample.entries) {
      writer.writeEntry(entry);
    }
    writer.flush();
    List<String[]> rows =
        output
            .toString(StandardCharsets.UTF_8)
            .lines()
            .skip(2)
            .map(line -> line.split(",", -1))
            .toList();
    assertThat(rows)
        .allMatch(cells -> cells.length == 14)
        .map(cells -> cells[1] + " " + cells[5] + " " + cells[13].split(" ", -1)[0])
        .containsExactly(
            "transfer ok ",
            "transfer ok return",
            "transfer return_exceeds_original return",
            "transfer ok return",
            "transfer return_conflict return",
            "transfer duplicate_alternate_id payment",
            "transfer cancelled cancellation",
            "transfer key_policy_set migration",
            "transfer group_settled group",
            "transfer ok leg",
            "transfer reserved reservation",
            "transfer ok commit",
            "transfer reserved reservation",
            "transfer rejected rejection",
            "transfer reserved reservation",
            "expiry expired expiry");
    assertThat(rows.getLast()[13]).contains("reservation_position=15", "reserved_amount=5");
    assertThat(rows.get(9)[7]).as("the leg's transfer_id").isEmpty();
  }

  @Test
  void withholdsAGroupWhoseLegsAreNotStoredYet() {
    sample.addTransfer(Transfer.createGroup(createId(), createGroup()));
    List<Long> positions = new ArrayList<>();
    CrashTailFilter filter = new CrashTailFilter(0, 0, (position, _) -> positions.add(position));

    filter.visitEntry(0, sample.entries.get(0));
    filter.visitEntry(1, sample.entries.get(1));
    assertThat(positions).containsExactly(0L);
    filter.visitEntry(2, sample.entries.get(2));
    assertThat(positions).containsExactly(0L, 1L, 2L);
  }

  @Test
  void findsAnAlternateIdThatIsRecordedTwice() {
    UUID id = sample.addTransfer(createPayment(1)).transfer().id();
    sample.addTransfer(createPayment(1).withAlternateId(id));
    assertFinding(2, "also at position=1");
  }

  @Test
  void findsADuplicateOfAKeyThatIsRecordedOnlyLater() {
    Transfer later = createPayment(1);
    sample.addTransfer(createPayment(1).withAlternateId(later.id()), 1);
    sample.addTransfer(later);
    assertFinding(1, "no earlier entry records");
  }

  @Test
  void findsAForgedCoSignature() {
    PublicKey key = sample.genesis.getOperators().keys().getFirst();
    sample.addTransfer(
        Transfer.createGroup(
            createId(),
            createGroup()
                .withCoSignature(
                    new Group.CoSignature(1, key, Signature.fromBytes(new byte[Signature.SIZE])))));
    assertFinding(1, "co-signature");
  }

  @ParameterizedTest
  @CsvSource({
    "1, 200, 1, 60, does not reverse",
    "2, 100, 0, 0, does not reverse",
    "99999, 100, 0, 0, does not reverse",
    "1, 100, 1, 0, no earlier entry records",
    "1, 100, 2, 60, no earlier entry records",
    "1, 100, 0, 0, also at position=9002"
  })
  void findsAReturnThatMisstatesEarlierEntries(
      long originalPosition,
      long originalAmount,
      int returnIndex,
      long returnedAmount,
      String reason) {
    TransferEntry original = sample.addTransfer(createPayment(100));
    // The original's digest must come from the temporary file.
    for (int count = 0; count < 9; count++) {
      sample.addTransfers(1000);
    }
    sample.addTransfer(createReturn(60, original, null));
    sample.addTransfer(
        createReturn(60, original, null)
            .withAction(
                new Action.Return(originalPosition, originalAmount, returnIndex, returnedAmount)));
    assertFinding(9003, reason);
  }

  private void assertFinding(long position, String reason) {
    SuffixAudits.assertFinding(sample, position);
    assertThatThrownBy(this::auditLedger)
        .isInstanceOfSatisfying(
            AuditFailure.class,
            failure -> {
              assertThat(failure.getFinding().position()).isEqualTo(position);
              assertThat(failure.getFinding().reason()).contains(reason);
            });
  }

  private AuditReport auditLedger() throws IOException {
    try (AuditDirectory files = AuditDirectory.createTemporary(directory);
        LedgerAuditor auditor = new LedgerAuditor(sample.genesis, List.of(), files, directory)) {
      sample.entries.forEach(auditor::addEntry);
      AuditReport report = auditor.finish();
      SuffixAudits.auditSuffix(sample, 0);
      SuffixAudits.auditSuffix(sample, sample.entries.size() - 1);
      return report;
    }
  }

  private TransferEntry addReservation() {
    return sample.addTransfer(
        createPayment(5).withAction(new Action.Reservation(SampleLedger.TIMESTAMP_MILLIS)));
  }

  private static Group createGroup() {
    return new Group(
        Long.MAX_VALUE, List.of(new Group.Leg(3, 4, 5, "EUR", new byte[0])), List.of());
  }

  private Transfer createPayment(long amount) {
    return new Transfer(createId(), 1, 2, amount, "EUR", new byte[0]);
  }

  private Transfer createReturn(
      long amount, TransferEntry original, @Nullable TransferEntry previous) {
    return Returns.createReturn(createId(), amount, new byte[0], 1, original, previous);
  }

  private UUID createId() {
    return new UUID(1, nextId++);
  }
}
