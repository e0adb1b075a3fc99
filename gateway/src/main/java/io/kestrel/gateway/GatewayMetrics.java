package io.kestrel.gateway;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.client.Outcome;
import io.kestrel.protocol.runtime.LatencyHistogram;
import io.kestrel.support.MetricsPage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts the gateway's calls and outcomes. Thread-safe. */
final class GatewayMetrics {
  private final Map<String, Long> responseCounts = new TreeMap<>();
  private final Map<String, Long> outcomeCounts = new TreeMap<>();
  private final LatencyHistogram submissionDurations = new LatencyHistogram();
  private int openTransferCount;

  GatewayMetrics() {
    // A series that starts at 0 shows its first increase.
    List.of("settled", "failed", "conflict", "refused", "unknown")
        .forEach(name -> outcomeCounts.put(name, 0L));
  }

  synchronized void countResponse(int status) {
    responseCounts.merge(Integer.toString(status), 1L, Long::sum);
  }

  synchronized void startSubmission(int transferCount) {
    openTransferCount += transferCount;
  }

  synchronized void finishSubmission(int transferCount, long durationNanos) {
    openTransferCount -= transferCount;
    submissionDurations.addDuration(durationNanos);
  }

  synchronized void countOutcome(Outcome outcome) {
    outcomeCounts.merge(getLabel(outcome), 1L, Long::sum);
  }

  private static String getLabel(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Saved saved ->
          switch (saved.receipt().getResult()) {
            case OK, GROUP_SETTLED -> "settled";
            case RESERVED, REJECTED -> saved.receipt().getResult().getName();
            default -> "failed";
          };
      case Outcome.Conflict _ -> "conflict";
      case Outcome.Refused _ -> "refused";
      case Outcome.Unknown _ -> "unknown";
    };
  }

  synchronized Response createResponse(boolean isReady) {
    MetricsPage page = new MetricsPage();
    page.addFlag("kestrel_gateway_ready", "Whether the gateway can submit transfers.", isReady);
    page.addValues(
        "kestrel_gateway_responses_total",
        "Responses to calls under /v1/.",
        "status",
        responseCounts);
    page.addValues(
        "kestrel_gateway_transfers_total",
        "Outcomes of submitted transfers.",
        "outcome",
        outcomeCounts);
    page.addValue(
        "kestrel_gateway_open_transfers", "Transfers that await an outcome.", openTransferCount);
    page.addHistogram(
        "kestrel_gateway_submission_seconds",
        "Time from a call's submission to its last outcome.",
        submissionDurations.getTotals());
    return new Response(HTTP_OK, MetricsPage.CONTENT_TYPE, page.formatText().getBytes(UTF_8));
  }
}
