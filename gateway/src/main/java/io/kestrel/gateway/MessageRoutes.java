package io.kestrel.gateway;

import static java.net.HttpURLConnection.HTTP_ACCEPTED;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_GATEWAY_TIMEOUT;
import static java.net.HttpURLConnection.HTTP_GONE;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.kestrel.command.CommandFailure;
import io.kestrel.paymentfiles.FileOptions;
import io.kestrel.paymentfiles.MessageService;
import io.kestrel.paymentfiles.iso20022.TransactionStatus;
import io.kestrel.protocol.transfer.Action;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The calls that take an ISO 20022 message, and answer with a pacs.002. Thread-safe. */
final class MessageRoutes {
  private static final int HTTP_MULTI_STATUS = 207;
  private static final String RESERVATION_PARAMETER = "reserve_for_ms";
  private static final String CONFIRMATION_PARAMETER = "confirm_new";

  private final MessageService service;
  private final BodyReader bodyReader;
  private final SubmissionRoutes submissions;
  private final ResponseWriter responseWriter;
  private final GatewayMetrics metrics;
  private final ConcurrencyLimit openLookups =
      new ConcurrencyLimit("open look-ups of original payments", 2048);

  MessageRoutes(
      MessageService service,
      BodyReader bodyReader,
      SubmissionRoutes submissions,
      ResponseWriter responseWriter,
      GatewayMetrics metrics) {
    this.service = service;
    this.bodyReader = bodyReader;
    this.submissions = submissions;
    this.responseWriter = responseWriter;
    this.metrics = metrics;
  }

  List<Route> listRoutes() {
    return List.of(
        Route.create(
            "POST",
            "/v1/iso20022",
            call -> answerMessage(call, /* isMatch= */ false),
            RESERVATION_PARAMETER,
            CONFIRMATION_PARAMETER),
        Route.create(
            "POST", "/v1/iso20022/match", call -> answerMessage(call, /* isMatch= */ true)));
  }

  private Response answerMessage(HttpCall call, boolean isMatch)
      throws IOException, InterruptedException {
    long reservationMillis =
        call.getNumber(RESERVATION_PARAMETER, 1, Action.Reservation.MAX_DURATION_MILLIS, 0);
    FileOptions options =
        FileOptions.createForMessage(
            isMatch,
            reservationMillis == 0 ? null : Duration.ofMillis(reservationMillis),
            call.getNumber(CONFIRMATION_PARAMETER, 0, 1, 0) == 1);
    MessageService.Message message =
        bodyReader.parseBody(call, body -> new MessageService.Message(body, options));
    // The limit may have been reached while the body arrived.
    responseWriter.requireCapacity();
    try (var _ = submissions.reserveTransfers(message.getTransactionCount());
        var _ = openLookups.reserveUnits(message.getConcurrentReadCount())) {
      return executeMessage(message);
    } catch (CompletionException exception) {
      throw HttpError.convertFailure(exception);
    } catch (CommandFailure failure) {
      throw new HttpError(HTTP_FORBIDDEN, "not_migrated", String.valueOf(failure.getMessage()));
    }
  }

  private Response executeMessage(MessageService.Message message)
      throws IOException, InterruptedException {
    Set<Integer> outcomeStatuses = ConcurrentHashMap.newKeySet();
    long startNanos = System.nanoTime();
    metrics.startSubmission(message.getTransactionCount());
    try {
      MessageService.Answer answer =
          service.answerMessage(
              message,
              outcome -> {
                metrics.countOutcome(outcome);
                outcomeStatuses.add(SubmissionRoutes.selectStatus(outcome));
              });
      Set<Integer> callStatuses =
          outcomeStatuses.isEmpty()
              ? answer.readErrorCodes().stream()
                  .map(HttpError::selectStatus)
                  .collect(Collectors.toSet())
              : outcomeStatuses;
      return Response.createXml(selectStatus(answer.states(), callStatuses), answer.report());
    } finally {
      metrics.finishSubmission(message.getTransactionCount(), System.nanoTime() - startNanos);
    }
  }

  /**
   * A message with a pending transaction must be repeated. It has a refusal's status only if that
   * applies to all of its submissions or, if it made none, to all of its failed reads.
   */
  static int selectStatus(Set<TransactionStatus.State> states, Set<Integer> callStatuses) {
    if (states.contains(TransactionStatus.State.PENDING)) {
      return Stream.of(HTTP_FORBIDDEN, HttpError.HTTP_TOO_MANY_REQUESTS, HTTP_UNAVAILABLE)
          .filter(status -> callStatuses.equals(Set.of(status)))
          .findAny()
          .orElse(HTTP_GATEWAY_TIMEOUT);
    }
    int[] statuses = states.stream().mapToInt(MessageRoutes::selectStatus).distinct().toArray();
    return statuses.length == 1 ? statuses[0] : HTTP_MULTI_STATUS;
  }

  private static int selectStatus(TransactionStatus.State state) {
    return switch (state) {
      case SETTLED, RELEASED, STORED -> HTTP_OK;
      case RESERVED, NOT_CREDITED -> HTTP_ACCEPTED;
      case PARTLY_SETTLED -> HTTP_MULTI_STATUS;
      case REFUSED, HELD, UNRESOLVED -> HTTP_BAD_REQUEST;
      case NOT_RECORDED -> HTTP_NOT_FOUND;
      case CONFLICT, STILL_RESERVED, NOT_RELEASED -> HTTP_CONFLICT;
      case CANCELLED -> HTTP_GONE;
      case FAILED -> SubmissionRoutes.HTTP_UNPROCESSABLE;
      case PENDING -> HTTP_GATEWAY_TIMEOUT;
    };
  }
}
