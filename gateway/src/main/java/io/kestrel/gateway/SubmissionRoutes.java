package io.kestrel.gateway;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_GATEWAY_TIMEOUT;
import static java.net.HttpURLConnection.HTTP_GONE;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.PaymentIdentifier;
import io.kestrel.command.PaymentKeySelector;
import io.kestrel.command.view.OutcomeView;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.ResultCode;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** The calls that submit and cancel transfers. Thread-safe. */
final class SubmissionRoutes {
  private static final int MAX_OPEN_TRANSFER_COUNT = 32_768;
  static final int HTTP_UNPROCESSABLE = 422;

  record BatchResult(int settledCount, List<OutcomeView> outcomes) {}

  /** What a response needs of an outcome, whose receipt can retain 256 KiB of entries. */
  private record Answer(int status, OutcomeView view) {}

  private final PaymentKeySelector keySelector;
  private final BodyReader bodyReader;
  private final ResponseWriter responseWriter;
  private final GatewayMetrics metrics;

  /** As many as a replica's pool holds for one bank. */
  private final ConcurrencyLimit openTransfers =
      new ConcurrencyLimit("open transfers", MAX_OPEN_TRANSFER_COUNT);

  SubmissionRoutes(
      BankClient bank,
      GatewayMetrics metrics,
      BodyReader bodyReader,
      ResponseWriter responseWriter) {
    this.bodyReader = bodyReader;
    this.responseWriter = responseWriter;
    this.metrics = metrics;
    this.keySelector = new PaymentKeySelector(bank, HttpError::awaitAnswer);
  }

  List<Route> listRoutes() {
    return List.of(
        Route.create("POST", "/v1/transfers", this::submitTransfer),
        Route.create("POST", "/v1/batches", this::submitBatch),
        Route.create("POST", "/v1/cancellations", this::cancelTransfer));
  }

  private Response submitTransfer(HttpCall call) throws IOException, InterruptedException {
    Answer answer =
        submitPayments(List.of(bodyReader.parseBody(call, TransferParser::parseTransfer)))
            .getFirst();
    return Response.createJson(answer.status(), answer.view());
  }

  private Response submitBatch(HttpCall call) throws IOException, InterruptedException {
    List<Answer> answers = submitPayments(bodyReader.parseBody(call, TransferParser::parseBatch));
    int settledCount = (int) answers.stream().filter(answer -> answer.status() == HTTP_OK).count();
    return Response.createJson(
        HTTP_OK, new BatchResult(settledCount, answers.stream().map(Answer::view).toList()));
  }

  /** Only a payment that will never be paid gets 200, so the status alone is safe to act on. */
  private Response cancelTransfer(HttpCall call) throws IOException, InterruptedException {
    PaymentIdentifier identifier = bodyReader.parseBody(call, TransferParser::parseCancellation);
    responseWriter.requireCapacity();
    try (var _ = openTransfers.reserveUnits(1)) {
      Outcome outcome = keySelector.cancelPayment(identifier);
      int savedStatus = PaymentKeySelector.isNeverPaid(outcome) ? HTTP_OK : HTTP_CONFLICT;
      return Response.createJson(
          outcome instanceof Outcome.Saved ? savedStatus : selectStatus(outcome),
          OutcomeView.createForCancellation(identifier.keys().id(), outcome));
    }
  }

  CompletableFuture<Outcome> submitPayment(TransferParser.Payment payment) {
    return keySelector.submitPayment(
        payment.identifier(), client -> client.submit(payment.transfer()));
  }

  ConcurrencyLimit.Reservation reserveTransfers(int transferCount) {
    if (transferCount > MAX_OPEN_TRANSFER_COUNT) {
      throw new HttpError(
          HTTP_ENTITY_TOO_LARGE,
          "too_large",
          "the body has %d transactions, over the limit of %d; split it"
              .formatted(transferCount, MAX_OPEN_TRANSFER_COUNT));
    }
    return openTransfers.reserveUnits(transferCount);
  }

  /** Answers a call that succeeds with {@code expectedResult}. */
  Response awaitOutcome(UUID id, CompletableFuture<Outcome> submission, ResultCode expectedResult) {
    long startNanos = System.nanoTime();
    metrics.startSubmission(1);
    try {
      Outcome outcome = HttpError.awaitAnswer(submission);
      metrics.countOutcome(outcome);
      boolean hasSucceeded =
          outcome instanceof Outcome.Saved saved && saved.receipt().getResult() == expectedResult;
      return Response.createJson(
          hasSucceeded ? HTTP_OK : selectStatus(outcome), OutcomeView.create(id, outcome));
    } finally {
      metrics.finishSubmission(1, System.nanoTime() - startNanos);
    }
  }

  /** The payments count as open while they wait for the bank's key policy. */
  private List<Answer> submitPayments(List<TransferParser.Payment> payments) {
    int transferCount = payments.size();
    // The limit may have been reached while the body arrived.
    responseWriter.requireCapacity();
    try (var _ = openTransfers.reserveUnits(transferCount)) {
      long startNanos = System.nanoTime();
      metrics.startSubmission(transferCount);
      try {
        return keySelector.submitPayments(payments.stream().map(this::createStep).toList()).join();
      } finally {
        metrics.finishSubmission(transferCount, System.nanoTime() - startNanos);
      }
    }
  }

  private PaymentKeySelector.Payment<Answer> createStep(TransferParser.Payment payment) {
    return new PaymentKeySelector.Payment<>(
        payment.identifier(),
        client -> client.submit(payment.transfer()),
        outcome -> createAnswer(payment, outcome));
  }

  private Answer createAnswer(TransferParser.Payment payment, Outcome outcome) {
    metrics.countOutcome(outcome);
    return new Answer(selectStatus(outcome), OutcomeView.create(payment.transfer().id(), outcome));
  }

  /** Only moved money is a success, so a caller that checks nothing but the status is safe. */
  static int selectStatus(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Saved(TransferReceipt receipt) ->
          switch (receipt.getResult()) {
            case OK -> HTTP_OK;
            // The next step after 422 is a new ID, but the bank may have paid this one in another
            // way.
            case CANCELLED -> HTTP_GONE;
            default -> HTTP_UNPROCESSABLE;
          };
      case Outcome.Conflict _ -> HTTP_CONFLICT;
      case Outcome.Refused(ErrorCode code, _) ->
          code == ErrorCode.DEADLINE_EXCEEDED ? HTTP_UNAVAILABLE : HttpError.selectStatus(code);
      case Outcome.Unknown _ -> HTTP_GATEWAY_TIMEOUT;
    };
  }
}
