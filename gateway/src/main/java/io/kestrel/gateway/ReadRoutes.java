package io.kestrel.gateway;

import static io.kestrel.gateway.HttpError.awaitAnswer;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_NO_CONTENT;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.kestrel.client.AccountStatement;
import io.kestrel.client.BankClient;
import io.kestrel.client.DayStatement;
import io.kestrel.client.EntryReceipt;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.command.PaymentLookup;
import io.kestrel.command.view.BalanceView;
import io.kestrel.command.view.DayStatementView;
import io.kestrel.command.view.DirectoryView;
import io.kestrel.command.view.LookupView;
import io.kestrel.command.view.StatementView;
import io.kestrel.command.view.TransferView;
import io.kestrel.paymentfiles.iso20022.AccountReportWriter;
import io.kestrel.paymentfiles.iso20022.BookedEntry;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.receipt.Checkpoint;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** The calls that read the ledger. Thread-safe. */
final class ReadRoutes {
  private static final int MAX_PAGE_COUNT = SharedFeed.MAX_PAGE_COUNT;

  /** One per MiB of heap, since a receipt can retain 256 KiB of entries. */
  private static final int MAX_OPEN_READ_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 20, 128, 2048);

  private static final int DEFAULT_PAGE_COUNT = 100;
  private static final int MAX_WAIT_SECONDS = 30;

  /** A {@code PgNb} has five digits. */
  private static final int MAX_PAGE_NUMBER = 99_999;

  /** The SDK ends a page with the answer that reaches 4 MiB of large entries. */
  private static final int STATEMENT_BASE_BYTES = 5 << 20;

  /** An entry of ordinary size with its proof, its view and the copies of its JSON. */
  private static final int STATEMENT_ENTRY_BYTES = 6 << 10;

  record LedgerHead(int bankId, long ledgerSize, Hash ledgerRoot, boolean stale, long ageMs) {}

  record FeedPage(List<TransferView> entries, long nextPosition, int recoveryCount) {}

  private final BankClient bank;
  private final SharedFeed feed;
  private final ConcurrencyLimit openReads =
      new ConcurrencyLimit("open reads", MAX_OPEN_READ_COUNT);

  /** Long polls have their own limit, so that they take no other read's units. */
  private final ConcurrencyLimit openFeedCalls =
      new ConcurrencyLimit("open feed calls", MAX_OPEN_READ_COUNT);

  private final ConcurrencyLimit statementBytes =
      new ConcurrencyLimit(
          "bytes of statements being read",
          Math.clamp(Runtime.getRuntime().maxMemory() / 4, 1, Integer.MAX_VALUE));

  /** Each holds the region's whole membership history. */
  private final ConcurrencyLimit openExports = new ConcurrencyLimit("self-contained receipts", 2);

  ReadRoutes(BankClient bank) {
    this.bank = bank;
    this.feed = new SharedFeed(bank);
  }

  List<Route> listRoutes() {
    return List.of(
        createRoute("/v1/transfers/{id}", call -> describeLookup(findById(call))),
        createRoute(
            "/v1/transfers/{id}/receipt",
            call -> exportReceipt(call, findById(call)),
            "self_contained"),
        createRoute("/v1/entries/{position}", call -> describeLookup(findByPosition(call))),
        createRoute(
            "/v1/entries/{position}/receipt",
            call -> exportReceipt(call, findByPosition(call)),
            "self_contained"),
        createRoute("/v1/accounts/{account}/balance", this::readBalance, "before", "date"),
        createRoute(
            "/v1/accounts/{account}/statement",
            this::readStatement,
            "before",
            "count",
            "date",
            "from"),
        createFeedRoute("/v1/feed", this::readFeed),
        createRoute(
            "/v1/accounts/{account}/camt053", this::readCamt053, "date", "from", "page", "count"),
        createFeedRoute("/v1/camt054", this::readCamt054),
        createRoute(
            "/v1/directory",
            _ ->
                Response.createJson(
                    HTTP_OK, DirectoryView.create(awaitAnswer(bank.getDirectory())))),
        createRoute("/v1/checkpoint", _ -> readCheckpoint()));
  }

  Route createRoute(String template, Route.Handler handler, String... queryNames) {
    return createLimitedRoute(openReads, template, handler, queryNames);
  }

  private Route createFeedRoute(String template, Route.Handler handler) {
    return createLimitedRoute(
        openFeedCalls, template, handler, "from", "count", "wait_seconds", HttpCall.RECOVERY_COUNT);
  }

  private static Route createLimitedRoute(
      ConcurrencyLimit limit, String template, Route.Handler handler, String... queryNames) {
    return Route.create(
        "GET",
        template,
        call -> {
          try (var _ = limit.reserveUnits(1)) {
            return handler.handleCall(call);
          }
        },
        queryNames);
  }

  private Verified<PaymentLookup> findById(HttpCall call) {
    return PaymentLookup.findPayment(
        bank, bank.getBankId(), call.getPaymentIdentifier("id"), HttpError::awaitAnswer);
  }

  private Verified<PaymentLookup> findByPosition(HttpCall call) {
    long position = call.getNumber("position");
    Verified<EntryReceipt> entry = awaitAnswer(bank.getEntry(position));
    if (entry.value() instanceof TransferReceipt receipt) {
      return entry.withValue(PaymentLookup.createSaved(receipt));
    }
    throw new HttpError(
        HTTP_NOT_FOUND,
        "not_found",
        "the entry at position=%d is not a transfer".formatted(position));
  }

  private static Response describeLookup(Verified<PaymentLookup> found) {
    int absentStatus = found.freshness().isStale() ? HTTP_UNAVAILABLE : HTTP_NOT_FOUND;
    int presentStatus = found.value().isConflict() ? HTTP_CONFLICT : HTTP_OK;
    return Response.createJson(
        found.value().receipt() == null ? absentStatus : presentStatus, LookupView.create(found));
  }

  private Response exportReceipt(HttpCall call, Verified<PaymentLookup> found)
      throws InterruptedException {
    boolean isSelfContained = call.getNumber("self_contained", 0, 1, 0) == 1;
    TransferReceipt receipt = found.value().receipt();
    if (receipt == null || found.value().isConflict()) {
      return describeLookup(found);
    }
    if (!isSelfContained) {
      return createFileResponse(awaitAnswer(bank.exportCompactReceipt(receipt)).toBytes());
    }
    try (var _ = openExports.awaitUnits(1, bank.getTimeout())) {
      return createFileResponse(
          HttpError.awaitUninterruptibly(bank.exportReceipt(receipt)).toBytes());
    }
  }

  static Response createFileResponse(byte[] content) {
    return new Response(HTTP_OK, "application/octet-stream", content);
  }

  private Response readBalance(HttpCall call) {
    LocalDate date = call.findDate("date");
    return Response.createJson(
        HTTP_OK,
        date == null
            ? BalanceView.create(readAccount(call, 0))
            : BalanceView.createClosing(readDay(call, date, 0)));
  }

  private Response readStatement(HttpCall call) throws InterruptedException {
    LocalDate date = call.findDate("date");
    if (date == null) {
      call.requireAbsent("from", "with date");
    }
    int maxCount = getPageCount(call);
    int maxBytes = STATEMENT_BASE_BYTES + maxCount * STATEMENT_ENTRY_BYTES;
    try (var _ = statementBytes.awaitUnits(maxBytes, bank.getTimeout())) {
      return Response.createJson(
          HTTP_OK,
          date == null
              ? StatementView.create(readAccount(call, maxCount))
              : DayStatementView.create(readDay(call, date, maxCount)));
    }
  }

  private Verified<DayStatement> readDay(HttpCall call, LocalDate date, int maxCount) {
    call.requireAbsent("before", "without date");
    return awaitAnswer(
        bank.getDayStatement(
            call.getNumber("account"),
            date,
            call.getNumber("from", 0, Long.MAX_VALUE, 0),
            maxCount));
  }

  private Verified<AccountStatement> readAccount(HttpCall call, int maxCount) {
    return awaitAnswer(
        bank.getStatement(
            call.getNumber("account"),
            call.getNumber("before", 0, Long.MAX_VALUE, Long.MAX_VALUE),
            maxCount));
  }

  private Response readCamt053(HttpCall call) throws IOException, InterruptedException {
    LocalDate date = call.findDate("date");
    if (date == null) {
      throw HttpError.createMalformed("date is missing, expected a closed day such as 2027-01-31");
    }
    int pageNumber = (int) call.getNumber("page", 1, MAX_PAGE_NUMBER, 1);
    int maxCount = (int) call.getNumber("count", 1, MAX_PAGE_COUNT, MAX_PAGE_COUNT);
    try (var _ =
        statementBytes.awaitUnits(
            STATEMENT_BASE_BYTES + maxCount * STATEMENT_ENTRY_BYTES, bank.getTimeout())) {
      DayStatement page = readDay(call, date, maxCount).value();
      StringWriter text = new StringWriter();
      AccountReportWriter writer =
          AccountReportWriter.startStatement(text, page, pageNumber, !page.hasLaterEntries());
      writer.writeStatementEntries(page, this::readReservation);
      writer.endReport();
      if (page.hasLaterEntries()) {
        setNextLink(
            call,
            "date="
                + date
                + "&from="
                + page.nextPosition()
                + "&page="
                + (pageNumber + 1)
                + "&count="
                + maxCount);
      }
      return Response.createXml(HTTP_OK, text.toString());
    }
  }

  private Response readCamt054(HttpCall call) throws InterruptedException {
    return readFeedPage(
        call,
        (entries, nextPosition) -> {
          List<BookedEntry> credits =
              BookedEntry.readReservations(
                  entries.stream().flatMap(entry -> Stream.ofNullable(entry.credit())).toList(),
                  this::readReservation);
          setNextLink(
              call,
              "from="
                  + nextPosition
                  + "&recovery_count="
                  + bank.getRecoveryCount()
                  + "&count="
                  + getPageCount(call)
                  + "&wait_seconds="
                  + getWaitSeconds(call));
          if (credits.isEmpty()) {
            return Response.createXml(HTTP_NO_CONTENT, "");
          }
          StringWriter text = new StringWriter();
          try {
            AccountReportWriter.writeNotification(
                text, credits, nextPosition, bank.getRecoveryCount());
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
          return Response.createXml(HTTP_OK, text.toString());
        });
  }

  private TransferReceipt readReservation(long position) {
    return awaitAnswer(bank.getReservation(position, bank.getRecoveryCount()));
  }

  private static void setNextLink(HttpCall call, String query) {
    HttpExchange exchange = call.getExchange();
    exchange.setResponseHeader(
        "Link", "<" + exchange.getRawPath() + "?" + query + ">; rel=\"next\"");
  }

  private Response readFeed(HttpCall call) throws InterruptedException {
    return readFeedPage(
        call,
        (entries, nextPosition) ->
            Response.createJson(
                HTTP_OK,
                new FeedPage(
                    entries.stream().map(SharedFeed.FeedEntry::view).toList(),
                    nextPosition,
                    bank.getRecoveryCount())));
  }

  /** {@code formatter} takes the entries and the next position. */
  private Response readFeedPage(
      HttpCall call, BiFunction<List<SharedFeed.FeedEntry>, Long, Response> formatter)
      throws InterruptedException {
    long firstPosition = call.getNumber("from", 0, Long.MAX_VALUE, 0);
    awaitAnswer(bank.checkPosition(firstPosition - 1, call.getRecoveryCount()));
    return feed.readEntries(
        firstPosition,
        getPageCount(call),
        Duration.ofSeconds(getWaitSeconds(call)),
        entries ->
            formatter.apply(
                entries,
                entries.isEmpty() ? firstPosition : entries.getLast().view().position() + 1));
  }

  private static long getWaitSeconds(HttpCall call) {
    return call.getNumber("wait_seconds", 0, MAX_WAIT_SECONDS, 0);
  }

  private Response readCheckpoint() {
    Verified<Checkpoint> answer = awaitAnswer(bank.getLedgerHead());
    Checkpoint checkpoint = answer.value();
    return Response.createJson(
        HTTP_OK,
        new LedgerHead(
            bank.getBankId(),
            checkpoint.size(),
            checkpoint.root(),
            answer.freshness().isStale(),
            answer.freshness().age().toMillis()));
  }

  private static int getPageCount(HttpCall call) {
    return (int) call.getNumber("count", 1, MAX_PAGE_COUNT, DEFAULT_PAGE_COUNT);
  }
}
