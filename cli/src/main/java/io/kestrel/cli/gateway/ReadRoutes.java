package io.kestrel.cli.gateway;

import static io.kestrel.cli.gateway.HttpError.awaitAnswer;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.kestrel.cli.client.BalanceView;
import io.kestrel.cli.client.DayStatementView;
import io.kestrel.cli.client.LookupView;
import io.kestrel.cli.client.StatementView;
import io.kestrel.cli.client.TransferView;
import io.kestrel.client.AccountStatement;
import io.kestrel.client.BankClient;
import io.kestrel.client.DayStatement;
import io.kestrel.client.EntryReceipt;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.receipt.Checkpoint;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;

/** The calls that read the ledger. Thread-safe. */
final class ReadRoutes {
  private static final int MAX_PAGE_COUNT = 4096;
  private static final int DEFAULT_PAGE_COUNT = 100;
  private static final int MAX_WAIT_SECONDS = 30;

  record LedgerHead(int bankId, long ledgerSize, Hash ledgerRoot, boolean stale, long ageMs) {}

  record FeedPage(List<TransferView> entries, long nextPosition) {}

  private final BankClient bank;
  private final SharedFeed feed;
  private final ConcurrencyLimit openReads = new ConcurrencyLimit("open reads", 128);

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
        createRoute("/v1/feed", this::readFeed, "from", "count", "wait_seconds"),
        createRoute("/v1/checkpoint", _ -> readCheckpoint()));
  }

  private Route createRoute(String template, Route.Handler handler, String... queryNames) {
    return Route.create(
        "GET",
        template,
        call -> {
          try (var _ = openReads.reserveUnits(1)) {
            return handler.handleCall(call);
          }
        },
        queryNames);
  }

  private Verified<Optional<TransferReceipt>> findById(HttpCall call) {
    return awaitAnswer(bank.findTransfer(call.getId("id")));
  }

  private Verified<Optional<TransferReceipt>> findByPosition(HttpCall call) {
    long position = call.getNumber("position");
    Verified<EntryReceipt> entry = awaitAnswer(bank.getEntry(position));
    if (entry.value() instanceof TransferReceipt receipt) {
      return entry.withValue(Optional.of(receipt));
    }
    throw new HttpError(
        HTTP_NOT_FOUND,
        "not_found",
        "the entry at position=%d is not a transfer".formatted(position));
  }

  private static Response describeLookup(Verified<Optional<TransferReceipt>> found) {
    int absentStatus = found.freshness().isStale() ? HTTP_UNAVAILABLE : HTTP_NOT_FOUND;
    return Response.createJson(
        found.value().isPresent() ? HTTP_OK : absentStatus, LookupView.create(found));
  }

  private Response exportReceipt(HttpCall call, Verified<Optional<TransferReceipt>> found) {
    boolean isSelfContained = call.getNumber("self_contained", 0, 1, 0) == 1;
    return found
        .value()
        .map(
            receipt ->
                new Response(
                    HTTP_OK,
                    "application/octet-stream",
                    awaitAnswer(
                            isSelfContained
                                ? bank.exportReceipt(receipt)
                                : bank.exportCompactReceipt(receipt))
                        .toBytes()))
        .orElseGet(() -> describeLookup(found));
  }

  private Response readBalance(HttpCall call) {
    LocalDate date = call.findDate("date");
    return Response.createJson(
        HTTP_OK,
        date == null
            ? BalanceView.create(readAccount(call, 0))
            : BalanceView.createClosing(readDay(call, date, 0)));
  }

  private Response readStatement(HttpCall call) {
    LocalDate date = call.findDate("date");
    if (date != null) {
      return Response.createJson(
          HTTP_OK, DayStatementView.create(readDay(call, date, getPageCount(call))));
    }
    call.requireAbsent("from", "with date");
    return Response.createJson(
        HTTP_OK, StatementView.create(readAccount(call, getPageCount(call))));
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

  private Response readFeed(HttpCall call) throws InterruptedException {
    long firstPosition = call.getNumber("from", 0, Long.MAX_VALUE, 0);
    Duration wait = Duration.ofSeconds(call.getNumber("wait_seconds", 0, MAX_WAIT_SECONDS, 0));
    List<TransferReceipt> entries = feed.readEntries(firstPosition, getPageCount(call), wait);
    long nextPosition = entries.isEmpty() ? firstPosition : entries.getLast().getPosition() + 1;
    return Response.createJson(
        HTTP_OK, new FeedPage(entries.stream().map(TransferView::create).toList(), nextPosition));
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
