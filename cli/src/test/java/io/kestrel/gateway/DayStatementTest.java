package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.BankNetwork;
import io.kestrel.cli.CommandResult;
import io.kestrel.cli.PaymentHistory;
import io.kestrel.client.AccountStatement;
import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.DayStatement;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.server.local.Polling;
import io.kestrel.support.Json;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * Reconciles a day through the SDK, the gateway and the CLI, against real processes that close it.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DayStatementTest {
  private static final LocalDate DATE = LocalDate.of(2024, 2, 29);
  private static final int DAY_ENTRY_COUNT = 25_000;
  private static final long ACCOUNT = PaymentHistory.PAYER_ACCOUNT;
  private static final String ACCOUNT_PATH = "/v1/accounts/" + ACCOUNT;

  /** Two commands precede the transfers. */
  private static final long FIRST_POSITION = 2 + DAY_ENTRY_COUNT;

  private static final List<Long> POSITIONS =
      LongStream.range(FIRST_POSITION, FIRST_POSITION + DAY_ENTRY_COUNT).boxed().toList();

  private BankNetwork network;
  private GatewayProcess gateway;

  @BeforeAll
  void startNetwork(@TempDir Path directory) throws IOException, InterruptedException {
    network =
        new BankNetwork(
            directory,
            Collections.nCopies(4, BankNetwork.FIRST_REGION),
            new PaymentHistory(2 * DAY_ENTRY_COUNT, DATE));
    gateway = new GatewayProcess(network.getProfileFile(1));
    Polling.waitUntil(
        () -> runAccountCommand("balance", "--date", DATE).exitCode() == 0, Duration.ofMinutes(2));
  }

  @AfterAll
  void stopNetwork() {
    gateway.close();
    network.close();
  }

  @ParameterizedTest
  @CsvSource({
    "1, 101, -25000, -50000, 25000",
    "2, 200, 12250, 24500, 12250",
    "2, 207, 500, 1000, 500",
    "4, 400, 1, 1, 0",
    "1, 100, 0, 0, 0"
  })
  void sdkClosingBalanceIsOpeningBalancePlusEntries(
      int bankId, long accountId, long openingBalance, long closingBalance, int entryCount)
      throws IOException {
    ClientProfile profile = ClientProfile.read(network.getProfileFile(bankId));
    try (RegionConnection connection = profile.openConnection(ClientSettings.DEFAULT)) {
      BankClient bank = connection.openBank(bankId, 0, profile.readSigner());
      List<TransferReceipt> entries = new ArrayList<>();
      long position = 0;
      DayStatement page;
      do {
        page = bank.getDayStatement(accountId, DATE, position, 7_001).join().value();
        entries.addAll(page.entries());
        position = page.nextPosition();
      } while (page.hasLaterEntries());

      assertThat(page.openingBalance()).isEqualTo(openingBalance);
      assertThat(page.closingBalance())
          .isEqualTo(closingBalance)
          .isEqualTo(
              openingBalance
                  + entries.stream().mapToLong(entry -> entry.getBalanceChange(accountId)).sum());
      assertThat(entries).hasSize(entryCount);
      AccountStatement backward =
          bank.getStatement(accountId, page.day().endPosition(), entryCount).join().value();
      assertThat(backward.openingBalance()).isEqualTo(openingBalance);
      assertThat(backward.entries().stream().map(TransferReceipt::getPosition).toList())
          .isEqualTo(entries.stream().map(TransferReceipt::getPosition).toList());
    }
  }

  @Test
  void gatewayPagesThroughTheDay() throws IOException {
    List<JsonNode> pages = new ArrayList<>();
    long position = 0;
    do {
      pages.add(
          gateway
              .sendGet(ACCOUNT_PATH + "/statement?count=4096&date=" + DATE + "&from=" + position)
              .getJson());
      position = pages.getLast().path("next_position").longValue();
    } while (pages.getLast().path("has_later_entries").booleanValue());

    assertWholeDay(pages);
    assertThat(pages.getFirst().propertyNames())
        .containsExactlyInAnyOrderElementsOf(
            gateway
                .sendGet("/openapi.json")
                .getJson()
                .at("/components/schemas/DayStatement/properties")
                .propertyNames());
    assertThat(gateway.sendGet(ACCOUNT_PATH + "/balance?date=28+Feb+2024").text())
        .contains("\"balance\":\"-250.00\"", "\"end_position\":" + FIRST_POSITION);
  }

  @Test
  void commandPrintsTheWholeDay() {
    assertWholeDay(
        runAccountCommand("statement", "--date", DATE, "--json")
            .output()
            .lines()
            .map(Json::parseLeniently)
            .toList());
    List<String> lines = runAccountCommand("statement", "--date", DATE).output().lines().toList();
    assertThat(lines.getFirst())
        .contains("2024-02-29", "opening balance -250.00, closing balance -500.00");
    assertThat(lines.getLast()).startsWith(POSITIONS.getLast() + " ").contains(" -500.00 ");
    assertThat(runAccountCommand("balance", "--date", "2024-3-5").output())
        .contains("closed 2024-03-05 with -500.00 EUR");
    assertThat(runAccountCommand("balance", "--date", "2020-01-01").output())
        .contains("with 0.00 EUR");
    assertThat(runAccountCommand("balance", "--before", 1_236).output()).contains("has -12.34 EUR");
  }

  @Test
  void gatewayAndCommandWriteTheDayAsCamt053() throws IOException {
    String statement =
        IsoMessages.validateDocument(
            runAccountCommand("statement", "--date", DATE, "--camt053").output());
    List<String> pages = new ArrayList<>();
    for (String path = ACCOUNT_PATH + "/camt053?date=" + DATE; path != null; ) {
      HttpResponse<String> page = gateway.fetchResponse(path);
      pages.add(IsoMessages.validateDocument(page.body()));
      path = StringUtils.substringBetween(page.headers().firstValue("Link").orElse(""), "<", ">");
    }
    String pageText = String.join("", pages);

    assertThat(IsoMessages.listValues(statement, "NtryRef"))
        .isEqualTo(POSITIONS.stream().map(String::valueOf).toList())
        .isEqualTo(IsoMessages.listValues(pageText, "NtryRef"));
    assertThat(statement)
        .contains(
            "<Cd>OPBD</Cd></CdOrPrtry></Tp><Amt Ccy=\"EUR\">250.00</Amt><CdtDbtInd>DBIT",
            "<Cd>CLBD</Cd></CdOrPrtry></Tp><Amt Ccy=\"EUR\">500.00</Amt><CdtDbtInd>DBIT")
        .doesNotContain("CRDT");
    assertThat(IsoMessages.listValues(pages.getLast(), "PgNb"))
        .containsExactly(String.valueOf(pages.size()));
    assertThat(IsoMessages.listValues(pageText, "LastPgInd"))
        .containsOnlyOnce("true")
        .endsWith("true");
  }

  @Test
  void commandExplainsAnOpenDayAndInvalidOptions() {
    CommandResult open = runAccountCommand("statement", "--date", "2999-12-31");
    assertThat(open.exitCode()).isEqualTo(1);
    assertThat(open.errorOutput())
        .contains("date=2999-12-31 is not closed yet", "3000-01-01T00:00Z");
    assertThat(runAccountCommand("balance", "--date", "03/04/2024").errorOutput())
        .contains("YEAR-MONTH-DAY");
    assertThat(runAccountCommand("balance", "--date", DATE, "--before", 3).errorOutput())
        .contains("expected at most one");
  }

  @ParameterizedTest
  @CsvSource({
    "101/statement?date=2999-12-31, 409, day_not_closed",
    "101/balance?date=2999-12-31, 409, day_not_closed",
    "101/statement?date=2023-02-29, 400, malformed",
    "101/statement?date=2024-02-29&before=5, 400, malformed",
    "101/statement?from=5, 400, malformed",
    "200/statement?date=2024-02-29, 403, permission_denied",
    "999/statement?date=2024-02-29, 404, not_found"
  })
  void gatewayRefusesWithAStableCode(String path, int status, String code) throws IOException {
    GatewayProcess.Reply reply = gateway.sendGet("/v1/accounts/" + path);
    assertThat(reply.status()).isEqualTo(status);
    assertThat(reply.getJson().path("code").stringValue()).isEqualTo(code);
  }

  private static void assertWholeDay(List<JsonNode> pages) {
    List<Long> positions = new ArrayList<>();
    for (JsonNode page : pages) {
      assertThat(page.path("opening_balance").stringValue()).isEqualTo("-250.00");
      assertThat(page.path("closing_balance").stringValue()).isEqualTo("-500.00");
      page.path("entries").forEach(entry -> positions.add(entry.path("position").longValue()));
    }
    assertThat(positions).isEqualTo(POSITIONS);
  }

  private CommandResult runAccountCommand(String name, Object... options) {
    return network.runAsBank(
        1,
        Stream.concat(Stream.<Object>of("account", name, ACCOUNT), Stream.of(options)).toArray());
  }
}
