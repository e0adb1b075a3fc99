package io.kestrel.cli.gateway;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_GATEWAY_TIMEOUT;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.kestrel.cli.client.OutcomeView;
import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The calls that submit transfers. Thread-safe. */
final class SubmissionRoutes {
  private static final int HTTP_UNPROCESSABLE = 422;

  record BatchResult(int settledCount, List<OutcomeView> outcomes) {}

  private final BankClient bank;
  private final GatewayMetrics metrics;

  /** As many as a replica's pool holds for one bank. */
  private final ConcurrencyLimit openTransfers = new ConcurrencyLimit("open transfers", 32_768);

  private final ConcurrencyLimit bodyBytes =
      new ConcurrencyLimit("bytes of bodies being read", 16 * HttpCall.MAX_BODY_BYTES);

  SubmissionRoutes(BankClient bank, GatewayMetrics metrics) {
    this.metrics = metrics;
    this.bank = bank;
  }

  List<Route> listRoutes() {
    return List.of(
        Route.create("POST", "/v1/transfers", this::submitTransfer),
        Route.create("POST", "/v1/batches", this::submitBatch));
  }

  private Response submitTransfer(HttpCall call) throws IOException {
    Transfer transfer = parseBody(call, TransferParser::parseTransfer);
    Outcome outcome = submitAll(List.of(transfer)).getFirst();
    return Response.createJson(selectStatus(outcome), OutcomeView.create(transfer.id(), outcome));
  }

  private Response submitBatch(HttpCall call) throws IOException {
    List<Transfer> transfers = parseBody(call, TransferParser::parseBatch);
    List<OutcomeView> views = new ArrayList<>();
    int settledCount = 0;
    for (Outcome outcome : submitAll(transfers)) {
      views.add(OutcomeView.create(transfers.get(views.size()).id(), outcome));
      settledCount += selectStatus(outcome) == HTTP_OK ? 1 : 0;
    }
    return Response.createJson(HTTP_OK, new BatchResult(settledCount, views));
  }

  private <T> T parseBody(HttpCall call, Function<byte[], T> parser) throws IOException {
    try (var _ = bodyBytes.reserveUnits(call.getMaxBodyBytes())) {
      return parser.apply(call.readBody());
    }
  }

  private List<Outcome> submitAll(List<Transfer> transfers) {
    try (var _ = openTransfers.reserveUnits(transfers.size())) {
      long startNanos = System.nanoTime();
      metrics.startSubmission(transfers.size());
      List<CompletableFuture<Outcome>> futures = transfers.stream().map(bank::submit).toList();
      List<Outcome> outcomes = futures.stream().map(CompletableFuture::join).toList();
      metrics.finishSubmission(outcomes, System.nanoTime() - startNanos);
      return outcomes;
    }
  }

  /** Only moved money is a success, so a caller that checks nothing but the status is safe. */
  static int selectStatus(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Saved(TransferReceipt receipt) ->
          receipt.getResult() == ResultCode.OK ? HTTP_OK : HTTP_UNPROCESSABLE;
      case Outcome.Conflict _ -> HTTP_CONFLICT;
      case Outcome.Refused(ErrorCode code, _) ->
          code == ErrorCode.DEADLINE_EXCEEDED ? HTTP_UNAVAILABLE : HttpError.selectStatus(code);
      case Outcome.Unknown _ -> HTTP_GATEWAY_TIMEOUT;
    };
  }
}
