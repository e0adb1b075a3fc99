package io.kestrel.gateway;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.URISyntaxException;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;

/** One request and its response, with blocking reads and writes for one thread. */
final class HttpExchange {
  private static final int MAX_DISCARDED_BYTES = 4 * HttpCall.MAX_BODY_BYTES;

  private final Request request;
  private final Response response;
  private final InputStream body;
  private final Runnable onRequestEnd;
  private final DisconnectWatch watch;
  private boolean isRequestEnded;

  HttpExchange(Request request, Response response, DisconnectWatch watch, Runnable onRequestEnd) {
    this.watch = watch;
    this.request = request;
    this.response = response;
    this.body = Content.Source.asInputStream(request);
    this.onRequestEnd = onRequestEnd;
  }

  String getMethod() {
    return request.getMethod();
  }

  /** Returns the path with its percent-escapes. */
  String getRawPath() {
    return String.valueOf(request.getHttpURI().getPath());
  }

  /** Returns the path and the query, or throws {@link HttpError} if they are not a valid URI. */
  URI parseTarget() {
    try {
      return new URI(request.getHttpURI().getPathQuery());
    } catch (URISyntaxException exception) {
      throw HttpError.createMalformed("invalid URL: " + exception.getMessage());
    }
  }

  @Nullable String findRequestHeader(String name) {
    return request.getHeaders().get(name);
  }

  /** Returns {@code Content-Length}, or -1 if the request has none. */
  long getContentLength() {
    return request.getLength();
  }

  /** Returns the body's next {@code maxBytes} bytes, or fewer if it ends before. */
  byte[] readBody(int maxBytes) throws IOException {
    try {
      byte[] bytes = body.readNBytes(maxBytes);
      if (bytes.length < maxBytes) {
        endRequest();
      }
      return bytes;
    } catch (IOException | RuntimeException exception) {
      endRequest();
      if (exception instanceof HttpException cause) {
        throw HttpError.createMalformed("the body is incomplete or invalid: " + cause.getReason());
      }
      throw exception;
    }
  }

  /** Closing with unread input resets the connection, and the caller never sees the response. */
  void discardBody() throws IOException {
    if (!isRequestEnded) {
      try {
        long _ = body.skip(MAX_DISCARDED_BYTES);
      } catch (RuntimeException exception) {
        throw new IOException("the body is invalid", exception);
      }
      endRequest();
    }
  }

  private void endRequest() {
    isRequestEnded = true;
    onRequestEnd.run();
    watch.startWatching();
  }

  /** Interrupts this thread if the caller disconnects before the response starts. */
  void interruptOnDisconnect() {
    watch.enableInterrupt();
  }

  void setResponseHeader(String name, String value) {
    response.getHeaders().put(name, value);
  }

  OutputStream startResponse(int status, int bodyBytes) {
    if (!watch.stopWatching()) {
      setResponseHeader("Connection", "close");
    }
    response.setStatus(status);
    setResponseHeader("Content-Length", Integer.toString(bodyBytes));
    return Content.Sink.asOutputStream(response);
  }
}
