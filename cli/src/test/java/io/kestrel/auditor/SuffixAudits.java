package io.kestrel.auditor;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.ledger.EntryReplayer;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.merkle.MerkleFrontier;
import java.util.List;

/** Audits a sample ledger as a recovery does. */
final class SuffixAudits {
  private SuffixAudits() {}

  /** Trusts the state after the last whole request within {@code maxTrustedSize}. */
  static void auditSuffix(SampleLedger sample, long maxTrustedSize) {
    EntryReplayer replayer = new EntryReplayer(sample.genesis, Ed25519.INSTANCE);
    MerkleFrontier frontier = new MerkleFrontier();
    Snapshot trusted =
        Snapshot.createWithoutChains(0, frontier.copy(), replayer.getLedger().captureSnapshot());
    for (byte[] entry : sample.entries.subList(0, (int) maxTrustedSize)) {
      var _ = replayer.replayEntry(entry);
      frontier.append(entry);
      if (!replayer.isInsideRequest()) {
        trusted =
            Snapshot.createWithoutChains(
                0, frontier.copy(), replayer.getLedger().captureSnapshot());
      }
    }
    int trustedSize = (int) trusted.frontier().getSize();
    SuffixAudit audit = new SuffixAudit(sample.genesis, trusted);
    sample.entries.stream().skip(trustedSize).forEach(audit::addEntry);
    for (int position = 0; position < trustedSize; position++) {
      audit.compareEarlierEntry(position, sample.entries.get(position));
    }
    List<Finding> keyFindings = audit.finishAudit();
    if (!keyFindings.isEmpty()) {
      throw new VerificationException(keyFindings.toString());
    }
  }

  /** Checks that the audit fails, with all entries below {@code position} trusted and with none. */
  static void assertFinding(SampleLedger sample, long position) {
    for (long trustedSize : List.of(0L, position)) {
      assertThatThrownBy(() -> auditSuffix(sample, trustedSize))
          .isInstanceOf(VerificationException.class);
    }
  }
}
