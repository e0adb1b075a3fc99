package io.kestrel.gateway;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;

import io.kestrel.client.message.Inbox;
import io.kestrel.client.message.InboxItem;
import io.kestrel.client.message.Messenger;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.paymentfiles.DeliveredMessage;
import io.kestrel.paymentfiles.InboxItemView;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** The calls that read the bank's inbox. Thread-safe. */
final class InboxRoutes implements AutoCloseable {
  private static final int DEFAULT_COUNT = 256;
  private static final int MAX_WAIT_SECONDS = 30;

  /** Opens a further connection with the gateway's profile. */
  interface ConnectionFactory {
    ProfileConnection openConnection() throws IOException;
  }

  private final ConnectionFactory connectionFactory;
  private final Messenger messenger;
  private final int recoveryCount;
  private final ConcurrencyLimit openCalls = new ConcurrencyLimit("open calls of the inbox", 16);

  // Guarded by this. A connection has one feed per bank, and the gateway's own serves /v1/feed.
  private @Nullable ProfileConnection connection;
  private @Nullable Inbox inbox;

  InboxRoutes(ConnectionFactory connectionFactory, Messenger messenger, int recoveryCount) {
    this.connectionFactory = connectionFactory;
    this.messenger = messenger;
    this.recoveryCount = recoveryCount;
  }

  List<Route> listRoutes() {
    return List.of(
        Route.create(
            "GET",
            "/v1/inbox",
            this::readPage,
            "from",
            "count",
            "wait_seconds",
            HttpCall.RECOVERY_COUNT),
        Route.create("GET", "/v1/inbox/{position}", this::readItem, HttpCall.RECOVERY_COUNT));
  }

  private Response readPage(HttpCall call) throws IOException, InterruptedException {
    long position = call.getNumber("from", 0, Long.MAX_VALUE, 0);
    int maxCount = (int) call.getNumber("count", 1, Inbox.MAX_PAGE_COUNT, DEFAULT_COUNT);
    Duration wait = Duration.ofSeconds(call.getNumber("wait_seconds", 0, MAX_WAIT_SECONDS, 0));
    try (var _ = openCalls.reserveUnits(1)) {
      return Response.createJson(
          HTTP_OK,
          InboxItemView.Page.create(
              openInbox().readPage(position, call.getRecoveryCount(), maxCount, wait)));
    } catch (CompletionException exception) {
      throw HttpError.convertFailure(exception);
    }
  }

  private Response readItem(HttpCall call) throws IOException, InterruptedException {
    long position = call.getNumber("position");
    try (var _ = openCalls.reserveUnits(1)) {
      InboxItem item =
          openInbox()
              .findItem(position, call.getRecoveryCount())
              .orElseThrow(
                  () ->
                      new HttpError(
                          HTTP_NOT_FOUND,
                          "not_found",
                          "position=%d, expected that of an item of the inbox"
                              .formatted(position)));
      return Response.createJson(HTTP_OK, InboxItemView.create(item, recoveryCount));
    } catch (CompletionException exception) {
      throw HttpError.convertFailure(exception);
    }
  }

  private synchronized Inbox openInbox() throws IOException {
    if (inbox == null) {
      connection = connection == null ? connectionFactory.openConnection() : connection;
      inbox = DeliveredMessage.openInbox(connection, messenger);
    }
    return inbox;
  }

  @Override
  public synchronized void close() {
    if (connection != null) {
      connection.close();
    }
  }
}
