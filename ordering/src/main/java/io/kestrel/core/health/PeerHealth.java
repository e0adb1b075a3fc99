package io.kestrel.core.health;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The last report of one local peer, and the measurements of the connection to it. */
final class PeerHealth {
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final double DECAY_PER_SAMPLE = 0.8;

  private @Nullable HealthReport report;
  private long firstLedgerSize = Long.MAX_VALUE;
  private long arrivalNanos;
  private long roundTripNanos;
  private boolean lags;
  private boolean hasDisconnectedSinceReport;
  private double sentCount;
  private double retransmittedCount;

  void recordReport(HealthReport newReport, Progress expectedProgress, long nowNanos) {
    if (report == null) {
      firstLedgerSize = newReport.progress().ledgerSize();
    }
    report = newReport;
    arrivalNanos = nowNanos;
    hasDisconnectedSinceReport = false;
    lags = newReport.progress().isBehind(expectedProgress);
    long elapsedNanos = nowNanos - newReport.echoNanos();
    // The echo of an earlier process's time has another origin.
    if (newReport.echoNanos() != 0 && elapsedNanos >= 0 && elapsedNanos < REPORT_TIMEOUT_NANOS) {
      roundTripNanos = elapsedNanos;
    }
  }

  /** The peer's next message may come from a new process, which may have another disk. */
  void recordDisconnection() {
    hasDisconnectedSinceReport = true;
  }

  void recordPackets(HostProbe.PacketCounts counts) {
    sentCount = sentCount * DECAY_PER_SAMPLE + counts.sentCount();
    retransmittedCount = retransmittedCount * DECAY_PER_SAMPLE + counts.retransmittedCount();
  }

  HealthReport createReport(
      Diagnosis diagnosis,
      Impairment impairment,
      long lostNanos,
      Progress progress,
      long cpuPressurePercent,
      long nowNanos) {
    long echoNanos = report == null ? 0 : report.sendNanos() + nowNanos - arrivalNanos;
    return new HealthReport(
        diagnosis,
        impairment,
        lostNanos,
        progress,
        nowNanos,
        echoNanos,
        lags,
        getOutboundLossPerMillion(),
        cpuPressurePercent);
  }

  /** A hung disk soon blocks the ordering thread too, so it remains the cause of a silence. */
  Diagnosis getDiagnosis(boolean isResponsive, long nowNanos) {
    if (report != null && report.diagnosis().cause() == Cause.HUNG_DISK) {
      return report.diagnosis();
    }
    HealthReport recent = findRecentReport(nowNanos);
    return recent != null && isResponsive && !hasDisconnectedSinceReport
        ? recent.diagnosis()
        : Diagnosis.createSilent(report != null && report.diagnosis().lacksHistory());
  }

  /** Returns the ledger size of the first report, or {@link Long#MAX_VALUE} without one. */
  long getFirstLedgerSize() {
    return firstLedgerSize;
  }

  /** A voter without a recent report can take no role either. */
  boolean hasImpairment(Impairment minImpairment, long nowNanos) {
    HealthReport recent = findRecentReport(nowNanos);
    return recent == null || recent.impairment().compareTo(minImpairment) >= 0;
  }

  long getLostNanos(long nowNanos) {
    HealthReport recent = findRecentReport(nowNanos);
    return recent == null ? Long.MAX_VALUE : recent.lostNanos();
  }

  long getSyncMicros(long nowNanos) {
    HealthReport recent = findRecentReport(nowNanos);
    return recent != null && recent.diagnosis().voting()
        ? recent.diagnosis().syncMicros()
        : Long.MAX_VALUE;
  }

  long getCpuPressurePercent(long nowNanos) {
    HealthReport recent = findRecentReport(nowNanos);
    return recent == null ? 0 : recent.cpuPressurePercent();
  }

  boolean isAhead(long nowNanos) {
    HealthReport recent = findRecentReport(nowNanos);
    return recent != null && recent.receiverLags();
  }

  /** Returns the loss in the worse direction. */
  long getLossPerMillion(long nowNanos) {
    HealthReport recent = findRecentReport(nowNanos);
    return recent == null ? 0 : Math.max(recent.lossPerMillion(), getOutboundLossPerMillion());
  }

  long getRoundTripMicros() {
    return TimeUnit.NANOSECONDS.toMicros(roundTripNanos);
  }

  private @Nullable HealthReport findRecentReport(long nowNanos) {
    return nowNanos - arrivalNanos < REPORT_TIMEOUT_NANOS ? report : null;
  }

  /** Ignores one retransmission, which is a large share of an idle connection's packets. */
  private long getOutboundLossPerMillion() {
    return Math.round(
        1e6 * Math.max(0, retransmittedCount - 1) / (sentCount + retransmittedCount + 1));
  }
}
