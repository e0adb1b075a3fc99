package io.kestrel.core.archive;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.ArchiveFindings;
import io.kestrel.core.store.DepartureEvidence;
import io.kestrel.ledger.Archive;
import io.kestrel.protocol.command.ArchivedRange;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Keeps the {@link ArchiveFindings} across restarts. Used on the execution stage. */
final class DurableFindings {
  private final ArchiveContext context;
  private ArchiveFindings findings;
  private boolean isWriting;

  DurableFindings(ArchiveContext context) {
    this.context = context;
    findings = context.storage().archives().readFindings();
  }

  /** Returns those that the ledger still names, in ascending order. */
  List<ArchivedRange> listDamagedRanges() {
    return findings.damagedRanges().stream().filter(this::isRecorded).toList();
  }

  boolean isDamaged(ArchivedRange range) {
    return findings.damagedRanges().contains(range);
  }

  boolean isRecorded(ArchivedRange range) {
    Archive archive = context.getHistory().archive();
    return archive != null && range.equals(archive.findRange(range.start()));
  }

  void setDamaged(ArchivedRange range, boolean isDamaged) {
    if (isDamaged != isDamaged(range)) {
      List<ArchivedRange> ranges =
          Stream.concat(listDamagedRanges().stream(), Stream.of(range))
              .filter(listed -> isDamaged || !listed.equals(range))
              .sorted(Comparator.comparingLong(ArchivedRange::start))
              .toList();
      findings = new ArchiveFindings(ranges, findings.departures());
      writeFindings();
    }
  }

  List<DepartureEvidence> listDepartures() {
    return findings.departures();
  }

  void setDepartures(List<DepartureEvidence> departures) {
    if (!departures.equals(findings.departures())) {
      findings = new ArchiveFindings(findings.damagedRanges(), departures);
      writeFindings();
    }
  }

  private void writeFindings() {
    if (isWriting) {
      return;
    }
    isWriting = true;
    ArchiveFindings current = findings;
    context
        .environment()
        .workers()
        .submit(
            Workers.Pool.MAINTENANCE,
            () -> {
              context.storage().archives().writeFindings(current);
              return current;
            },
            written -> {
              isWriting = false;
              if (!written.equals(findings)) {
                writeFindings();
              }
            });
  }
}
