package io.kestrel.gateway;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_GATEWAY_TIMEOUT;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.kestrel.client.KestrelException;
import io.kestrel.command.ErrorCodes;
import io.kestrel.protocol.api.ErrorCode;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** A call that ends with an error status, a stable code and a message for the caller. */
final class HttpError extends RuntimeException {
  static final int HTTP_TOO_MANY_REQUESTS = 429;
  private static final int HTTP_CALLER_DISCONNECTED = 499;

  /** A detail may quote a value of any length, and an unread response stays in memory. */
  private static final int MAX_DETAIL_LENGTH = 3_000;

  record Body(String code, String detail) {}

  private final int status;
  private final String code;

  HttpError(int status, String code, String detail) {
    this(status, code, detail, null);
  }

  private HttpError(int status, String code, String detail, @Nullable KestrelException cause) {
    super(abbreviateDetail(detail), cause, false, false);
    this.status = status;
    this.code = code;
  }

  private static String abbreviateDetail(String detail) {
    int length = detail.codePointCount(0, detail.length());
    if (length <= MAX_DETAIL_LENGTH) {
      return detail;
    }
    return detail.substring(0, detail.offsetByCodePoints(0, MAX_DETAIL_LENGTH / 2))
        + "..."
        + detail.substring(detail.offsetByCodePoints(detail.length(), -MAX_DETAIL_LENGTH / 2));
  }

  static HttpError createMalformed(String detail) {
    return new HttpError(HTTP_BAD_REQUEST, "malformed", detail);
  }

  static HttpError createOverloaded(String detail) {
    return new HttpError(
        HTTP_TOO_MANY_REQUESTS,
        "overloaded",
        detail + "; nothing was done, so repeat the call later");
  }

  /** Nobody receives this response; it only counts in the metrics. */
  static HttpError createDisconnected() {
    return new HttpError(
        HTTP_CALLER_DISCONNECTED, "disconnected", "the caller has closed its connection");
  }

  /**
   * Waits for a call of the SDK, which has its own deadline, and converts its failure. An interrupt
   * cancels the call.
   */
  static <T> T awaitAnswer(CompletableFuture<T> call) {
    try {
      call.get();
    } catch (InterruptedException _) {
      call.cancel(false);
      Thread.currentThread().interrupt();
      throw createDisconnected();
    } catch (ExecutionException _) {
      // The next step converts the failure.
    }
    return awaitUninterruptibly(call);
  }

  /** Does the same for a call that must not be cancelled, or that the SDK cannot cancel. */
  static <T> T awaitUninterruptibly(CompletableFuture<T> call) {
    try {
      return call.join();
    } catch (CompletionException exception) {
      throw convertFailure(exception);
    }
  }

  /** Returns the error for a failed call of the SDK, or {@code exception} for any other cause. */
  static RuntimeException convertFailure(CompletionException exception) {
    return switch (exception.getCause()) {
      case KestrelException cause ->
          new HttpError(
              selectStatus(cause.getCode()),
              cause.getCode().name().toLowerCase(Locale.ROOT),
              String.valueOf(cause.getMessage()),
              cause);
      case HttpError error -> error;
      case null, default -> exception;
    };
  }

  static int selectStatus(ErrorCode code) {
    return switch (code) {
      case MALFORMED -> HTTP_BAD_REQUEST;
      case NOT_FOUND -> HTTP_NOT_FOUND;
      case ID_AMBIGUOUS -> HTTP_BAD_REQUEST;
      case DAY_NOT_CLOSED, ROLLED_BACK -> HTTP_CONFLICT;
      case NOT_MIGRATED, ID_UNUSABLE -> HTTP_FORBIDDEN;
      case OVERLOADED, QUOTA_EXCEEDED -> HTTP_TOO_MANY_REQUESTS;
      case DEADLINE_EXCEEDED -> HTTP_GATEWAY_TIMEOUT;
      default -> ErrorCodes.isCallerError(code) ? HTTP_FORBIDDEN : HTTP_UNAVAILABLE;
    };
  }

  int getStatus() {
    return status;
  }

  Response toResponse() {
    return Response.createJson(status, new Body(code, String.valueOf(getMessage())));
  }
}
