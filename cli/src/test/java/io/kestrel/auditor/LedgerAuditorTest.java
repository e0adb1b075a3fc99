package io.kestrel.auditor;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.transfer.TransferLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerAuditorTest {
  private final SampleLedger sample = new SampleLedger();

  @TempDir private Path directory;

  @Test
  void findsAChangeOfAnyByteOfAnyEntry() throws IOException {
    sample.addTransfers(2);
    sample.changeEpoch();
    sample.addTransfers(1);
    List<TreeHead> checkpoints = List.of(sample.computeTreeHead());
    assertThat(findFirstBad(checkpoints)).isNull();

    for (int position = 0; position < sample.entries.size(); position++) {
      byte[] entry = sample.entries.get(position);
      for (int offset = 0; offset < entry.length; offset++) {
        entry[offset] ^= 1;
        assertThat(findFirstBad(checkpoints))
            .as("position=%d offset=%d", position, offset)
            .isNotNull();
        entry[offset] ^= 1;
      }
    }
  }

  @Test
  void namesTheEarliestOfSeveralFindingsWithoutACheckpoint() throws IOException {
    for (int count = 0; count < 12; count++) {
      sample.addTransfers(1000);
    }
    flipTransferByte(11_000, TransferLayout.MIN_SIZE + 2);
    assertFinding(11_000, "result=unknown_bank");

    sample.entries.set(9000, sample.entries.get(9001));
    assertFinding(9000, "expected a further transfer");

    flipTransferByte(4500, TransferLayout.MIN_SIZE);
    assertFinding(4001, "positions 4001 to 5000 is not signed");
  }

  @Test
  void findsARepeatedTransferId() throws IOException {
    sample.addTransfers(50);
    sample.addRequest(new long[] {77, 7}, SampleLedger.TIMESTAMP_MILLIS);
    assertFinding(52, "also at position=8");
  }

  @Test
  void namesEachRepeatedTransferIdAndChecksTheRest() throws IOException {
    sample.addTransfers(50);
    sample.addRequest(new long[] {7}, SampleLedger.TIMESTAMP_MILLIS);
    sample.addRequest(new long[] {77, 9}, SampleLedger.TIMESTAMP_MILLIS);
    assertThat(runFailingAudit().getMessage())
        .containsSubsequence(
            "failed at position=51", "position=53", "every other check, up to size=54");

    sample.addRequest(new long[] {78}, SampleLedger.TIMESTAMP_MILLIS - 1);
    assertThat(runFailingAudit().getMessage())
        .containsSubsequence("failed at position=51", "position=53", "position=54", "expiryMillis")
        .doesNotContain("every other check");
  }

  @Test
  void findsARepeatedTransferIdInTemporaryFiles() throws IOException {
    sample.addTransfers(1000);
    sample.addRequest(new long[] {500, 3}, SampleLedger.TIMESTAMP_MILLIS);
    try (DuplicateFinder finder = new DuplicateFinder(directory, 1)) {
      finder.addEntries(0, sample.entries);
      KeyFindings findings = new KeyFindings();
      finder.reportFindings(findings);
      assertThat(findings.listFindings()).map(Finding::position).containsExactly(1001L, 1002L);
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void failsIfItsTemporaryFilesWereDeleted() throws IOException {
    sample.addTransfers(10);
    try (DuplicateFinder finder = new DuplicateFinder(directory, 1)) {
      finder.addEntries(0, sample.entries);
      PathUtils.cleanDirectory(directory.toFile().listFiles()[0].toPath());
      finder.addEntries(sample.entries.size(), sample.entries);

      assertThatThrownBy(() -> finder.reportFindings(new KeyFindings()))
          .hasMessageContaining("--temporary-directory");
    }
  }

  @Test
  void findsAnExpiredRequest() throws IOException {
    sample.addRequest(new long[] {1}, SampleLedger.TIMESTAMP_MILLIS - 1);
    assertFinding(1, "expiryMillis");
  }

  @Test
  void findsAnEntryOfAnEndedEpoch() throws IOException {
    sample.addTransfers(1);
    byte[] transfer = sample.entries.removeLast();
    SampleLedger changed = new SampleLedger();
    changed.changeEpoch();
    sample.entries.addAll(changed.entries.subList(1, 3));
    sample.entries.add(transfer);
    assertFinding(3, "epoch=0 is not a membership that holds");
  }

  @Test
  void findsATruncatedLedger() throws IOException {
    sample.addTransfers(2);
    List<TreeHead> checkpoints = List.of(sample.computeTreeHead());
    sample.entries.removeLast();
    assertFinding(2, "ends inside a request");
    sample.entries.removeLast();
    assertThat(findFirstBad(checkpoints))
        .isEqualTo(new Finding(1, "the ledger ends here, but a checkpoint has size=3"));
  }

  private void flipTransferByte(int position, int offsetFromTransfer) {
    byte[] entry = sample.entries.get(position);
    entry[EntryLayout.getTransferOffset(entry) + offsetFromTransfer] ^= 1;
  }

  private void assertFinding(long position, String reason) throws IOException {
    SuffixAudits.assertFinding(sample, position);
    Finding finding = requireNonNull(findFirstBad(List.of()));
    assertThat(finding.reason()).contains(reason);
    assertThat(finding.position()).isEqualTo(position);
  }

  private AuditFailure runFailingAudit() throws IOException {
    try (AuditDirectory files = AuditDirectory.createTemporary(directory);
        LedgerAuditor auditor = new LedgerAuditor(sample.genesis, List.of(), files, directory)) {
      return catchThrowableOfType(
          AuditFailure.class,
          () -> {
            sample.entries.forEach(auditor::addEntry);
            var _ = auditor.finish();
          });
    }
  }

  private @Nullable Finding findFirstBad(List<TreeHead> checkpoints) throws IOException {
    try (AuditDirectory files = AuditDirectory.createTemporary(directory);
        LedgerAuditor auditor = new LedgerAuditor(sample.genesis, checkpoints, files, directory)) {
      sample.entries.forEach(auditor::addEntry);
      assertThat(auditor.finish().ledgerRoot()).isEqualTo(sample.computeTreeHead().root());
      return null;
    } catch (AuditFailure failure) {
      return failure.getFinding();
    }
  }
}
